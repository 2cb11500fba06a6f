package mount

import (
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/mount/dentry"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// renameSource notes a look-up. If that is of a rename's target, it returns what was found at the source, unless that cannot matter.
//
// Two look-ups with no step between them are a rename's (see dentry.Trails). But neither a step into a lent directory nor the use of a leased name is heard. There /proc must say.
func (fs *filesystem) renameSource(r *request, now dentry.Sighting) (dentry.Sighting, error) {
	var none dentry.Sighting
	source := fs.trails.Follow(r.thread(), now)
	loan := fs.dirLoans.Of(now.Name.Dir, now.At.Parent)
	if now.Inode == 0 || !fs.lendsDirs() || source.Inode != 0 && loan.EndsBy.Before(source.When) {
		return source, nil
	}
	// If the target was there when the source was found, what the kernel says of the two was true then.
	thereSince := func(then time.Time) bool { return loan.Since.Before(then) && time.Now().Before(loan.Until) }
	if source.Inode == now.Name.Dir || source.Name != now.Name && thereSince(source.When) {
		source = none
	}
	before := fs.trails.Of(r.thread()).Before
	if source.Inode == 0 && !fs.leases.InDoubt(before) {
		return none, nil
	}
	name, known := fs.renamedTo(r, now.Name)
	if known && name.Last == "" {
		return none, nil
	}
	leased := fs.leases.RanSince(before, func(l schema.Link) bool { return l != now.Name && (!known || l.Name == name.Last) })
	leased = slices.DeleteFunc(leased, func(l dentry.Sighting) bool { return l.Name == source.Name && l.When.Before(source.When) })
	if !known {
		// If this is a source after all, its call began before the name was given, and may be told that it is missing.
		if source.Inode == now.Inode && loan.Since.Before(source.When) {
			return source, nil
		}
		return none, fs.refuseUnseenRename(r, now.At.Parent, leased)
	}
	parent := sync.OnceValue(func() paddock.Inode { return fs.parentOf(r, name) })
	for _, l := range leased {
		if parent() == l.Name.Dir || (parent() == 0 || l.Inode == now.Inode) && fs.hasLeft(r, l) {
			return l, nil
		}
	}
	if name.Last != source.Name.Name {
		return none, nil
	}
	return source, nil
}

// refuseUnseenRename fails the look-up of a rename whose names cannot be seen, if its source may be a leased name that has changed.
// Such a rename holds the lock of its source's directory.
//
// ESTALE has the kernel begin the call again, and then believe no timeout. But it would also drop a name that was being checked, with its mounts.
func (fs *filesystem) refuseUnseenRename(r *request, parent uint64, leased []dentry.Sighting) error {
	if !slices.ContainsFunc(leased, func(l dentry.Sighting) bool {
		return fs.hasLeft(r, l) && (l.At.Parent == parent || fs.isLocked(l.At.Parent))
	}) {
		return nil
	}
	if r.asker().Stack().LooksUpAfresh() {
		return syscall.ESTALE
	}
	return errTryAgain
}

// hasLeft is true in doubt.
func (fs *filesystem) hasLeft(r *request, leased dentry.Sighting) bool {
	found, _ := fs.client.Walk(r.ctx, client.Caller{}, leased.Name.Dir, leased.Name.Name)
	return found.Inode != leased.Inode
}

// renamedTo returns the name that the caller is renaming to the one that it looks up, or the zero Name.
// It reports false if the look-up is for a rename, but may be of either name, as through io_uring.
func (fs *filesystem) renamedTo(r *request, found schema.Link) (source proc.Name, known bool) {
	call, _ := fs.callIn(r)
	if call.Number > 0 && !call.IsRename() {
		return proc.Name{}, true
	}
	source, target, known := r.asker().Renamed()
	if known && target.Last != found.Name || !r.asker().Stack().Renames() {
		return proc.Name{}, true
	}
	if !known || source.Last != target.Last {
		return source, known
	}
	dir := fs.parentOf(r, source)
	if dir == found.Dir {
		return proc.Name{}, fs.trails.Of(r.thread()).Source.Name != found // or else the directory has two nodes
	}
	return source, dir != 0
}

// parentOf follows the caller's path to the directory that has the name. It returns 0 if it cannot.
func (fs *filesystem) parentOf(r *request, name proc.Name) paddock.Inode {
	var dir paddock.Inode
	err := fs.attempt(asideLooks, func() (err error) {
		dir, err = fs.inodeOf(r.thread().ParentOf(name))
		return err
	})
	if err != nil {
		return 0
	}
	return dir
}
