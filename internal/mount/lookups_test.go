package mount

import (
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/schema"
)

func TestALookUpThatBeganBeforeAParkingIsAskedToTryAgain(t *testing.T) {
	fs := &filesystem{nodes: newNodes(), trails: newTrails()}
	at := place{fuse.FUSE_ROOT_ID, "show"}
	node := fs.nodes.found(&api.Attr{Inode: 7, Mode: syscall.S_IFDIR}, at)
	r := &request{ctx: &signalWatch{caller: 1}}
	fs.trails.step(r.thread())
	time.Sleep(time.Millisecond) // so that the clock moves
	fs.nodes.parked(node, spotOf(node))
	if err := fs.spareBearers(r, at, alias{}, 0, syscall.ENOENT); err != errTryAgain {
		t.Errorf("the late look-up got %v", err)
	}
	fs.trails.step(r.thread())
	if err := fs.spareBearers(r, at, alias{}, 0, syscall.ENOENT); err != nil {
		t.Errorf("the next got %v", err)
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
