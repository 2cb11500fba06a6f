package client_test

import (
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock/internal/client"
)

// loseAfter drops a write, after a change that is made but whose answer outlasts the mount's patience.
func (b bench) loseAfter(h *client.Handle, change func(), closer client.Closer, meanwhile func()) {
	b.Helper()
	release := b.Net.Stall(b.Metas[0].Name, "mount1")
	before := h.LastAttr().Version
	go change()
	time.Sleep(100 * time.Millisecond)
	b.Must(h.WriteAt(b.Context(), []byte("lost"), 5))
	b.expectErrno("giving up", h.Abandon(syscall.EIO), syscall.EIO)
	if known := h.LastAttr().Version; known != before {
		b.Fatalf("the mount has heard of version %d", known)
	}
	meanwhile()
	release()
	time.Sleep(3 * time.Second)
	b.expectErrno("the close", h.FlushFor(b.Context(), func() client.Closer { return closer }), syscall.EIO)
}

func TestAnUnansweredChangeExcusesNoLaterLoss(t *testing.T) {
	for name, test := range map[string]struct {
		change func(bench, *client.Handle)
		leaves string
	}{
		"publication": {func(b bench, h *client.Handle) {
			_ = errors.Join(h.WriteAt(b.Context(), []byte("first"), 0), h.Publish(b.Context()))
		}, "first"},
		"truncation": {func(b bench, h *client.Handle) { _, _ = h.Truncate(b.Context(), 1) }, "h"},
		"emptying":   {func(b bench, h *client.Handle) { _, _ = h.Truncate(b.Context(), 0) }, ""},
	} {
		for told, closer := range map[string]client.Closer{"heard": client.Listens, "unheard": client.GoesOn} {
			t.Run(name+"/"+told, func(t *testing.T) {
				run(t, func(b bench) {
					h, other := b.create("f", os.O_WRONLY), b.Mounts[1]
					b.Must(errors.Join(other.WriteFile("current", []byte("old")), h.WriteAt(b.Context(), []byte("head"), 0), h.Publish(b.Context())))
					b.loseAfter(h, func() { test.change(b, h) }, closer, func() {})
					h.Release()
					time.Sleep(time.Second)
					b.expectPublished("f", []byte(test.leaves))
					for range 3 {
						b.expectErrno("the replacement", other.Rename("f", "current", 0), syscall.EIO)
					}
					b.Must(errors.Join(other.WriteFile("f", []byte("again")), other.Rename("f", "current", 0)))
				})
			})
		}
	}
}

func TestARewriteBeforeALossIsReportedMakesTheFileWhole(t *testing.T) {
	run(t, func(b bench) {
		h, other := b.create("f", os.O_WRONLY), b.Mounts[1]
		b.Must(errors.Join(other.WriteFile("current", []byte("old")), h.WriteAt(b.Context(), []byte("first"), 0)))
		b.loseAfter(h, func() { _ = h.Publish(b.Context()) }, client.Listens, func() { b.Must(other.WriteFile("f", []byte("again"))) })
		h.Release()
		time.Sleep(time.Second)
		b.Must(other.Rename("f", "current", 0))
		b.expectPublished("current", []byte("again"))
	})
}

func TestHearingOfALossSparesARewriteOnTheSameMount(t *testing.T) {
	run(t, func(b bench) {
		ctx, h := b.Context(), b.create("f", os.O_WRONLY)
		b.Must(b.Mounts[1].WriteFile("current", []byte("old")))
		b.loseWrites(func() { b.Must(h.WriteAt(ctx, []byte("lost"), 0)) })
		rerun := b.create("f", os.O_WRONLY)
		_, err := rerun.Truncate(ctx, 0)
		b.Must(errors.Join(err, rerun.WriteAt(ctx, []byte("again"), 0), rerun.Publish(ctx)))
		b.expectErrno("the first writer's close", h.Close(ctx), syscall.EIO)
		time.Sleep(time.Second)
		b.Must(errors.Join(rerun.Close(ctx), b.move("f", "current")))
	})
}

func TestAFileThatIsLeftIncompleteStaysSoOnceItIsPublished(t *testing.T) {
	run(t, func(b bench) {
		h, other := b.create("f", os.O_WRONLY), b.Mounts[1]
		b.Must(errors.Join(other.WriteFile("current", []byte("old")), h.WriteAt(b.Context(), []byte("half"), 0)))
		h.LeaveIncomplete()
		h.Release()
		time.Sleep(5 * time.Second)
		b.expectPublished("f", []byte("half"))
		for range 3 {
			b.expectErrno("the replacement", other.Rename("f", "current", 0), syscall.EIO)
		}
		b.Must(errors.Join(other.WriteFile("f", []byte("again")), other.Rename("f", "current", 0)))
	})
}
