package namespace

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/kv"
)

func TestAPolicyIsAwaitedForADirectoryThatMovesPastItsWalk(t *testing.T) {
	for name, c := range map[string]struct {
		from, to, now string
		flags         uint32
		isAwaited     bool
	}{
		"in place":     {"show/wip", "show/final", "show/final", 0, true},
		"upwards":      {"show/wip/shot", "show/shot", "show/shot", 0, true},
		"in exchange":  {"show/file", "show/wip/shot", "show/file", unix.RENAME_EXCHANGE, true},
		"from outside": {"other", "show/other", "show/other", 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			tr := newTree(t, "show/", "show/file", "show/wip/", "show/wip/shot/", "other/")
			do(tr, (*Call).SetTrash, api.SetTrashRequest{Dir: tr.resolve("show"), Keep: time.Hour})
			do(tr, (*Call).Rename, tr.renaming(c.from, c.to, c.flags))
			moved, isAwaited := tr.resolve(c.now), false
			tr.update(func(tx kv.Tx) { isAwaited = (&Call{Tx: tx}).isAwaited(moved) })
			if isAwaited != c.isAwaited {
				t.Errorf("it is awaited: %v", isAwaited)
			}
		})
	}
}
