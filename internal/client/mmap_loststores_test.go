package client_test

import (
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/client/delegation"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

var sharedLock, soleLock = schema.Lock{Owner: 1}, schema.Lock{Owner: 1, Exclusive: true}

// fault does what a mount does before it loads a page, and keeps the delegation.
func (b bench) fault(h *client.Handle, forMap bool) error {
	b.Must(b.client.Acquire(b.Context(), h.Inode(), delegation.Exclusive))
	return h.AdmitPages(b.Context(), func() bool { return forMap }, func() bool { return true })
}

func (b bench) expectLostStores(what string, err error) {
	b.Helper()
	if !errors.Is(err, syscall.EIO) {
		b.Errorf("%s gave %v", what, err)
	}
}

func runWithTwoMaps(t *testing.T, test func(here, there bench, ours, theirs *client.Handle)) {
	run(t, func(here bench) {
		there := bench{here.Cluster, here.Mounts[1].Client()}
		here.Must(here.Mounts[1].WriteFile("f", []byte("old")))
		test(here, there, here.create("f", os.O_RDWR), there.create("f", os.O_RDWR))
	})
}

func TestNoLockHolderGoesOnFromAMapThatLostStores(t *testing.T) {
	for name, lose := range map[string]func(bench, *client.Handle){
		"with their node": func(b bench, _ *client.Handle) { b.Must(b.Fence(b.client.Epoch())) },
		"with their draft": func(b bench, h *client.Handle) {
			h.WriteBack(b.Context(), []byte("new"), 0)
			_ = h.AbandonPages()
			b.client.Return(h.Inode())
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithTwoMaps(t, func(here, there bench, ours, theirs *client.Handle) {
				ctx := here.Context()
				here.Must(errors.Join(ours.TryLock(ctx, sharedLock), here.fault(ours, true)))
				here.client.Return(ours.Inode())
				here.Must(there.fault(theirs, true))
				lose(there, theirs)
				here.expectLostStores("a fault", here.fault(ours, true))
				here.expectLostStores("a sync", ours.Sync(ctx))
				later := here.create("f", os.O_RDWR)
				here.expectLostStores("a lock beside the older one", later.TryLock(ctx, schema.Lock{Owner: 2}))
				here.Must(ours.DropLocks(ctx, sharedLock.Owner))
				here.Must(errors.Join(later.TryLock(ctx, schema.Lock{Owner: 2}), here.fault(later, true), later.Sync(ctx)))
			})
		})
	}
}

func TestNobodyJoinsTheDeadUsersOfAMap(t *testing.T) {
	runWithTwoMaps(t, func(here, there bench, ours, theirs *client.Handle) {
		ctx := here.Context()
		here.Must(errors.Join(theirs.TryLock(ctx, sharedLock), there.fault(theirs, true)))
		if err := ours.TryLock(ctx, soleLock); !errors.Is(err, syscall.EAGAIN) {
			here.Fatalf("the exclusive lock gave %v", err)
		}
		here.Must(here.Fence(there.client.Epoch()))
		time.Sleep(time.Second)
		here.expectLostStores("the shared lock", ours.TryLock(ctx, sharedLock))
		here.Must(errors.Join(ours.TryLock(ctx, soleLock), here.fault(ours, true)))
	})
}

func TestTheFenceOfAReaderOfPagesFailsNoMap(t *testing.T) {
	runWithTwoMaps(t, func(here, there bench, ours, theirs *client.Handle) {
		here.Must(errors.Join(ours.TryLock(here.Context(), sharedLock), there.fault(theirs, false), here.Fence(there.client.Epoch())))
		here.Must(errors.Join(here.fault(ours, true), ours.Sync(here.Context())))
	})
}

func TestAMapIsHandedOverOnlyAfterTheWritesThatItMayTellOf(t *testing.T) {
	runWithTwoMaps(t, func(here, there bench, ours, theirs *client.Handle) {
		here.Must(here.fault(ours, true))
		here.Must(here.acquire("log", os.O_RDWR, delegation.Exclusive).WriteAt(here.Context(), []byte("frame"), 0))
		ours.WriteBack(here.Context(), []byte("new"), 0)
		here.client.Return(ours.Inode())
		here.Must(there.fault(theirs, true))
		here.expectPublished("log", []byte("frame"))
	})
}

var turnLock = schema.Lock{Owner: 1, Exclusive: true, First: 9, Last: 9}

// takeTurn stores under a lock, while it keeps another.
func (b bench) takeTurn(h *client.Handle, meanwhile func()) error {
	ctx := b.Context()
	b.Must(errors.Join(h.TryLock(ctx, sharedLock), h.TryLock(ctx, turnLock), b.fault(h, true)))
	meanwhile()
	h.WriteBack(ctx, []byte("new"), 0)
	return h.Unlock(ctx, turnLock)
}

func TestTheNextHolderFinishesItsTurnAndIsStoppedAtItsNextLock(t *testing.T) {
	runWithTwoMaps(t, func(here, there bench, ours, theirs *client.Handle) {
		ctx, base := here.Context(), here.create("base", os.O_RDWR)
		here.Must(there.takeTurn(theirs, func() {}))
		here.Must(errors.Join(base.TryLock(ctx, sharedLock), ours.TryLock(ctx, sharedLock), ours.TryLock(ctx, turnLock), here.Fence(there.client.Epoch())))
		time.Sleep(time.Second)
		here.expectLostStores("a lock of another file", base.TryLock(ctx, soleLock))
		here.Must(here.create("unrelated", os.O_RDWR).TryLock(ctx, soleLock))
		here.Must(errors.Join(here.fault(ours, true), ours.Sync(ctx), ours.Unlock(ctx, turnLock)))
		here.expectPublished("f", []byte("new"))
		here.expectLostStores("the next turn", ours.TryLock(ctx, turnLock))
		here.Must(errors.Join(ours.DropLocks(ctx, sharedLock.Owner), base.TryLock(ctx, soleLock)))
	})
}

func TestATurnOutlastsANewcomerUnlessThatHasWithheldStores(t *testing.T) {
	for _, withholds := range []bool{false, true} {
		runWithTwoMaps(t, func(here, there bench, ours, theirs *client.Handle) {
			ctx := here.Context()
			here.Must(here.takeTurn(ours, func() {}))
			here.client.Return(ours.Inode())
			if here.Must(there.fault(theirs, true)); withholds {
				here.Must(there.takeTurn(theirs, func() { theirs.NoteStores(false) }))
			}
			here.Must(errors.Join(ours.TryLock(ctx, turnLock), here.Fence(there.client.Epoch())))
			if err := here.fault(ours, true); withholds {
				here.expectLostStores("a fault", err)
			} else {
				here.Must(err)
			}
			here.expectLostStores("a sync", ours.Sync(ctx))
		})
	}
}

func TestAnUnlockExcusesNoOtherLockThatIsKept(t *testing.T) {
	for _, setUp := range []schema.Lock{{Flock: true, Exclusive: true}, {Owner: 1, Exclusive: true, First: 99, Last: 99}} {
		runWithTwoMaps(t, func(here, there bench, ours, theirs *client.Handle) {
			ctx := here.Context()
			here.Must(errors.Join(ours.TryLock(ctx, setUp), here.fault(ours, true), ours.Unlock(ctx, setUp)))
			here.Must(errors.Join(ours.TryLock(ctx, sharedLock), ours.TryLock(ctx, turnLock)))
			here.client.Return(ours.Inode())
			here.Must(errors.Join(theirs.TryLock(ctx, setUp), there.fault(theirs, true), theirs.Unlock(ctx, setUp)))
			here.Must(here.Fence(there.client.Epoch()))
			here.expectLostStores("a fault", here.fault(ours, true))
			here.expectLostStores("a sync", ours.Sync(ctx))
		})
	}
}

func TestALossBetweenTurnsFailsOnlyASyncOutsideThem(t *testing.T) {
	runWithTwoMaps(t, func(here, there bench, ours, theirs *client.Handle) {
		ctx := here.Context()
		here.Must(here.fault(ours, true))
		here.client.Return(ours.Inode())
		here.Must(errors.Join(there.takeTurn(theirs, func() {}), here.Fence(there.client.Epoch()), here.fault(ours, true)))
		here.Must(errors.Join(ours.TryLock(ctx, turnLock), ours.Sync(ctx), ours.Unlock(ctx, turnLock)))
		here.expectLostStores("a sync under no lock", ours.Sync(ctx))
	})
}

func TestWhoeverJoinsBesideADyingNodeIsRefusedItsLock(t *testing.T) {
	runWithTwoMaps(t, func(here, there bench, ours, theirs *client.Handle) {
		ctx, joined := here.Context(), make(chan error)
		here.Must(errors.Join(theirs.TryLock(ctx, sharedLock), there.fault(theirs, true)))
		there.client.OnDelegationRecall(func(paddock.Inode, bool) {}) // it has stopped
		_, err := ours.TestLock(ctx, soleLock)
		here.Must(err)
		go func() { joined <- ours.TryLock(ctx, sharedLock) }()
		time.Sleep(time.Second)
		here.Must(here.Fence(there.client.Epoch()))
		here.expectLostStores("the shared lock", <-joined)
	})
}

func TestNobodyGoesOnFromAMapThatTellsOfDroppedWrites(t *testing.T) {
	for _, heard := range []bool{false, true} {
		runWithTwoMaps(t, func(here, there bench, ours, theirs *client.Handle) {
			ctx := here.Context()
			unlock := there.takeTurn(theirs, func() {
				log := there.acquire("log", os.O_RDWR, delegation.Exclusive)
				here.Must(log.WriteAt(ctx, []byte("frame"), 0))
				if _ = log.Abandon(syscall.ENOSPC); heard {
					_ = log.Sync(ctx)
				}
			})
			if err := ours.TryLock(ctx, turnLock); heard {
				here.Must(errors.Join(unlock, err))
			} else {
				here.expectLostStores("the next turn", err)
			}
		})
	}
}

func TestTheDeathOfAWriterWithoutAMapTearsNothing(t *testing.T) {
	runWithTwoMaps(t, func(here, there bench, ours, theirs *client.Handle) {
		ctx := here.Context()
		here.Must(errors.Join(ours.TryLock(ctx, sharedLock), here.fault(ours, true)))
		here.client.Return(ours.Inode())
		here.Must(errors.Join(there.client.Acquire(ctx, theirs.Inode(), delegation.Exclusive), here.Fence(there.client.Epoch())))
		here.Must(errors.Join(here.fault(ours, true), ours.TryLock(ctx, turnLock)))
	})
}

func TestAReadOnlyMapHearsOfLostStores(t *testing.T) {
	run(t, func(here bench) {
		ctx, there := here.Context(), bench{here.Cluster, here.Mounts[1].Client()}
		here.Must(here.Mounts[1].WriteFile("f", []byte("old")))
		ours, theirs := here.create("f", os.O_RDONLY), there.create("f", os.O_RDWR)
		look := func() {
			here.Must(errors.Join(here.client.Acquire(ctx, ours.Inode(), delegation.Shared), ours.AdmitPages(ctx, func() bool { return true }, func() bool { return true })))
			here.client.Return(ours.Inode())
		}
		here.Must(there.fault(theirs, true))
		there.client.Return(theirs.Inode())
		look()
		here.Must(errors.Join(there.fault(theirs, true), here.Fence(there.client.Epoch())))
		look()
		here.expectLostStores("a sync", ours.Sync(ctx))
	})
}

func TestAnotherNodesLostStoresFailNoSyncedWriteAndNoSyncOfTheMount(t *testing.T) {
	runWithTwoMaps(t, func(here, there bench, ours, theirs *client.Handle) {
		ctx := here.Context()
		here.Must(here.fault(ours, true))
		here.client.Return(ours.Inode())
		here.Must(errors.Join(there.fault(theirs, true), here.Fence(there.client.Epoch()), here.fault(ours, true)))
		here.Must(errors.Join(ours.WriteAt(ctx, []byte("new"), 0), ours.SyncWrite(ctx), here.syncfs(ctx)))
		here.expectLostStores("a sync of the file", ours.Sync(ctx))
	})
}
