package mount

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/mount/dentry"
)

func TestWhoMayBeToldADirectorysOldName(t *testing.T) {
	old, next := dentry.Place{Parent: fuse.FUSE_ROOT_ID, Name: "old"}, dentry.Place{Parent: fuse.FUSE_ROOT_ID, Name: "new"}
	r := &request{ctx: &signalWatch{caller: 1}}
	renamed := func(fs *filesystem) { fs.nodes.Renamed(old, next, 0, 0) }
	stepped := func(fs *filesystem) { fs.trails.Step(r.thread(), old.Parent) }
	movedOn := func(fs *filesystem) {
		fs.nodes.SetAside(fs.nodes.At(next), dentry.Place{Parent: old.Parent, Name: "aside"})
	}
	removed := func(fs *filesystem) { fs.nodes.Removed(next, dentry.Unknown) }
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
			fs := &filesystem{nodes: dentry.NewNodes(), trails: dentry.NewTrails()}
			node := fs.nodes.Found(&api.Attr{Inode: 7, Mode: syscall.S_IFDIR}, old)
			fs.dirLoans.Update(r.inode, old.Parent, func(l *dentry.DirLoan) { l.EndsBy = time.Now() })
			fs.pins.departures.add(map[dentry.Place]dentry.Alias{old: fs.nodes.Get(node), next: {}})
			for _, event := range c.events {
				time.Sleep(time.Millisecond)
				event(fs)
			}
			if told := fs.departedSince(r, old, 0).ID == node; told != c.told {
				t.Errorf("%s: got %v", name, told)
			}
		})
	}
}
