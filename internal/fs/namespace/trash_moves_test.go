package namespace

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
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

func TestADirectoryCountsTheRenamesThatCouldHideTrashFromAWalk(t *testing.T) {
	tr := newTree(t, "show/", "show/task/", "show/shots/", "show/shots/one/", "show/shots/one/frame", "final/")
	tr.update(func(tx kv.Tx) { schema.RaiseLevel(tx, partitions, departuresLevel) })
	for _, dir := range []string{"show", "show/task", "show/shots", "show/shots/one"} {
		tr.keep(dir, time.Hour)
	}
	tr.must(tr.remove("show/shots/one/frame"))
	expect := func(after, dir string, want int64) {
		t.Helper()
		if got := do(tr, (*Call).ListTrash, api.ListTrashRequest{Dir: tr.resolve(dir)}).Departures; got != want {
			t.Errorf("after %s, %s counts %d", after, dir, got)
		}
	}
	do(tr, (*Call).Rename, tr.renaming("show/task", "show/done", 0))
	expect("the rename of a directory without trash", "show", 0)
	do(tr, (*Call).Rename, tr.renaming("show/shots/one", "final/one", 0))
	expect("the move of one with trash", "show/shots", 1)
	do(tr, (*Call).Rename, tr.renaming("show/shots", "show/empty", 0))
	expect("the rename of the one that it has left", "show", 1)
	tr.must(tr.remove("show/empty/"))
	expect("the removal of that", "show", 2)
}
