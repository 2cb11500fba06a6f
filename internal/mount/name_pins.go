package mount

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/mount/dentry"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

const (
	// stepPatience is how long a step waits for a pinned rename, or that for a step. A step's caller may hold the lock that settle needs.
	stepPatience = 250 * time.Millisecond
	// pinLasts is how long after a rename its late checks are known for what they are.
	pinLasts = 30 * time.Second
)

// pins keeps a directory in the kernel's tree while this mount renames it.
//
// The kernel moves the name when it has the reply, and a check that picked the name before then follows it. The true answer
// would drop the directory from its new place: getcwd(2) in it would fail, and a bearer's mounts be detached (see submounts).
// So steps into the parents wait until the kernel has made the move, and the rename waits for those that had got past.
// Both waits are bounded, and a look-up of a bearer that outlasts them is asked to try again. For other directories, see departures.
// A timeout on the name would spare it that, but cannot be taken back: it starts whenever the caller next gets a CPU.
type pins struct {
	// parents has a *pin for each node in which one has yet to settle.
	parents sync.Map
	// places has the latest *pin of each place that held a bearer.
	places     sync.Map
	departures departures
}

// A pin is one rename of a directory.
type pin struct {
	by proc.Thread
	// dirs has what the kernel had under each name before, or the zero alias.
	dirs map[dentry.Place]dentry.Alias
	// answered says that the kernel may have the reply.
	answered atomic.Bool
	// settled is closed once it has acted on that, which it had by settledAt.
	settled   chan struct{}
	settledAt time.Time
	once      sync.Once
}

// hasReturned reports whether the renamer is seen to have left its call. On a busy machine that can be long before settle knows.
func (p *pin) hasReturned() bool {
	if !p.answered.Load() {
		return false
	}
	call, running, ok := p.by.BlockedIn()
	return ok && !running && call.Number != unix.SYS_RENAMEAT2 || unix.Kill(int(p.by), 0) == unix.ESRCH
}

func (ps *pins) add(by proc.Thread, dirs map[dentry.Place]dentry.Alias, bearer bool) *pin {
	p := &pin{by: by, dirs: dirs, settled: make(chan struct{})}
	for at, dir := range dirs {
		ps.parents.Store(at.Parent, p)
		if dir.ID != 0 && bearer {
			ps.places.Store(at, p)
		}
	}
	return p
}

// release lets the steps go on.
func (ps *pins) release(p *pin) {
	p.once.Do(func() {
		p.settledAt = time.Now()
		close(p.settled)
	})
	for at := range p.dirs {
		ps.parents.CompareAndDelete(at.Parent, p)
	}
}

func (ps *pins) forget(p *pin) {
	for at := range p.dirs {
		ps.places.CompareAndDelete(at, p)
	}
}

// crossed returns the rename, if any, that the kernel may have made since it picked a name to check.
func (ps *pins) crossed(at dentry.Place, picked time.Time) *pin {
	found, ok := ps.places.Load(at)
	if !ok {
		return nil
	}
	if p := found.(*pin); !p.isSettled() || picked.Before(p.settledAt) {
		return p
	}
	return nil
}

func (p *pin) moves(node uint64) bool {
	for _, dir := range p.dirs {
		if dir.ID == node {
			return true
		}
	}
	return false
}

func (p *pin) isSettled() bool {
	select {
	case <-p.settled:
		return true
	default:
		return false
	}
}

// rename makes a rename, and pins its names if either is a directory's.
func (fs *filesystem) rename(r *request, from, to dentry.Place, request api.RenameRequest) error {
	found := fs.foundAt(r, to)
	if request.Flags&unix.RENAME_NOREPLACE != 0 {
		found = 0
	}
	move := func() error {
		err := fs.client.Rename(r.ctx, r.caller, request)
		if err == nil {
			fs.nodes.Renamed(from, to, request.Flags, found)
		}
		return err
	}
	source, target := fs.nodes.At(from), fs.nodes.At(to)
	if source.ID == 0 && target.ID == 0 {
		return move()
	}
	bearer := fs.isBearer(source, target)
	p := fs.pins.add(r.thread(), map[dentry.Place]dentry.Alias{from: source, to: target}, bearer)
	fs.nodes.SetPinned(bearer, source.ID, target.ID)
	defer fs.nodes.SetPinned(false, source.ID, target.ID)
	fs.hearSteps(from.Parent, to.Parent)
	deadline := time.Now().Add(stepPatience)
	for walker, stepped := range fs.trails.Walkers(from.Parent, to.Parent) {
		fs.awaitThread(walker, deadline, func() bool {
			now := fs.trails.Of(walker)
			return now.Within == 0 || now.SteppedAt != stepped
		})
	}
	undo := fs.pins.departures.add(p.dirs)
	if err := move(); err != nil {
		undo()
		fs.pins.forget(p)
		fs.pins.release(p)
		return err
	}
	p.answered.Store(true)
	if bearer {
		go fs.settle(p, to)
	} else {
		go func() {
			fs.awaitThread(p.by, time.Now().Add(stepPatience), p.isSettled)
			fs.pins.release(p)
		}()
	}
	return nil
}

// awaitThread waits until a thread has acted on its last answer: it has been heard from, or is asleep with no request of ours, or has long been running.
func (fs *filesystem) awaitThread(t proc.Thread, deadline time.Time, heard func() bool) {
	for hasLeft := t.WatchRunning(); !heard() && time.Now().Before(deadline); time.Sleep(lookPause / 4) {
		if !fs.device.MayOwe(uint32(t)) && (!t.IsRunnable() || hasLeft()) && !fs.device.MayOwe(uint32(t)) {
			return
		}
	}
}

// settle waits for the kernel's move. Its link cannot succeed, but first takes the lock that the rename holds.
// That is surer than awaitThread, but keeps the mount busy after the rename has returned.
func (fs *filesystem) settle(p *pin, to dentry.Place) {
	fs.device.AsOutsider(fs.echoing(func() error { return unix.Link("/", fs.pathTo(to)) }))
	fs.pins.release(p)
	time.AfterFunc(pinLasts, func() { fs.pins.forget(p) })
}

// step is for the end of a request for a directory's attributes, after which the kernel may check a name in it.
func (fs *filesystem) step(r *request, in *fuse.InHeader, dir *client.Answer) {
	if fs.isEchoed(in) || fs.visitors.of(in) != nil {
		return
	}
	fs.parkMoved(r, in.NodeId, dir)
	for deadline := time.Now().Add(stepPatience); ; {
		fs.trails.Step(r.thread(), in.NodeId) // first, so that either the rename sees the step, or the step the pin
		found, pinned := fs.pins.parents.Load(in.NodeId)
		if !pinned || time.Now().After(deadline) {
			return
		}
		fs.trails.Leave(r.thread())
		fs.awaitPin(found.(*pin), r.thread(), deadline)
	}
}

func (fs *filesystem) awaitPin(p *pin, asker proc.Thread, deadline time.Time) {
	if asker == p.by {
		fs.pins.release(p)
	}
	select {
	case <-p.settled:
	case <-time.After(time.Until(deadline)):
		if p.hasReturned() {
			fs.pins.release(p)
		}
	}
}

// spareCrossed answers a look-up that may have crossed a pinned rename, if what it found is still what the kernel has.
func (fs *filesystem) spareCrossed(p *pin, at dentry.Place, found *api.Attr, out *fuse.EntryOut) error {
	dir := p.dirs[at]
	if p.answered.Load() || found.Inode != dir.Inode {
		return errTryAgain
	}
	dir.Attr = *found
	return fs.echo(dir, out)
}
