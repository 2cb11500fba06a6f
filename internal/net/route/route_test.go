package route_test

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/lab/simnet"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
)

var (
	servers = []string{"a", "b", "c"}
	// whoLeads is answered only by the leader, with its own address.
	whoLeads = wire.Method[wire.Empty, route.Lead]{ID: 99, Name: "whoLeads", Roles: paddock.AnyRole}
)

// A group is three servers with one partition, whose elections the test decides.
type group struct {
	nodes  map[string]*simnet.Node
	router *route.Router
	own    map[string]*route.Router // each server's

	mu      sync.Mutex
	lead    route.Lead
	verdict error
	calls   int
	// maps counts the requests for the map, and slowness is how long the leader takes to answer.
	maps     int
	slowness time.Duration
	// foreign is a server that belongs to another cluster, and leads there.
	foreign string
	// foreignSite has more addresses of that cluster.
	foreignSite []string
}

func inGroup(t *testing.T, seeds []string, test func(*testing.T, *group)) {
	synctest.Test(t, func(t *testing.T) {
		net := simnet.New()
		g := &group{own: map[string]*route.Router{}, nodes: map[string]*simnet.Node{}}
		for _, addr := range servers {
			g.nodes[addr] = net.Node(addr, paddock.RoleServer)
			g.serve(t, addr)
		}
		pool := wire.NewPool(net.Node("mount", paddock.RoleMount))
		defer pool.Close()
		g.router = route.New(pool, seeds)
		test(t, g)
	})
}

func (g *group) serve(t *testing.T, addr string) {
	server := wire.NewServer(g.nodes[addr])
	g.own[addr] = route.New(nil, nil)
	server.Observe = func(method string, _ wire.Peer, _ time.Duration, _ error) {
		g.mu.Lock()
		defer g.mu.Unlock()
		if method != whoLeads.Name {
			g.maps++
		}
	}
	g.own[addr].Serve(server, func() *route.Map {
		g.mu.Lock()
		defer g.mu.Unlock()
		if addr == g.foreign {
			return &route.Map{Servers: servers, Leads: []route.Lead{{Addr: addr, Term: 100}}, Site: append([]string{"elsewhere"}, g.foreignSite...)}
		}
		return &route.Map{Servers: servers, Leads: []route.Lead{g.lead}, Site: []string{"here"}}
	})
	whoLeads.Handle(server, func(context.Context, *wire.Empty) (*route.Lead, error) {
		g.mu.Lock()
		slowness := g.slowness
		g.mu.Unlock()
		time.Sleep(slowness)
		g.mu.Lock()
		defer g.mu.Unlock()
		if g.calls++; g.lead.Addr != addr {
			return nil, paddock.ErrNotLeader
		}
		return &route.Lead{Addr: addr}, g.verdict
	})
	listener, err := g.nodes[addr].Listen(addr)
	if err != nil {
		t.Fatal(err)
	}
	go server.Serve(t.Context(), listener)
}

func (g *group) elect(addr string, verdict error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.lead, g.verdict = route.Lead{Addr: addr, Term: g.lead.Term + 1}, verdict
	for _, router := range g.own {
		router.Learn(&route.Map{Leads: []route.Lead{g.lead}})
	}
}

func (g *group) call(t *testing.T) (*route.Lead, error) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	return route.Call(ctx, g.router, paddock.Control, whoLeads, &wire.Empty{})
}

func (g *group) mustReach(t *testing.T, addr string) {
	t.Helper()
	if reply, err := g.call(t); err != nil || reply.Addr != addr {
		t.Fatalf("wanted %s, and got %v, %v", addr, reply, err)
	}
}

func TestACallWaitsForAnElection(t *testing.T) {
	inGroup(t, servers, func(t *testing.T, g *group) {
		time.AfterFunc(10*time.Second, func() { g.elect("b", nil) })
		g.mustReach(t, "b")
	})
}

func TestALeaderThatIsOnlySlowIsSeldomAskedAbout(t *testing.T) {
	inGroup(t, servers, func(t *testing.T, g *group) {
		g.slowness = 30 * time.Second
		g.elect("a", nil)
		g.mustReach(t, "a")
		g.mu.Lock()
		defer g.mu.Unlock()
		if g.maps > 300 {
			t.Errorf("the map was asked for %d times", g.maps)
		}
	})
}

func TestAWaitingCallIsToldOfANewLeaderAndDoesNotPoll(t *testing.T) {
	inGroup(t, servers, func(t *testing.T, g *group) {
		const outage = 10500 * time.Millisecond
		g.elect("a", nil)
		g.mustReach(t, "a")
		defer g.nodes["a"].Pause()()
		time.AfterFunc(outage, func() { g.elect("b", nil) })
		began := time.Now()
		g.mustReach(t, "b")
		g.mu.Lock()
		defer g.mu.Unlock()
		if late := time.Since(began) - outage; g.maps > 20 || late > 10*time.Millisecond {
			t.Errorf("the map was asked for %d times, and the call ended %v after the election", g.maps, late)
		}
	})
}

func TestAServerTellsOfItsNewMapThoughItsRouterKnewTheLeader(t *testing.T) {
	inGroup(t, []string{"c"}, func(t *testing.T, g *group) {
		for _, router := range g.own {
			router.Learn(&route.Map{Leads: []route.Lead{{Addr: "b", Term: 1}}})
		}
		time.AfterFunc(time.Second, func() { g.elect("b", nil) })
		began := time.Now()
		if g.mustReach(t, "b"); time.Since(began) > 1100*time.Millisecond {
			t.Errorf("the call took %v", time.Since(began))
		}
	})
}

func TestOneSeedIsEnoughEvenAfterItDies(t *testing.T) {
	inGroup(t, []string{"a"}, func(t *testing.T, g *group) {
		g.elect("a", nil)
		g.mustReach(t, "a")
		g.nodes["a"].Kill()
		g.elect("c", nil)
		g.mustReach(t, "c")
	})
}

func TestACallLeavesAPausedLeaderSoonAfterItIsDeposed(t *testing.T) {
	inGroup(t, servers, func(t *testing.T, g *group) {
		g.elect("a", nil)
		g.mustReach(t, "a")
		defer g.nodes["a"].Pause()()
		const election = 500 * time.Millisecond
		time.AfterFunc(election, func() { g.elect("b", nil) })
		began := time.Now()
		g.mustReach(t, "b")
		if late := time.Since(began) - election; late > 250*time.Millisecond {
			t.Errorf("it stayed for %v after the election", late)
		}
	})
}

func TestAnAnswerThatIsNotTransientIsNotRetried(t *testing.T) {
	inGroup(t, servers, func(t *testing.T, g *group) {
		g.elect("a", syscall.ENOENT)
		if _, err := g.call(t); !errors.Is(err, syscall.ENOENT) || g.calls != 1 {
			t.Errorf("got %v after %d calls", err, g.calls)
		}
	})
}

func TestABusyLeaderIsAskedGentlyUntilTimeRunsOut(t *testing.T) {
	inGroup(t, servers, func(t *testing.T, g *group) {
		g.elect("a", paddock.ErrBusy)
		_, err := g.call(t)
		synctest.Wait()
		if !errors.Is(err, paddock.ErrUnavailable) || g.calls < 60 || g.calls > 1200 {
			t.Errorf("got %v after %d calls in a minute", err, g.calls)
		}
	})
}

func TestAnOlderMapIsIgnored(t *testing.T) {
	router := route.New(nil, nil)
	router.Learn(&route.Map{Leads: []route.Lead{{Addr: "b", Term: 5}}})
	router.Learn(&route.Map{Leads: []route.Lead{{Addr: "a", Term: 4}, {Addr: "a", Term: 1}}})
	if first, second := router.Leader(0), router.Leader(1); first != "b" || second != "a" {
		t.Errorf("the leaders are %q and %q", first, second)
	}
}

// A copy of a backup remembers an added server at the address where the original still runs it.
func TestAServerOfAnotherSiteLeadsNoCallAstray(t *testing.T) {
	inGroup(t, []string{"a"}, func(t *testing.T, g *group) {
		g.foreign = "c"
		time.AfterFunc(10*time.Second, func() { g.elect("b", nil) })
		g.mustReach(t, "b")
	})
}

func TestASeedIsBelievedWhateverItsSiteUntilItIsRetired(t *testing.T) {
	founded := route.Map{Servers: servers, Site: []string{"a", "b", "c", "here"}}
	for name, test := range map[string]struct {
		maps    []route.Map
		trusted bool
	}{
		"an alias":             {[]route.Map{{Servers: []string{"x"}, Site: []string{"x"}}}, true},
		"removed":              {[]route.Map{founded, {Servers: servers[:2], Site: founded.Site}}, false},
		"replaced":             {[]route.Map{founded, {Servers: servers[:2], Site: []string{"a", "b", "here"}}}, false},
		"removed and re-added": {[]route.Map{founded, {Servers: servers[:2], Site: founded.Site}, founded}, true},
	} {
		inGroup(t, []string{"c"}, func(t *testing.T, g *group) {
			for _, m := range test.maps {
				g.router.Learn(&m)
			}
			pool := wire.NewPool(g.nodes["a"])
			defer pool.Close()
			g.foreign, g.foreignSite = "c", []string{"c"}
			if isOurs, err := g.router.IsOurs(t.Context(), pool.To("c")); isOurs != test.trusted || isOurs != (err == nil) {
				t.Errorf("%s: the server at the seed's address is ours: %v, %v", name, isOurs, err)
			}
		})
	}
}

// Each wake-up makes a timer, so allocations count them.
func TestCallsThatWaitForNewsDoNotEachWakeUpToAsk(t *testing.T) {
	for name, stall := range map[string]func(*testing.T, *group) (undo func()){
		"with no leader": func(*testing.T, *group) func() { return func() {} },
		"on a paused leader": func(t *testing.T, g *group) func() {
			g.elect("a", nil)
			g.mustReach(t, "a")
			return g.nodes["a"].Pause()
		},
	} {
		t.Run(name, func(t *testing.T) {
			inGroup(t, servers, func(t *testing.T, g *group) {
				const calls = 1000
				defer stall(t, g)()
				var callers sync.WaitGroup
				for range calls {
					callers.Go(func() {
						if reply, err := g.call(t); err != nil || reply.Addr != "b" {
							t.Errorf("got %v, %v", reply, err)
						}
					})
				}
				var before, after runtime.MemStats
				time.Sleep(time.Second)
				runtime.ReadMemStats(&before)
				time.Sleep(time.Second)
				runtime.ReadMemStats(&after)
				if made := after.Mallocs - before.Mallocs; made > 10*calls {
					t.Errorf("%d waiting calls made %d allocations in a second", calls, made)
				}
				g.elect("b", nil)
				callers.Wait()
			})
		})
	}
}
