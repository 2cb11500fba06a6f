package mount

import (
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/mount/dentry"
)

// departures has a *departure for each place from which this mount has lately renamed a directory.
//
// The rename cannot wait for a walker whose step was not heard, nor for ever for one that was (see pins). If such a walker had picked
// the old name, its check follows the directory, and a failure would drop that from its new place.
// But its call began before the rename returned, so it may be told what was true before.
// A fresh look-up must not be, since that would move the directory back. The caller's stack tells the two apart.
type departures struct{ places sync.Map }

type departure struct {
	dir dentry.Alias
	// asked is just before the servers were.
	asked time.Time
}

// add returns what undoes it, for a rename that fails.
func (ds *departures) add(dirs map[dentry.Place]dentry.Alias) (undo func()) {
	added := map[dentry.Place]*departure{}
	for at, dir := range dirs {
		if dir.ID != 0 {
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
func (fs *filesystem) checksDeparted(r *request, at dentry.Place, found paddock.Inode) dentry.Alias {
	dir := fs.departedSince(r, at, found)
	if dir.ID == 0 {
		return dir
	}
	if stack := r.asker().Stack(); !stack.Revalidates() || stack.HoldsParent() {
		return dentry.Alias{}
	}
	return dir
}

// departedSince returns the directory, if any, that may have left the place since the caller picked the name.
func (fs *filesystem) departedSince(r *request, at dentry.Place, found paddock.Inode) dentry.Alias {
	entry, _ := fs.pins.departures.places.Load(at)
	d, _ := entry.(*departure)
	if d == nil || d.dir.Inode == found {
		return dentry.Alias{}
	}
	seen, dir := fs.trails.Of(r.thread()), fs.nodes.Get(d.dir.ID)
	movedOnlyHere := dir.Steps-d.dir.Steps == dir.Renames-d.dir.Renames
	if seen.SteppedAt.After(d.asked) || dir.ID == 0 || dir.State == dentry.Dead || dir.Roams || !movedOnlyHere {
		return dentry.Alias{}
	}
	// If the name is taken, a walker has picked what is there now, unless it went unheard by a loan from before the rename.
	loan := fs.dirLoans.Of(r.inode, at.Parent)
	unheard := seen.Within != at.Parent && loan.Since.Before(d.asked) && loan.EndsBy.After(seen.SteppedAt) && loan.EndsBy.After(seen.Latest.When)
	if taken := found != 0 || dir.Place == at || fs.nodes.At(at).ID != 0; taken && !unheard {
		return dentry.Alias{}
	}
	return dir
}

// spareDeparted answers such a look-up. If another directory has the name by now, either answer might drop one.
func (fs *filesystem) spareDeparted(r *request, at dentry.Place, dir dentry.Alias, out *fuse.EntryOut) error {
	if other := fs.nodes.At(at); other.ID != 0 && other.ID != dir.ID {
		return errTryAgain
	}
	return fs.echoFresh(r, dir, out)
}

// echoFresh is echo with today's permissions. A reply overrules those that it overtakes, whoever they are for.
func (fs *filesystem) echoFresh(r *request, dir dentry.Alias, out *fuse.EntryOut) error {
	attr, err := fs.client.GetAttr(r.ctx, dir.Inode)
	if dir.Attr, err = fs.nodes.Outlast(dir.ID, attr, err); err != nil {
		return errTryAgain
	}
	return fs.echo(dir, out)
}
