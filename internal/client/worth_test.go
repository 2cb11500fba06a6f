package client_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
)

func TestADirectoryIsLentSoonAfterAChangeOnlyIfItLayStillBefore(t *testing.T) {
	run(t, func(b bench) {
		ctx, other := b.Context(), b.Mounts[1].Client()
		b.client.OnRecall(func(paddock.Inode) bool { return true }, func(paddock.Inode, string) {})
		time.Sleep(10 * time.Second) // a new leader takes everything for changed
		mkdir := func(in paddock.Inode, name string) paddock.Inode {
			attr, err := other.Make(ctx, root, api.MakeRequest{Dir: in, Name: name, Mode: syscall.S_IFDIR | 0o755})
			b.Must(err)
			return attr.Inode
		}
		dir := mkdir(paddock.Root, "show")
		isLentWithin := func(span time.Duration) bool {
			for range span / (10 * time.Millisecond) {
				_, err := b.client.Stat(ctx, dir)
				b.Must(err)
				if !b.client.KnowsTimes(dir) {
					b.client.NoteCheck(dir)
				}
				time.Sleep(10 * time.Millisecond)
			}
			return b.client.KnowsTimes(dir)
		}
		if mkdir(dir, "first"); isLentWithin(time.Second) {
			t.Error("it was lent while it was being filled")
		}
		if !isLentWithin(20 * time.Second) {
			t.Fatal("it was not lent once it lay still")
		}
		if mkdir(dir, "second"); !isLentWithin(time.Second) {
			t.Error("it was not lent again soon after one change")
		}
		if mkdir(dir, "third"); isLentWithin(time.Second) {
			t.Error("it was lent again though it kept changing")
		}
	})
}
