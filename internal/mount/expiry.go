package mount

import (
	"cmp"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/mount/proc"
	"github.com/paddockfs/paddock/internal/wait"
)

// This file lends directories' names, and takes them back. nameLoans has the rules.
//
// The kernel's notice for that waits for the parent's lock with the device open, so a mount that was killed just then would never end.
// Instead a thread of ours walks to the name, and is given ESTALE at the gate. The kernel then looks up each name on the path again,
// under no lock, and is given no timeout. That happens only within a program's request, so it never keeps an idle mount busy.
// If the thread cannot get there, the loan is waited out.

// lookupsPerLoan is more than a walk over a tree makes of a directory that has no others in it.
const lookupsPerLoan = 4

// An expiry is one such walk.
type expiry struct {
	lentName
	sentBack, arrived atomic.Bool
}

// lendName is for a reply that leaves a directory where the kernel has it.
// One that has followed another mount's move is not lent, since a late reply could still move it, timeout and all.
func (fs *filesystem) lendName(r *request, had alias, out *fuse.EntryOut) {
	if _, pinned := fs.pins.parents.Load(had.place.parent); pinned || !lendsDirs() || had.held < lookupsPerLoan || had.steps > had.renames+1 {
		return
	}
	name := lentName{had.place, schema.Link{Dir: r.inode, Name: had.place.name}, had.inode, had.id}
	recalls := fs.dirLoans.recalls.Load()
	if lasts := fs.client.NameLasts(name.link, name.inode); lasts > 0 && fs.dirLoans.lendName(name, r.thread(), r.ctx.began, lasts, recalls) {
		out.SetEntryTimeout(fs.loans.make(lasts))
	}
}

// passGate is for a request for a directory's attributes. It returns once no name in that is owed.
func (fs *filesystem) passGate(r *request, in *fuse.InHeader) error {
	if e := fs.expiryOf(in); e != nil && !e.sentBack.Swap(true) {
		return syscall.ESTALE
	}
	if fs.isEchoed(in) || fs.visitors.of(in) != nil {
		return nil
	}
	for _, n := range fs.dirLoans.owedIn(in.NodeId) {
		if err := fs.endName(r, n); err != nil {
			return err
		}
	}
	return nil
}

// withholdNames is for directories that the kernel may be about to move or drop.
func (fs *filesystem) withholdNames(r *request, dirs ...alias) (err error) {
	for _, dir := range dirs {
		if dir.id == 0 || err != nil {
			continue
		}
		if n := fs.dirLoans.withholdName(dir.inode, dir.id); n != nil {
			err = fs.endName(r, n)
		}
	}
	return err
}

// withholdMoved is for a look-up that has not found the directory which the kernel has there, or has found one that it has elsewhere.
func (fs *filesystem) withholdMoved(r *request, had alias, found paddock.Inode) (err error) {
	if had.inode == found {
		return nil
	}
	for _, dir := range []paddock.Inode{had.inode, found} {
		if name, ended := fs.dirLoans.nameOf(dir); name.node != 0 && ended.IsZero() {
			err = cmp.Or(err, fs.withholdNames(r, fs.nodes.get(name.node)))
		}
	}
	return err
}

// endName returns once a loan is no longer owed. It fails only if the caller gives up.
func (fs *filesystem) endName(r *request, n *nameLoan) error {
	select {
	case n.ending <- struct{}{}:
		defer func() { <-n.ending }()
	case <-r.ctx.Done():
		return paddock.ErrUnavailable
	}
	var nextWalk time.Time
	for pause := stragglerPause; ; {
		switch owed, callers := fs.dirLoans.stillOwed(n); {
		case !owed:
			return nil
		case r.ctx.Err() != nil:
			return paddock.ErrUnavailable
		case len(callers) > 0:
			fs.awaitLanding(r, n, callers[0])
		case time.Now().Before(nextWalk):
			wait.For(r.ctx, lookPause)
		case fs.expire(n.lentName):
			fs.dirLoans.expired(n)
		default:
			nextWalk, pause = time.Now().Add(pause), 4*pause
		}
	}
}

func (fs *filesystem) awaitLanding(r *request, n *nameLoan, caller proc.Thread) {
	for hasLeft := caller.WatchRunning(); ; {
		if !fs.device.LooksUp(uint32(caller)) && (!caller.IsRunnable() || hasLeft()) {
			fs.dirLoans.landed(caller, n)
		}
		if _, callers := fs.dirLoans.stillOwed(n); !slices.Contains(callers, caller) || !wait.For(r.ctx, lookPause/4) {
			return
		}
	}
}

// expire reports whether the kernel has taken a reply for the name that has no timeout.
func (fs *filesystem) expire(name lentName) bool {
	e := &expiry{lentName: name}
	err := fs.attempt(asideLooks, fs.echoing(func() error {
		self := uint32(unix.Gettid())
		fs.expiries.Store(self, e)
		defer fs.expiries.Delete(self)
		return touch(fs.pathTo(name.at))
	}))
	return err == nil && e.arrived.Load()
}

func (fs *filesystem) expiryOf(in *fuse.InHeader) *expiry {
	found, _ := fs.expiries.Load(in.Pid)
	e, _ := found.(*expiry)
	return e
}

// lookUpToExpire never makes the kernel drop or move a name.
func (fs *filesystem) lookUpToExpire(r *request, e *expiry, had alias, out *fuse.EntryOut) error {
	if had.id == 0 {
		return errTryAgain
	}
	err := fs.echoFresh(r, had, out)
	e.arrived.Store(err == nil && had.id == e.node)
	return err
}
