package client_test

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock/internal/client"
)

func TestAFileReplacesAnotherOnlyIfItsWriterFinishedOrLives(t *testing.T) {
	crashLater := func(b bench) { time.Sleep(time.Second); b.client.Abandon() }
	write := func(b bench, h *client.Handle) { b.Must(h.WriteAt(b.Context(), []byte("new"), 0)) }
	writeAndPause := func(b bench, h *client.Handle) { write(b, h); time.Sleep(3 * time.Second) }
	for name, test := range map[string]struct {
		then func(bench, *client.Handle)
		want syscall.Errno
	}{
		"it dies with the bytes": {func(b bench, h *client.Handle) {
			b.Must(h.WriteAt(b.Context(), []byte("new"), 0))
			b.client.Abandon()
		}, syscall.EIO},
		"it sizes the file and dies": {func(b bench, h *client.Handle) {
			_, err := h.Truncate(b.Context(), 3)
			b.Must(err)
			b.Must(h.Allocate(b.Context(), client.Caller{}, 0, 0, 5))
			b.client.Abandon()
		}, syscall.EIO},
		"it dies in a second step": {func(b bench, h *client.Handle) {
			write(b, h)
			b.Must(h.Close(b.Context()))
			h, err := b.client.Open(b.Context(), client.Caller{}, h.Inode(), os.O_WRONLY|os.O_APPEND)
			b.Must(err)
			write(b, h)
			b.client.Abandon()
		}, syscall.EIO},
		"it dies beside an earlier opener": {func(b bench, h *client.Handle) {
			b.Must(h.Sync(b.Context()))
			earlier, err := b.Mounts[1].Client().Open(b.Context(), client.Caller{}, h.Inode(), os.O_WRONLY)
			b.Must(err)
			h, err = b.client.Open(b.Context(), client.Caller{}, h.Inode(), os.O_WRONLY|os.O_APPEND)
			b.Must(err)
			write(b, h)
			b.client.Abandon()
			b.Must(earlier.Close(b.Context()))
		}, syscall.EIO},
		"it dies after a pause":      {func(b bench, h *client.Handle) { writeAndPause(b, h); write(b, h); b.client.Abandon() }, syscall.EIO},
		"it pauses, closes and dies": {func(b bench, h *client.Handle) { writeAndPause(b, h); b.Must(h.Flush(b.Context())); b.client.Abandon() }, 0},
		"it pauses, syncs and dies":  {func(b bench, h *client.Handle) { writeAndPause(b, h); b.Must(h.Sync(b.Context())); b.client.Abandon() }, 0},
		"it writes, closes and dies": {func(b bench, h *client.Handle) { write(b, h); b.Must(h.Flush(b.Context())); b.client.Abandon() }, 0},
		"it keeps a log":             {writeAndPause, 0},
		"it keeps the file open":     {func(bench, *client.Handle) {}, 0},
		"it closes and dies":         {func(b bench, h *client.Handle) { b.Must(h.Close(b.Context())); crashLater(b) }, 0},
		"it syncs and dies":          {func(b bench, h *client.Handle) { b.Must(h.Sync(b.Context())); crashLater(b) }, 0},
		"it closes and leaves": {func(b bench, h *client.Handle) {
			b.Must(h.Close(b.Context()))
			b.Must(b.client.Close(b.Context()))
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(b bench) {
				other := b.Mounts[1]
				b.Must(other.WriteFile("current", []byte("old")))
				test.then(b, b.create("f", os.O_WRONLY))
				b.expectErrno("the rename", other.Rename("f", "current", 0), test.want)
				if test.want != 0 {
					b.Must(other.Rename("f", "current", 0))
				}
			})
		})
	}
}

func TestAnEmptyFileOfAFencedWriterIsRefusedANewNameOnce(t *testing.T) {
	run(t, func(b bench) {
		b.Must(b.create("f", os.O_WRONLY).WriteAt(b.Context(), []byte("new"), 0))
		b.client.Abandon()
		time.Sleep(time.Minute)
		b.expectErrno("the rename", b.Mounts[1].Rename("f", "frame", 0), syscall.EIO)
		b.Must(b.Mounts[1].Rename("f", "frame", 0))
	})
}
