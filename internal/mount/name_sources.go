package mount

import (
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/mount/dentry"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// renameSource notes a look-up. If that is of a rename's target, it returns what was found at the source, unless that cannot matter.
//
// Two look-ups with no step between them are a rename's (see dentry.Trails). But a step into a lent directory is not heard. There /proc must say.
func (fs *filesystem) renameSource(r *request, now dentry.Sighting) dentry.Sighting {
	source := fs.trails.Follow(r.thread(), now)
	loan := fs.dirLoans.Of(now.Name.Dir, now.At.Parent)
	if now.Inode == 0 || !lendsDirs() || source.Inode == 0 || loan.EndsBy.Before(source.When) {
		return source
	}
	// If the target was there when the source was found, what the kernel says of the two was true then.
	thereSince := func(then time.Time) bool { return loan.Since.Before(then) && time.Now().Before(loan.Until) }
	if source.Inode == now.Name.Dir || source.Name != now.Name && thereSince(source.When) {
		return dentry.Sighting{}
	}
	name, known := fs.renamedTo(r, now.Name)
	if known && name.Last != source.Name.Name {
		source = dentry.Sighting{}
	}
	switch {
	case known:
		return source
	case source.Inode == now.Inode && loan.Since.Before(source.When):
		return source // if this is a source after all, its call began before the name was given, and may be told that it is missing
	}
	return dentry.Sighting{}
}

// renamedTo returns the name that the caller is renaming to the one that it looks up, or the zero Name.
// It reports false if the look-up is for a rename, but may be of either name, as through io_uring.
func (fs *filesystem) renamedTo(r *request, found schema.Link) (source proc.Name, known bool) {
	call, _ := fs.callIn(r)
	if call.Number > 0 && !call.IsRename() {
		return proc.Name{}, true
	}
	source, target, known := r.thread().Renamed(call)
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
