package namespace

import (
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// purging asks for all of a directory's trash entries.
func (tr *tree) purging(dir string, via ...api.TrashName) api.PurgeRequest {
	request := api.PurgeRequest{Dir: tr.resolve(dir), Via: via}
	for _, e := range tr.trash(dir, via...) {
		request.Entries = append(request.Entries, e.TrashName)
	}
	return request
}

func TestAPurgeTakesOnlyWhatItsCallerMayRestore(t *testing.T) {
	tr := newTree(t, "open/", "open/f", "closed/", "closed/f", "sticky/", "sticky/f", "opened/", "opened/f")
	tr.keep("", time.Hour)
	tr.setMode("open", 0o777)
	tr.setMode("sticky", 0o1777)
	for dir, want := range map[string]uint64{"open": 1, "closed": 0, "sticky": 0, "opened": 0} {
		tr.must(tr.remove(dir + "/f"))
		if dir == "opened" {
			tr.setMode(dir, 0o777)
		}
		got := do(tr, asUser(7, (*Call).Purge), tr.purging(dir))
		if got.Entries != want || got.Withholds != (want == 0) || len(tr.trash(dir)) != int(1-want) {
			t.Errorf("in %s, a stranger gets %+v", dir, got)
		}
	}
}

func TestAPurgeTakesADirectoryAfterItsContentsAndLeavesOneThatIsRestored(t *testing.T) {
	tr := newTree(t, "d/", "d/f", "d/g")
	tr.keep("", time.Hour)
	for _, name := range []string{"d/f", "d/g", "d/"} {
		tr.must(tr.remove(name))
	}
	got := do(tr, (*Call).Purge, tr.purging(""))
	if got.Entries != 0 || len(got.NotEmpty) != 1 {
		t.Fatalf("got %+v", got)
	}
	inside := tr.purging("", got.NotEmpty[0].TrashName).Entries
	request := api.PurgeRequest{Dir: got.NotEmpty[0].Inode, IsDeleted: true, Entries: inside[:1]}
	for _, want := range []uint64{1, 0} {
		if got := do(tr, (*Call).Purge, request); got.Entries != want {
			t.Errorf("got %+v, want %d entries", got, want)
		}
	}
	do(tr, (*Call).Restore, tr.restoring("d"))
	request.Entries = inside[1:]
	tr.expect("a restored directory", try(tr, (*Call).Purge, request), syscall.ENOENT)
	if page := do(tr, (*Call).ListTrash, api.ListTrashRequest{Dir: request.Dir}); page.ThinnedThrough == 0 || len(page.Entries) != 1 {
		t.Errorf("a restore sees %+v", page)
	}
}

func TestAPurgeCountsAFilesBytesWithItsLastName(t *testing.T) {
	tr := newTree(t, "a/", "a/f", "b/")
	tr.keep("", time.Hour)
	id := tr.resolve("a/f")
	tr.fragment(id, 1)
	do(tr, (*Call).Link, api.LinkRequest{Dir: tr.resolve("b"), Name: "f", Inode: id})
	tr.must(tr.remove("a/f"))
	tr.must(tr.remove("b/f"))
	for listed, dir := range []string{"a", "b"} {
		if got := do(tr, (*Call).Purge, tr.purging(dir)); (got.Bytes > 0) != (listed > 0) || len(tr.table(schema.UnlinkedInodes)) != listed {
			t.Errorf("in %s: %+v", dir, got)
		}
	}
}
