package namespace

import (
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

func (tr *tree) serialOf(p string) uint64 {
	dir, name := tr.split(p)
	return do(tr, (*Call).GetAttr, api.InodeRequest{Inode: tr.resolve(p), Link: schema.Link{Dir: dir, Name: name}}).Serial
}

func TestOnlyARenameKeepsTheSerialOfALink(t *testing.T) {
	for name, isOld := range map[string]bool{"in this format": false, "from an older format": true} {
		t.Run(name, func(t *testing.T) {
			tr := newTree(t, "a", "d/", "d/replaced", "swapped")
			tr.keep("", time.Hour)
			id := tr.resolve("a")
			link := func(name string) uint64 {
				return do(tr, (*Call).Link, api.LinkRequest{Dir: paddock.Root, Name: name, Inode: id}).Serial
			}
			link("b")
			link("c")
			if isOld {
				tr.update(func(tx kv.Tx) {
					n, _ := load(tx, id)
					n.Serials, n.LastSerial = nil, 0
					n.save(tx)
				})
			}
			a, b, c, swapped := tr.serialOf("a"), tr.serialOf("b"), tr.serialOf("c"), tr.serialOf("swapped")
			do(tr, (*Call).Rename, tr.renaming("b", "d/moved", 0))
			tr.must(tr.remove("a"))
			do(tr, (*Call).Rename, tr.renaming("d/moved", "d/replaced", 0))
			do(tr, (*Call).Rename, tr.renaming("swapped", "c", unix.RENAME_EXCHANGE))
			if got, want := []uint64{tr.serialOf("d/replaced"), tr.serialOf("swapped"), tr.serialOf("c")}, []uint64{b, c, swapped}; !slices.Equal(got, want) {
				t.Errorf("renames changed the serials from %d to %d", want, got)
			}
			tr.must(tr.remove("swapped"))
			linked := link("swapped")
			do(tr, (*Call).Restore, tr.restoring("a"))
			all := []uint64{0, a, b, c, linked, tr.serialOf("a")}
			if linked != tr.serialOf("swapped") || len(slices.Compact(slices.Sorted(slices.Values(all)))) != len(all) {
				t.Errorf("a serial is 0, or was given twice: %d", all[1:])
			}
			for serial, want := range map[uint64]uint64{a: 0, b: b, c: 0, linked: linked} {
				if got := do(tr, (*Call).GetAttr, api.InodeRequest{Inode: id, Serial: serial}).Serial; got != want {
					t.Errorf("asked for serial %d, got %d and not %d", serial, got, want)
				}
			}
		})
	}
}
