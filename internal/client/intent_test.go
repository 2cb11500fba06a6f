package client_test

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/fs/schema"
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
		"its mount is stopped":   {func(b bench, h *client.Handle) { write(b, h); b.Must(b.client.Close(b.Context())) }, syscall.EIO},
		"it dies after a syncfs": {func(b bench, h *client.Handle) { write(b, h); b.Must(b.syncfs(b.Context())); crashLater(b) }, syscall.EIO},
		"it dies after another program's append": {func(b bench, h *client.Handle) {
			write(b, h)
			another := b.create("f", os.O_WRONLY|os.O_APPEND)
			write(b, another)
			b.Must(another.Close(b.Context()))
			crashLater(b)
		}, syscall.EIO},
		"it dies after a child's close": {func(b bench, h *client.Handle) {
			write(b, h)
			b.Must(h.FlushFor(b.Context(), func() client.Closer { return client.GoesOn }))
			crashLater(b)
		}, syscall.EIO},
		"it writes and dies after another node has emptied the file": {func(b bench, h *client.Handle) {
			_, err := b.Mounts[1].Client().SetAttr(b.Context(), client.Caller{}, api.SetAttrRequest{Inode: h.Inode(), Set: api.SetSize})
			b.Must(err)
			write(b, h)
			b.client.Abandon()
		}, syscall.EIO},
		"it empties a finished file and dies": {func(b bench, h *client.Handle) {
			write(b, h)
			b.Must(h.Close(b.Context()))
			who := client.Caller{Thread: 7}
			_, err := b.client.Open(b.Context(), who, h.Inode(), os.O_WRONLY)
			b.Must(err)
			_, err = b.client.SetAttr(b.Context(), who, api.SetAttrRequest{Inode: h.Inode(), Set: api.SetSize})
			b.Must(err)
			b.client.Abandon()
		}, syscall.EIO},
		"it dies, and a rerun writes the file before the fence": {func(b bench, h *client.Handle) {
			write(b, h)
			b.client.Abandon()
			b.Must(b.Mounts[1].WriteFile("f", []byte("again")))
		}, 0},
		"it closes an empty file and dies at once": {func(b bench, h *client.Handle) { b.Must(h.Flush(b.Context())); b.client.Abandon() }, 0},
		"it maps a finished file and dies": {func(b bench, h *client.Handle) {
			write(b, h)
			b.Must(h.Close(b.Context()))
			b.Must(b.create("f", os.O_RDWR).IntendStores(b.Context(), func() bool { return true }))
			b.client.Abandon()
		}, syscall.EIO},
		"it maps a finished file, closes it and dies": {func(b bench, h *client.Handle) {
			b.Must(h.Close(b.Context()))
			h = b.create("f", os.O_RDWR)
			b.Must(h.IntendStores(b.Context(), func() bool { return true }))
			b.Must(h.Flush(b.Context()))
			b.client.Abandon()
		}, 0},
		"it dies after a sync, and could map its pages": {func(b bench, h *client.Handle) {
			b.Must(h.Close(b.Context()))
			h = b.create("f", os.O_RDWR)
			h.WritesThroughPages()
			write(b, h)
			b.Must(h.Sync(b.Context()))
			crashLater(b)
		}, syscall.EIO},
		"it dies after the release that follows a close": {func(b bench, h *client.Handle) {
			write(b, h)
			b.Must(h.FlushFor(b.Context(), func() client.Closer { return client.Listens }))
			h.Release()
			crashLater(b)
		}, 0},
		"it maps a finished file for reading and dies": {func(b bench, h *client.Handle) {
			b.Must(h.Close(b.Context()))
			b.Must(b.create("f", os.O_RDONLY).IntendStores(b.Context(), func() bool { return true }))
			b.client.Abandon()
		}, 0},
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
					b.expectErrno("its second try", other.Rename("f", "current", 0), test.want)
					b.expectErrno("an exchange", other.Rename("current", "f", unix.RENAME_EXCHANGE), test.want)
					b.Must(errors.Join(other.WriteFile("f", []byte("again")), other.Rename("f", "current", 0)))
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

func TestADirectoryIsRefusedOnceForAllThatAFencedMountWasWriting(t *testing.T) {
	run(t, func(b bench) {
		other := b.Mounts[1]
		b.Must(errors.Join(other.Mkdir("shot"), other.Mkdir("shot/frames"), other.Mkdir("finished"), other.WriteFile("current", []byte("old"))))
		for n := range 150 {
			b.create(fmt.Sprint(n), os.O_WRONLY)
			b.Must(b.Mounts[0].Rename(fmt.Sprint(n), fmt.Sprint("shot/frames/", n), 0))
		}
		b.Must(b.Mounts[0].WriteFile("finished/frame", []byte("new")))
		b.Must(b.Fence(b.client.Epoch()))
		b.Must(other.Rename("finished", "final", 0))
		b.expectErrno("the first rename", other.Rename("shot", "next", 0), syscall.EIO)
		b.Must(other.Rename("shot", "next", 0))
		b.expectErrno("a replacement by one of its files", other.Rename("next/frames/149", "current", 0), syscall.EIO)
	})
}

func TestADirectoryWaitsOnlyForASilentMountThatIsWritingBeneathIt(t *testing.T) {
	run(t, func(b bench) {
		other := b.Mounts[1]
		renameAtOnce := func(from, to string) {
			began := time.Now()
			if b.Must(other.Rename(from, to, 0)); time.Since(began) > 100*time.Millisecond {
				t.Errorf("the rename of %s took %v of simulated time", from, time.Since(began))
			}
		}
		b.Must(errors.Join(other.Mkdir("new"), other.Mkdir("new/frames"), other.Mkdir("finished")))
		b.Must(b.Mounts[0].WriteFile("finished/frame", []byte("new")))
		b.Must(b.create("f", os.O_WRONLY).WriteAt(b.Context(), []byte("new"), 0))
		b.Must(b.Mounts[0].Rename("f", "new/frames/f", 0))
		renameAtOnce("new", "shot")
		b.client.Abandon()
		time.Sleep(5 * time.Second) // a rename also waits for what the mount has cached
		renameAtOnce("finished", "final")
		b.expectErrno("the rename before the fence", other.Rename("shot", "next", 0), syscall.EIO)
		renameAtOnce("shot", "next")
	})
}

func TestAClosedFileWaitsForNoRenameOfAnother(t *testing.T) {
	run(t, func(b bench) {
		ctx, other, moved := b.Context(), b.Mounts[1], make(chan error)
		b.Must(b.create("frame", os.O_WRONLY).WriteAt(ctx, []byte("half"), 0))
		b.client.Abandon()
		time.Sleep(5 * time.Second) // until what it had cached has lapsed
		appendLine := func() {
			log, err := other.Client().Create(ctx, root, paddock.Root, "log", 0o644, os.O_WRONLY|os.O_APPEND)
			b.Must(err)
			b.Must(errors.Join(log.WriteAt(ctx, []byte("line\n"), 0), log.FlushFor(ctx, func() client.Closer { return client.Listens })))
			log.Release()
		}
		appendLine()
		go func() { moved <- other.Rename("frame", "bad", 0) }()
		time.Sleep(100 * time.Millisecond)
		began := time.Now()
		if appendLine(); time.Since(began) > 100*time.Millisecond {
			t.Errorf("the next line took %v of simulated time", time.Since(began))
		}
		if b.expectErrno("the rename", <-moved, syscall.EIO); time.Since(began) < time.Second {
			t.Error("the rename did not wait for the fence")
		}
	})
}

// The mount closes no connection, and no renewal of it is late. A large tree is not searched, and takes another way.
func TestADirectoryWaitsForAWriterThatHasJustVanished(t *testing.T) {
	for _, subdirectories := range []int{1, 100} {
		run(t, func(b bench) {
			other := b.Mounts[1]
			b.Must(other.Mkdir("new"))
			for n := range subdirectories {
				b.Must(other.Mkdir(fmt.Sprint("new/", n)))
			}
			b.Must(b.create("f", os.O_WRONLY).WriteAt(b.Context(), []byte("new"), 0))
			b.Must(other.Rename("f", "new/0/f", 0))
			began := time.Now()
			if b.Must(other.Rename("new", "shot", 0)); time.Since(began) > 500*time.Millisecond {
				t.Errorf("beside a living writer the rename took %v of simulated time", time.Since(began))
			}
			b.Net.Isolate("mount1")
			b.expectErrno("the rename", other.Rename("shot", "next", 0), syscall.EIO)
			b.Must(other.Rename("shot", "next", 0))
		})
	}
}

func TestOnlyTheThreadThatWasRefusedAMoveIsRefusedACopy(t *testing.T) {
	run(t, func(b bench) {
		ctx, file, mover := b.Context(), b.create("f", os.O_WRONLY).Inode(), client.Caller{Thread: 7}
		refuse := func(source paddock.Inode, err error) {
			b.client.NoteMove(ctx, mover, source, schema.Link{Dir: paddock.Root, Name: "final"}, err)
		}
		open := func(who client.Caller, flags int) error { _, err := b.client.Open(ctx, who, file, flags); return err }
		mkdir := func(name string) (api.Attr, error) {
			return b.client.Make(ctx, mover, api.MakeRequest{Dir: paddock.Root, Name: name, Mode: syscall.S_IFDIR | 0o755})
		}
		refuse(file, syscall.EXDEV)
		b.Must(open(mover, os.O_RDONLY))
		refuse(file, syscall.EIO)
		b.Must(errors.Join(open(client.Caller{Thread: 8}, os.O_RDONLY), open(mover, os.O_RDWR)))
		b.expectErrno("its open", open(mover, os.O_RDONLY), syscall.EIO)
		b.Must(open(mover, os.O_RDONLY))
		refuse(file, syscall.EIO)
		b.Must(errors.Join(b.Mounts[1].WriteFile("f", []byte("again")), open(mover, os.O_RDONLY)))

		staging, err := mkdir("staging")
		b.Must(err)
		refuse(staging.Inode, syscall.ENOSPC)
		_, err = b.client.OpenDir(ctx, mover, staging.Inode)
		b.Must(err)
		_, err = mkdir("final")
		b.expectErrno("its mkdir", err, syscall.EIO)
		refuse(staging.Inode, syscall.ENOSPC)
		b.Must(b.Mounts[1].Rmdir("staging"))
		_, err = mkdir("final")
		b.Must(err)
	})
}
