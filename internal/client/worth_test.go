package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/meta/grant"
)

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
