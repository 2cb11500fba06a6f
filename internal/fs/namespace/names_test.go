package namespace

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/access"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

func TestRename(t *testing.T) {
	const before = "a/ a/b/ a/b/f e/ g h"
	for _, test := range []struct {
		from, to string
		flags    uint32
		refusal  error
		after    string
	}{
		{from: "g", to: "e/g", after: "a/ a/b/ a/b/f e/ e/g h"},
		{from: "g", to: "h", after: "a/ a/b/ a/b/f e/ h"},
		{from: "a/b", to: "e", after: "a/ e/ e/f g h"},
		{from: "e", to: "a/b/e", after: "a/ a/b/ a/b/e/ a/b/f g h"},
		{from: "a", to: "a", after: before},
		{from: "a/b", to: "g", flags: unix.RENAME_EXCHANGE, after: "a/ a/b e/ g/ g/f h"},
		{from: "a", to: "e", flags: unix.RENAME_EXCHANGE, after: "a/ e/ e/b/ e/b/f g h"},
		{from: "x", to: "y", refusal: syscall.ENOENT},
		{from: "g", to: "e", refusal: syscall.EISDIR},
		{from: "e", to: "g", refusal: syscall.ENOTDIR},
		{from: "e", to: "a", refusal: syscall.ENOTEMPTY},
		{from: "a/b", to: "a", refusal: syscall.ENOTEMPTY},
		{from: "a", to: "a/b/a", refusal: syscall.EINVAL},
		{from: "g", to: "h", flags: unix.RENAME_NOREPLACE, refusal: syscall.EEXIST},
		{from: "g", to: "x", flags: unix.RENAME_EXCHANGE, refusal: syscall.ENOENT},
		{from: "a/b/f", to: "a", flags: unix.RENAME_EXCHANGE, refusal: syscall.EINVAL},
		{from: "g", to: "x", flags: unix.RENAME_WHITEOUT, refusal: syscall.EINVAL},
	} {
		t.Run(fmt.Sprint(test.from, " to ", test.to, " ", test.flags), func(t *testing.T) {
			tr := newTree(t, strings.Fields(before)...)
			tr.expect("rename", try(tr, (*Call).Rename, tr.renaming(test.from, test.to, test.flags)), test.refusal)
			if test.refusal != nil {
				test.after = before
			}
			if got := tr.String(); got != test.after {
				t.Errorf("left %q, want %q", got, test.after)
			}
		})
	}
}

// race runs both functions at once, and fails unless exactly one succeeds.
func (tr *tree) race(a, b func() error) {
	tr.Helper()
	var errA, errB error
	var both sync.WaitGroup
	both.Go(func() { errA = a() })
	both.Go(func() { errB = b() })
	both.Wait()
	if (errA == nil) == (errB == nil) {
		tr.Fatalf("one of the two must win, but they got %v and %v", errA, errB)
	}
}

func TestDirectoriesMovedIntoEachOtherMakeNoLoop(t *testing.T) {
	tr := newTree(t)
	for i := range 50 {
		a, b := fmt.Sprint("a", i), fmt.Sprint("b", i)
		for _, p := range []string{a + "/", a + "/in/", b + "/", b + "/in/"} {
			tr.must(tr.create(p))
		}
		one, other := tr.renaming(a, b+"/in/a", 0), tr.renaming(b, a+"/in/b", 0)
		tr.race(func() error { return try(tr, (*Call).Rename, one) }, func() error { return try(tr, (*Call).Rename, other) })
	}
}

func TestACreateAndAnRmdirDoNotBothSucceed(t *testing.T) {
	tr := newTree(t)
	for i := range 100 {
		name := fmt.Sprint(i, "/")
		tr.must(tr.create(name))
		create := api.MakeRequest{Dir: tr.resolve(name), Name: "f", Mode: syscall.S_IFREG}
		tr.race(func() error { return tr.make(create) }, func() error { return tr.remove(name) })
	}
}

func TestCallsOnDifferentNamesInOneDirectoryDoNotConflict(t *testing.T) {
	tr := newTree(t, "old", "gone")
	create := func(name string, mode uint32, serial uint64) func(*Call) error {
		return func(c *Call) error {
			_, err := c.Make(&api.MakeRequest{Dir: paddock.Root, Name: name, Mode: mode}, paddock.MakeInode(0, serial))
			return err
		}
	}
	rename := tr.renaming("old", "new", 0)
	calls := []*spy{
		tr.watch(create("f", syscall.S_IFREG, 100)),
		tr.watch(create("g", syscall.S_IFREG, 101)),
		tr.watch(create("d", syscall.S_IFDIR, 102)),
		tr.watch(func(c *Call) error { _, err := c.Rename(&rename); return err }),
		tr.watch(func(c *Call) error {
			_, err := c.Remove(&api.RemoveRequest{Dir: paddock.Root, Name: "gone"})
			return err
		}),
	}
	for i, reader := range calls {
		if reader.scans > 0 {
			t.Errorf("call %d scans", i)
		}
		for j, writer := range calls {
			if i != j && slices.ContainsFunc(reader.read, func(k kv.Key) bool { return slices.Contains(writer.written, k) }) {
				t.Errorf("call %d reads %q, and call %d writes %q", i, reader.read, j, writer.written)
			}
		}
	}
}

func TestADirectorysTimeMovesWithEachChange(t *testing.T) {
	tr := newTree(t)
	tr.clock.Store(1000)
	tr.must(tr.create("a"))
	first := tr.stat(paddock.Root)
	tr.clock.Store(500) // as on a new leader whose clock is behind
	tr.must(tr.create("b"))
	if second := tr.stat(paddock.Root); first.Mtime < 1000 || second.Mtime <= first.Mtime || second.Ctime <= first.Ctime {
		t.Errorf("times went from %+v to %+v", first, second)
	}
	for _, chosen := range []int64{7, 1 << 60} {
		do(tr, (*Call).SetAttr, api.SetAttrRequest{Inode: paddock.Root, Set: api.SetMtime, Mtime: chosen})
		if got := tr.stat(paddock.Root).Mtime; got != chosen {
			t.Errorf("mtime is %d after it was set to %d", got, chosen)
		}
		tr.must(tr.create(fmt.Sprint(chosen)))
		if got := tr.stat(paddock.Root).Mtime; got < 500 || got > 1000 {
			t.Errorf("mtime is %d after a create, which is not the present", got)
		}
	}
}

func TestADirectorysTimeComesBackOnlyFromTheFuture(t *testing.T) {
	tr := newTree(t)
	now, hour := time.Now().UnixNano(), int64(time.Hour)
	for i, step := range []struct {
		why         string
		clock, want int64
	}{
		{"a change", now, now},
		{"one that was long on its way", now - hour, now + 1},
		{"one by a fast clock", now + hour, now + hour},
		{"one by a clock that is nearly as fast", now + hour - 1000, now + hour + 1},
		{"one by a corrected clock", now + 1000, now + 1000},
	} {
		tr.clock.Store(step.clock)
		tr.must(tr.create(fmt.Sprint(i)))
		if got := tr.stat(paddock.Root).Mtime; got < step.want || got > step.want+100 {
			t.Errorf("after %s, mtime is off by %v", step.why, time.Duration(got-step.want))
		}
	}
}

func TestADirectorysCtimeComesBackOnlyFromTheFuture(t *testing.T) {
	tr := newTree(t)
	now, hour := time.Now().UnixNano(), int64(time.Hour)
	for i, step := range []struct{ chmod, create int64 }{{now, now - hour}, {now + hour, now}} {
		tr.clock.Store(step.chmod)
		do(tr, (*Call).SetAttr, api.SetAttrRequest{Inode: paddock.Root, Set: api.SetMode, Mode: 0o755})
		tr.clock.Store(step.create)
		tr.must(tr.create(fmt.Sprint(i)))
		if got := tr.stat(paddock.Root).Ctime; got < now || got > now+100 {
			t.Errorf("after step %d, ctime is off by %v", i, time.Duration(got-now))
		}
	}
}

func TestAReplacedFileOpensUntilItIsClosedToOpens(t *testing.T) {
	tr := newTree(t, "f", "new")
	old := api.OpenRequest{Inode: tr.resolve("f"), Want: access.Read}
	do(tr, (*Call).Rename, tr.renaming("new", "f", 0))
	tr.expect("open", try(tr, (*Call).Open, old), nil)
	tr.expect("link", try(tr, (*Call).Link, api.LinkRequest{Dir: paddock.Root, Name: "back", Inode: old.Inode}), syscall.ESTALE)

	tr.update(func(tx kv.Tx) { tx.Max(schema.ClosedThrough.Key(paddock.Control), tr.clock.Load()) })
	tr.expect("open once closed", try(tr, (*Call).Open, old), syscall.ESTALE)
	old.Held = true
	tr.expect("open by a mount that holds it", try(tr, (*Call).Open, old), nil)
	tr.free(old.Inode)
	tr.expect("open once freed", try(tr, (*Call).Open, old), syscall.ESTALE)
}

func TestAFileIsListedAsUnlinkedOnlyWithItsLastName(t *testing.T) {
	tr := newTree(t, "f", "d/")
	id := tr.resolve("f")
	do(tr, (*Call).Link, api.LinkRequest{Dir: tr.resolve("d"), Name: "g", Inode: id})
	tr.must(tr.remove("f"))
	tr.free(id)
	if links := tr.stat(id).Links; links != 1 {
		t.Fatalf("%d links, want 1", links)
	}
	tr.must(tr.remove("d/g"))
	if listed := tr.table(schema.UnlinkedInodes); len(listed) != 1 || listed[0].Key != schema.UnlinkedKey(id) {
		t.Errorf("the unlinked are %q", listed)
	}
}

func TestFreeingLeavesNothingBehind(t *testing.T) {
	tr := newTree(t, "d/", "d/e/", "d/f")
	ids := []paddock.Inode{tr.resolve("d/f"), tr.resolve("d/e"), tr.resolve("d")}
	for _, id := range ids {
		do(tr, (*Call).SetXattr, api.SetXattrRequest{Inode: id, Name: "user.a"})
		do(tr, (*Call).SetLock, api.SetLockRequest{Inode: id})
	}
	for i, p := range []string{"d/f", "d/e/", "d/"} {
		tr.must(tr.remove(p))
		tr.free(ids[i])
	}
	// What stays is the root's: its record, its time, and a count of one inode.
	for table, want := range map[schema.Table]int{
		schema.Inodes: 1, schema.ChangeTimes: 1, schema.Counters: 1,
		schema.Entries: 0, schema.Subdirectories: 0, schema.Xattrs: 0, schema.FileLocks: 0, schema.UnlinkedInodes: 0,
	} {
		if left := tr.table(table); len(left) != want {
			t.Errorf("table %c still has %q", table, left)
		}
	}
}

func TestAListingHasEachNameThatStaysExactlyOnce(t *testing.T) {
	tr := newTree(t)
	var stay, listed []string
	tr.update(func(tx kv.Tx) {
		stay = nil
		for i := range 3 * entriesPerReply {
			stay = append(stay, fmt.Sprintf("%04d", i))
			schema.Put(tx, schema.EntryKey(paddock.Root, stay[i]), &schema.Entry{Inode: 99})
		}
	})
	for request, more := (api.ListRequest{Dir: paddock.Root}), true; more; {
		page := do(tr, (*Call).List, request)
		for _, e := range page.Entries {
			listed, request.After = append(listed, e.Name), e.Name
		}
		tr.must(tr.create(fmt.Sprint("!early", len(listed), len(page.Entries))))
		more = page.More
	}
	if !slices.Equal(listed, stay) {
		t.Errorf("listed %d names, want the %d that stayed", len(listed), len(stay))
	}
}

func TestMalformedNamesAndNodesAreRefused(t *testing.T) {
	tr := newTree(t, "f")
	for name, want := range map[string]error{
		"": syscall.EINVAL, ".": syscall.EINVAL, "..": syscall.EINVAL, "a/b": syscall.EINVAL, "a\x00": syscall.EINVAL,
		strings.Repeat("n", 256): syscall.ENAMETOOLONG, strings.Repeat("\xff", 255): nil,
	} {
		tr.expect(fmt.Sprintf("%q", name), tr.make(api.MakeRequest{Dir: paddock.Root, Name: name, Mode: syscall.S_IFREG}), want)
	}
	for target, want := range map[string]error{"": syscall.ENOENT, "\x00": syscall.EINVAL, strings.Repeat("t", 4096): syscall.ENAMETOOLONG} {
		tr.expect("symlink", tr.make(api.MakeRequest{Dir: paddock.Root, Name: "l", Mode: syscall.S_IFLNK, Target: target}), want)
	}
	tr.expect("no type", tr.make(api.MakeRequest{Dir: paddock.Root, Name: "n"}), syscall.EINVAL)
	tr.expect("in a file", tr.make(api.MakeRequest{Dir: tr.resolve("f"), Name: "n", Mode: syscall.S_IFREG}), syscall.ENOTDIR)
	tr.expect("link to a directory", try(tr, (*Call).Link, api.LinkRequest{Dir: paddock.Root, Name: "n", Inode: paddock.Root}), syscall.EPERM)
}

func TestExtendedAttributesAreBounded(t *testing.T) {
	tr := newTree(t)
	set := func(name string, bytes int) error {
		return try(tr, (*Call).SetXattr, api.SetXattrRequest{Inode: paddock.Root, Name: name, Value: make([]byte, bytes)})
	}
	tr.expect("a long name", set("user."+strings.Repeat("n", 251), 1), syscall.ERANGE)
	tr.expect("a long value", set("user.0", maxXattrBytes+1), syscall.E2BIG)
	for i := range maxXattrs {
		tr.must(set(fmt.Sprint("user.", i), 0))
	}
	tr.expect("one too many", set("user.more", 0), syscall.ENOSPC)
	tr.expect("a new value", set("user.0", maxXattrBytes), nil)
	do(tr, (*Call).RemoveXattr, api.SetXattrRequest{Inode: paddock.Root, Name: "user.1"})
	tr.expect("once there is room", set("user.more", 0), nil)
}

func TestACallerIsNotLeftToTakeAMovedDirectoryForRemoved(t *testing.T) {
	tr := newTree(t, "shot/", "shot/frame", "next/", "other/")
	shot := tr.resolve("shot")
	do(tr, (*Call).Rename, tr.renaming("shot", "next", unix.RENAME_EXCHANGE))
	remove := api.RemoveRequest{Dir: paddock.Root, Name: "shot", IsDir: true, Believed: shot}
	replace := tr.renaming("other", "shot", 0)
	replace.Believed = shot
	tr.expect("rmdir", try(tr, (*Call).Remove, remove), syscall.ESTALE)
	tr.expect("rename", try(tr, (*Call).Rename, replace), syscall.ESTALE)
	tr.must(errors.Join(tr.remove("next/frame"), try(tr, (*Call).Remove, api.RemoveRequest{Dir: paddock.Root, Name: "next", IsDir: true})))
	tr.expect("rmdir, once that has been removed", try(tr, (*Call).Remove, remove), nil)
}

func TestAFullDirectoryIsNotEmptyWhicheverItsCallerTakesItFor(t *testing.T) {
	tr := newTree(t, "shot/", "next/", "next/frame", "other/")
	shot := tr.resolve("shot")
	do(tr, (*Call).Rename, tr.renaming("shot", "next", unix.RENAME_EXCHANGE))
	rename := func(from, to string) error {
		request := tr.renaming(from, to, 0)
		request.Believed = shot
		return try(tr, (*Call).Rename, request)
	}
	tr.expect("rmdir", try(tr, (*Call).Remove, api.RemoveRequest{Dir: paddock.Root, Name: "shot", IsDir: true, Believed: shot}), syscall.ENOTEMPTY)
	tr.expect("rename", rename("other", "shot"), syscall.ENOTEMPTY)
	tr.expect("rename onto itself, which would succeed", rename("shot", "shot"), syscall.ESTALE)
	tr.expect("rename to a free name", rename("other", "free"), syscall.ESTALE)
}
