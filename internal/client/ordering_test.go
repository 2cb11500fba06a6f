package client_test

import (
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client"
)

func TestWhatIsWrittenBeneathADirectoryFollowsOtherMountsMoves(t *testing.T) {
	run(t, func(b bench) {
		ctx, other := b.Context(), b.Mounts[1]
		b.Must(other.Mkdir("shot"))
		b.Must(other.Mkdir("shot/frames"))
		shot, err := b.client.Lookup(ctx, root, paddock.Root, "shot")
		b.Must(err)
		moved, linked, outside := b.create("moved", os.O_WRONLY), b.create("linked", os.O_WRONLY), b.create("outside", os.O_WRONLY)
		b.create("clean", os.O_WRONLY)
		b.Must(other.Rename("moved", "shot/frames/moved", 0))
		b.Must(other.Rename("clean", "shot/clean", 0))
		b.Must(other.Link("linked", "shot/linked"))
		b.Must(moved.WriteAt(ctx, noise(1), 0))
		b.Must(linked.WriteAt(ctx, noise(1), 0))
		b.Must(outside.WriteAt(ctx, noise(1), 0))

		got, err := b.client.WrittenBeneath(ctx, shot.Inode)
		b.Must(err)
		if len(got) != 2 || !slices.Contains(got, moved.Inode()) || !slices.Contains(got, linked.Inode()) {
			b.Fatalf("got %v, want %d and %d", got, moved.Inode(), linked.Inode())
		}
		written := slices.Sorted(slices.Values([]paddock.Inode{moved.Inode(), linked.Inode(), outside.Inode()}))
		if listed, sure := client.SearchBeneath(b.client, ctx, shot.Inode, written); !sure || !slices.Equal(listed, got) {
			b.Fatalf("a search found %v (sure: %v), want %v", listed, sure, got)
		}
	})
}

func TestAFileThatLostWritesInAFenceReplacesNothingAfterARejoin(t *testing.T) {
	run(t, func(b bench) {
		ctx, h := b.Context(), b.create("f", os.O_WRONLY)
		b.Must(h.WriteAt(ctx, noise(1), 0))
		epoch, mend := b.client.Epoch(), b.Net.Isolate("mount1")
		time.Sleep(3 * b.Shape.Lease)
		mend()
		b.Await("the mount has rejoined", time.Minute, func() bool { return b.client.Epoch() > epoch })
		b.Must(b.Mounts[1].WriteFile("current", noise(1)))
		b.expectErrno("a replacement", b.move("f", "current"), syscall.EIO)
		b.expectErrno("its writer's close", h.Close(ctx), syscall.EIO)
		b.expectErrno("a replacement after that", b.move("f", "current"), syscall.EIO)
	})
}
