package mount

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/client/cache"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/mount/dentry"
	"github.com/paddockfs/paddock/internal/mount/proc"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// leaseReview is how often the callers that have been given leases, and have not been heard from since, are looked at.
	leaseReview = 100 * time.Millisecond
	// leasePurge is how often those that are over are forgotten.
	leasePurge = 10 * time.Second
	// maxExpirers bounds the threads that end leases for one request.
	maxExpirers = 4
	// verifyAfter is far longer than they take if the directory's lock is free. maxVerifiers bounds the look-ups that one request then has under way.
	verifyAfter, maxVerifiers = 10 * time.Millisecond, 16
	// unreachableFor is how long nothing is leased after the mount has found no way to a directory, and so had to wait a lease out.
	unreachableFor = time.Minute
)

// leases gives names their timeouts, and ends them. See dentry.Leases for the rules.
type leases struct {
	*dentry.Leases
	granted wait.Bell
	// unreachable is when the mount last found no way to a directory.
	unreachable atomic.Pointer[time.Time]
	// See stopLeasing.
	stopped  atomic.Bool
	stopping sync.Once
}

// lease gives the name in the reply to a look-up its timeout, if any.
func (fs *filesystem) lease(r *request, found dentry.Sighting, out *fuse.EntryOut) {
	if last := fs.leases.unreachable.Load(); last != nil && time.Since(*last) < unreachableFor || !fs.lendsDirs() || fs.isOwn(r.thread()) {
		return
	}
	// The kernel judges a chmod by the owner that it holds, and asks for none. It may ignore the one in this reply. See modes.
	if held := fs.acls.modes.of(out.NodeId); held.settled < held.changes {
		out.SetAttrTimeout(0) // so that a request for the attributes settles that
		return
	}
	term := fs.leases.Grant(r.thread(), found, out.NodeId, fs.nameLasts)
	if term == 0 {
		return
	}
	fs.leases.granted.Ring()
	if now, _ := fs.client.CachedRecord(found.Inode); found.Inode == 0 || ownedModeOf(&now) == (ownedMode{out.Mode, out.Uid, out.Gid}) {
		out.SetEntryTimeout(term)
		fs.holds.leased(found.Inode, term)
	}
}

func (fs *filesystem) nameLasts(found dentry.Sighting) time.Duration {
	if fs.leases.stopped.Load() {
		return 0
	}
	return fs.loans.make(fs.client.NameLasts(found.Name, found.Inode))
}

// stopLeasing is for a user of the mount that needs every look-up heard. An overlay uses a lower name with no check of its directory.
// It returns once no name is leased, and nothing that has an ACL is lent. Neither ever is again.
func (fs *filesystem) stopLeasing(user string) {
	fs.leases.stopping.Do(func() {
		fs.log.Info("the kernel is leased no more names", "for", user)
		fs.leases.stopped.Store(true)
		time.Sleep(time.Until(fs.loans.lastLapse()))
	})
}

// recallLeases returns once every path through the directories of the leases under the key makes a request.
func (fs *filesystem) recallLeases(key schema.Link) (owed []*dentry.Lease) {
	owed = fs.leases.Recall(key, fs.nameLasts)
	shut := map[uint64]bool{}
	for _, l := range owed {
		if !shut[l.At.Parent] {
			shut[l.At.Parent] = true
			fs.takeBackLoan(l.Name.Dir)
			fs.device.ForgetAttributes(l.At.Parent) // for a loan that was taken too late to be known of
		}
	}
	return owed
}

// withdrawMoved is withdraw for a look-up that has found a directory, and so moves it if the kernel has it elsewhere.
func (fs *filesystem) withdrawMoved(r *request, had dentry.Alias, now dentry.Sighting) (lift func(), err error) {
	// A visitor that came to this very name might wait for this look-up.
	if leased := fs.leases.PlaceOf(now.Inode); leased == now.At || leased == (dentry.Place{}) && had.Inode == now.Inode {
		return func() {}, nil
	}
	return fs.withdraw(r.ctx, r.thread(), dentry.RecordOf(now.Inode))
}

// passLeases is for a request for a directory's attributes. If a name in it may be used next, it waits until none is owed,
// but for missing names that prove true. Other callers must not wait, since they may hold the directory's lock.
func (fs *filesystem) passLeases(r *request, node uint64) error {
	owed := fs.leases.OwedIn(node)
	if len(owed) == 0 || fs.helperOf(r.thread()).isEchoed() || !r.asker().Stack().MayUseName() {
		return nil
	}
	isTrue, stop := fs.verifyMissing(slices.Clone(owed))
	defer stop()
	return fs.endLeases(r.ctx, r.thread(), owed, isTrue)
}

// verifyMissing looks up, in the background, the missing names whose leases have not ended within verifyAfter.
//
// To end one takes the directory's lock, and a change on this node holds that for as long as its own recalls take, which is a window if a mount has died.
// A name that is missing after a path began is a right answer for that path, whenever it uses the name. The lease stays owed for later paths.
func (fs *filesystem) verifyMissing(owed []*dentry.Lease) (isTrue func(*dentry.Lease) bool, stop func()) {
	var missing sync.Map
	ctx, cancel := context.WithCancel(context.Background())
	timer := time.AfterFunc(verifyAfter, func() {
		var lookUps errgroup.Group
		lookUps.SetLimit(maxVerifiers)
		for _, l := range owed {
			if due, _ := fs.leases.Due(l); due && l.Inode == 0 && ctx.Err() == nil {
				lookUps.Go(func() error {
					if _, err := fs.client.Walk(ctx, client.Caller{}, l.Name.Dir, l.Name.Name); errors.Is(err, syscall.ENOENT) {
						missing.Store(l, nil)
					}
					return nil
				})
			}
		}
	})
	return func(l *dentry.Lease) bool { _, found := missing.Load(l); return found }, func() { timer.Stop(); cancel() }
}

// withdraw is for a name that the kernel is about to move, and whose timeout would go with it. It ends the lease, and grants no other until lift is called.
func (fs *filesystem) withdraw(ctx context.Context, caller proc.Thread, key schema.Link) (lift func(), err error) {
	lift = fs.leases.Bar(key)
	return lift, fs.endLeases(ctx, caller, fs.recallLeases(key), func(*dentry.Lease) bool { return false })
}

// endLeases returns once none of them is owed, unless it is spared. It waits for all at once, and so for one term at most after their replies have been taken.
func (fs *filesystem) endLeases(ctx context.Context, caller proc.Thread, owed []*dentry.Lease, isSpared func(*dentry.Lease) bool) error {
	for began := time.Now(); len(owed) > 0; {
		var expirers []*move
		untaken := map[*dentry.Lease]bool{}
		owed = slices.DeleteFunc(owed, func(l *dentry.Lease) bool {
			if isSpared(l) {
				return true
			}
			due, ended := fs.leases.Due(l)
			if due && ended == nil {
				untaken[l] = true
			} else if last := fs.leases.unreachable.Load(); due && len(expirers) < maxExpirers && (last == nil || last.Before(began)) {
				expire := func() error { return fs.expire(caller, l, ended) }
				expirers = append(expirers, fs.relocate(&move{try: expire}, moveKey{kind: expiring, at: l.At}))
			}
			return !due
		})
		fs.lookAtCallers(func(reply *dentry.Reply) bool { return untaken[reply.Lease] })
		var progress chan struct{}
		if len(owed) == 0 {
			break
		} else if len(expirers) > 0 {
			progress = expirers[0].done
		}
		select {
		case <-progress:
		case <-time.After(min(lookPause+time.Since(began)/8, leaseReview)):
		case <-ctx.Done():
		}
		if ctx.Err() != nil || time.Since(began) > max(fs.client.Patience(), 2*cache.LongestLoan) {
			return paddock.ErrUnavailable
		}
	}
	return nil
}

// lookAtCallers asks /proc whether the chosen replies have been taken.
func (fs *filesystem) lookAtCallers(chosen func(*dentry.Reply) bool) {
	for _, reply := range fs.leases.Untaken() {
		if t := reply.To; chosen(reply) && (t.IsOutsideLookUp() || !fs.device.MayOwe(uint32(t)) && t.IsAsleep() || reply.HasRun()()) {
			fs.leases.Taken(reply)
		}
	}
}

// expire has a visitor make the kernel check a name again, and answers with no timeout. That asks no server, and takes no lock if the name exists.
//
// ESTALE has the kernel walk a path a second time, and then believe no timeout. The visitor first opens the name, so that this
// look-up cannot bring in a new inode. If that open already makes a look-up, the timeout has gone.
func (fs *filesystem) expire(caller proc.Thread, l *dentry.Lease, ended func()) error {
	var refuses, holds, heard atomic.Bool
	parent := l.At.Parent
	v := &visit{ofRoot: dentry.IsRoot(parent)}
	// A notice just before a reply has the kernel ignore the attributes in it.
	v.attr = func() (api.Attr, error) {
		if refuses.Swap(false) {
			return api.Attr{}, syscall.ESTALE
		}
		fs.forgetAttributes(context.Background(), parent)
		return api.Attr{Inode: l.Name.Dir, Mode: syscall.S_IFDIR | 0o111}, nil
	}
	v.lookUp = func(at dentry.Place, out *fuse.EntryOut) error {
		heard.Store(at == l.At)
		if at != l.At || !holds.Load() || l.Node == 0 || dentry.IsDir(l.Node) && (fs.nodes.At(at).ID != l.Node || !fs.nodes.Hold(l.Node)) {
			return errTryAgain
		}
		fs.confirm(context.Background(), l.Node, l.Inode, l.Kind, out)
		return nil
	}
	var reached atomic.Bool
	err := fs.visitNode(caller, parent, v, func(dir int) error {
		reached.Store(true)
		open := func() (closeIt func(), found bool) {
			fd, err := unix.Openat2(dir, l.At.Name, &unix.OpenHow{Flags: unix.O_PATH | unix.O_NOFOLLOW, Resolve: unix.RESOLVE_NO_XDEV})
			if err != nil {
				return func() {}, err == unix.EXDEV // what is mounted on the name holds it
			}
			return func() { unix.Close(fd) }, true
		}
		letGo, found := open()
		defer letGo()
		if holds.Store(found); !heard.Load() {
			refuses.Store(true)
			letGo, found = open()
			letGo()
		}
		if heard.Load() && found == holds.Load() {
			ended()
		} else {
			time.Sleep(lookPause) // so that the next try does not follow at once
		}
		return nil
	})
	if !reached.Load() {
		fs.leases.unreachable.Store(new(time.Now()))
	}
	return err
}

// reviewLeases runs until ctx ends. A lease is remembered for as long as a rename that used it can wait for a server.
func (fs *filesystem) reviewLeases(ctx context.Context) {
	purges := time.NewTicker(leasePurge)
	defer purges.Stop()
	var review <-chan time.Time
	for granted := fs.leases.granted; ; {
		select {
		case <-ctx.Done():
			return
		case <-purges.C:
			fs.leases.Purge(fs.client.Patience() + pinLasts)
		case <-granted:
			granted, review = nil, time.After(leaseReview)
		case <-review:
			fs.lookAtCallers(func(reply *dentry.Reply) bool { return time.Since(reply.Sent) > leaseReview/2 })
			unbacked, more := fs.leases.Review(fs.nameLasts)
			for _, l := range unbacked {
				fs.recallLeases(l.Name)
			}
			if granted = fs.leases.granted; more {
				granted.Ring()
			}
		}
	}
}
