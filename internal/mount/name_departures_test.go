package mount

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/paddockfs/paddock/internal/api"
)

func TestWhoMayBeToldADirectorysOldName(t *testing.T) {
	old, next := place{fuse.FUSE_ROOT_ID, "old"}, place{fuse.FUSE_ROOT_ID, "new"}
	r := &request{ctx: &signalWatch{caller: 1}}
	renamed := func(fs *filesystem) { fs.nodes.renamed(old, next, 0, true) }
	stepped := func(fs *filesystem) { fs.trails.step(r.thread(), old.parent) }
	movedOn := func(fs *filesystem) { fs.nodes.setAside(fs.nodes.at(next), place{old.parent, "aside"}) }
	removed := func(fs *filesystem) { fs.nodes.removed(next) }
	for name, c := range map[string]struct {
		events []func(*filesystem)
		told   bool
	}{
		"a walker, while the servers are asked": {nil, true},
		"a walker, after the rename":            {[]func(*filesystem){renamed}, true},
		"one that stepped after the rename":     {[]func(*filesystem){renamed, stepped}, false},
		"any, after another mount's move":       {[]func(*filesystem){renamed, movedOn}, false},
		"any, after its removal":                {[]func(*filesystem){renamed, removed}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			fs := &filesystem{nodes: newNodes(), trails: newTrails()}
			node := fs.nodes.found(&api.Attr{Inode: 7, Mode: syscall.S_IFDIR}, old)
			fs.dirLoans.update(r.inode, old.parent, func(l *dirLoan) { l.endsBy = time.Now() })
			fs.pins.departures.add(map[place]alias{old: fs.nodes.get(node), next: {}})
			for _, event := range c.events {
				time.Sleep(time.Millisecond)
				event(fs)
			}
			if told := fs.departedSince(r, old, 0).id == node; told != c.told {
				t.Errorf("%s: got %v", name, told)
			}
		})
	}
}
