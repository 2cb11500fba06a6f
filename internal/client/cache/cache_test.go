package cache_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client/cache"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lab/simnet"
	"github.com/paddockfs/paddock/internal/lab/storetest"
	"github.com/paddockfs/paddock/internal/meta/grant"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store"
)

const window = 4 * time.Second

var (
	input  = schema.EntryKey(paddock.Root, "input")
	output = schema.EntryKey(paddock.Root, "output")
)

// A farm is one store, whose grantor can be made to start afresh as a new leader's does.
type farm struct {
	*testing.T
	net     *simnet.Net
	store   *store.Store
	grantor *grant.Grantor
	depose  func()
}

func onFarm(t *testing.T, test func(*farm)) {
	storetest.Bubble(t, func(t *testing.T) {
		f := &farm{T: t, net: simnet.New(), depose: func() {}}
		node := f.net.Node("meta1", paddock.RoleServer)
		server := wire.NewServer(node)
		f.grantor = grant.NewGrantor(server, window, 0)
		f.store = storetest.Start(t, 1, func(c *store.Config) { c.Server, c.Gate = server, f })
		listener, _ := node.Listen("meta1")
		var serving sync.WaitGroup
		serving.Go(func() { server.Serve(t.Context(), listener) })
		t.Cleanup(serving.Wait)
		f.elect()
		defer func() { f.depose() }()
		test(f)
	})
}

// Enter makes the farm the store's gate, so that the grantor can be replaced.
func (f *farm) Enter(ctx context.Context, term <-chan struct{}, p paddock.Partition, keys []kv.Key, origin uint64) (func(), error) {
	return f.grantor.Enter(ctx, term, p, keys, origin)
}

func (f *farm) elect() {
	f.depose()
	ctx, cancel := context.WithCancel(f.Context())
	var leading sync.WaitGroup
	leading.Go(func() { f.grantor.Lead(ctx, f.store, 0) })
	f.depose = func() { cancel(); leading.Wait() }
}

// mount returns a cache that holds the input.
func (f *farm) mount(name string) *cache.Cache {
	pool := wire.NewPool(f.net.Node(name, paddock.RoleMount))
	c := cache.New(route.New(pool, []string{"meta1"}))
	f.Cleanup(func() { pool.Close(); c.Close(f.Context()) })
	c.Want(input, true)
	time.Sleep(time.Second)
	if _, hit := cached(c); !hit {
		f.Fatal("the input was not granted")
	}
	return c
}

func cached(c *cache.Cache) (value string, hit bool) {
	hit = c.Read(func(tx *cache.Tx) { value = string(tx.Get(input)) })
	return value, hit
}

func (f *farm) put(k kv.Key, value string) (took time.Duration) {
	start := time.Now()
	err := f.store.Update(f.Context(), 0, func(tx kv.Tx) error { tx.Put(k, []byte(value)); return nil })
	if err != nil {
		f.Fatal(err)
	}
	return time.Since(start)
}

// replace changes the input, checks that the caches no longer have it, and returns how long that took.
func (f *farm) replace(caches ...*cache.Cache) time.Duration {
	f.Helper()
	took := f.put(input, "new")
	for _, c := range caches {
		if value, hit := cached(c); hit {
			f.Errorf("%q is still cached after the change", value)
		}
	}
	return took
}

func (f *farm) wantPrompt(what string, took time.Duration) {
	f.Helper()
	if took > window/10 {
		f.Errorf("%s waited for %v of virtual time", what, took)
	}
}

func TestKeyStaysCachedLongAfterOneWindow(t *testing.T) {
	onFarm(t, func(f *farm) {
		f.put(input, "old")
		c := f.mount("a")
		time.Sleep(10 * window)
		if value, hit := cached(c); !hit || value != "old" {
			f.Errorf("got %q, %v", value, hit)
		}
	})
}

func TestChangeRecallsFromEveryHolderAtOnce(t *testing.T) {
	onFarm(t, func(f *farm) { f.wantPrompt("the change", f.replace(f.mount("a"), f.mount("b"))) })
}

func TestCutOffHolderDelaysOnlyItsOwnKeysAndNeverAnswersStale(t *testing.T) {
	onFarm(t, func(f *farm) {
		c := f.mount("a")
		mend := f.net.Isolate("a")
		f.wantPrompt("a change to another key", f.put(output, "x"))
		if took := f.replace(c); took > window {
			f.Errorf("the change took %v", took)
		}
		mend()
		time.Sleep(window)
		if value, hit := cached(c); hit {
			f.Errorf("%q came back with the network", value)
		}
	})
}

func TestSlowRepliesNeverOutlastTheServersWindow(t *testing.T) {
	onFarm(t, func(f *farm) {
		c := f.mount("a")
		defer f.net.Delay("meta1", "a", 2500*time.Millisecond)()
		time.Sleep(2 * time.Second)
		defer f.net.Cut("a", "meta1")()
		f.replace(c)
	})
}

func TestNewLeaderHonoursItsPredecessorsGrants(t *testing.T) {
	onFarm(t, func(f *farm) {
		c := f.mount("a")
		defer f.net.Isolate("a")()
		f.elect()
		f.wantPrompt("a change to an unmarked key", f.put(output, "x"))
		f.replace(c)
	})
}

func TestCacheOutlivesAnElection(t *testing.T) {
	onFarm(t, func(f *farm) {
		c := f.mount("a")
		f.elect()
		time.Sleep(3 * window)
		if _, hit := cached(c); !hit {
			f.Error("the input was dropped")
		}
		f.wantPrompt("the change", f.replace(c))
	})
}

func TestWatchThatLapsedInAnOutageHoldsUpNoLaterLeader(t *testing.T) {
	onFarm(t, func(f *farm) {
		c := f.mount("a")
		f.depose()
		time.Sleep(3 * window)
		f.elect()
		time.Sleep(window / 20)
		f.elect()
		f.wantPrompt("the change", f.replace(c))
	})
}

func TestLeaderWithAShorterLeaseWaitsOutTheWindowThatWasGiven(t *testing.T) {
	onFarm(t, func(f *farm) {
		c := f.mount("a")
		defer f.net.Isolate("a")()
		f.depose()
		f.grantor = grant.NewGrantor(wire.NewServer(f.net.Node("meta2", paddock.RoleServer)), window/4, 0)
		f.elect()
		f.replace(c)
	})
}

func TestRecallThatOvertakesAnAnswerIsMadeAgain(t *testing.T) {
	onFarm(t, func(f *farm) {
		c := f.mount("a")
		var believed atomic.Bool
		c.OnRecall(func(kv.Key) bool { return believed.Swap(false) })
		c.Read(func(tx *cache.Tx) { tx.Lasts(input) })
		time.AfterFunc(cache.Slack/2, func() { believed.Store(true) })
		f.replace(c)
		if time.Sleep(cache.Slack); believed.Load() {
			t.Error("the borrower keeps the old value")
		}
	})
}

func TestRecallDoesNotWaitForABorrowerThatHasLongForgotten(t *testing.T) {
	onFarm(t, func(f *farm) {
		c := f.mount("a")
		c.OnRecall(func(kv.Key) bool { return false })
		c.Read(func(tx *cache.Tx) { tx.Lasts(input) })
		time.Sleep(cache.Slack)
		f.wantPrompt("the change", f.replace(c))
	})
}

func TestOutputThatJustChangedIsNotGranted(t *testing.T) {
	onFarm(t, func(f *farm) {
		c := f.mount("a")
		f.put(output, "x")
		c.Want(output, false)
		time.Sleep(time.Second)
		if c.Read(func(tx *cache.Tx) { tx.Get(output) }) {
			f.Error("it was granted")
		}
	})
}

func TestClosedCacheDelaysNothingAndLeavesNoMarks(t *testing.T) {
	onFarm(t, func(f *farm) {
		f.mount("a").Close(f.Context())
		f.wantPrompt("the change", f.replace())
		time.Sleep(window)
		synctest.Wait()
		var marks []kv.Pair
		err := f.store.View(f.Context(), 0, func(tx kv.Tx) error {
			marks = append(tx.Scan(schema.GrantMarks.In(0), 10), tx.Scan(schema.WatchMarks.In(0), 10)...)
			return nil
		})
		if err != nil || len(marks) > 0 {
			f.Errorf("left %q, %v", marks, err)
		}
	})
}

// Mounts ask for a shared parent's counters in every pause between two changes there.
func TestOnlyADirectoryWhoseSubdirectoriesKeepChangingIsNoLongerGranted(t *testing.T) {
	const changes = 20
	changeTime, subdirectories := schema.ChangeTimeKey(paddock.Root), schema.SubdirectoriesKey(paddock.Root)
	for name, test := range map[string]struct {
		changed         []kv.Key
		mounts, recalls int
	}{
		"mkdir":            {[]kv.Key{changeTime, subdirectories}, 100, 3 * 100},
		"mkdir, one mount": {[]kv.Key{changeTime, subdirectories}, 1, changes},
		"create":           {[]kv.Key{changeTime}, 3, 3 * changes},
	} {
		t.Run(name, func(t *testing.T) {
			onFarm(t, func(f *farm) {
				var mounts []*cache.Cache
				for i := range test.mounts {
					mounts = append(mounts, f.mount(fmt.Sprint("mount", i)))
				}
				ask := func() (holders int) {
					for range 2 { // a key is refused at the moment that its old mark is being removed
						for _, c := range mounts {
							cached(c) // which keeps its watch
							c.Want(changeTime, true)
							c.Want(subdirectories, true)
						}
						time.Sleep(time.Second / 2)
					}
					for _, c := range mounts {
						if c.Read(func(tx *cache.Tx) { tx.Get(changeTime) }) {
							holders++
						}
					}
					return holders
				}
				recalls := 0
				for range changes {
					recalls += ask()
					err := f.store.Update(f.Context(), 0, func(tx kv.Tx) error {
						for _, k := range test.changed {
							tx.Add(k, 1)
						}
						return nil
					})
					if err != nil {
						f.Fatal(err)
					}
				}
				churns := mounts[0].Churns(changeTime)
				if recalls != test.recalls || churns != (recalls < changes*test.mounts) {
					f.Errorf("%d recalls, want %d; churns: %v", recalls, test.recalls, churns)
				}
				for range 3 {
					time.Sleep(grant.ChurnTime)
					ask()
				}
				if holders := ask(); holders != test.mounts {
					f.Errorf("once it lies still, only %d mounts are granted it", holders)
				}
			})
		})
	}
}

func TestNewLeaderRecallsAKeyFromItsHoldersAndWhileTheyAreFewFromNobodyElse(t *testing.T) {
	for holders := 1; holders <= 6; holders++ {
		for cut := -1; cut < holders; cut++ {
			onFarm(t, func(f *farm) {
				f.mount("bystander")
				var mounts []*cache.Cache
				for i := range holders {
					mounts = append(mounts, f.mount(fmt.Sprint(i)))
					mounts[i].Want(output, true)
					time.Sleep(time.Second)
					if i == 1 {
						f.elect() // so that a mark is widened by another leader than made it
					}
				}
				holds := func(c *cache.Cache) bool { return c.Read(func(tx *cache.Tx) { tx.Get(output) }) }
				if slices.ContainsFunc(mounts, func(c *cache.Cache) bool { return !holds(c) }) {
					f.Fatal("the key was not granted")
				}
				if cut < 0 {
					defer f.net.Isolate("bystander")()
				} else {
					defer f.net.Isolate(fmt.Sprint(cut))()
				}
				f.elect()
				if took := f.put(output, "new"); cut < 0 && holders <= 4 {
					f.wantPrompt(fmt.Sprintf("with %d holders and a dead bystander, the change", holders), took)
				}
				if stale := slices.IndexFunc(mounts, holds); stale >= 0 {
					f.Errorf("holder %d of %d still has the key, with %d cut off", stale, holders, cut)
				}
			})
		}
	}
}

// replaceAcrossElections tries the change under one leader after another, each of which lasts a quarter of a window.
func (f *farm) replaceAcrossElections(most int) (elections int) {
	for ; elections < most; elections++ {
		f.elect()
		ctx, cancel := context.WithTimeout(f.Context(), window/4)
		err := f.store.Update(ctx, 0, func(tx kv.Tx) error { tx.Put(input, []byte("new")); return nil })
		if cancel(); err == nil {
			break
		}
	}
	return elections
}

func (f *farm) raiseLevel() {
	if err := f.store.Update(f.Context(), 0, func(tx kv.Tx) error { schema.RaiseLevel(tx, 1, paddock.Level); return nil }); err != nil {
		f.Fatal(err)
	}
}

func TestLeadersThatEachLastLessThanAWindowOutwaitADeadHolderTogether(t *testing.T) {
	onFarm(t, func(f *farm) {
		f.raiseLevel()
		c := f.mount("a")
		defer f.net.Isolate("a")()
		if elections := f.replaceAcrossElections(20); elections < 3 || elections > 6 {
			f.Errorf("the change waited through %d leaders", elections)
		}
		if value, hit := cached(c); hit {
			f.Errorf("%q is still cached after the change", value)
		}
	})
}

func TestAHolderThatIsHeardAgainIsOwedAWholeWindow(t *testing.T) {
	onFarm(t, func(f *farm) {
		f.raiseLevel()
		c := f.mount("a")
		c.Want(output, true)
		time.Sleep(time.Second)
		mend := f.net.Isolate("a")
		f.replaceAcrossElections(1)
		mend()
		time.Sleep(2 * window)
		defer f.net.Isolate("a")()
		f.elect()
		if took := f.put(output, "new"); took < window {
			f.Errorf("the change waited for only %v", took)
		}
	})
}
