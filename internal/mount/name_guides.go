package mount

import (
	"context"
	"errors"
	"path/filepath"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/mount/dentry"
)

// maxTours bounds the moves that one step follows.
const maxTours = 4

// stepLooks bounds a step's wait for the new parent's lock. Its caller holds none.
const stepLooks = 1000

// Guides are threads of the mount that look up the new path of a directory which another mount has moved.
//
// The kernel moves a node only when its new name is looked up (see moves), and a process that works in it looks up no name of it.
// But the kernel asks for its attributes before it goes to "..", or judges a rename by its tree, and those say where it belongs.

// A way has the directory at each name of a path.
type way map[schema.Link]paddock.Inode

func linkOf(dir *api.Attr) schema.Link { return schema.Link{Dir: dir.Parent, Name: dir.Name} }

// heldLink returns the name that the kernel has for a directory.
func (fs *filesystem) heldLink(node uint64) schema.Link {
	dir := fs.nodes.Get(node)
	if dir.State == dentry.Aside {
		dir.Place = dir.Aside
	}
	return schema.Link{Dir: fs.nodes.Inode(dir.Place.Parent), Name: dir.Place.Name}
}

// isAstray reports whether the kernel has a directory anywhere but in its place, other than for a rename through this mount.
func (fs *filesystem) isAstray(node uint64, attr *api.Attr) bool {
	dir := fs.nodes.Get(node)
	if attr.Parent == 0 || dir.IsLoose() || !dir.HasNoName() && fs.heldLink(node) == linkOf(attr) {
		return false
	}
	renaming, _ := fs.pins.parents.Load(dir.Place.Parent)
	p, _ := renaming.(*pin)
	return p == nil || !p.moves(node)
}

// keepInPlace is for a request for a directory's attributes.
//
// A step along a path may be followed by "..", from the path or from any symbolic link on it. So every step waits until the kernel
// has the directory in its true parent, or gives ESTALE. So does a request whose purpose /proc does not show.
func (fs *filesystem) keepInPlace(r *request, node uint64, attr api.Attr) (err error) {
	if !fs.isAstray(node, &attr) || fs.isOwn(r.thread()) {
		return nil
	}
	stack := r.asker().Stack()
	mayClimb := stack.MayStep()
	if !mayClimb && stack.HoldsParent() { // its paths have been followed, and its locks would stop a guide
		return nil
	}
	t := fs.guide(node, attr.Inode)
	if call, _ := fs.callIn(r); !mayClimb && stack.ChecksPermission() && !call.ChangesDirectory() {
		return nil // a create or an unlink holds the directory's lock, for which a rename may wait with the one that a move needs
	}
	for tours := 1; ; tours++ {
		var enough <-chan time.Time
		if !mayClimb || fs.heldLink(node).Dir == attr.Parent { // it can do without the servers of the new path
			enough = time.After(time.Until(t.began.Add(asidePatience)))
		}
		select {
		case <-t.done:
		case <-enough:
			return nil
		case <-r.ctx.Done():
			return paddock.ErrUnavailable
		}
		if !mayClimb || fs.heldLink(node).Dir == attr.Parent {
			return nil
		}
		if attr, err = fs.client.GetAttr(r.ctx, attr.Inode); err != nil || attr.Parent == 0 || fs.heldLink(node).Dir == attr.Parent {
			return err
		}
		// The name may have gone to a second node by now. This one can still be in the right parent.
		if dir, parent := fs.nodes.Get(node), fs.nodes.NodeOf(attr.Parent); parent != 0 && !dir.Roams && !dir.Pinned &&
			fs.setAside(dir, parent, stepLooks) == nil && fs.heldLink(node).Dir == attr.Parent {
			return nil
		}
		if tours == maxTours {
			return syscall.ESTALE
		}
		t = fs.guide(node, attr.Inode)
	}
}

// guide returns the node's tour, which it starts if none is under way.
func (fs *filesystem) guide(node uint64, dir paddock.Inode) *move {
	return fs.relocate(&move{try: func() error { return fs.walkTo(dir) }}, moveKey{kind: touring, node: node})
}

// walkTo has a guide look up the path that a directory has now.
func (fs *filesystem) walkTo(dir paddock.Inode) error {
	w, path := way{}, ""
	for dir != paddock.Root {
		attr, err := fs.client.GetAttr(context.Background(), dir)
		switch {
		case err != nil && !errors.Is(err, syscall.ESTALE):
			return err
		case err != nil || attr.Parent == 0:
			return syscall.ENOENT
		case w[linkOf(&attr)] != 0: // moves have come between the answers
			return errTryAgain
		}
		w[linkOf(&attr)], path, dir = dir, filepath.Join(attr.Name, path), attr.Parent
	}
	return fs.attempt(asideLooks, fs.helping(&helper{way: w}, func() error { return touch(fs.wayTo(dentry.TopPath + "/" + path)) }))
}

// findGuided is find for a guide, whose own user the servers might refuse a look-up.
func (fs *filesystem) findGuided(r *request, w way, name schema.Link) (client.Answer, error) {
	if dir := w[name]; dir != 0 {
		if attr, err := fs.client.GetAttr(r.ctx, dir); err == nil && linkOf(&attr) == name {
			return client.Answer{Attr: attr}, nil
		}
	}
	return client.Answer{}, errTryAgain
}
