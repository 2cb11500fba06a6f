package client_test

import (
	"context"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
)

func timesOf(file paddock.Inode) api.SetAttrRequest {
	return api.SetAttrRequest{Inode: file, Set: api.SetAtime | api.SetMtime, Atime: 5, Mtime: 7}
}

func (b bench) expectTimesSet(want bool) {
	b.Helper()
	attr, err := b.Mounts[1].Client().Lookup(b.Context(), root, paddock.Root, "f")
	if b.Must(err); (attr.Atime == 5) != want || (attr.Mtime == 7) != want {
		b.Errorf("another mount sees the times %d and %d", attr.Atime, attr.Mtime)
	}
	b.expectPublished("f", []byte("bytes"))
}

func TestTimesThatFollowAWriteShareItsCommit(t *testing.T) {
	run(t, func(b bench) {
		h := b.create("f", os.O_WRONLY)
		b.Must(h.WriteAt(b.Context(), []byte("bytes"), 0))
		counts := b.count(func() {
			attr, err := b.client.SetAttr(b.Context(), root, timesOf(h.Inode()))
			if b.Must(err); attr.Mtime != 7 || attr.Size != 5 {
				t.Errorf("the reply has the time %d and the size %d", attr.Mtime, attr.Size)
			}
		})
		if counts[api.Publish.Name] != 1 || counts[api.SetAttr.Name] != 0 {
			t.Errorf("the calls were %v", counts)
		}
		b.Must(h.Close(b.Context()))
		b.expectTimesSet(true)
	})
}

func TestAWriterThatIsNotTheOwnerSetsNoTimes(t *testing.T) {
	run(t, func(b bench) {
		b.Must(b.Mounts[1].WriteFile("f", []byte("old")))
		b.Must(b.Mounts[1].Chmod("f", 0o666))
		stranger := client.Caller{UID: 9, GID: 9}
		file, err := b.client.Lookup(b.Context(), root, paddock.Root, "f")
		b.Must(err)
		h, err := b.client.Open(b.Context(), stranger, file.Inode, os.O_WRONLY)
		b.Must(err)
		b.Must(h.WriteAt(b.Context(), []byte("bytes"), 0))
		_, err = b.client.SetAttr(b.Context(), stranger, timesOf(file.Inode))
		b.expectErrno("its utimensat", err, syscall.EPERM)
		b.expectTimesSet(false)
	})
}

func TestTimesThatWereGivenUpAreNotSetWithTheWritesLater(t *testing.T) {
	run(t, func(b bench) {
		h := b.create("f", os.O_WRONLY)
		b.Must(h.WriteAt(b.Context(), []byte("bytes"), 0))
		heal := b.Net.Delay("mount1", "meta1", 2*time.Second)
		ctx, cancel := context.WithTimeout(b.Context(), 100*time.Millisecond)
		defer cancel()
		if _, err := b.client.SetAttr(ctx, root, timesOf(h.Inode())); err == nil {
			t.Fatal("the call was not given up")
		}
		heal()
		b.Must(h.Close(b.Context()))
		b.expectTimesSet(false)
	})
}
