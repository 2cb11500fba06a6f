package client_test

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/meta/grant"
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

// Otherwise a file that is overwritten would be granted to its writer, whose truncation and unlink would then each wait for a recall.
func TestTwoLookUpsInOneSystemCallGetNoGrant(t *testing.T) {
	run(t, func(b bench) {
		b.Must(b.Mounts[0].WriteFile("frame", noise(1)))
		time.Sleep(time.Minute)
		first := root
		first.LooksAgain = true
		fetches := func(look func() error) int {
			return b.count(func() { b.Must(look()); time.Sleep(time.Second) })[grant.Fetch.Name]
		}
		once := func() error { _, err := b.client.Walk(b.Context(), root, paddock.Root, "frame"); return err }
		twice := func() error {
			_, err := b.client.Walk(b.Context(), first, paddock.Root, "frame")
			return errors.Join(err, once())
		}
		if one, two := fetches(twice), fetches(once); one != 0 || two == 0 {
			t.Errorf("the first system call made %d fetches, and the second %d", one, two)
		}
	})
}
