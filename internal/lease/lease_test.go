package lease_test

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lab/simnet"
	"github.com/paddockfs/paddock/internal/lab/storetest"
	"github.com/paddockfs/paddock/internal/lease"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store"
)

const (
	length     = 10 * time.Second
	partitions = 3
)

// A farm is a keeper on a real store that can be made to stop answering.
type farm struct {
	*testing.T
	kv.DB
	net    *simnet.Net
	server *wire.Server
	keeper *lease.Keeper
	depose func()
	// storeDown fails every transaction. arenasStuck holds up fences between revoking and recording.
	storeDown, arenasStuck atomic.Bool
	// updates counts the calls of Update, each of which takes a millisecond while slow is set.
	updates atomic.Int64
	slow    atomic.Bool
}

func (f *farm) View(ctx context.Context, home paddock.Partition, fn func(kv.Tx) error) error {
	return f.run(ctx, home, fn)
}

func (f *farm) Update(ctx context.Context, home paddock.Partition, fn func(kv.Tx) error) error {
	if f.updates.Add(1); f.slow.Load() {
		time.Sleep(time.Millisecond)
	}
	return f.run(ctx, home, fn)
}

func (f *farm) run(ctx context.Context, home paddock.Partition, fn func(kv.Tx) error) error {
	if f.storeDown.Load() {
		return paddock.ErrUnavailable
	}
	return f.DB.Update(ctx, home, fn)
}

func onFarm(t *testing.T, test func(*farm)) {
	storetest.Bubble(t, func(t *testing.T) {
		f := &farm{T: t, net: simnet.New(), depose: func() {}}
		node := f.net.Node("meta1", paddock.RoleServer)
		server := wire.NewServer(node)
		f.server = server
		f.DB = storetest.Start(t, partitions, func(c *store.Config) { c.Server = server })
		f.keeper = lease.NewKeeper(lease.Config{DB: f, Server: server, Length: length, Log: slog.New(slog.DiscardHandler),
			FenceArenas: func(ctx context.Context, _ paddock.Epoch) {
				for f.arenasStuck.Load() && ctx.Err() == nil {
					time.Sleep(time.Millisecond)
				}
			}})
		listener, _ := node.Listen("meta1")
		var serving sync.WaitGroup
		serving.Go(func() { server.Serve(t.Context(), listener) })
		t.Cleanup(serving.Wait)
		f.elect()
		defer func() { f.depose() }()
		test(f)
	})
}

func (f *farm) elect() {
	f.depose()
	ctx, cancel := context.WithCancel(f.Context())
	var leading sync.WaitGroup
	leading.Go(func() { f.keeper.Lead(ctx) })
	f.depose = func() { cancel(); leading.Wait() }
}

func (f *farm) router(name string, role paddock.Role) *route.Router {
	pool := wire.NewPool(f.net.Node(name, role))
	f.Cleanup(pool.Close)
	return route.New(pool, []string{"meta1"})
}

func (f *farm) take(router *route.Router, request lease.Request) *lease.Lease {
	f.Helper()
	l, err := lease.Take(f.Context(), router, request)
	if err != nil {
		f.Fatal(err)
	}
	f.Cleanup(l.Abandon)
	return l
}

func (f *farm) mount(name string) *lease.Lease {
	return f.take(f.router(name, paddock.RoleMount), lease.Request{Name: name})
}

// expect checks the epoch's state, and that a recorded fence is in every partition.
func (f *farm) expect(l *lease.Lease, want schema.EpochState) {
	f.Helper()
	err := f.DB.View(f.Context(), paddock.Control, func(tx kv.Tx) error {
		if got := schema.Get[schema.Epoch](tx, schema.EpochKey(l.Epoch())).State; got != want {
			return errors.New("it is " + got.String())
		}
		for p := range paddock.Partition(partitions) {
			if s := schema.Get[schema.Standing](tx, schema.StandingKey(p, l.Epoch())); want == schema.Fenced && (s == nil || !s.Fenced) {
				return errors.New("a partition lacks the fence")
			}
		}
		return nil
	})
	if err != nil {
		f.Errorf("epoch %d should be %v: %v", l.Epoch(), want, err)
	}
}

func TestOnlyTheSilentMountIsFenced(t *testing.T) {
	onFarm(t, func(f *farm) {
		silent, healthy := f.mount("a"), f.mount("b")
		mend := f.net.Isolate("a")
		time.Sleep(length - 2*time.Second)
		f.expect(silent, schema.Live)
		time.Sleep(3 * time.Second)
		f.expect(silent, schema.Fenced)
		f.expect(healthy, schema.Live)
		mend()
		time.Sleep(length)
		if !errors.Is(context.Cause(silent.Context()), paddock.ErrFenced) {
			f.Error("the holder never heard of its fence")
		}
	})
}

func TestAShorterLeaseHoldsForAMountOnceItHasHeardOfIt(t *testing.T) {
	onFarm(t, func(f *farm) {
		restartWith := func(lease time.Duration) {
			f.depose()
			f.keeper.Length = lease
			f.elect()
		}
		restartWith(12 * length)
		l := f.mount("a")
		restartWith(length)
		time.Sleep(3 * length)
		f.expect(l, schema.Live)
		defer f.net.Isolate("a")()
		time.Sleep(length + time.Second)
		f.expect(l, schema.Fenced)
	})
}

func TestOutageOfTheStoreEndsNoLease(t *testing.T) {
	onFarm(t, func(f *farm) {
		l := f.mount("a")
		mend := f.net.Isolate("a")
		f.storeDown.Store(true)
		time.Sleep(10 * length)
		f.storeDown.Store(false)
		time.Sleep(time.Second)
		mend()
		time.Sleep(2 * length)
		f.expect(l, schema.Live)
	})
}

func TestNextLeaderCarriesOnCountingASilence(t *testing.T) {
	onFarm(t, func(f *farm) {
		l := f.mount("a")
		defer f.net.Isolate("a")()
		for range 4 {
			f.expect(l, schema.Live)
			f.elect()
			time.Sleep(length/4 + time.Second/2)
		}
		f.expect(l, schema.Fenced)
	})
}

func TestMountThatWasNearlyFencedBeforeAnOutageHasTimeToRenewAndIsThenForgiven(t *testing.T) {
	onFarm(t, func(f *farm) {
		l := f.mount("a")
		mend := f.net.Isolate("a")
		time.Sleep(length - time.Second/2)
		f.depose()
		time.Sleep(10 * length)
		f.elect()
		time.Sleep(length / 5)
		mend()
		time.Sleep(length / 5)
		defer f.net.Isolate("a")()
		f.elect()
		time.Sleep(length - time.Second)
		f.expect(l, schema.Live)
	})
}

func TestNextLeaderFinishesAFenceThoughItsHolderRenews(t *testing.T) {
	onFarm(t, func(f *farm) {
		l := f.mount("a")
		f.arenasStuck.Store(true)
		mend := f.net.Isolate("a")
		time.Sleep(length + time.Second)
		f.expect(l, schema.Fencing)
		f.depose()
		mend()
		f.arenasStuck.Store(false)
		f.elect()
		time.Sleep(time.Second)
		f.expect(l, schema.Fenced)
	})
}

func TestRestartFencesItsOwnEarlierEpochButNoNamesake(t *testing.T) {
	onFarm(t, func(f *farm) {
		router := f.router("a", paddock.RoleMount)
		first := f.take(router, lease.Request{Name: "a"})
		namesake := f.take(f.router("b", paddock.RoleMount), lease.Request{Name: "a"})
		second := f.take(router, lease.Request{Name: "a"})
		time.Sleep(time.Second)
		f.expect(first, schema.Fenced)
		f.expect(namesake, schema.Live)
		f.expect(second, schema.Live)
	})
}

func TestCheckerAndMountsKeepEachOtherOut(t *testing.T) {
	onFarm(t, func(f *farm) {
		mount, admin := f.mount("a"), f.router("admin", paddock.RoleAdmin)
		check := lease.Request{Name: "fsck", Purpose: schema.ForCheck}
		if _, err := lease.Take(f.Context(), admin, check); !errors.Is(err, syscall.EBUSY) {
			f.Fatalf("a check began beside a mount: %v", err)
		}
		if err := mount.Leave(f.Context()); err != nil {
			f.Fatal(err)
		}
		checker := f.take(admin, check)
		checker.Abandon()
		f.mount("b") // waits
		f.expect(checker, schema.Fenced)
	})
}

func TestCensusWaitsForEveryEpochToReportOrBeFenced(t *testing.T) {
	onFarm(t, func(f *farm) {
		file := paddock.MakeInode(1, 7)
		var opened atomic.Bool
		f.take(f.router("a", paddock.RoleMount), lease.Request{Name: "a", Open: func(time.Time) ([]paddock.Inode, bool) {
			if opened.Load() {
				return []paddock.Inode{paddock.MakeInode(2, 7), file}, true
			}
			return nil, true
		}})
		silent := f.mount("b")
		time.Sleep(length / 2)
		opened.Store(true)
		defer f.net.Isolate("b")()
		reply, err := route.Call(f.Context(), f.router("admin", paddock.RoleAdmin), paddock.Control, api.Census, &api.CensusRequest{Partition: 1})
		if err != nil || !slices.Equal(reply.Open, []paddock.Inode{file}) {
			f.Errorf("got %v, %v", reply, err)
		}
		f.expect(silent, schema.Fenced)
	})
}

func TestChangesThatWaitForOnePartitionLeaveSlotsForTheOthers(t *testing.T) {
	onFarm(t, func(f *farm) {
		l := f.mount("a")
		ctx, cancel := context.WithTimeout(f.Context(), time.Minute)
		var waiters sync.WaitGroup
		defer waiters.Wait()
		defer cancel()
		for range 2 * api.MaxSlots {
			waiters.Go(func() {
				l.Change(ctx, 1, new(api.CallID), func(context.Context, *wire.Client) error { return paddock.ErrNotLeader })
			})
		}
		time.Sleep(time.Second)
		began := time.Now()
		err := l.Change(ctx, 2, new(api.CallID), func(context.Context, *wire.Client) error { return nil })
		if err != nil || time.Since(began) > time.Second {
			f.Errorf("a change in a healthy partition gave %v after %v", err, time.Since(began))
		}
	})
}

func (f *farm) join(router *route.Router, request api.JoinRequest) (*api.JoinReply, error) {
	request.Name = "node"
	return route.Call(f.Context(), router, paddock.Control, api.Join, &request)
}

func TestAMountStartsOnlyOnceItsPredecessorIsFencedThoughTheLeaderChanges(t *testing.T) {
	onFarm(t, func(f *farm) {
		old := f.mount("node")
		f.arenasStuck.Store(true)
		go func() {
			time.Sleep(time.Second)
			f.elect()
			time.Sleep(2 * length)
			f.arenasStuck.Store(false)
		}()
		fresh := f.mount("node")
		f.expect(old, schema.Fenced)
		f.expect(fresh, schema.Live)
	})
}

func TestAJoinThatArrivesLateFencesNobody(t *testing.T) {
	onFarm(t, func(f *farm) {
		first, second := f.mount("node"), f.mount("node")
		for _, displaces := range []paddock.Epoch{0, first.Epoch()} {
			f.join(f.router("node", paddock.RoleMount), api.JoinRequest{Nonce: 1, Displaces: displaces})
		}
		time.Sleep(time.Second)
		f.expect(second, schema.Live)
	})
}

func TestAMountThatWasReplacedCannotRejoin(t *testing.T) {
	onFarm(t, func(f *farm) {
		old, successor := f.mount("node"), f.mount("node")
		_, err := lease.Take(f.Context(), f.router("node", paddock.RoleMount), lease.Request{Name: "node", Follows: old})
		if !errors.Is(err, syscall.EBUSY) {
			f.Errorf("it got %v", err)
		}
		f.expect(successor, schema.Live)
	})
}

func TestARepeatedRejoinDoesNotStepOverAFence(t *testing.T) {
	onFarm(t, func(f *farm) {
		router := f.router("node", paddock.RoleMount)
		var epochs []paddock.Epoch
		for _, follows := range []paddock.Epoch{0, 1, 1} {
			reply, err := f.join(router, api.JoinRequest{Nonce: 1, Follows: follows})
			if err != nil {
				f.Fatal(err)
			}
			epochs = append(epochs, reply.Epoch)
			time.Sleep(2 * length)
		}
		if !slices.Equal(epochs, []paddock.Epoch{1, 2, 2}) {
			f.Errorf("it was given %v", epochs)
		}
	})
}

func TestAFenceOverrulesAnEarlierWordToRejoin(t *testing.T) {
	for name, age := range map[string]time.Duration{"recent": 0, "forgotten": 2 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			onFarm(t, func(f *farm) {
				node, admin := f.router("node", paddock.RoleMount), f.router("admin", paddock.RoleAdmin)
				old := f.take(node, lease.Request{Name: "node"})
				leave := func() api.FenceNumber {
					fence, err := old.LeaveToRejoin(f.Context())
					if err != nil {
						f.Fatal(err)
					}
					return fence
				}
				leave()
				time.Sleep(age)
				released := make(chan api.FenceNumber)
				go func() {
					fence, _ := old.AwaitRelease(f.Context())
					released <- fence
				}()
				time.Sleep(time.Second)
				_, err := route.Call(f.Context(), admin, paddock.Control, api.Release, &api.ReleaseRequest{Epochs: []paddock.Epoch{old.Epoch()}, Fences: []api.FenceNumber{leave()}})
				earlier := []api.FenceNumber{<-released, leave()}
				if _, fencing := route.Call(f.Context(), admin, paddock.Control, api.Fence, &api.FenceRequest{Epoch: old.Epoch()}); err != nil || fencing != nil {
					f.Fatal(err, fencing)
				}
				f.elect()
				for _, fence := range earlier {
					if _, err := lease.Take(f.Context(), node, lease.Request{Name: "node", Follows: old, Fence: fence}); !errors.Is(err, paddock.ErrFenced) {
						f.Fatalf("a rejoin from before the fence gave %v", err)
					}
				}
				f.take(node, lease.Request{Name: "node", Follows: old, Fence: leave()})
			})
		})
	}
}

func TestARepeatedReleaseKeepsItsDate(t *testing.T) {
	onFarm(t, func(f *farm) {
		admin, old := f.router("admin", paddock.RoleAdmin), f.take(f.router("node", paddock.RoleMount), lease.Request{Name: "node"})
		fenceAndList := func() api.FenceNumber {
			_, fencing := route.Call(f.Context(), admin, paddock.Control, api.Fence, &api.FenceRequest{Epoch: old.Epoch()})
			list, err := route.Call(f.Context(), admin, paddock.Control, api.Epochs, &wire.Empty{})
			if err != nil || fencing != nil {
				f.Fatal(err, fencing)
			}
			return list.Epochs[len(list.Epochs)-1].Fence
		}
		earlier, later := fenceAndList(), fenceAndList()
		released := make(chan bool, 1)
		go func() {
			_, ok := old.AwaitRelease(f.Context())
			released <- ok
		}()
		time.Sleep(time.Second)
		for heard, fence := range []api.FenceNumber{earlier, later} {
			_, err := route.Call(f.Context(), admin, paddock.Control, api.Release, &api.ReleaseRequest{Epochs: []paddock.Epoch{old.Epoch()}, Fences: []api.FenceNumber{fence}})
			if time.Sleep(2 * time.Second); err != nil || len(released) != heard {
				f.Fatalf("after release %d, the mount has heard of %d (%v)", heard+1, len(released), err)
			}
		}
	})
}

// After a restore, the number of an epoch may belong to another join.
func TestALeaseEndsOnceItsEpochHasBeenGivenAgain(t *testing.T) {
	onFarm(t, func(f *farm) {
		asking, renewing := f.mount("a"), f.mount("b")
		f.depose()
		err := f.Update(f.Context(), paddock.Control, func(tx kv.Tx) error {
			for _, l := range []*lease.Lease{asking, renewing} {
				record := schema.Get[schema.Epoch](tx, schema.EpochKey(l.Epoch()))
				record.Nonce++
				schema.Put(tx, schema.EpochKey(l.Epoch()), record)
			}
			return nil
		})
		if err != nil {
			f.Fatal(err)
		}
		f.elect()
		if err := asking.Confirm(f.Context()); !errors.Is(err, paddock.ErrFenced) {
			f.Errorf("a confirmation gave %v", err)
		}
		time.Sleep(length / 2)
		if !errors.Is(context.Cause(renewing.Context()), paddock.ErrFenced) {
			f.Error("a renewal did not end the lease")
		}
	})
}

func TestAFenceOverrulesAWordToRejoinThoughAnotherMountHasHadTheName(t *testing.T) {
	onFarm(t, func(f *farm) {
		node, admin := f.router("node", paddock.RoleMount), f.router("admin", paddock.RoleAdmin)
		fence := func(l *lease.Lease) {
			if _, err := route.Call(f.Context(), admin, paddock.Control, api.Fence, &api.FenceRequest{Epoch: l.Epoch()}); err != nil {
				f.Fatal(err)
			}
		}
		old := f.take(node, lease.Request{Name: "node"})
		fence(old)
		time.Sleep(time.Second)
		told := time.Now()
		next := f.take(node, lease.Request{Name: "node"})
		next.Leave(f.Context())
		time.Sleep(time.Second)
		fence(next)
		if _, err := old.FenceAsOf(f.Context(), func() time.Duration { return time.Since(told) }); !errors.Is(err, paddock.ErrFenced) {
			f.Errorf("a rejoin from before the fence gave %v", err)
		}
	})
}

// hold returns the ended lease of a mount that is held until stop is called.
func (f *farm) hold(router *route.Router, request lease.Request) (ended *lease.Lease, stop func()) {
	ended = f.take(router, request)
	ended.Leave(f.Context())
	ctx, cancel := context.WithCancel(f.Context())
	var held sync.WaitGroup
	held.Go(func() { ended.AwaitRelease(ctx) })
	time.Sleep(5 * time.Second)
	return ended, func() { cancel(); held.Wait() }
}

func (f *farm) census(p paddock.Partition) []paddock.Inode {
	reply, err := route.Call(f.Context(), f.router("admin", paddock.RoleAdmin), paddock.Control, api.Census, &api.CensusRequest{Partition: p})
	if err != nil {
		f.Error(err)
		return nil
	}
	return reply.Open
}

func TestACensusAnswersThoughMoreFilesAreOpenThanFitInAReply(t *testing.T) {
	onFarm(t, func(f *farm) {
		const each = 530_000
		for m, name := range []string{"a", "b"} {
			open := make([]paddock.Inode, each)
			for i := range open {
				open[i] = paddock.MakeInode(1, uint64(1+m*each+i))
			}
			f.take(f.router(name, paddock.RoleMount), lease.Request{Name: name, Open: func(time.Time) ([]paddock.Inode, bool) { return open, true }})
		}
		held, free := paddock.MakeInode(1, 2*each), paddock.MakeInode(1, 2*each+1)
		reply, err := route.Call(f.Context(), f.router("admin", paddock.RoleAdmin), paddock.Control, api.Census, &api.CensusRequest{Partition: 1, Among: []paddock.Inode{free, held}})
		if err != nil || !slices.Equal(reply.Open, []paddock.Inode{held}) {
			f.Errorf("the census failed, or named other files: %v", err)
		}
	})
}

func TestACensusWaitsForTheNewEpochOfAMountThatRejoins(t *testing.T) {
	onFarm(t, func(f *farm) {
		file, node := paddock.MakeInode(1, 7), f.router("node", paddock.RoleMount)
		old, stop := f.hold(node, lease.Request{Name: "node"}) // the file is opened after its last report
		f.mount("slow")
		mend, counted := f.net.Isolate("slow"), make(chan []paddock.Inode)
		go func() { counted <- f.census(1) }()
		time.Sleep(length / 20)
		stop()
		reportsAt := time.Now().Add(length)
		f.take(node, lease.Request{Name: "node", Follows: old, Open: func(time.Time) ([]paddock.Inode, bool) {
			if time.Now().Before(reportsAt) {
				return nil, false
			}
			return []paddock.Inode{file}, true
		}})
		mend()
		if open := <-counted; !slices.Contains(open, file) {
			f.Errorf("%v are open", open)
		}
	})
}

func TestTheOpenFilesOfAHeldMountCountForALeaseAfterItFallsSilent(t *testing.T) {
	onFarm(t, func(f *farm) {
		files := []paddock.Inode{paddock.MakeInode(1, 7)}
		_, stop := f.hold(f.router("node", paddock.RoleMount), lease.Request{Name: "node", Open: func(time.Time) ([]paddock.Inode, bool) { return files, true }})
		stop()
		time.Sleep(length * 7 / 10)
		if began, open := time.Now(), f.census(1); !slices.Equal(open, files) || time.Since(began) > time.Second {
			f.Errorf("%v are open, after %v", open, time.Since(began))
		}
		time.Sleep(length / 2)
		if open := f.census(1); len(open) > 0 {
			f.Errorf("%v are still open", open)
		}
	})
}

func TestACensusEndsThoughMountsKeepRejoining(t *testing.T) {
	onFarm(t, func(f *farm) {
		node := f.router("node", paddock.RoleMount)
		time.Sleep(length)
		leases := []*lease.Lease{f.take(node, lease.Request{Name: "a"}), f.take(node, lease.Request{Name: "b"})}
		counted := make(chan []paddock.Inode, 1)
		go func() { counted <- f.census(1) }()
		for i, began := 0, time.Now(); len(counted) == 0 && time.Since(began) < length; i = 1 - i {
			time.Sleep(length / 100)
			leases[i].Leave(f.Context())
			leases[i] = f.take(node, lease.Request{Name: "ab"[i : i+1], Follows: leases[i]})
		}
		if len(counted) == 0 {
			f.Error("the census has not ended")
			<-counted
		}
	})
}

func (f *farm) fenceOnRequest(l *lease.Lease) {
	if _, err := route.Call(f.Context(), f.router("admin", paddock.RoleAdmin), paddock.Control, api.Fence, &api.FenceRequest{Epoch: l.Epoch()}); err != nil {
		f.Fatal(err)
	}
}

func TestAFenceOfALiveMountOverrulesAWordToAnEarlierOneOfItsName(t *testing.T) {
	for _, holder := range []string{"node", "other"} {
		onFarm(t, func(f *farm) {
			old := f.take(f.router("node", paddock.RoleMount), lease.Request{Name: "node"})
			f.fenceOnRequest(old)
			time.Sleep(time.Second)
			told := time.Now()
			next := f.take(f.router(holder, paddock.RoleMount), lease.Request{Name: "node"})
			time.Sleep(time.Second)
			f.fenceOnRequest(next)
			if _, err := old.FenceAsOf(f.Context(), func() time.Duration { return time.Since(told) }); !errors.Is(err, paddock.ErrFenced) {
				f.Errorf("behind a mount of %s, a rejoin from before the fence gave %v", holder, err)
			}
		})
	}
}

func TestOldEpochsAreForgottenThoughTheirNameIsFencedOften(t *testing.T) {
	onFarm(t, func(f *farm) {
		node := f.router("node", paddock.RoleMount)
		first := f.take(node, lease.Request{Name: "node"})
		f.fenceOnRequest(first)
		for range 20 {
			time.Sleep(6 * time.Minute)
			f.fenceOnRequest(f.take(node, lease.Request{Name: "node"}))
		}
		time.Sleep(20 * time.Minute)
		reply, err := route.Call(f.Context(), f.router("admin", paddock.RoleAdmin), paddock.Control, api.Epochs, &wire.Empty{})
		if err != nil || reply.Epochs[0].Epoch == first.Epoch() {
			f.Errorf("the epochs are %v, %v", reply, err)
		}
	})
}

func TestAMountThatCannotHaveItsNameBackIsNotListedAsHeld(t *testing.T) {
	for name, successorLeaves := range map[string]bool{"fenced": false, "left": true} {
		t.Run(name, func(t *testing.T) {
			onFarm(t, func(f *farm) {
				node, admin := f.router("node", paddock.RoleMount), f.router("admin", paddock.RoleAdmin)
				old, stop := f.hold(node, lease.Request{Name: "node"})
				defer stop()
				if successor := f.take(node, lease.Request{Name: "node"}); successorLeaves {
					successor.Leave(f.Context())
				} else if _, err := route.Call(f.Context(), admin, paddock.Control, api.Fence, &api.FenceRequest{Epoch: successor.Epoch()}); err != nil {
					f.Fatal(err)
				}
				time.Sleep(time.Second)
				list, err := route.Call(f.Context(), admin, paddock.Control, api.Epochs, &wire.Empty{})
				if err != nil {
					f.Fatal(err)
				}
				if held := slices.ContainsFunc(list.Epochs, func(e api.EpochStatus) bool { return e.Epoch == old.Epoch() && e.Held }); held != successorLeaves {
					f.Errorf("held is %v", held)
				}
			})
		})
	}
}

func (*farm) Room(paddock.Partition) error { return nil }
