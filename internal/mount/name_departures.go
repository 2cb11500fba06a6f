package mount

import (
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/paddockfs/paddock"
)

// departures has a *departure for each place from which this mount has lately renamed a directory.
//
// The rename cannot wait for a walker whose step was not heard, nor for ever for one that was (see pins). If such a walker had picked
// the old name, its check follows the directory, and a failure would drop that from its new place.
// But its call began before the rename returned, so it may be told what was true before.
// A fresh look-up must not be, since that would move the directory back. The caller's stack tells the two apart.
type departures struct{ places sync.Map }

type departure struct {
	dir alias
	// asked is just before the servers were.
	asked time.Time
}

// add returns what undoes it, for a rename that fails.
func (ds *departures) add(dirs map[place]alias) (undo func()) {
	added := map[place]*departure{}
	for at, dir := range dirs {
		if dir.id != 0 {
			added[at] = &departure{dir, time.Now()}
			ds.places.Store(at, added[at])
		}
	}
	undo = func() {
		for at, d := range added {
			ds.places.CompareAndDelete(at, d)
		}
	}
	time.AfterFunc(pinLasts, undo)
	return undo
}

// checksDeparted returns the directory, if any, that a look-up may be checking under its old name.
func (fs *filesystem) checksDeparted(r *request, at place, found paddock.Inode) alias {
	dir := fs.departedSince(r, at, found)
	if dir.id == 0 {
		return dir
	}
	if stack := fs.threads.Stack(r.thread()); !stack.Revalidates() || stack.HoldsParent() {
		return alias{}
	}
	return dir
}

// departedSince returns the directory, if any, that may have left the place since the caller picked the name.
func (fs *filesystem) departedSince(r *request, at place, found paddock.Inode) alias {
	entry, _ := fs.pins.departures.places.Load(at)
	d, _ := entry.(*departure)
	if d == nil || d.dir.inode == found {
		return alias{}
	}
	seen, dir := fs.trails.of(r.thread()), fs.nodes.get(d.dir.id)
	movedOnlyHere := dir.steps-d.dir.steps == dir.renames-d.dir.renames
	if seen.steppedAt.After(d.asked) || dir.id == 0 || dir.dead || dir.roams || !movedOnlyHere {
		return alias{}
	}
	// If the name is taken, a walker has picked what is there now, unless it went unheard by a loan from before the rename.
	loan := fs.dirLoans.of(r.inode, at.parent)
	unheard := seen.within != at.parent && loan.since.Before(d.asked) && loan.endsBy.After(seen.steppedAt) && loan.endsBy.After(seen.latest.when)
	if taken := found != 0 || dir.place == at || fs.nodes.at(at).id != 0; taken && !unheard {
		return alias{}
	}
	return dir
}

// spareDeparted answers such a look-up. If another directory has the name by now, either answer might drop one.
func (fs *filesystem) spareDeparted(r *request, at place, dir alias, out *fuse.EntryOut) error {
	if other := fs.nodes.at(at); other.id != 0 && other.id != dir.id {
		return errTryAgain
	}
	return fs.echoFresh(r, dir, out)
}

// echoFresh is echo with today's permissions. A reply overrules those that it overtakes, whoever they are for.
func (fs *filesystem) echoFresh(r *request, dir alias, out *fuse.EntryOut) error {
	attr, err := fs.client.GetAttr(r.ctx, dir.inode)
	if dir.attr, err = fs.nodes.outlast(dir.id, attr, err); err != nil {
		return errTryAgain
	}
	return fs.echo(dir, out)
}
