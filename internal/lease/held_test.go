package lease_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lease"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
)

func askAsAdmin[Request, Reply any](f *farm, m wire.Method[Request, Reply], request *Request) *Reply {
	f.Helper()
	reply, err := route.Call(f.Context(), f.router("admin", paddock.RoleAdmin), paddock.Control, m, request)
	if err != nil {
		f.Fatal(err)
	}
	return reply
}

func (f *farm) expectHeld(want ...paddock.Epoch) {
	f.Helper()
	var held []paddock.Epoch
	for _, e := range askAsAdmin(f, api.Epochs, &wire.Empty{}).Epochs {
		if e.Held {
			held = append(held, e.Epoch)
		}
	}
	if !slices.Equal(held, want) {
		f.Errorf("epochs %v are listed as held, not %v", held, want)
	}
}

// lengthenLeases makes an hour pass in few ticks.
func (f *farm) lengthenLeases() {
	f.depose()
	f.keeper.Length = 60 * length
	f.elect()
}

func since(told time.Time) func() time.Duration {
	return func() time.Duration { return time.Since(told) }
}

func TestAFenceOverrulesAWordToRejoinBehindAnyNumberOfMounts(t *testing.T) {
	for name, heldFor := range map[string]time.Duration{"recent": time.Second, "forgotten": 2 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			onFarm(t, func(f *farm) {
				f.lengthenLeases()
				node := f.router("node", paddock.RoleMount)
				old := f.take(node, lease.Request{Name: "node"})
				f.fenceOnRequest(old)
				time.Sleep(heldFor)
				told := time.Now()
				fence, err := old.FenceAsOf(f.Context(), since(told))
				if err != nil {
					f.Fatal(err)
				}
				var last *lease.Lease
				for range 20 {
					last = f.take(node, lease.Request{Name: "node"})
				}
				last.Leave(f.Context())
				time.Sleep(time.Second)
				f.fenceOnRequest(last)
				for range 2 {
					if _, err := old.FenceAsOf(f.Context(), since(told)); !errors.Is(err, paddock.ErrFenced) {
						f.Errorf("a word from before the fence gave %v", err)
					}
					if _, err := lease.Take(f.Context(), node, lease.Request{Name: "node", Follows: old, Fence: fence}); !errors.Is(err, paddock.ErrFenced) {
						f.Fatalf("a number from before the fence gave %v", err)
					}
					f.elect()
				}
				if fence, err = old.FenceAsOf(f.Context(), since(time.Now())); err != nil {
					f.Fatalf("a word from after the fence gave %v", err)
				}
				f.take(node, lease.Request{Name: "node", Follows: old, Fence: fence})
			})
		})
	}
}

func TestAWordToRejoinDoesNotOutlastTheRecordOfAFence(t *testing.T) {
	onFarm(t, func(f *farm) {
		f.lengthenLeases()
		old, told := f.mount("node"), time.Now()
		time.Sleep(time.Second)
		f.fenceOnRequest(old)
		time.Sleep(2 * time.Hour)
		if _, err := old.FenceAsOf(f.Context(), since(told)); !errors.Is(err, paddock.ErrFenced) {
			f.Errorf("a word from before the fence gave %v", err)
		}
		f.View(f.Context(), paddock.Control, func(tx kv.Tx) error {
			if len(tx.Scan(schema.MountNames.In(paddock.Control), 1)) > 0 {
				f.Error("the date of the fence is still stored")
			}
			return nil
		})
	})
}

// slowMount returns the lease of a mount whose calls take up to 1 s to reach the servers, and their answers too if back is set.
func (f *farm) slowMount(back bool) *lease.Lease {
	f.Cleanup(f.net.Delay("node", "meta1", time.Second))
	if back {
		f.Cleanup(f.net.Delay("meta1", "node", time.Second))
	}
	return f.mount("node")
}

func TestAFenceOverrulesAWordToRejoinThatIsOnASlowLink(t *testing.T) {
	for _, back := range []bool{false, true} {
		onFarm(t, func(f *farm) {
			old := f.slowMount(back)
			f.fenceOnRequest(old)
			time.Sleep(length)
			answer := make(chan error)
			go func() {
				_, err := old.FenceAsOf(f.Context(), since(time.Now()))
				answer <- err
			}()
			time.Sleep(200 * time.Millisecond)
			f.fenceOnRequest(old)
			if err := <-answer; !errors.Is(err, paddock.ErrFenced) {
				f.Errorf("a word from before the fence gave %v", err)
			}
		})
	}
}

func TestAWordOnASlowLinkCountsOnceTheFenceHasWaitedARoundTrip(t *testing.T) {
	onFarm(t, func(f *farm) {
		fenceAndAsk := func(l *lease.Lease, state string) {
			time.Sleep(askAsAdmin(f, api.Fence, &api.FenceRequest{Epoch: l.Epoch()}).RoundTrip)
			if _, err := l.FenceAsOf(f.Context(), since(time.Now())); err != nil {
				f.Errorf("after the fence of a %s mount, a word gave %v", state, err)
			}
		}
		fenceAndAsk(f.slowMount(true), "new")
		l := f.mount("node")
		time.Sleep(length)
		fenceAndAsk(l, "live")
		ctx, cancel := context.WithCancel(f.Context())
		defer cancel()
		go l.AwaitRelease(ctx)
		time.Sleep(length)
		fenceAndAsk(l, "held")
	})
}

func TestALinkThatSlowsOnlyAfterAFenceHidesNoOrder(t *testing.T) {
	onFarm(t, func(f *farm) {
		l := f.mount("node")
		f.fenceOnRequest(l)
		defer f.net.Delay("node", "meta1", time.Second)()
		defer f.net.Delay("meta1", "node", time.Second)()
		if _, err := l.FenceAsOf(f.Context(), since(time.Now())); err != nil {
			f.Errorf("a word from after the fence gave %v", err)
		}
		told := time.Now()
		time.Sleep(200 * time.Millisecond)
		f.fenceOnRequest(l)
		if _, err := l.FenceAsOf(f.Context(), since(told)); !errors.Is(err, paddock.ErrFenced) {
			f.Errorf("a word from before the fence gave %v", err)
		}
	})
}

func TestALinkThatSlowedJustBeforeAFenceHidesNoOrder(t *testing.T) {
	for slowFor := time.Duration(0); slowFor < length; slowFor += length / 40 {
		onFarm(t, func(f *farm) {
			l := f.mount("node")
			time.Sleep(length)
			defer f.net.Delay("node", "meta1", length/30)()
			defer f.net.Delay("meta1", "node", length/30)()
			time.Sleep(slowFor)
			time.Sleep(askAsAdmin(f, api.Fence, &api.FenceRequest{Epoch: l.Epoch()}).RoundTrip)
			if _, err := l.FenceAsOf(f.Context(), since(time.Now())); err != nil {
				f.Errorf("after %v of a slow link, a word from after the fence gave %v", slowFor, err)
			}
		})
	}
}

func TestAMountThatIsFencedSoonAfterItsRejoinIsListedOnce(t *testing.T) {
	for name, announces := range map[string]bool{"in use": true, "never used": false} {
		t.Run(name, func(t *testing.T) {
			onFarm(t, func(f *farm) {
				node := f.router("node", paddock.RoleMount)
				old, stop := f.hold(node, lease.Request{Name: "node"})
				stop()
				next := f.take(node, lease.Request{Name: "node", Follows: old})
				if announces {
					next.Announce()
					next.AwaitAnnouncement(f.Context())
				}
				f.fenceOnRequest(next)
				if announces {
					f.expectHeld() // a release of the old epoch would never be heard
				}
				ctx, cancel := context.WithTimeout(f.Context(), length/100)
				defer cancel()
				next.AwaitRelease(ctx)
				f.expectHeld(next.Epoch())
			})
		})
	}
}

func TestAMountIsListedAsHeldUntilItAnnouncesThoughTheLeaderChanges(t *testing.T) {
	onFarm(t, func(f *farm) {
		node := f.router("node", paddock.RoleMount)
		old, stop := f.hold(node, lease.Request{Name: "node"})
		defer stop()
		next := f.take(node, lease.Request{Name: "node", Follows: old})
		for range 2 {
			time.Sleep(length / 2)
			f.expectHeld(old.Epoch())
			f.elect()
		}
		next.Announce()
		next.AwaitAnnouncement(f.Context())
		f.expectHeld()
	})
}

func TestANewLeaderSaysWhenItWillKnowTheHeldMounts(t *testing.T) {
	onFarm(t, func(f *farm) {
		old, stop := f.hold(f.router("node", paddock.RoleMount), lease.Request{Name: "node"})
		defer stop()
		mend := f.net.Isolate("node")
		f.elect()
		knownIn := askAsAdmin(f, api.Epochs, &wire.Empty{}).HeldKnownIn
		mend()
		time.Sleep(knownIn)
		f.expectHeld(old.Epoch())
		if knownIn = askAsAdmin(f, api.Epochs, &wire.Empty{}).HeldKnownIn; knownIn != 0 {
			f.Errorf("it needs another %v", knownIn)
		}
	})
}

func TestAMountThatLostItsNameLongAgoIsNotListedAsHeld(t *testing.T) {
	onFarm(t, func(f *farm) {
		f.lengthenLeases()
		old, successor := f.mount("node"), f.mount("node")
		time.Sleep(2 * time.Hour)
		f.fenceOnRequest(successor)
		ctx, cancel := context.WithTimeout(f.Context(), length)
		defer cancel()
		old.AwaitRelease(ctx)
		f.expectHeld()
	})
}

func TestAMountThatGivesUpARejoinIsListedAsHeldAtOnce(t *testing.T) {
	onFarm(t, func(f *farm) {
		node := f.router("node", paddock.RoleMount)
		old, stop := f.hold(node, lease.Request{Name: "node"})
		next := f.take(node, lease.Request{Name: "node", Follows: old})
		stop()
		next.Abandon()
		ctx, cancel := context.WithTimeout(f.Context(), length/10)
		defer cancel()
		next.AwaitRelease(ctx)
		f.expect(next, schema.Fenced)
		f.expectHeld(next.Epoch())
	})
}

func TestANewLeaderKnowsWhetherARejoinHasEnded(t *testing.T) {
	onFarm(t, func(f *farm) {
		node := f.router("node", paddock.RoleMount)
		old, stop := f.hold(node, lease.Request{Name: "node"})
		stop()
		next := f.take(node, lease.Request{Name: "node", Follows: old})
		f.elect()
		f.expectHeld(old.Epoch())
		next.Announce()
		next.AwaitAnnouncement(f.Context())
		f.elect()
		late, cancel := context.WithTimeout(f.Context(), length/100)
		defer cancel()
		old.AwaitRelease(late)
		f.expectHeld()
	})
}

func TestAFencedMountMayBeHeldUntilItsNextRenewalIsOverdue(t *testing.T) {
	onFarm(t, func(f *farm) {
		f.lengthenLeases()
		idle, dead := f.mount("idle"), f.mount("dead")
		dead.Abandon()
		f.fenceOnRequest(idle)
		f.fenceOnRequest(dead)
		rows := func() []api.EpochStatus { return askAsAdmin(f, api.Epochs, &wire.Empty{}).Epochs }
		for ; idle.Context().Err() == nil; time.Sleep(length / 2) {
			if f.elect(); !rows()[0].MayBeHeld {
				f.Fatal("a release would pass over a mount that has yet to hear of its fence")
			}
		}
		if time.Sleep(length); rows()[1].MayBeHeld {
			f.Error("a release would still wait for a dead mount")
		}
	})
}

func TestAMountCannotEndAnothersEpochByCallingItHeld(t *testing.T) {
	onFarm(t, func(f *farm) {
		node := f.router("node", paddock.RoleMount)
		joined, err := f.join(node, api.JoinRequest{Nonce: 1})
		if err != nil {
			f.Fatal(err)
		}
		for nonce, caller := range []*route.Router{node, f.router("other", paddock.RoleMount)} {
			route.Call(f.Context(), caller, paddock.Control, api.Held, &api.HeldRequest{Epoch: joined.Epoch, Name: "node", Nonce: uint64(nonce)})
		}
		time.Sleep(time.Second)
		if row := askAsAdmin(f, api.Epochs, &wire.Empty{}).Epochs[0]; row.State != schema.Live.String() || row.MayBeHeld {
			f.Errorf("it is listed as %+v", row)
		}
	})
}
