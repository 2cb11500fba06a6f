package mount

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/mount/dentry"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// asidePatience bounds the tries to set a directory aside.
	asidePatience = time.Second
	// asideLooks bounds the wait for a lock that may be the caller's own.
	asideLooks = 30
	// crossingPause is between two looks at a rename that is waited for.
	crossingPause = 10 * time.Millisecond
)

// A directory keeps its node when another mount moves it. The kernel ties locks, mounts and working directories to the node.
//
// The kernel moves a node when a look-up finds it in a new place. From another parent that takes a lock which
// every rename between directories holds, and if that is taken the call fails with ESTALE. Within one parent it takes none.
//
// So a thread of the mount first sets the node aside: it finds it in the new parent, under a name that no file can have.
// That thread can try again and again, and the caller's own look-up then cannot fail.
// If the thread cannot get there, the directory is given a new node. A later look-up brings the old one back if that is open, or the new one cannot be in use.
// Only one of the two can be open at a time, so that no lock of the one misses a lock of the other.

// hiddenNames gives each move a name that the kernel has never had, and so looks up under a share in the parent's lock.
var hiddenNames atomic.Uint64

// fillMoved is for a look-up that has found a directory. It reports whether it has made the reply. If not, nodes.found can.
func (fs *filesystem) fillMoved(r *request, had dentry.Alias, source, now dentry.Sighting, found *api.Attr, out *fuse.EntryOut) (filled bool, _ error) {
	switch {
	case source.Inode == now.Inode && !fs.nodes.LatestOf(now.Inode).Roams:
		out.NodeId = fs.nodes.FoundAnew(found, now.At) // a rename whose target got the node of its source would succeed unasked
	case had.Inode == now.Inode && fs.nodes.WasRenamed(had):
		had.Attr = *found // the name was true when it was checked, but the node must not be brought back to it
		return fs.echo(had, out) == nil, nil
	case fs.nodes.IsOutside(now.At.Parent):
		out.NodeId = fs.nodes.FoundOutside(found, now.At)
	default:
		return false, fs.followMove(r, now)
	}
	fs.acls.modes.note(out.NodeId, found, 1)
	fillAttr(&out.Attr, found)
	return true, nil
}

// followMove readies the node, if any, that the kernel has for the directory in another place. It fails only if its caller is told to stop.
func (fs *filesystem) followMove(r *request, now dentry.Sighting) error {
	dir := fs.nodes.ToBring(now.Inode, now.At)
	if dir.ID == 0 {
		return nil
	}
	if there := fs.nodes.At(now.At); there.Inode == now.Inode && fs.isBearer(there) {
		return nil
	}
	// If this fails, the directory gets a new node.
	renames := r.asker().IsIn(unix.SYS_RENAMEAT2)
	var err error
	switch {
	case renames && dir.Place.Parent == now.At.Parent && !dir.IsSetAside(): // its lock keeps us out, but the node is in that parent already
		if fs.nodes.SetAside(dir, dir.Place) {
			fs.nodes.Land(dir.ID, dir.Place)
		}
	case renames && dir.Opens == 0:
		err = fs.setAsideBetweenRenames(r, dir, now.At.Parent, lockedLooks)
	default:
		err = fs.setAsideBetweenRenames(r, dir, now.At.Parent, asideLooks)
	}
	if err == nil {
		fs.nodes.Prefer(dir.ID)
	} else if r.ctx.Err() != nil {
		return unix.EINTR
	}
	fs.nodes.LeaveBehind(dir, err != nil && (renames || fs.isOwn(r.thread())))
	return nil
}

// setAsideBetweenRenames tries again if renames may have kept the kernel's lock from it, as one does that waits for another node.
// One that is in hand has all its locks, so it waits for none that the caller holds.
func (fs *filesystem) setAsideBetweenRenames(r *request, dir dentry.Alias, parent uint64, looks int) error {
	for {
		before := fs.crossings.Load()
		err := fs.setAside(dir, parent, looks)
		if !errors.Is(err, unix.ESTALE) || before%2 == 0 && fs.crossings.Load() == before || fs.isOwn(r.thread()) {
			return err
		}
		for seen, held := fs.crossings.Load(), true; held; held = seen%2 == 1 && fs.crossings.Load() == seen {
			if time.Since(r.ctx.began) > fs.client.Patience() || !wait.For(r.ctx, crossingPause) {
				return err
			}
		}
	}
}

// setAside returns errLocked if the parent is locked for so many looks, as it would be by the caller's own rename.
func (fs *filesystem) setAside(dir dentry.Alias, parent uint64, looks int) error {
	m := &move{dir: dir, to: dentry.Place{Parent: parent, Name: fmt.Sprintf("%s%d.%d", dentry.LobbyName, dir.ID, hiddenNames.Add(1))}}
	m.try = func() error {
		if now := fs.nodes.Get(dir.ID); now.IsAsideIn(parent) || now.Place != dir.Place && now.Place.Parent == parent && !now.IsSetAside() {
			return nil // another look-up has seen to it
		}
		time.Sleep(time.Until(dir.Arrived.Add(stragglerPause))) // the kernel may have yet to finish its last move
		err := fs.attempt(looks, fs.echoing(func() error { return touch(fs.pathTo(m.to)) }))
		if err == nil {
			fs.nodes.Land(dir.ID, m.to)
		}
		return err
	}
	for {
		under := fs.relocate(m, moveKey{kind: aside, node: dir.ID})
		if <-under.done; under == m {
			return m.err
		}
	}
}

// lookUpHidden answers a thread of the mount that knocks, or sets a node aside. Either has a share in the parent's lock.
func (fs *filesystem) lookUpHidden(at dentry.Place, out *fuse.EntryOut) error {
	node, _, _ := strings.Cut(at.Name[len(dentry.LobbyName):], ".")
	if m := fs.underWay(moveKey{kind: aside, node: dentry.ParkedNode(node)}); m != nil && m.to == at && fs.nodes.SetAside(m.dir, at) {
		return fs.echo(fs.nodes.Get(m.dir.ID), out)
	}
	return unix.ENAMETOOLONG
}
