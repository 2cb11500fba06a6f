package client_test

import (
	"errors"
	"os"
	"slices"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client"
)

// loseUnheard has a shell lose what it wrote to a new file, which it leaves open.
func (b bench) loseUnheard(h *client.Handle) {
	b.Helper()
	b.loseWrites(func() {
		b.Must(h.WriteAt(b.Context(), []byte("lost"), 0))
		b.expectErrno("the close", h.FlushFor(b.Context(), func() bool { return false }), syscall.EIO)
	})
}

func TestAFileThatLostWritesUnheardIsNotWhole(t *testing.T) {
	for name, cure := range map[string]func(b bench, file paddock.Inode){
		"until it is written again": func(b bench, _ paddock.Inode) { b.Must(b.Mounts[1].WriteFile("f", []byte("again"))) },
		"until a sync has failed": func(b bench, _ paddock.Inode) {
			b.expectErrno("the sync", b.create("f", os.O_RDONLY).Sync(b.Context()), syscall.EIO)
		},
		"once, if it has grown since": func(b bench, file paddock.Inode) {
			b.Must(b.create("f", os.O_WRONLY|os.O_APPEND).WriteAt(b.Context(), []byte("more"), 0))
			b.expectErrno("the next name", b.client.PublishWhole(b.Context(), file), syscall.EIO)
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(b bench) {
				ctx, h := b.Context(), b.create("f", os.O_WRONLY)
				b.loseUnheard(h)
				b.expectErrno("the close of its last descriptor", h.Close(ctx), syscall.EIO)
				for range 2 {
					b.expectErrno("a new name", b.client.PublishWhole(ctx, h.Inode()), syscall.EIO)
				}
				if files, err := b.client.WrittenBeneath(ctx, paddock.Root); !slices.Contains(files, h.Inode()) {
					b.Errorf("its directory has %v, %v", files, err)
				}
				cure(b, h.Inode())
				b.Must(b.client.PublishWhole(ctx, h.Inode()))
			})
		})
	}
}

func TestNoOtherMountGivesAnIncompleteFileANewName(t *testing.T) {
	for name, cure := range map[string]func(b bench){
		"until it is written again": func(b bench) { b.Must(b.Mounts[1].WriteFile("f", []byte("again"))) },
		"until it has left":         func(b bench) { b.Must(b.Mounts[1].Unlink("shot/frames/f")) },
		"until a sync has failed": func(b bench) {
			b.expectErrno("the sync", b.create("f", os.O_RDONLY).Sync(b.Context()), syscall.EIO)
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(b bench) {
				h, other := b.create("f", os.O_WRONLY), b.Mounts[1]
				b.Must(errors.Join(other.Mkdir("shot"), other.Mkdir("shot/frames"), other.Mkdir("shot/logs"), other.Link("f", "shot/frames/f")))
				b.loseUnheard(h)
				h.Release()
				b.expectErrno("a link", other.Link("f", "current"), syscall.EIO)
				for _, from := range []string{"f", "shot/frames", "shot"} {
					b.expectErrno("the rename of "+from, other.Rename(from, "current", 0), syscall.EIO)
				}
				b.expectErrno("an exchange", other.Rename("shot/logs", "f", unix.RENAME_EXCHANGE), syscall.EIO)
				b.Must(other.Rename("shot/logs", "logs", 0))
				cure(b)
				b.Must(other.Rename("shot", "current", 0))
			})
		})
	}
}
