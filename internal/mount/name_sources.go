package mount

import (
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// renameSource notes a look-up. If that is of a rename's target, it returns what was found at the source, unless that cannot matter.
//
// Two look-ups with no step between them are a rename's (see trails). But a step into a lent directory is not heard. There /proc must say.
func (fs *filesystem) renameSource(r *request, now sighting) sighting {
	source := fs.trails.follow(r.thread(), now)
	loan := fs.dirLoans.of(now.name.Dir, now.at.parent)
	if now.inode == 0 || !lendsDirs() || source.inode == 0 || loan.endsBy.Before(source.when) {
		return source
	}
	// If the target was there when the source was found, what the kernel says of the two was true then.
	thereSince := func(then time.Time) bool { return loan.since.Before(then) && time.Now().Before(loan.until) }
	if source.inode == now.name.Dir || source.name != now.name && thereSince(source.when) {
		return sighting{}
	}
	name, known := fs.renamedTo(r, now.name)
	if known && name.Last != source.name.Name {
		source = sighting{}
	}
	switch {
	case known:
		return source
	case source.inode == now.inode && loan.since.Before(source.when):
		return source // if this is a source after all, its call began before the name was given, and may be told that it is missing
	}
	return sighting{}
}

// renamedTo returns the name that the caller is renaming to the one that it looks up, or the zero Name.
// It reports false if the look-up is for a rename, but may be of either name, as through io_uring.
func (fs *filesystem) renamedTo(r *request, found schema.Link) (source proc.Name, known bool) {
	call, _ := fs.callIn(r)
	if call.Number > 0 && !call.IsRename() {
		return proc.Name{}, true
	}
	source, target, known := r.thread().Renamed(call)
	if known && target.Last != found.Name || !fs.threads.Stack(r.thread()).Renames() {
		return proc.Name{}, true
	}
	if !known || source.Last != target.Last {
		return source, known
	}
	dir := fs.parentOf(r, source)
	if dir == found.Dir {
		return proc.Name{}, fs.trails.of(r.thread()).source.name != found // or else the directory has two nodes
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
