package namespace

import (
	"fmt"
	"math"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/access"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

func TestWhatWasDeletedOutOfAUsersReachStaysSo(t *testing.T) {
	for name, publish := range map[string]func(*tree) string{
		"its directory is moved": func(tr *tree) string {
			do(tr, (*Call).Rename, tr.renaming("home/job/out", "out", 0))
			return "out"
		},
		"one above is moved": func(tr *tree) string {
			do(tr, (*Call).Rename, tr.renaming("home/job", "job", 0))
			return "job/out"
		},
		"one above is exchanged": func(tr *tree) string {
			do(tr, (*Call).Rename, tr.renaming("other", "home/job", unix.RENAME_EXCHANGE))
			return "other/out"
		},
		"it is given away, and changes often": func(tr *tree) string {
			tr.setMode("home", 0o755)
			for group := range uint32(2 * maxGuards) {
				do(tr, (*Call).SetAttr, api.SetAttrRequest{Inode: tr.resolve("home"), Set: api.SetUID | api.SetGID | api.SetMode, UID: 7, GID: 100 + group, Mode: 0o750})
			}
			return "home/job/out"
		},
		"one above is opened": func(tr *tree) string {
			tr.setMode("home", 0o755)
			return "home/job/out"
		},
	} {
		t.Run(name, func(t *testing.T) {
			tr := newTree(t, "other/", "home/", "home/job/", "home/job/out/", "home/job/out/before", "home/job/out/bid", "home/job/out/later")
			tr.keep("", time.Hour)
			tr.setMode("home/job/out", 0o777)
			tr.must(tr.remove("home/job/out/before"))
			tr.setMode("home", 0o700)
			tr.must(tr.remove("home/job/out/bid"))
			dir := publish(tr)
			tr.must(tr.remove(dir + "/later"))
			if got := do(tr, asUser(7, (*Call).ListTrash), api.ListTrashRequest{Dir: tr.resolve(dir)}); len(got.Entries) != 2 || got.WithheldThrough == 0 {
				t.Errorf("a stranger sees %+v", got)
			}
			for name, want := range map[string]error{"/before": nil, "/bid": syscall.ENOENT, "/later": nil} {
				tr.expect(name, try(tr, asUser(7, (*Call).Restore), tr.restoring(dir+name)), want)
			}
		})
	}
}

func TestRootHasOnlyTheCapabilitiesThatItShows(t *testing.T) {
	tr := newTree(t, "d/", "d/f")
	tr.keep("", time.Hour)
	dir, everyone := tr.resolve("d"), []api.IDRange{{Count: math.MaxUint32}}
	do(tr, (*Call).SetAttr, api.SetAttrRequest{Inode: dir, Set: api.SetUID, UID: 7})
	tr.must(tr.remove("d/f"))
	with := func(capabilities uint64) api.Caller {
		return api.Caller{HasGroups: true, UserNamespace: &api.UserNamespace{Capabilities: capabilities, UIDs: everyone, GIDs: everyone}}
	}
	for i, caller := range []api.Caller{with(0), access.SquashRoot(with(math.MaxUint64)), with(math.MaxUint64)} {
		err := try(tr, func(c *Call, r *api.RestoreRequest) (*api.Attr, error) {
			c.Caller = caller
			return c.Restore(r)
		}, tr.restoring("d/f"))
		if (err == nil) != (i == 2) {
			t.Errorf("caller %d got %v", i, err)
		}
	}
}

func TestAnOldLinkNeitherOpensNorChangesAFileThatHasLivedOn(t *testing.T) {
	tr := newTree(t, "public/", "private/", "private/f", "public/su")
	tr.keep("", time.Hour)
	tr.setMode("public", 0o777)
	tr.setMode("private", 0o700)
	tr.setMode("public/su", 0o4755)
	id, restore := tr.resolve("private/f"), asUser(7, (*Call).Restore)
	do(tr, (*Call).Link, api.LinkRequest{Dir: tr.resolve("public"), Name: "f", Inode: id})
	tr.must(tr.remove("private/f"))
	tr.must(tr.remove("public/f"))
	do(tr, (*Call).Restore, tr.restoring("private/f"))
	tr.fragment(id, 1)
	tr.keep("private", 0)
	tr.must(tr.remove("private/f"))
	tr.expect("a file that was written in private", try(tr, restore, tr.restoring("public/f")), syscall.EACCES)
	do(tr, (*Call).Link, api.LinkRequest{Dir: tr.resolve("public"), Name: "twin", Inode: tr.resolve("public/su")})
	tr.must(tr.remove("public/twin"))
	tr.expect("a live setuid program", try(tr, restore, tr.restoring("public/twin")), syscall.EACCES)
}

func TestADirectorySaysThatItHasLostWhatWasDeletedWithIt(t *testing.T) {
	for name, test := range map[string]struct {
		dirGoes, entryGoes time.Duration
		isMissed           bool
	}{
		"purged":              {time.Minute, 2 * time.Minute, true},
		"expired just before": {time.Minute, time.Hour, true},
		"deleted long before": {50 * time.Minute, time.Hour, false},
	} {
		t.Run(name, func(t *testing.T) {
			tr := newTree(t, "d/", "d/f")
			tr.keep("", time.Hour)
			tr.must(tr.remove("d/f"))
			link := schema.TrashLinkOf(tr.table(schema.TrashEntries)[0].Key)
			tr.clock.Add(int64(test.dirGoes))
			tr.must(tr.remove("d/"))
			now := tr.clock.Add(int64(test.entryGoes - test.dirGoes))
			tr.update(func(tx kv.Tx) { DropFromTrash(tx, link, now) })
			do(tr, (*Call).Restore, tr.restoring("d"))
			if got := do(tr, (*Call).ListTrash, api.ListTrashRequest{Dir: link.Dir}); (got.ThinnedThrough == link.Deleted) != test.isMissed {
				t.Errorf("got %+v", got)
			}
		})
	}
}

func TestATreeWithoutAPolicyGuardsTheTrashBelowIt(t *testing.T) {
	tr := newTree(t, "home/", "home/work/", "home/work/job/", "home/work/job/out/", "home/work/job/out/bid")
	tr.keep("home/work/job/out", time.Hour)
	tr.setMode("home/work/job/out", 0o777)
	tr.setMode("home", 0o700)
	tr.must(tr.remove("home/work/job/out/bid"))
	do(tr, (*Call).Rename, tr.renaming("home/work/job", "job", 0))
	tr.expect("a stranger's restore", try(tr, asUser(7, (*Call).Restore), tr.restoring("job/out/bid")), syscall.ENOENT)
}

func TestADirectoryGuardsNothingFromBeforeItCameBelow(t *testing.T) {
	tr := newTree(t, "copy/", "other/", "shot/", "shot/before", "shot/after")
	tr.keep("", time.Hour)
	tr.setMode("shot", 0o777)
	tr.setMode("copy", 0o700)
	tr.must(tr.remove("shot/before"))
	do(tr, (*Call).Rename, tr.renaming("shot", "copy/shot", 0))
	tr.must(tr.remove("copy/shot/after"))
	tr.setMode("copy", 0o755)
	for _, dir := range []string{"copy/shot", "other/shot"} {
		do(tr, (*Call).Rename, tr.renaming("copy/shot", dir, 0))
		if got := do(tr, asUser(7, (*Call).ListTrash), api.ListTrashRequest{Dir: tr.resolve(dir)}).Entries; len(got) != 1 || got[0].Name != "before" {
			t.Errorf("in %s, a stranger sees %+v", dir, got)
		}
	}
}

func TestARenewedDirectoryOutlastsItsEntries(t *testing.T) {
	tr := newTree(t, "jobs/", "jobs/shot/")
	tr.keep("jobs/shot", time.Hour)
	tr.must(tr.remove("jobs/shot/"))
	tr.clock.Add(int64(50 * time.Minute))
	tr.must(tr.remove("jobs/"))
	renewed := tr.clock.Add(int64(24 * time.Hour))
	tr.update(func(tx kv.Tx) { schema.TrashRenewedAt.Set(tx, tr.resolve("").Partition(), renewed) })
	if left := time.Duration(tr.trash("")[0].Expires - renewed); left < time.Hour {
		t.Errorf("it is kept for %v", left)
	}
}

func TestADirectoryThatWasOftenPrivateHidesOnlyWhatWasDeletedThen(t *testing.T) {
	for _, times := range []int{2, maxGuards + 3} {
		t.Run(fmt.Sprint(times), func(t *testing.T) {
			paths := []string{"show/", "show/shot/"}
			for i := range times {
				paths = append(paths, fmt.Sprint("show/shot/private", i), fmt.Sprint("show/shot/open", i))
			}
			tr := newTree(t, paths...)
			tr.keep("", time.Hour)
			tr.setMode("show/shot", 0o777)
			for i, path := range paths[2:] {
				tr.setMode("show", []uint32{0o700, 0o755}[i%2])
				tr.must(tr.remove(path))
			}
			got := do(tr, asUser(7, (*Call).ListTrash), api.ListTrashRequest{Dir: tr.resolve("show/shot")}).Entries
			if len(got) != min(times, maxGuards) || got[len(got)-1].Name >= "private" {
				t.Errorf("after %d times, a stranger sees %+v", times, got)
			}
		})
	}
}

func TestAMoveUpwardsChangesNobodysViewOfTheTrash(t *testing.T) {
	tr := newTree(t, "show/", "seq/", "seq/shot/", "seq/shot/private", "seq/shot/before", "seq/shot/after")
	tr.keep("", time.Hour)
	tr.setMode("show", 0o700)
	tr.setMode("seq", 0o700)
	tr.setMode("seq/shot", 0o777)
	tr.must(tr.remove("seq/shot/private"))
	tr.setMode("seq", 0o755)
	tr.must(tr.remove("seq/shot/before"))
	do(tr, (*Call).Rename, tr.renaming("seq", "show/seq", 0))
	tr.must(tr.remove("show/seq/shot/after"))
	tr.setMode("show", 0o755)
	from := "show/seq/shot"
	for _, dir := range []string{from, "show/shot", "shot"} {
		do(tr, (*Call).Rename, tr.renaming(from, dir, 0))
		if got := do(tr, asUser(7, (*Call).ListTrash), api.ListTrashRequest{Dir: tr.resolve(dir)}).Entries; len(got) != 1 || got[0].Name != "before" {
			t.Errorf("in %s, a stranger sees %+v", dir, got)
		}
		from = dir
	}
}

func TestADirectoryThatKeptNothingIsMarkedAsThinned(t *testing.T) {
	tr := newTree(t, "scratch/", "scratch/frame", "unused/")
	tr.keep("", time.Hour)
	tr.keep("scratch", 0)
	tr.keep("unused", 0)
	for _, path := range []string{"scratch/frame", "scratch/", "unused/"} {
		tr.must(tr.remove(path))
	}
	for i, want := range []bool{true, false} {
		request := api.ListTrashRequest{Dir: tr.resolve(""), Via: []api.TrashName{tr.trash("")[i].TrashName}}
		if got := do(tr, (*Call).ListTrash, request); (got.ThinnedThrough != 0) != want {
			t.Errorf("%v gives %+v", request.Via, got)
		}
	}
}

func TestSettingAnMtimeHidesNoEmptyingWithTheTrashOff(t *testing.T) {
	tr := newTree(t, "scratch/", "scratch/frame", "unused/")
	tr.keep("", time.Hour)
	tr.keep("scratch", 0)
	tr.keep("unused", 0)
	tr.must(tr.remove("scratch/frame"))
	for i, dir := range []string{"scratch", "unused"} {
		for range 2 {
			do(tr, (*Call).SetAttr, api.SetAttrRequest{Inode: tr.resolve(dir), Set: api.SetMtime, Mtime: 1})
		}
		tr.must(tr.remove(dir + "/"))
		request := api.ListTrashRequest{Dir: tr.resolve(""), Via: []api.TrashName{tr.trash("")[i].TrashName}}
		if got := do(tr, (*Call).ListTrash, request); (got.ThinnedThrough != 0) != (dir == "scratch") {
			t.Errorf("%s gives %+v", dir, got)
		}
	}
}

func TestTurningTheTrashOnHidesNoEmptyingWithItOff(t *testing.T) {
	tr := newTree(t, "a-emptied/", "a-emptied/frame", "b-touched/", "b-touched/frame", "c-whole/", "c-whole/frame", "d-unused/")
	tr.must(tr.remove("a-emptied/frame"))
	tr.must(tr.remove("b-touched/frame"))
	dirs := []string{"a-emptied", "b-touched", "c-whole", "d-unused"}
	for _, dir := range dirs[1:] {
		do(tr, (*Call).SetAttr, api.SetAttrRequest{Inode: tr.resolve(dir), Set: api.SetMtime, Mtime: 1})
	}
	tr.keep("", time.Hour)
	for _, dir := range dirs {
		tr.keep(dir, time.Hour)
	}
	tr.must(tr.remove("c-whole/frame"))
	for i, dir := range dirs {
		tr.must(tr.remove(dir + "/"))
		request := api.ListTrashRequest{Dir: tr.resolve(""), Via: []api.TrashName{tr.trash("")[i].TrashName}}
		if got := do(tr, (*Call).ListTrash, request); (got.ThinnedThrough != 0) != (i < 2) {
			t.Errorf("%s gives %+v", dir, got)
		}
	}
}
