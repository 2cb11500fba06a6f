package client_test

import (
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/lab/sim"
)

func TestAFileLacksEachWriteThatFollowedItsLoss(t *testing.T) {
	longCall := &client.Call{Thread: 1, Returned: func() bool { return true }, Length: func() uint64 { return 8 }}
	for name, parts := range map[string][]client.Part{
		"two writes":                    {{Data: []byte("body"), Offset: 4}, {Data: []byte("tail"), Offset: 8}},
		"the first part of a long call": {{Data: []byte("body"), Offset: 4, Call: longCall}},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(b bench) {
				ctx, h := b.Context(), b.create("f", os.O_WRONLY)
				b.Must(b.Mounts[1].WriteFile("current", []byte("old")))
				b.loseWrites(func() { b.Must(h.WriteAt(ctx, []byte("head"), 0)) })
				for _, part := range parts {
					b.expectErrno("a later write", h.WritePart(ctx, part), syscall.EIO)
				}
				b.expectErrno("the close", h.Close(ctx), syscall.EIO)
				if overwrite(0, "headbody")(b); b.replacesWithRetries() {
					t.Fatal("the file replaced another without its tail")
				}
				if overwrite(8, "tail")(b); !b.replacesWithRetries() {
					t.Error("the file replaced no other once it had been written again")
				}
			})
		})
	}
}

func TestAWriteThroughAFailedHandleSparesARerun(t *testing.T) {
	run(t, func(b bench) {
		ctx, h := b.Context(), b.create("f", os.O_WRONLY)
		b.Must(b.Mounts[1].WriteFile("current", []byte("old")))
		b.loseWrites(func() { b.Must(h.WriteAt(ctx, []byte("head"), 0)) })
		rerun := b.create("f", os.O_WRONLY|os.O_TRUNC)
		b.Must(rerun.WriteAt(ctx, []byte("new"), 0))
		b.expectErrno("the old write", h.WriteAt(ctx, []byte("body"), 4), syscall.EIO)
		b.expectErrno("its close", h.Close(ctx), syscall.EIO)
		b.Must(errors.Join(rerun.Close(ctx), b.Mounts[1].Rename("f", "current", 0)))
	})
}

func TestTheNextEpochReportsAWriteThatWasRefusedAfterASync(t *testing.T) {
	for _, when := range []string{"before the fence", "while it is held", "after the rejoin", "never"} {
		for rerun, change := range map[string]laterChange{"no rerun": nil, "a rerun in place": overwrite(0, "headbody")} {
			t.Run(when+"/"+rerun, func(t *testing.T) {
				runHolding(t, func(b bench) {
					ctx, h := b.Context(), b.create("f", os.O_WRONLY)
					b.Must(errors.Join(b.Mounts[1].WriteFile("current", []byte("old")), h.WriteAt(ctx, []byte("head"), 0), h.Sync(ctx)))
					writeIf := func(now string) {
						if now == when && h.WriteAt(ctx, []byte("body"), 4) == nil {
							t.Fatal("the write succeeded")
						}
					}
					epoch, mend := b.client.Epoch(), b.Net.Isolate("mount1")
					writeIf("before the fence")
					if b.Must(b.Fence(epoch)); change != nil {
						change(b)
					}
					mend()
					b.Await("the hold", time.Minute, b.client.Held)
					writeIf("while it is held")
					b.Must(b.client.Rejoin(ctx))
					writeIf("after the rejoin")
					b.expectErrno("the close", h.Close(ctx), syscall.EIO)
					if got, want := b.replacesWithRetries(), change != nil || when == "never"; got != want {
						t.Errorf("the file replaced another: %v, want %v", got, want)
					}
				})
			})
		}
	}
}

func TestAnOpenThatAFenceOvertakesFails(t *testing.T) {
	runHolding(t, func(b bench) {
		ctx, first, fenced := b.Context(), b.create("f", os.O_WRONLY), false
		b.Must(errors.Join(first.WriteAt(ctx, []byte("head"), 0), first.Close(ctx)))
		time.Sleep(time.Second)
		defer b.Watch(func(a sim.Answer) {
			if a.Method == api.Open.Name && !fenced {
				fenced = true
				b.Must(b.Fence(b.client.Epoch()))
				b.Await("the hold", time.Minute, b.client.Held)
			}
		})()
		_, err := b.client.Open(ctx, root, first.Inode(), os.O_WRONLY|os.O_APPEND)
		b.expectErrno("the open", err, syscall.EROFS)
	})
}

func TestOnlyAChangeThatMayBeARerunExcusesAWriteThatWasRefusedAfterASync(t *testing.T) {
	ownAllocation := func(b bench, h *client.Handle) { b.Must(h.Allocate(b.Context(), root, 0, 0, 12)) }
	there := func(change laterChange) func(bench, *client.Handle) {
		return func(b bench, _ *client.Handle) { change(b) }
	}
	for name, test := range map[string]struct {
		synced        string
		before, after func(bench, *client.Handle)
		want          bool
	}{
		"its own allocation":             {synced: "head", before: ownAllocation},
		"the same over old bytes":        {synced: "head----", before: ownAllocation},
		"another node's tile":            {synced: "head", before: there(overwrite(8, "tile"))},
		"a tile after the fence":         {synced: "head", after: there(overwrite(8, "tile"))},
		"a new header":                   {synced: "head", after: there(overwrite(0, "HEAD"))},
		"a rerun that stops short":       {synced: "head", after: there(overwrite(0, "headbod"))},
		"a rerun in place":               {synced: "head", after: there(overwrite(0, "headbody")), want: true},
		"a shorter rerun after emptying": {synced: "head", after: there(func(b bench) { truncate(0)(b); overwrite(0, "new")(b) }), want: true},
	} {
		t.Run(name, func(t *testing.T) {
			runHolding(t, func(b bench) {
				ctx, h := b.Context(), b.create("f", os.O_WRONLY)
				b.Must(errors.Join(b.Mounts[1].WriteFile("current", []byte("old")), h.WriteAt(ctx, []byte(test.synced), 0), h.Sync(ctx)))
				if test.before != nil {
					test.before(b, h)
				}
				epoch, mend := b.client.Epoch(), b.Net.Isolate("mount1")
				b.expectErrno("the write", h.WriteAt(ctx, []byte("body"), 4), syscall.EIO)
				if b.Must(b.Fence(epoch)); test.after != nil {
					test.after(b, h)
				}
				mend()
				b.Await("the hold", time.Minute, b.client.Held)
				if b.Must(b.client.Rejoin(ctx)); b.replacesWithRetries() != test.want {
					t.Errorf("whether the file replaced another is not %v", test.want)
				}
			})
		})
	}
}

func TestACopyThatFailsAtItsSourceAfterAFenceFailsItsTarget(t *testing.T) {
	runHolding(t, func(b bench) {
		ctx, h := b.Context(), b.create("f", os.O_WRONLY)
		b.Must(errors.Join(b.Mounts[1].WriteFile("current", []byte("old")), h.WriteAt(ctx, []byte("head"), 0), h.Sync(ctx), b.Fence(b.client.Epoch())))
		b.Await("the hold", time.Minute, b.client.Held)
		h.RefuseCopy(ctx, schema.Span{From: 4, To: 8}, paddock.ErrUnavailable)
		if b.Must(b.client.Rejoin(ctx)); b.replacesWithRetries() {
			t.Error("the file replaced another")
		}
	})
}

func TestACopyThatFailsAtItsSourceInAnOutageFailsItsTarget(t *testing.T) {
	run(t, func(b bench) {
		ctx, h := b.Context(), b.create("f", os.O_WRONLY)
		b.Must(errors.Join(b.Mounts[1].WriteFile("current", []byte("old")), h.WriteAt(ctx, []byte("head"), 0), h.Sync(ctx)))
		h.RefuseCopy(ctx, schema.Span{From: 4, To: 8}, paddock.ErrUnavailable)
		b.expectErrno("the close", h.Close(ctx), syscall.EIO)
		if b.replacesWithRetries() {
			t.Fatal("the file replaced another")
		}
		if overwrite(4, "body")(b); !b.replacesWithRetries() {
			t.Error("the file replaced no other once it had been written again")
		}
	})
}
