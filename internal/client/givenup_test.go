package client_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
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

var exclusive = schema.Lock{Owner: 1, Exclusive: true, Last: math.MaxInt64}

// killed makes a call whose process is killed while it waits. The call must fail, and soon.
func (b bench) killed(call func(context.Context) error) {
	b.Helper()
	ctx, cancel := context.WithTimeout(b.Context(), 250*time.Millisecond)
	defer cancel()
	began := time.Now()
	if err := call(ctx); paddock.Errno(err) != syscall.EIO || time.Since(began) > time.Second {
		b.Fatalf("the call gave %v after %v", err, time.Since(began))
	}
}

func (b bench) stallMetadata() (release func()) { return b.Net.Stall("mount1", b.Metas[0].Name) }

func (b bench) cutOffBlocks() (mend func()) {
	return b.Net.Partition([]string{"mount1"}, sim.Names(b.Blocks))
}

// pauseReaderOf has a third mount cache the file and then fall silent, so that changes to it wait at the server.
func (b bench) pauseReaderOf(name string) {
	reader, err := client.Start(b.Context(), client.Config{Name: "reader", Meta: sim.Names(b.Metas), Network: b.Net.Node("reader", paddock.RoleMount)})
	b.Must(err)
	time.Sleep(10 * time.Second)
	for range 20 {
		_, err := reader.Lookup(b.Context(), root, paddock.Root, name)
		b.Must(err)
		time.Sleep(50 * time.Millisecond)
	}
	b.Net.Isolate("reader")
	reader.Abandon()
}

func (b bench) openThere(name string) *client.Handle {
	b.Helper()
	h, err := b.Mounts[1].Client().Create(b.Context(), root, paddock.Root, name, 0o644, os.O_RDWR)
	b.Must(err)
	return h
}

func TestAChangeThatWasGivenUpOnAStalledLinkSparesARerunElsewhere(t *testing.T) {
	for name, change := range map[string]func(context.Context, bench, *client.Handle) error{
		"unlink": func(ctx context.Context, b bench, _ *client.Handle) error {
			return b.client.Unlink(ctx, root, paddock.Root, "f")
		},
		"rename": func(ctx context.Context, b bench, _ *client.Handle) error {
			return b.client.Rename(ctx, root, api.RenameRequest{FromDir: paddock.Root, FromName: "f", ToDir: paddock.Root, ToName: "g"})
		},
		"truncate": func(ctx context.Context, _ bench, h *client.Handle) error {
			_, err := h.Truncate(ctx, 1)
			return err
		},
		"close": func(ctx context.Context, b bench, h *client.Handle) error {
			b.Must(h.WriteAt(ctx, []byte("dead"), 0))
			return h.Close(ctx)
		},
		"write": func(ctx context.Context, b bench, h *client.Handle) error {
			b.Must(h.WriteAt(ctx, []byte("dead"), 0))
			go h.Sync(b.Context())
			time.Sleep(100 * time.Millisecond)
			defer b.cutOffBlocks()()
			return h.WriteAt(ctx, make([]byte, 32<<20), 4)
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(b bench) {
				b.Must(b.Mounts[0].WriteFile("f", []byte("old")))
				h := b.create("f", os.O_WRONLY)
				b.Must(h.WriteAt(b.Context(), []byte("old"), 0)) // the first write needs the metadata servers
				b.Must(h.Publish(b.Context()))
				release := b.stallMetadata()
				b.killed(func(ctx context.Context) error { return change(ctx, b, h) })
				b.Must(b.Mounts[1].WriteFile("f", []byte("rerun")))
				release()
				time.Sleep(10 * time.Second)
				b.expectPublished("f", []byte("rerun"))
			})
		})
	}
}

func TestAChangeThatWasGivenUpWhileItWaitedAtItsServerIsNeverMade(t *testing.T) {
	run(t, func(b bench) {
		b.Must(b.Mounts[0].WriteFile("f", []byte("old")))
		b.pauseReaderOf("f")
		b.killed(func(ctx context.Context) error { return b.client.Unlink(ctx, root, paddock.Root, "f") })
		time.Sleep(10 * time.Second)
		b.expectPublished("f", []byte("old"))
	})
}

func TestAChangeThatWaitsAtItsServerIsNeverMadeOnceItHasFailed(t *testing.T) {
	run(t, func(b bench) {
		b.Must(b.Mounts[0].WriteFile("f", []byte("old")))
		b.pauseReaderOf("f")
		time.AfterFunc(100*time.Millisecond, func() { time.AfterFunc(5*time.Second, b.Net.Isolate("mount1")) })
		b.killed(func(ctx context.Context) error { return b.client.Unlink(ctx, root, paddock.Root, "f") })
		time.Sleep(10 * time.Second)
		b.expectPublished("f", []byte("old"))
	})
}

func TestAChangeThatIsGivenUpTooLateReportsItsSuccess(t *testing.T) {
	run(t, func(b bench) {
		b.Must(b.Mounts[0].WriteFile("f", noise(1)))
		time.AfterFunc(300*time.Millisecond, b.Net.Stall(b.Metas[0].Name, "mount1"))
		ctx, cancel := context.WithTimeout(b.Context(), 250*time.Millisecond)
		defer cancel()
		b.Must(b.client.Unlink(ctx, root, paddock.Root, "f"))
	})
}

func TestWritesWhoseCloseWasGivenUpArePublishedUnlessTheFileHasChanged(t *testing.T) {
	for _, test := range []struct {
		name, rerun, want string
		flags             int
		hinder            func(bench) func()
	}{
		{"unstored", "", "dead", 0, bench.cutOffBlocks},
		{"uncommitted", "", "dead", 0, bench.stallMetadata},
		{"unanswered", "", "dead", 0, func(b bench) func() { return b.Net.Stall(b.Metas[0].Name, "mount1") }},
		{"overtaken", "rerun", "rerun", 0, bench.cutOffBlocks},
		{"appended", "", "dead", os.O_APPEND, bench.cutOffBlocks},
		{"appended and overtaken", "rerun", "rerun", os.O_APPEND, bench.cutOffBlocks},
	} {
		t.Run(test.name, func(t *testing.T) {
			run(t, func(b bench) {
				b.Must(b.Mounts[0].WriteFile("takes an arena", noise(1)))
				h, sharer := b.create("f", os.O_WRONLY|test.flags), b.create("f", os.O_WRONLY)
				b.Must(h.WriteAt(b.Context(), []byte("dead"), 0))
				mend := test.hinder(b)
				b.killed(h.Close)
				if test.rerun != "" {
					b.Must(b.Mounts[1].WriteFile("f", []byte(test.rerun)))
				}
				mend()
				if err := sharer.Sync(b.Context()); (err != nil) != (test.want == test.rerun) {
					t.Errorf("another descriptor's sync gave %v", err)
				}
				b.expectPublished("f", []byte(test.want))
			})
		})
	}
}

func TestAppendsWhoseCloseWasGivenUpFollowOthersOnlyIfAWriterIsLeft(t *testing.T) {
	for want, shared := range map[string]bool{"other, dead": true, "other, ": false} {
		run(t, func(b bench) {
			b.Must(b.Mounts[0].WriteFile("takes an arena", noise(1)))
			ctx, h, sharer := b.Context(), b.create("f", os.O_WRONLY|os.O_APPEND), b.create("f", os.O_WRONLY)
			if !shared {
				sharer.Release()
			}
			b.Must(h.WriteAt(ctx, []byte("dead"), 0))
			mend := b.cutOffBlocks()
			b.killed(h.Close)
			other := b.openThere("f")
			b.Must(errors.Join(other.WritePart(ctx, client.Part{Data: []byte("other, "), Append: true}), other.Close(ctx)))
			mend()
			if shared {
				b.Must(sharer.Sync(ctx))
			}
			time.Sleep(10 * time.Second)
			b.expectPublished("f", []byte(want))
		})
	}
}

func TestAnAppendThatIsOnItsWayWhenItsLastWriterGoesSparesAResumedTask(t *testing.T) {
	run(t, func(b bench) {
		b.Must(b.Mounts[0].WriteFile("takes an arena", noise(1)))
		ctx, h := b.Context(), b.create("f", os.O_WRONLY|os.O_APPEND)
		b.Must(h.WriteAt(ctx, []byte("dead"), 0))
		mend := b.cutOffBlocks()
		b.killed(h.Flush)
		mend()
		release := b.stallMetadata()
		time.Sleep(time.Second)
		h.Release()
		other := b.openThere("f")
		b.Must(errors.Join(other.WritePart(ctx, client.Part{Data: []byte("resumed"), Append: true}), other.Close(ctx)))
		release()
		time.Sleep(10 * time.Second)
		b.expectPublished("f", []byte("resumed"))
	})
}

func TestALockIsNotHandedOnWhileItsHoldersWritesMayStillLand(t *testing.T) {
	run(t, func(b bench) {
		ctx, lock, data := b.Context(), b.create("lock", os.O_RDWR), b.create("f", os.O_WRONLY)
		b.Must(errors.Join(lock.TryLock(ctx, exclusive), data.WriteAt(ctx, []byte("new"), 0)))
		time.AfterFunc(5*time.Second, b.cutOffBlocks())
		b.killed(data.Close)
		lock.Release()
		b.Must(b.openThere("lock").Lock(ctx, exclusive, nil))
		b.expectPublished("f", []byte("new"))
	})
}

func TestALockIsHandedOnPastWritesThatWereGivenUpBeforeItWasTaken(t *testing.T) {
	run(t, func(b bench) {
		ctx, lock, data := b.Context(), b.create("lock", os.O_RDWR), b.create("f", os.O_WRONLY)
		b.Must(errors.Join(lock.TryLock(ctx, exclusive), lock.Unlock(ctx, exclusive), data.WriteAt(ctx, []byte("new"), 0)))
		defer b.cutOffBlocks()()
		b.killed(data.Close)
		soon, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		b.Must(errors.Join(lock.TryLock(soon, exclusive), lock.Unlock(soon, exclusive)))
		b.Must(b.openThere("lock").TryLock(ctx, exclusive))
	})
}

// lockers runs many tasks, each on a file of its own, through one stall of their link. All their calls then arrive together.
// It returns how many of the files another mount can lock afterwards.
func (b bench) lockers(before, during func(*client.Handle)) (free, all int) {
	var handles []*client.Handle
	for i := range 60 {
		handles = append(handles, b.create(fmt.Sprint(i), os.O_RDWR))
		before(handles[i])
	}
	time.AfterFunc(1500*time.Millisecond, b.stallMetadata())
	var tasks sync.WaitGroup
	for i, h := range handles {
		tasks.Go(func() {
			time.Sleep(time.Duration(i) * time.Millisecond)
			during(h)
		})
	}
	tasks.Wait()
	time.Sleep(5 * time.Second)
	for i := range handles {
		if b.openThere(fmt.Sprint(i)).TryLock(b.Context(), exclusive) == nil {
			free++
		}
	}
	return free, len(handles)
}

// occupySlot keeps the next call out of the last one's slot, where its receipt would happen to shut that one out.
func (b bench) occupySlot() {
	go b.client.Unlink(b.Context(), root, paddock.Root, "missing")
	time.Sleep(100 * time.Millisecond)
}

func TestALockWhoseRequestWasGivenUpIsNotLeftBehind(t *testing.T) {
	run(t, func(b bench) {
		free, all := b.lockers(func(*client.Handle) {}, func(h *client.Handle) {
			b.killed(func(ctx context.Context) error { return h.TryLock(ctx, exclusive) })
			b.occupySlot()
			h.Release()
		})
		if free != all {
			t.Fatalf("%d of %d locks outlived their processes", all-free, all)
		}
	})
}

func TestAnUnlockThatWasGivenUpDoesNotUndoTheNextLock(t *testing.T) {
	run(t, func(b bench) {
		lock := func(h *client.Handle) { b.Must(h.TryLock(b.Context(), exclusive)) }
		free, all := b.lockers(lock, func(h *client.Handle) {
			b.killed(func(ctx context.Context) error { return h.Unlock(ctx, exclusive) })
			b.occupySlot()
			lock(h)
		})
		if free != 0 {
			t.Fatalf("%d of %d locks that were held were granted again", free, all)
		}
	})
}

func TestChangesGoThroughALinkThatIsSlowerThanTheyAreAllowed(t *testing.T) {
	run(t, func(b bench) {
		defer b.Net.Delay("mount1", b.Metas[0].Name, 1500*time.Millisecond)()
		for range 10 {
			b.Must(b.Mounts[0].WriteFile("f", []byte("slow")))
		}
		b.expectPublished("f", []byte("slow"))
	})
}

func TestASyncedWriteThatFailedOverwritesNothingLater(t *testing.T) {
	for flags, sync := range map[int]func(*client.Handle, context.Context) error{0: (*client.Handle).SyncWrite, os.O_SYNC: (*client.Handle).Sync} {
		run(t, func(b bench) {
			b.Must(b.Mounts[0].WriteFile("takes an arena", noise(1)))
			h := b.create("f", os.O_WRONLY|flags)
			b.Must(h.WriteAt(b.Context(), []byte("failed"), 0))
			mend := b.cutOffBlocks()
			b.killed(func(ctx context.Context) error { return sync(h, ctx) })
			b.Must(b.Mounts[1].WriteFile("f", []byte("second")))
			mend()
			time.Sleep(10 * time.Second)
			b.expectPublished("f", []byte("second"))
		})
	}
}
