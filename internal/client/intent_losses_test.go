package client_test

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client"
)

// move renames a file at the top as the first mount's kernel would have it done.
func (b bench) move(from, to string) error {
	found, err := b.client.Lookup(b.Context(), client.Caller{}, paddock.Root, from)
	b.Must(err)
	if err := b.client.Settle(b.Context(), found.Inode); err != nil {
		return err
	}
	return b.Mounts[0].Rename(from, to, 0)
}

// loseUnheard has a shell lose what it wrote to a new file, which it leaves open.
func (b bench) loseUnheard(h *client.Handle) {
	b.Helper()
	b.loseWrites(func() {
		b.Must(h.WriteAt(b.Context(), []byte("lost"), 0))
		b.expectErrno("the close", h.FlushFor(b.Context(), func() client.Closer { return client.GoesOn }), syscall.EIO)
	})
}

func TestAFileThatLostWritesUnheardIsNotWhole(t *testing.T) {
	for name, cure := range map[string]func(b bench){
		"until it is written again": func(b bench) { b.Must(b.Mounts[1].WriteFile("f", []byte("again"))) },
		"once more after a sync has failed": func(b bench) {
			b.expectErrno("the sync", b.create("f", os.O_RDONLY).Sync(b.Context()), syscall.EIO)
			b.expectErrno("the next name", b.move("f", "g"), syscall.EIO)
		},
		"once, if it has grown since": func(b bench) {
			b.Must(b.create("f", os.O_WRONLY|os.O_APPEND).WriteAt(b.Context(), []byte("more"), 0))
			b.expectErrno("the next name", b.move("f", "g"), syscall.EIO)
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(b bench) {
				ctx, h := b.Context(), b.create("f", os.O_WRONLY)
				b.loseUnheard(h)
				b.expectErrno("the close of its last descriptor", h.Close(ctx), syscall.EIO)
				for range 2 {
					b.expectErrno("a new name", b.move("f", "g"), syscall.EIO)
				}
				cure(b)
				b.Must(b.move("f", "g"))
			})
		})
	}
}

func TestNoOtherMountGivesAnIncompleteFileANewName(t *testing.T) {
	for name, cure := range map[string]func(b bench){
		"until it is written again": func(b bench) { b.Must(b.Mounts[1].WriteFile("f", []byte("again"))) },
		"until it has left":         func(b bench) { b.Must(b.Mounts[1].Unlink("shot/frames/f")) },
		"once more after a sync has failed": func(b bench) {
			b.expectErrno("the sync", b.create("f", os.O_RDONLY).Sync(b.Context()), syscall.EIO)
			b.expectErrno("the next rename", b.Mounts[1].Rename("shot", "current", 0), syscall.EIO)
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

func TestOnlyTheLastCloseOfAnOpenFileTellsOfALoss(t *testing.T) {
	for last, want := range map[client.Closer]syscall.Errno{client.Listens: 0, client.GoesOn: syscall.EIO} {
		run(t, func(b bench) {
			ctx, h := b.Context(), b.create("f", os.O_WRONLY)
			b.loseWrites(func() { b.Must(h.WriteAt(ctx, []byte("lost"), 0)) })
			b.expectErrno("the close of a copy", h.Flush(ctx), syscall.EIO)
			b.expectErrno("a rename before the last", b.Mounts[1].Rename("f", "current", 0), syscall.EIO)
			b.expectErrno("the last close", h.FlushFor(ctx, func() client.Closer { return last }), syscall.EIO)
			h.Release()
			b.expectErrno("the first new name", b.move("f", "g"), syscall.EIO)
			b.expectErrno("the second", b.Mounts[1].Rename("f", "current", 0), want)
		})
	}
}

func TestAWritersErrorExcusesNoOtherWritersLoss(t *testing.T) {
	for _, test := range []struct{ together, elsewhere bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			run(t, func(b bench) {
				ctx, header := b.Context(), b.create("f", os.O_WRONLY)
				if test.together {
					b.Must(header.WriteAt(ctx, []byte("header"), 0))
				} else {
					b.loseUnheard(header)
				}
				body := b.create("f", os.O_WRONLY|os.O_APPEND)
				b.loseWrites(func() { b.Must(body.WriteAt(ctx, []byte("body"), 0)) })
				b.expectErrno("the second writer's sync", body.Sync(ctx), syscall.EIO)
				b.expectErrno("its close", body.Close(ctx), syscall.EIO)
				header.Release()
				again := b.create("f", os.O_WRONLY|os.O_APPEND)
				b.Must(errors.Join(again.WriteAt(ctx, []byte("body"), 0), again.Close(ctx)))
				if test.elsewhere {
					b.expectErrno("the first rename", b.Mounts[1].Rename("f", "current", 0), syscall.EIO)
				} else {
					b.expectErrno("the first new name", b.move("f", "current"), syscall.EIO)
				}
				b.Must(b.Mounts[1].Rename("f", "current", 0))
			})
		})
	}
}

func TestAFencedMountsFileIsRefusedOneName(t *testing.T) {
	for closer, want := range map[client.Closer]syscall.Errno{client.Listens: syscall.EIO, client.GoesOn: syscall.EIO} {
		run(t, func(b bench) {
			ctx, h := b.Context(), b.create("f", os.O_WRONLY)
			b.Must(h.WriteAt(ctx, []byte("lost"), 0))
			b.Must(b.Fence(b.client.Epoch()))
			b.expectErrno("the close", h.FlushFor(ctx, func() client.Closer { return closer }), syscall.EIO)
			b.expectErrno("another node's link", b.Mounts[1].Link("f", "next"), want)
			rerun := b.openThere("f")
			b.Must(errors.Join(rerun.WriteAt(ctx, []byte("again"), 0), rerun.Close(ctx), b.Mounts[1].Rename("f", "current", 0)))
		})
	}
}

func TestADirectoryIsRefusedForOneIncompleteFileAmongHundreds(t *testing.T) {
	run(t, func(b bench) {
		ctx, other := b.Context(), b.Mounts[1]
		b.Must(other.Mkdir("shot"))
		frames := make([]*client.Handle, 300)
		for n := range frames {
			frames[n] = b.create(fmt.Sprint(n), os.O_WRONLY)
			b.Must(other.Rename(fmt.Sprint(n), fmt.Sprint("shot/", n), 0))
		}
		last := len(frames) - 1
		b.loseUnheard(frames[last])
		b.loseWrites(func() {
			for _, h := range frames[:last] {
				b.Must(h.WritePart(ctx, client.Part{Data: []byte("lost"), Mapped: true}))
				b.expectErrno("giving up", h.Abandon(syscall.EIO), syscall.EIO)
			}
		})
		for n := range last {
			b.Must(other.Unlink(fmt.Sprint("shot/", n)))
		}
		b.expectErrno("the rename", other.Rename("shot", "current", 0), syscall.EIO)
		b.Must(errors.Join(other.Unlink(fmt.Sprint("shot/", last)), other.Rename("shot", "current", 0)))
	})
}
