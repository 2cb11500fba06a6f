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
)

func TestALookUpThatBeganBeforeAParkingIsAskedToTryAgain(t *testing.T) {
	fs := &filesystem{nodes: newNodes(), trails: newTrails()}
	at := place{fuse.FUSE_ROOT_ID, "show"}
	node := fs.nodes.found(&api.Attr{Inode: 7, Mode: syscall.S_IFDIR}, at)
	r := &request{ctx: &signalWatch{caller: 1}}
	fs.trails.step(r.thread(), 1)
	time.Sleep(time.Millisecond) // so that the clock moves
	fs.nodes.parked(node, spotOf(node))
	if err := fs.spareBearers(r, at, alias{}, 0, syscall.ENOENT); err != errTryAgain {
		t.Errorf("the late look-up got %v", err)
	}
	fs.trails.step(r.thread(), 1)
	if err := fs.spareBearers(r, at, alias{}, 0, syscall.ENOENT); err != nil {
		t.Errorf("the next got %v", err)
	}
}

func TestAnOldNameOfABearerIsNotGivenAsMissingUntilTheMountTableHasShownThat(t *testing.T) {
	fs := &filesystem{nodes: newNodes(), trails: newTrails()}
	dir, old := &api.Attr{Inode: 7, Mode: syscall.S_IFDIR}, place{fuse.FUSE_ROOT_ID, "old"}
	node := fs.nodes.found(dir, place{fuse.FUSE_ROOT_ID, "first"})
	fs.nodes.parked(node, spotOf(node))
	fs.nodes.found(dir, old)
	fs.nodes.found(dir, place{fuse.FUSE_ROOT_ID, "new"}) // and the kernel may not have had this reply yet
	r := &request{ctx: &signalWatch{caller: 1}}
	for _, want := range []error{errTryAgain, nil} {
		fs.trails.step(r.thread(), 1)
		time.Sleep(time.Millisecond) // so that the clock moves
		if err := fs.spareBearers(r, old, alias{}, 0, syscall.ENOENT); err != want {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestADirectoryThatWasThereAllAlongIsNotHiddenFromARename(t *testing.T) {
	fs := &filesystem{nodes: newNodes()}
	done, target := &api.Attr{Inode: 7, Mode: syscall.S_IFDIR}, sighting{at: place{fuse.FUSE_ROOT_ID, "done"}}
	fs.nodes.found(done, target.at)
	source := sighting{name: schema.Link{Dir: 1, Name: "job"}, inode: 8, kind: syscall.S_IFREG}
	if how := fs.disguise(&request{ctx: &signalWatch{caller: 1}}, source, target, done); how != undisguised {
		t.Errorf("got %v", how)
	}
}

func TestABearerThatMovesWhileTheMountTableIsReadIsStillOne(t *testing.T) {
	n, dir := newNodes(), &api.Attr{Inode: 7, Mode: syscall.S_IFDIR}
	old, next := place{fuse.FUSE_ROOT_ID, "old"}, place{fuse.FUSE_ROOT_ID, "new"}
	had := n.get(n.found(dir, old))
	move := sync.OnceFunc(func() {
		n.parked(had.id, spotOf(had.id))
		n.found(dir, next)
	})
	if !n.search([]alias{had}, func(places ...place) bool { move(); return slices.Contains(places, next) }) {
		t.Error("its mounts were sought only where it had been")
	}
}

func TestANodeThatAnRmdirMayHaveKilledIsNotGivenAgain(t *testing.T) {
	full, empty := &api.Attr{Inode: 7, Mode: syscall.S_IFDIR}, &api.Attr{Inode: 8, Mode: syscall.S_IFDIR}
	work, done := place{fuse.FUSE_ROOT_ID, "work"}, place{fuse.FUSE_ROOT_ID, "done"}
	for name, beside := range map[string]func(*nodes, alias){
		"a look-up of the new name": func(n *nodes, dir alias) { n.setAside(dir, place{done.parent, "hidden"}) },
		"a look-up of the old name": func(n *nodes, dir alias) { n.vacate(work, dir.id); n.found(empty, work) },
	} {
		n := newNodes()
		dir := n.get(n.found(full, work))
		beside(n, dir)
		n.removed(work)
		if n.toBring(full.Inode, done).id == dir.id || n.found(full, done) == dir.id {
			t.Errorf("beside %s, the dead node goes to the new one", name)
		}
	}
}
