package mount

import (
	"cmp"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client/cache"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// renameSource notes a look-up. If that is of a rename's target, it returns what was found at the source, unless that cannot matter.
//
// Two look-ups with no step between them are a rename's (see trails). But a step into a lent directory is not heard,
// and nor is the look-up of a lent name. There /proc must say.
func (fs *filesystem) renameSource(r *request, now sighting) sighting {
	source := fs.trails.follow(r.thread(), now)
	loan := fs.dirLoans.of(now.name.Dir, now.at.parent)
	if now.inode == 0 || !lendsDirs() || source.inode != 0 && loan.endsBy.Before(source.when) {
		return source
	}
	// If the target was there when the source was found, what the kernel says of the two was true then.
	thereSince := func(then time.Time) bool { return loan.since.Before(then) && time.Now().Before(loan.until) }
	if source.inode == now.name.Dir || source.name != now.name && thereSince(source.when) {
		source = sighting{}
	}
	if source.inode == 0 && (thereSince(now.when.Add(-stepLasts-cache.LongestLoan)) || fs.nodes.at(now.at).inode == now.inode) {
		return source
	}
	name, known := fs.renamedTo(r, now.name)
	if known && name.Last != source.name.Name {
		source = sighting{}
	}
	switch {
	case known && source.inode == now.inode:
		return source
	case known: // the trail may be of an earlier call, for the same name in another directory
		return cmp.Or(fs.lentSource(r, name, now), source)
	case source.inode == now.inode && loan.since.Before(source.when):
		return source // if this is a source after all, its call began before the name was given, and may be told that it is missing
	}
	return sighting{}
}

// lentSource returns the directory, if any, that the kernel may have found under a rename's source name without asking.
func (fs *filesystem) lentSource(r *request, name proc.Name, target sighting) sighting {
	lent := fs.dirLoans.lentAs(name.Last)
	if len(lent) == 0 {
		return sighting{}
	}
	dir := fs.parentOf(r, name)
	source, _ := fs.dirLoans.nameOf(target.inode)
	switch {
	case source.link.Name == name.Last && (dir == 0 || dir == source.link.Dir):
	case lent[dir] != nil:
		source = lent[dir].lentName
	default:
		return sighting{}
	}
	return sighting{at: source.at, name: source.link, inode: source.inode, kind: syscall.S_IFDIR}
}

// mayMissSource reports whether a rename whose names cannot be read has found a directory that was lately lent under another.
// ESTALE has the kernel try again, and look up both.
func (fs *filesystem) mayMissSource(r *request, now sighting) bool {
	name, ended := fs.dirLoans.nameOf(now.inode)
	if name.node == 0 || name.at == now.at || now.when.Sub(ended) > stepLasts || fs.nodes.at(now.at).inode == now.inode {
		return false
	}
	if last, _ := fs.retries.threads.Peek(r.thread()); last.at.After(ended) {
		return false
	}
	_, known := fs.renamedTo(r, now.name)
	return !known && !fs.threads.Stack(r.thread()).Revalidates() // that would only be followed by a fresh look-up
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
