package namespace

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/acl"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// keep sets a policy and hands it down.
func (tr *tree) keep(dir string, keep time.Duration) {
	do(tr, (*Call).SetTrash, api.SetTrashRequest{Dir: tr.resolve(dir), Keep: keep})
	tr.handDown()
}

func (tr *tree) handDown() {
	for rows := tr.table(schema.TrashPolicies); len(rows) > 0; rows = tr.table(schema.TrashPolicies) {
		dir := schema.Number[paddock.Inode](rows[0].Key, 0)
		tr.watch(func(c *Call) error {
			kv.ScanAll(c.Tx, schema.Entries.Of(dir), func(k kv.Key, _ []byte) { c.InheritTrash(schema.Link{Dir: dir, Name: schema.Name(k)}) })
			c.Tx.Delete(rows[0].Key)
			return nil
		})
	}
}

func (tr *tree) trash(dir string, via ...api.TrashName) []api.TrashEntry {
	tr.Helper()
	return do(tr, (*Call).ListTrash, api.ListTrashRequest{Dir: tr.resolve(dir), Via: via}).Entries
}

// restoring asks for the newest version of a path.
func (tr *tree) restoring(p string) api.RestoreRequest {
	tr.Helper()
	dir, name := tr.split(p)
	versions := do(tr, (*Call).ListTrash, api.ListTrashRequest{Dir: dir, Only: name}).Entries
	if len(versions) == 0 {
		tr.Fatalf("%s is not in the trash", p)
	}
	return api.RestoreRequest{Dir: dir, Entry: versions[0].TrashName, As: name}
}

func (tr *tree) emptyTrash() {
	for _, row := range tr.table(schema.TrashEntries) {
		tr.update(func(tx kv.Tx) { DropFromTrash(tx, schema.TrashLinkOf(row.Key), tr.clock.Add(1)) })
	}
}

func asUser[Request, Reply any](uid uint32, rule func(*Call, *Request) (Reply, error)) func(*Call, *Request) (Reply, error) {
	return func(c *Call, r *Request) (Reply, error) {
		c.Caller = api.Caller{UID: uid, GID: uid, HasGroups: true}
		return rule(c, r)
	}
}

func (tr *tree) setMode(p string, mode uint32) {
	do(tr, (*Call).SetAttr, api.SetAttrRequest{Inode: tr.resolve(p), Set: api.SetMode, Mode: mode})
}

func TestATrashPolicyReachesOldNewAndMovedDirectoriesButNoneThatHasItsOwn(t *testing.T) {
	tr := newTree(t, "show/", "show/old/", "show/old/deep/", "show/scratch/", "show/scratch/deep/", "in/", "in/deep/")
	tr.keep("show/scratch", 0)
	tr.keep("show", time.Hour)
	tr.must(tr.create("show/new/"))
	do(tr, (*Call).Rename, tr.renaming("in", "show/in", 0))
	tr.handDown()
	expect := func(want time.Duration, dirs ...string) {
		t.Helper()
		for _, dir := range dirs {
			if got := do(tr, (*Call).ListTrash, api.ListTrashRequest{Dir: tr.resolve(dir)}).Keep; got != want {
				t.Errorf("%s keeps for %v, want %v", dir, got, want)
			}
		}
	}
	expect(time.Hour, "show/old/deep", "show/new", "show/in/deep")
	expect(0, "", "show/scratch/deep")
	do(tr, (*Call).SetTrash, api.SetTrashRequest{Dir: tr.resolve("show/scratch"), Inherit: true})
	do(tr, (*Call).Rename, tr.renaming("show/old", "out", 0))
	tr.handDown()
	expect(time.Hour, "show/scratch/deep")
	expect(0, "out/deep")
	tr.expect("another's directory", try(tr, asUser(7, (*Call).SetTrash), api.SetTrashRequest{Dir: tr.resolve("show")}), syscall.EPERM)
	tr.expect("a negative time", try(tr, (*Call).SetTrash, api.SetTrashRequest{Dir: paddock.Root, Keep: -1}), syscall.EINVAL)
}

func TestAFileInTheTrashIsFreedOnlyAfterItsLastEntry(t *testing.T) {
	tr := newTree(t, "a")
	tr.keep("", time.Hour)
	id := tr.resolve("a")
	do(tr, (*Call).Link, api.LinkRequest{Dir: paddock.Root, Name: "b", Inode: id})
	tr.must(tr.remove("a"))
	tr.must(tr.remove("b"))
	tr.update(func(tx kv.Tx) {
		DropFromTrash(tx, schema.TrashLinkOf(tx.Scan(schema.TrashOf(paddock.Root, "b"), 1)[0].Key), 1)
	})
	if len(tr.table(schema.UnlinkedInodes)) > 0 {
		t.Error("it is listed")
	}
	tr.free(id) // as if it were listed by mistake
	do(tr, (*Call).Open, api.OpenRequest{Inode: id})
	request := tr.restoring("a")
	if got := do(tr, (*Call).Restore, request); got.Inode != id || got.Links != 1 {
		t.Errorf("got %+v", got)
	}
	request.As = "twice"
	tr.expect("a second restore", try(tr, (*Call).Restore, request), syscall.ENOENT)
	tr.must(tr.remove("a"))
	if tr.emptyTrash(); len(tr.table(schema.UnlinkedInodes)) != 1 {
		t.Error("it is not listed")
	}
}

func TestVersionsKeepTheirOrderWhenTheClockGoesBackAndReplaceNothing(t *testing.T) {
	tr := newTree(t, "a", "b", "c")
	tr.keep("", time.Hour)
	second := tr.resolve("b")
	tr.clock.Add(1000)
	do(tr, (*Call).Rename, tr.renaming("b", "a", 0))
	tr.clock.Add(-1000)
	do(tr, (*Call).Rename, tr.renaming("c", "a", 0))
	request := tr.restoring("a")
	tr.expect("over a newer file", try(tr, (*Call).Restore, request), syscall.EEXIST)
	if request.As = "old"; do(tr, (*Call).Restore, request).Inode != second {
		t.Error("the newest version is not the first")
	}
}

func TestADeletedDirectoryOutlastsWhatWasDeletedFromIt(t *testing.T) {
	for _, lowered := range []time.Duration{time.Hour, time.Minute, 0} {
		t.Run(lowered.String(), func(t *testing.T) {
			tr := newTree(t, "a/", "a/b/", "a/b/f")
			tr.keep("a/b", time.Hour)
			tr.must(tr.remove("a/b/f"))
			tr.keep("a/b", lowered)
			tr.must(tr.remove("a/b/"))
			tr.must(tr.remove("a/"))
			a := tr.trash("")[0]
			b := tr.trash("", a.TrashName)[0]
			if f := tr.trash("", a.TrashName, b.TrashName)[0]; a.Expires < b.Expires || b.Expires < f.Expires {
				t.Errorf("they expire at %d, %d and %d", a.Expires, b.Expires, f.Expires)
			}
			for _, p := range []string{"a", "a/b", "a/b/f"} {
				do(tr, (*Call).Restore, tr.restoring(p))
			}
			if got := tr.String(); got != "a/ a/b/ a/b/f" {
				t.Errorf("got %s", got)
			}
		})
	}
}

func TestUsersSeeAndRestoreOnlyWhatTheyCouldDeleteThenAndNow(t *testing.T) {
	tr := newTree(t, "d/", "d/private", "d/mine", "d/theirs", "d/named")
	tr.keep("", time.Hour)
	dir := tr.resolve("d")
	sees := func(uid uint32, want ...string) {
		t.Helper()
		var got []string
		for _, e := range do(tr, asUser(uid, (*Call).ListTrash), api.ListTrashRequest{Dir: dir}).Entries {
			got = append(got, e.Name)
		}
		if !slices.Equal(got, want) {
			t.Errorf("user %d sees %q, want %q", uid, got, want)
		}
		for _, e := range tr.trash("d") {
			if !slices.Contains(want, e.Name) {
				tr.expect(e.Name, try(tr, asUser(uid, (*Call).Restore), tr.restoring("d/"+e.Name)), syscall.ENOENT)
			}
		}
	}
	tr.must(tr.remove("d/private"))
	tr.setMode("d", 0o1777)
	do(tr, (*Call).SetAttr, api.SetAttrRequest{Inode: tr.resolve("d/mine"), Set: api.SetUID, UID: 7})
	tr.must(tr.remove("d/mine"))
	tr.must(tr.remove("d/theirs"))
	sees(7, "mine")
	tr.setMode("d", 0o755)
	const none = "\xff\xff\xff\xff" // user::rwx,user:8:rwx,group::r-x,mask::rwx,other::r-x
	list := "\x02\x00\x00\x00\x01\x00\x07\x00" + none + "\x02\x00\x07\x00\x08\x00\x00\x00\x04\x00\x05\x00" + none + "\x10\x00\x07\x00" + none + "\x20\x00\x05\x00" + none
	do(tr, (*Call).SetXattr, api.SetXattrRequest{Inode: dir, Name: acl.AccessName, Value: []byte(list)})
	tr.must(tr.remove("d/named"))
	sees(7)
	sees(8, "named")
	tr.must(tr.remove("d/"))
	via := []api.TrashName{tr.trash("")[0].TrashName}
	tr.expect("through a directory that it cannot restore", try(tr, asUser(8, (*Call).ListTrash), api.ListTrashRequest{Dir: paddock.Root, Via: via}), syscall.ENOENT)
	do(tr, (*Call).Restore, tr.restoring("d"))
	if got := do(tr, asUser(8, (*Call).Restore), tr.restoring("d/named")); got.UID != 0 {
		t.Errorf("user %d owns it", got.UID)
	}
}

func TestARestoreRevivesNeitherAnothersSetuidNorALinkToWhatHasSinceBeenPrivate(t *testing.T) {
	tr := newTree(t, "public/", "private/", "private/open/", "private/open/f", "public/su")
	tr.keep("", time.Hour)
	tr.setMode("public", 0o777)
	tr.setMode("private", 0o700)
	tr.setMode("private/open", 0o777)
	tr.setMode("public/su", 0o6755)
	id, restore := tr.resolve("private/open/f"), asUser(7, (*Call).Restore)
	do(tr, (*Call).Link, api.LinkRequest{Dir: tr.resolve("public"), Name: "f", Inode: id})
	tr.must(tr.remove("public/f"))
	tr.expect("while it has its private name", try(tr, restore, tr.restoring("public/f")), syscall.EACCES)
	tr.fragment(id, 1)
	tr.must(tr.remove("private/open/f"))
	tr.expect("once it has been written and deleted", try(tr, restore, tr.restoring("public/f")), syscall.EACCES)
	tr.must(tr.remove("public/su"))
	if got := do(tr, restore, tr.restoring("public/su")).Mode; got != syscall.S_IFREG|0o755 {
		t.Errorf("its mode is %o", got)
	}
}

func TestADirectoryThatWasMadeAgainGetsTheOldFilesOnlyWithTheSamePathAndPermissions(t *testing.T) {
	tr := newTree(t, "d/", "d/f", "other/")
	tr.keep("", time.Hour)
	tr.must(tr.remove("d/f"))
	request := tr.restoring("d/f")
	tr.must(tr.remove("d/"))
	tr.must(tr.create("d/"))
	request.Dir, request.Via = tr.resolve("other"), []api.TrashName{tr.trash("")[0].TrashName}
	tr.expect("another path", try(tr, (*Call).Restore, request), syscall.ENOENT)
	request.Dir = tr.resolve("d")
	tr.setMode("d", 0o777)
	tr.expect("another mode", try(tr, (*Call).Restore, request), api.ErrOtherPermissions)
	tr.setMode("d", 0o755)
	if do(tr, (*Call).Restore, request); tr.String() != "d/ d/f other/" {
		t.Errorf("got %s", tr)
	}
}

func TestAScratchDirectoryIsRestoredOnlyIntoAnother(t *testing.T) {
	tr := newTree(t, "d/")
	tr.keep("", time.Hour)
	do(tr, (*Call).Exclude, api.ExcludeRequest{Dir: tr.resolve("d")})
	tr.must(tr.create("d/sub/"))
	tr.must(tr.remove("d/sub/"))
	request := tr.restoring("d/sub")
	tr.must(tr.remove("d/"))
	tr.must(tr.create("d/"))
	request.Dir, request.Via = tr.resolve("d"), []api.TrashName{tr.trash("")[0].TrashName}
	tr.expect("outside scratch", try(tr, (*Call).Restore, request), api.ErrOtherPermissions)
	do(tr, (*Call).Exclude, api.ExcludeRequest{Dir: request.Dir})
	if do(tr, (*Call).Restore, request); tr.String() != "d/ d/sub/" {
		t.Errorf("got %s", tr)
	}
}

// fragment gives a file pieces that are each split in two by another.
func (tr *tree) fragment(id paddock.Inode, pieces uint64) {
	request := api.PublishRequest{Inode: id}
	for i := range pieces {
		request.Writes = append(request.Writes,
			api.Write{Start: 10 * i, Token: 1, Piece: schema.Piece{Arena: paddock.ArenaID(id), Offset: 20 * i, Length: 9, Sums: []uint32{1}}},
			api.Write{Start: 10*i + 3, Token: 1, Piece: schema.Piece{Arena: paddock.ArenaID(id), Offset: 20*i + 10, Length: 2, Sums: []uint32{2}}})
	}
	do(tr, (*Call).Publish, request)
}

// layout describes a file's extents, and checks that it owns their pieces.
func (tr *tree) layout(id paddock.Inode) string {
	var text strings.Builder
	tr.update(func(tx kv.Tx) {
		text.Reset()
		for _, row := range schema.Scan[schema.Extent](tx, schema.Extents.Of(id), 1<<20) {
			piece := row.Record.Piece
			if owner := schema.Get[schema.Owner](tx, schema.OwnerKey(id.Partition(), piece.Arena, piece.Offset)); owner == nil || owner.Inode != id {
				tr.Errorf("inode %d has a piece whose owner is %+v", id, owner)
			}
			fmt.Fprintln(&text, *row.Record)
		}
	})
	return text.String()
}

// emptying is the first step of O_TRUNC.
func (tr *tree) emptying(id paddock.Inode) func(*Call) error {
	return func(c *Call) error {
		c.Spare = paddock.MakeInode(id.Partition(), uint64(tr.serial.Add(1)))
		if _, err := c.SetAttr(&api.SetAttrRequest{Inode: id, Set: api.SetSize}); err != ErrUnfinished {
			return err
		}
		return nil
	}
}

func TestTruncatedBytesComeBackWholeWhoeverTakesTheLaterSteps(t *testing.T) {
	for name, next := range map[string]func(*tree, paddock.Inode){
		"the restore": func(*tree, paddock.Inode) {},
		"a write": func(tr *tree, id paddock.Inode) {
			do(tr, (*Call).Publish, api.PublishRequest{Inode: id, Writes: []api.Write{{Token: 1, Piece: schema.Piece{Length: 1, Sums: []uint32{3}}}}})
		},
		"freeing the file": func(tr *tree, id paddock.Inode) {
			tr.keep("d", 0)
			tr.must(tr.remove("d/f"))
			tr.free(id)
		},
	} {
		t.Run(name, func(t *testing.T) {
			tr := newTree(t, "d/", "f")
			id := tr.resolve("f")
			tr.fragment(id, extentsPerStep/2)
			do(tr, (*Call).Rename, tr.renaming("f", "d/f", 0)) // to another partition
			tr.keep("d", time.Hour)
			before, layout := tr.stat(id), tr.layout(id)
			if tr.watch(tr.emptying(id)); tr.stat(id).Size != 0 || tr.layout(id) == "" {
				t.Fatal("one step should have hidden everything, and moved only some")
			}
			next(tr, id)
			request := tr.restoring("d/f")
			request.As = "old"
			got := do(tr, (*Call).Restore, request)
			if before.Inode, before.Ctime = got.Inode, got.Ctime; *got != *before || tr.layout(got.Inode) != layout || len(tr.table(schema.DeadPieces)) > 0 {
				t.Errorf("got %+v, want %+v with the same extents", got, before)
			}
		})
	}
}

func TestATruncationIntoTheTrashGoesOnWhereItsLastStepEnded(t *testing.T) {
	tr := newTree(t, "f")
	id := tr.resolve("f")
	tr.keep("", time.Hour)
	tr.fragment(id, 2*extentsPerStep)
	tr.watch(tr.emptying(id))
	tr.update(func(tx kv.Tx) {
		scans := &scanSpy{Tx: tx}
		if NarrowCut(scans, id); slices.Contains(scans.from, schema.ExtentsFrom(id, 0).From) || len(scans.from) == 0 {
			t.Errorf("the second step made %d scans, and one must not pass the first step's tombstones", len(scans.from))
		}
	})
}

type scanSpy struct {
	kv.Tx
	from []kv.Key
}

func (s *scanSpy) Scan(r kv.Range, limit int) []kv.Pair {
	s.from = append(s.from, r.From)
	return s.Tx.Scan(r, limit)
}

func TestEmptiedBytesComeBackUnderEachOfTheFilesNames(t *testing.T) {
	for _, deleted := range [][]string{nil, {"d/b"}, {"a", "d/b"}} {
		t.Run(fmt.Sprint(deleted), func(t *testing.T) {
			tr := newTree(t, "d/", "a")
			tr.keep("", time.Hour)
			id := tr.resolve("a")
			tr.fragment(id, 2)
			do(tr, (*Call).Link, api.LinkRequest{Dir: tr.resolve("d"), Name: "b", Inode: id})
			layout := tr.layout(id)
			for _, name := range deleted {
				tr.must(tr.remove(name))
			}
			tr.watch(tr.emptying(id))
			for _, name := range []string{"a", "d/b"} {
				request := tr.restoring(name)
				if request.As = "old"; tr.layout(do(tr, (*Call).Restore, request).Inode) != layout {
					t.Errorf("%s has other bytes", name)
				}
			}
		})
	}
}

func TestATruncationWhoseTrashEntryExpiresHalfwayLeaksNothing(t *testing.T) {
	tr := newTree(t, "f")
	id := tr.resolve("f")
	tr.keep("", time.Hour)
	tr.fragment(id, extentsPerStep/2)
	tr.watch(tr.emptying(id))
	tr.emptyTrash()
	tr.free(schema.Number[paddock.Inode](tr.table(schema.UnlinkedInodes)[0].Key, 0))
	for done := false; !done; {
		tr.update(func(tx kv.Tx) { done = NarrowCut(tx, id) })
	}
	if left, dead := len(tr.table(schema.Owners))+len(tr.table(schema.Extents)), len(tr.table(schema.DeadPieces)); left > 0 || dead != extentsPerStep {
		t.Errorf("%d rows are left, and %d pieces dead", left, dead)
	}
}

func TestAnUnusedTrashCostsOneBlindWriteAndAUsedOneNoConflict(t *testing.T) {
	tr := newTree(t, "d/", "moved", "d/a", "d/b", "d/c")
	dir, moved := tr.resolve("d"), tr.resolve("moved")
	unlink := func(name string) *spy {
		return tr.watch(func(c *Call) error {
			_, err := c.Remove(&api.RemoveRequest{Dir: dir, Name: name})
			return err
		})
	}
	if s := unlink("a"); len(slices.Compact(s.written)) != 6 || s.scans > 0 || slices.Contains(s.read, schema.UnkeptKey(dir)) {
		t.Errorf("an unlink wrote %q, and scanned %d times", s.written, s.scans)
	}
	tr.fragment(moved, 1)
	do(tr, (*Call).Rename, tr.renaming("moved", "d/moved", 0))
	if s := tr.watch(tr.emptying(moved)); slices.ContainsFunc(s.read, func(k kv.Key) bool { return k.Partition() == dir.Partition() }) {
		t.Errorf("a truncation read its directory's partition: %q", s.read)
	}
	tr.keep("d", time.Hour)
	first, second := unlink("b"), unlink("c")
	for _, k := range first.written {
		if slices.Contains(second.read, k) || k.Partition() != dir.Partition() {
			t.Errorf("an unlink wrote %q, which another read, or which is far away", k)
		}
	}
}

func TestOnlyADeleteThatNoTrashKeepsIsRecordedAndTheRecordGoesWithItsDirectory(t *testing.T) {
	tr := newTree(t, "d/", "d/moved", "d/saved", "d/new", "d/kept", "d/lost")
	dir := tr.resolve("d")
	isRecorded := func() bool { return do(tr, (*Call).ListTrash, api.ListTrashRequest{Dir: dir}).ExpiredThrough != 0 }
	do(tr, (*Call).Rename, tr.renaming("d/moved", "moved", 0))
	do(tr, (*Call).Rename, tr.renaming("d/new", "d/saved", 0))
	tr.keep("d", time.Hour)
	tr.must(tr.remove("d/kept"))
	if tr.keep("d", 0); isRecorded() {
		t.Error("a move, a save or a kept delete is recorded")
	}
	if tr.must(tr.remove("d/lost")); !isRecorded() {
		t.Error("a delete is not recorded")
	}
	tr.must(tr.remove("d/saved"))
	tr.must(tr.remove("d/"))
	tr.emptyTrash()
	tr.free(dir)
	if rows := tr.table(schema.UnkeptDeletes); len(rows) > 0 {
		t.Errorf("%q are left", rows)
	}
}

func TestASlowClockShortensNoExpiry(t *testing.T) {
	const lag = 48 * time.Hour
	tr := newTree(t, "f")
	tr.keep("", time.Hour)
	tr.update(func(tx kv.Tx) { schema.TrashClockLag.Set(tx, paddock.Control, int64(lag)) })
	tr.must(tr.remove("f"))
	if e := tr.trash("")[0]; time.Duration(e.Expires-e.Deleted) != lag+time.Hour {
		t.Errorf("got %+v", e)
	}
}

func TestAClockThatHasJustBeenSetBackShortensNoExpiry(t *testing.T) {
	tr, served := newTree(t, "f"), time.Now().Add(48*time.Hour).UnixNano()
	tr.keep("", time.Hour)
	tr.update(func(tx kv.Tx) { schema.TrashServedAt.Set(tx, paddock.Control, served) })
	tr.must(tr.remove("f"))
	if e := tr.trash("")[0]; time.Duration(e.Expires-served) < time.Hour+schema.TrashServedEvery {
		t.Errorf("got %+v", e)
	}
}
