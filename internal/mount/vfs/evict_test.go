package vfs_test

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/paddockfs/paddock"
)

func (w *world) IsReadInto(paddock.Inode) bool {
	return locked(w, func() bool { return w.pinned != nil && *w.pinned })
}

func TestADropThatCannotWaitForADirectReadFailsTheNextSync(t *testing.T) {
	for event, fails := range map[string]bool{"pin": true, "unpin": false} {
		synctest.Test(t, func(t *testing.T) {
			went := play(t.Context(), []string{"open rw", "fault 0", event, "fence", "recall"})
			if slices.Contains(went, "\tfail the next sync") != fails {
				t.Errorf("it went %q", went)
			}
		})
	}
}
