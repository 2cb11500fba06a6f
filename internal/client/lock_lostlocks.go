package client

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

var errLockLost = fmt.Errorf("a lock was lost: %w", paddock.ErrFenced)

// Takers keeps track of the processes that hold locks, for longer than the client lives.
// A restart of the mount takes their locks as a fence does, and they are not told of that either.
type Takers interface {
	// Note is called before the process is told that it has a lock on the file.
	// Heritable is nil unless the lock belongs to that open file, and so to every process that has inherited it.
	Note(pid uint32, inode paddock.Inode, heritable *Handle) Taker
	// Bars reports whether the caller still believes in a lock that it had through an earlier mount, or has inherited a lost one.
	Bars(who Caller) bool
}

// A Taker is one note of Takers.
type Taker interface {
	// Alive is false once the process has ended, even if another has its number.
	Alive() bool
	// Covers reports whether the caller is, or descends from, the process.
	Covers(who Caller) bool
	// HasClosed reports whether the process is seen to have ended its lost lock by a close, of which the kernel may have said nothing.
	HasClosed() bool
	Forget()
}

// SetTakers must be called before the first lock is taken. Without it, a lost lock fails only its own handle.
func (c *Client) SetTakers(takers Takers) { c.takers = takers }

// A holding is the bytes that a locker may hold, as its owner believes. A fence does not change it.
type holding struct {
	mu     sync.Mutex
	ranges []byteRange // replaced, and never changed in place
	taker  Taker       // nil while there are none
	pid    uint32      // of the taker
}

type byteRange struct {
	first, last uint64
	exclusive   bool
}

// any is false only if the locker certainly holds nothing.
func (h *holding) any() bool { return len(h.get()) > 0 }

func (h *holding) get() []byteRange {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.ranges
}

func (h *holding) without(lock schema.Lock) (kept []byteRange) {
	for _, r := range h.get() {
		if r.first < lock.First {
			kept = append(kept, byteRange{r.first, min(r.last, lock.First-1), r.exclusive})
		}
		if r.last > lock.Last {
			kept = append(kept, byteRange{max(r.first, lock.Last+1), r.last, r.exclusive})
		}
	}
	return kept
}

// with joins neighbours, as the servers do, so that their limit on ranges bounds these too.
func (h *holding) with(lock schema.Lock) (kept []byteRange) {
	added := byteRange{lock.First, lock.Last, lock.Exclusive}
	for _, r := range h.without(lock) {
		if r.exclusive == lock.Exclusive && (r.last+1 == lock.First || lock.Last+1 == r.first) {
			added = byteRange{min(added.first, r.first), max(added.last, r.last), r.exclusive}
		} else {
			kept = append(kept, r)
		}
	}
	return append(kept, added)
}

// askedBy makes the process the locker's taker from its next hold on, unless it has a live one.
// Processes that share a descriptor share its locker.
func (l *locker) askedBy(pid uint32) {
	h := &l.holding
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.taker != nil {
		if pid == h.pid || h.taker.Alive() {
			return
		}
		h.taker.Forget()
	}
	h.taker, h.pid = nil, pid
}

func (h *holding) takenBy() (Taker, uint32) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.taker, h.pid
}

// hold sets what the locker holds.
func (l *locker) hold(ranges []byteRange) {
	h, takers := &l.holding, l.file.client.takers
	h.mu.Lock()
	defer h.mu.Unlock()
	l.life.holders.Add(int64(min(len(ranges), 1) - min(len(h.ranges), 1)))
	h.ranges = ranges
	if len(ranges) == 0 {
		l.file.holdings.Delete(l)
	} else {
		l.file.holdings.Store(l, ranges)
	}
	switch {
	case len(ranges) > 0 && h.taker == nil && takers != nil:
		h.taker = takers.Note(h.pid, l.file.inode, l.openFile())
	case len(ranges) == 0 && h.taker != nil:
		h.taker.Forget()
		h.taker = nil
	}
}

// openFile returns the handle that the locker's locks belong to, or nil if they are a process's.
func (l *locker) openFile() *Handle {
	if l.number&ofOpenFile != 0 {
		return l.handle.Load()
	}
	return l.key.flocked
}

// Opener returns the Thread that opened the file.
func (h *Handle) Opener() uint32 { return h.opener.Thread }

// isLost reports whether the owner still believes in a lock that a fence has taken.
func (l *locker) isLost() bool { return l.life.ended() != nil && l.holding.any() }

// isOf reports whether the caller counts on the locker's locks.
// Those that the mount cannot see are all process 0, and so each answers for the locks of the others.
func (l *locker) isOf(who Caller) bool {
	taker, _ := l.holding.takenBy()
	return taker != nil && who.Within != nil && taker.Covers(who)
}

// mayChange refuses a process that has lost a lock. Call it after choosing the life for the change.
func (c *Client) mayChange(who Caller) error {
	if who.Within == nil {
		return nil
	}
	who.Within = remembering(who.Within)
	c.dropUnheardCloses(who)
	fenced := c.lockers.fenced.Load()
	if fenced != nil && slices.ContainsFunc(*fenced, func(l *locker) bool { return l.isOf(who) }) || c.takers != nil && c.takers.Bars(who) {
		return errLockLost
	}
	return nil
}

// remembering asks about each process once, however many locks it had.
func remembering(within func(pid uint32) bool) func(uint32) bool {
	answers := map[uint32]bool{}
	return func(pid uint32) bool {
		if _, asked := answers[pid]; !asked {
			answers[pid] = within(pid)
		}
		return answers[pid]
	}
}

// lostOn returns errLockLost if one of the chosen lockers of the file is lost.
func (ls *lockers) lostOn(inode paddock.Inode, chosen func(*locker) bool) error {
	if slices.ContainsFunc(ls.matching(inode, (*locker).isLost), chosen) {
		return errLockLost
	}
	return nil
}

func (ls *lockers) matching(inode paddock.Inode, chosen func(*locker) bool) (found []*locker) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for _, l := range ls.byInode[inode] {
		if chosen(l) {
			found = append(found, l)
		}
	}
	return found
}

// MayRead fails if the handle, or the caller through another, has lost a lock on the file. Call it after
// reading and before showing what was read, which may be the half-done work of the lock's next holder.
func (h *Handle) MayRead(ctx context.Context, who Caller) error {
	if err := h.file.confirmLocks(ctx); err != nil {
		return err
	}
	if h.file.client.HasLostLock(h.Inode()) {
		h.file.client.dropUnheardCloses(who)
	}
	return h.file.client.lockers.lostOn(h.Inode(), func(l *locker) bool {
		// A caller that cannot be seen is only suspected, so it may read what the holder has been entitled to.
		_, pid := l.holding.takenBy()
		takers := h.file.client.takers
		return l.handle.Load() == h || l.isOf(who) && (pid != 0 || h.hasChangedSince(l)) || l.openFile() != nil && takers != nil && who.Within != nil && takers.Bars(who)
	})
}

// hasChangedSince reports whether the file may have bytes that the next holder of the locker's locks has written.
func (h *Handle) hasChangedSince(l *locker) bool {
	return h.LastAttr().Version > l.sureOf.Load() || h.file.dirty()
}

// MayLoad is MayRead for the kernel's pages, which it gives to any process without asking. So while one still believes
// in a lost lock, nobody may load them with bytes that the next holder may have written.
//
// That ends with a rejoin, after which new tasks must be able to run. A refused page kills one that has it mapped.
// But it lasts if the holder cannot be seen, since every task that is like it is barred anyway.
func (h *Handle) MayLoad() error {
	return h.file.client.lockers.lostOn(h.Inode(), func(l *locker) bool {
		taker, pid := l.holding.takenBy()
		return (pid == 0 || h.file.client.Held()) && h.hasChangedSince(l) && taker != nil && taker.Alive()
	})
}

// confirmLocks has the mount learn of its fence, if that could explain a change to a file that it has locked.
//
// Reads carry no epoch, and the lease's server may be out of reach. But a lock passes on only once the fence is
// in every partition. So if the file's own still takes a change from us, no next holder made any version seen so far.
func (f *file) confirmLocks(ctx context.Context) error {
	holders := f.client.lockers.matching(f.inode, func(l *locker) bool { return l.life.ended() == nil && l.holding.any() })
	f.mu.Lock()
	version, confirmed := f.attr.Version, f.confirmed
	f.mu.Unlock()
	if len(holders) == 0 || version <= confirmed {
		return nil
	}
	under := holders[0].life
	// No locker has the number 0, so this unlocks nothing.
	request := &api.SetLockRequest{Inode: f.inode, Lock: schema.Lock{Epoch: under.lease.Epoch()}, Unlock: true}
	_, err := changeUnder(ctx, f.client, under, Caller{}, f.inode.Partition(), api.SetLock, request)
	if err != nil && under.ended() == nil {
		return err
	}
	for _, l := range holders {
		if err == nil {
			l.sureOf.Store(version)
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.confirmed = max(f.confirmed, version)
	return nil
}
