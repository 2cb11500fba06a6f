package mount

import (
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/mount/dentry"
)

func TestALookUpThatBeganBeforeAParkingIsAskedToTryAgain(t *testing.T) {
	fs := &filesystem{nodes: dentry.NewNodes(), trails: dentry.NewTrails()}
	at := dentry.Place{Parent: fuse.FUSE_ROOT_ID, Name: "show"}
	node := fs.nodes.Found(&api.Attr{Inode: 7, Mode: syscall.S_IFDIR}, at)
	r := &request{ctx: &signalWatch{caller: 1}}
	fs.trails.Step(r.thread(), 1)
	time.Sleep(time.Millisecond) // so that the clock moves
	fs.nodes.Parked(node, dentry.SpotOf(node))
	if err := fs.spareBearers(r, at, dentry.Alias{}, 0, syscall.ENOENT); err != errTryAgain {
		t.Errorf("the late look-up got %v", err)
	}
	fs.trails.Step(r.thread(), 1)
	if err := fs.spareBearers(r, at, dentry.Alias{}, 0, syscall.ENOENT); err != nil {
		t.Errorf("the next got %v", err)
	}
}

func TestAnOldNameOfABearerIsNotGivenAsMissingUntilTheMountTableHasShownThat(t *testing.T) {
	fs := &filesystem{nodes: dentry.NewNodes(), trails: dentry.NewTrails()}
	dir, old := &api.Attr{Inode: 7, Mode: syscall.S_IFDIR}, dentry.Place{Parent: fuse.FUSE_ROOT_ID, Name: "old"}
	node := fs.nodes.Found(dir, dentry.Place{Parent: fuse.FUSE_ROOT_ID, Name: "first"})
	fs.nodes.Parked(node, dentry.SpotOf(node))
	fs.nodes.Found(dir, old)
	fs.nodes.Found(dir, dentry.Place{Parent: fuse.FUSE_ROOT_ID, Name: "new"}) // and the kernel may not have had this reply yet
	r := &request{ctx: &signalWatch{caller: 1}}
	for _, want := range []error{errTryAgain, nil} {
		fs.trails.Step(r.thread(), 1)
		time.Sleep(time.Millisecond) // so that the clock moves
		if err := fs.spareBearers(r, old, dentry.Alias{}, 0, syscall.ENOENT); err != want {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestADirectoryThatWasThereAllAlongIsNotHiddenFromARename(t *testing.T) {
	fs := &filesystem{nodes: dentry.NewNodes()}
	done, target := &api.Attr{Inode: 7, Mode: syscall.S_IFDIR}, dentry.Sighting{At: dentry.Place{Parent: fuse.FUSE_ROOT_ID, Name: "done"}}
	fs.nodes.Found(done, target.At)
	source := dentry.Sighting{Name: schema.Link{Dir: 1, Name: "job"}, Inode: 8, Kind: syscall.S_IFREG}
	if how := fs.disguise(&request{ctx: &signalWatch{caller: 1}}, source, target, done); how != undisguised {
		t.Errorf("got %v", how)
	}
}

func TestABearerThatMovesWhileTheMountTableIsReadIsStillOne(t *testing.T) {
	n, dir := dentry.NewNodes(), &api.Attr{Inode: 7, Mode: syscall.S_IFDIR}
	old, next := dentry.Place{Parent: fuse.FUSE_ROOT_ID, Name: "old"}, dentry.Place{Parent: fuse.FUSE_ROOT_ID, Name: "new"}
	had := n.Get(n.Found(dir, old))
	move := sync.OnceFunc(func() {
		n.Parked(had.ID, dentry.SpotOf(had.ID))
		n.Found(dir, next)
	})
	if !n.Search([]dentry.Alias{had}, func(places ...dentry.Place) bool { move(); return slices.Contains(places, next) }) {
		t.Error("its mounts were sought only where it had been")
	}
}

func TestANodeThatAnRmdirMayHaveKilledIsNotGivenAgain(t *testing.T) {
	full, empty := &api.Attr{Inode: 7, Mode: syscall.S_IFDIR}, &api.Attr{Inode: 8, Mode: syscall.S_IFDIR}
	work, done := dentry.Place{Parent: fuse.FUSE_ROOT_ID, Name: "work"}, dentry.Place{Parent: fuse.FUSE_ROOT_ID, Name: "done"}
	for name, beside := range map[string]func(*dentry.Nodes, dentry.Alias){
		"a look-up of the new name": func(n *dentry.Nodes, dir dentry.Alias) {
			n.SetAside(dir, dentry.Place{Parent: done.Parent, Name: "hidden"})
		},
		"a look-up of the old name": func(n *dentry.Nodes, dir dentry.Alias) { n.Vacate(work, dir.ID); n.Found(empty, work) },
	} {
		n := dentry.NewNodes()
		dir := n.Get(n.Found(full, work))
		beside(n, dir)
		n.Removed(work, full.Inode)
		if n.ToBring(full.Inode, done).ID == dir.ID || n.Found(full, done) == dir.ID {
			t.Errorf("beside %s, the dead node goes to the new one", name)
		}
	}
}
