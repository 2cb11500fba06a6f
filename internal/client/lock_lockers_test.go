package client_test

import (
	"context"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/lab/sim"
)

// deadTakers lists the processes that it is told of, each of which then ends.
type deadTakers []uint32

func (d *deadTakers) Note(pid uint32, _ paddock.Inode, _ *client.Handle) client.Taker {
	*d = append(*d, pid)
	return d
}
func (*deadTakers) Bars(client.Caller) bool       { return false }
func (*deadTakers) Alive() bool                   { return false }
func (*deadTakers) HasClosed() bool               { return false }
func (*deadTakers) Covers(who client.Caller) bool { return who.Within(1) }
func (*deadTakers) Forget()                       {}

func TestALockIsNotedForWhoeverTookItLast(t *testing.T) {
	run(t, func(b bench) {
		var noted deadTakers
		b.client.SetTakers(&noted)
		ctx, h := b.Context(), b.create("f", os.O_RDWR)
		b.Must(h.TryLock(ctx, schema.Lock{Flock: true, PID: 1}))
		b.Must(h.Unlock(ctx, schema.Lock{Flock: true, PID: 1}))
		b.Must(h.TryLock(ctx, schema.Lock{Flock: true, PID: 2}))
		b.Must(h.TryLock(ctx, schema.Lock{Flock: true, PID: 3, Exclusive: true}))
		if !slices.Equal(noted, deadTakers{1, 2, 3}) {
			t.Fatalf("the takers that were noted are %v", noted)
		}
	})
}

func TestAChangeAsksOnceAboutAProcessThatLostManyLocks(t *testing.T) {
	run(t, func(b bench) {
		b.client.SetTakers(new(deadTakers))
		for _, name := range []string{"a", "b", "c"} {
			b.Must(b.create(name, os.O_RDWR).TryLock(b.Context(), schema.Lock{Flock: true, PID: 1}))
		}
		epoch, mend := b.client.Epoch(), b.Net.Isolate("mount1")
		time.Sleep(3 * b.Shape.Lease)
		mend()
		b.Await("the mount has rejoined", time.Minute, func() bool { return b.client.Epoch() > epoch })
		asked := 0
		b.Must(b.client.Unlink(b.Context(), client.Caller{Within: func(uint32) bool { asked++; return false }}, paddock.Root, "a"))
		if asked != 1 {
			t.Errorf("it asked %d times", asked)
		}
	})
}

func TestALockThatACloseOvertakesIsTaken(t *testing.T) {
	run(t, func(b bench) {
		ctx, h, lock := b.Context(), b.create("f", os.O_RDWR), schema.Lock{Owner: 1, Exclusive: true}
		b.Must(h.WriteAt(ctx, []byte("x"), 0))
		heal, locked := b.cutOffBlocks(), make(chan error)
		go func() { locked <- h.TryLock(ctx, lock) }()
		time.Sleep(time.Second) // it waits for the write to be published
		b.Must(b.create("f", os.O_RDONLY).DropLocks(ctx, lock.Owner))
		heal()
		b.Must(<-locked)
		b.expectErrno("a rival's lock", h.TryLock(ctx, schema.Lock{Owner: 2}), syscall.EAGAIN)
	})
}

func TestAnInterruptedUnlockGoesOnAndUndoesNoLaterLock(t *testing.T) {
	for _, again := range []bool{false, true} {
		run(t, func(b bench) {
			ctx, h, rival := b.Context(), b.create("f", os.O_RDWR), b.openThere("f")
			b.Must(h.TryLock(ctx, exclusive))
			b.Must(h.WriteAt(ctx, []byte("x"), 0))
			heal := b.cutOffBlocks()
			b.killed(func(ctx context.Context) error { return h.Unlock(ctx, exclusive) })
			b.expectErrno("a rival's lock before the write is published", rival.TryLock(ctx, exclusive), syscall.EAGAIN)
			heal()
			if again {
				b.Must(h.TryLock(ctx, exclusive))
			}
			time.Sleep(30 * time.Second)
			if err := rival.TryLock(ctx, exclusive); (err != nil) != again {
				b.Fatalf("the holder locked again: %v; a rival's lock gave %v", again, err)
			}
			b.expectPublished("f", []byte("x"))
		})
	}
}

func TestALockThatFailedLeavesItsOwnersLocksAsTheyWere(t *testing.T) {
	for _, unanswered := range []string{api.SetLock.Name, api.GetAttr.Name} {
		t.Run(unanswered, func(t *testing.T) {
			run(t, func(b bench) {
				ctx, h, rival := b.Context(), b.create("f", os.O_RDWR), b.openThere("f")
				b.Must(h.TryLock(ctx, schema.Lock{Owner: 1, First: 1, Last: 1}))
				b.Must(h.TryLock(ctx, schema.Lock{Owner: 1, First: 2, Last: 2, Exclusive: true}))
				var release func()
				stall := sync.OnceFunc(func() { release = b.Net.Stall(b.Metas[0].Name, "mount1") })
				stop := b.Watch(func(a sim.Answer) {
					if a.Caller == "mount1" && a.Method == unanswered {
						stall()
					}
				})
				b.killed(func(ctx context.Context) error { return h.TryLock(ctx, exclusive) })
				stop()
				stall()
				release()
				time.Sleep(5 * time.Second)
				var kinds string
				for at := range uint64(4) {
					obstacle, err := rival.TestLock(ctx, schema.Lock{First: at, Last: at, Exclusive: true})
					b.Must(err)
					switch {
					case obstacle == nil:
						kinds += "-"
					case obstacle.Exclusive:
						kinds += "w"
					default:
						kinds += "r"
					}
				}
				if kinds != "-rw-" {
					b.Fatalf("the bytes are locked as %s", kinds)
				}
			})
		})
	}
}

// The kernel tells of a last close only after it has returned.
func TestOnlyAnOpenFilesLockIsAwaitedForAMoment(t *testing.T) {
	run(t, func(b bench) {
		ctx, other := b.Context(), b.create("f", os.O_RDWR)
		held, wanted := schema.Lock{Owner: 1, Exclusive: true}, schema.Lock{Owner: 2, Exclusive: true}
		for name, isFree := range map[string]func() bool{
			"F_GETLK": func() bool { obstacle, err := other.TestLock(ctx, wanted); return obstacle == nil && err == nil },
			"F_SETLK": func() bool { return other.TryLock(ctx, wanted) == nil },
		} {
			for _, ofFile := range []bool{false, true} {
				h := b.create("f", os.O_RDWR)
				if ofFile {
					h.ActsAs(held.Owner)
				}
				b.Must(h.TryLock(ctx, held))
				if isFree() {
					b.Fatalf("%s found no lock", name)
				}
				time.AfterFunc(50*time.Millisecond, h.Release)
				if free := isFree(); free != ofFile {
					b.Fatalf("%s just before the release, if the lock is the open file's (%v): free is %v", name, ofFile, free)
				}
				b.Must(other.Unlock(ctx, wanted))
				time.Sleep(time.Second)
			}
		}
	})
}

func TestAClosedFilesLockIsNotReportedBesideOneThatStays(t *testing.T) {
	run(t, func(b bench) {
		ctx, closed, other := b.Context(), b.create("f", os.O_RDWR), b.create("f", os.O_RDWR)
		closed.ActsAs(1)
		b.Must(closed.TryLock(ctx, schema.Lock{Owner: 1, Exclusive: true}))
		b.Must(other.TryLock(ctx, schema.Lock{Owner: 2, Exclusive: true, First: 10, Last: 10}))
		time.AfterFunc(50*time.Millisecond, closed.Release)
		obstacle, err := other.TestLock(ctx, schema.Lock{Owner: 3, Exclusive: true, Last: 20})
		if err != nil || obstacle == nil || obstacle.First != 10 {
			b.Fatalf("F_GETLK gave %+v, %v", obstacle, err)
		}
	})
}

func TestARefusalDoesNotWaitForTheNextProcessToHoldALock(t *testing.T) {
	run(t, func(b bench) {
		ctx, end := b.Context(), time.Now().Add(3*time.Second)
		var rivals sync.WaitGroup
		defer rivals.Wait()
		for owner := range uint64(4) {
			h, lock := b.create("f", os.O_RDWR), schema.Lock{Owner: owner + 1, Exclusive: true}
			rivals.Go(func() {
				for time.Now().Before(end) {
					began := time.Now()
					if h.TryLock(ctx, lock) == nil {
						time.Sleep(20 * time.Millisecond)
						h.Unlock(ctx, lock)
					} else if took := time.Since(began); took >= 100*time.Millisecond {
						b.Errorf("a refusal took %v", took)
						return
					}
				}
			})
		}
	})
}
