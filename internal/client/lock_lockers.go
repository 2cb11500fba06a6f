package client

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// A locker is one owner of locks on one file, under one epoch.
//
// It goes by a number of its own, because the kernel's name for an owner is an
// address, which the next owner may have while this one's unlock is on its way.
type locker struct {
	key    lockerKey
	number uint64
	file   *file
	life   *life
	since  time.Time              // when it first asked for a lock
	heard  uint64                 // of the mount's losses, whose mutex guards it
	handle atomic.Pointer[Handle] // the last that it locked through
	// desertions is the mount's count of those when the locker last held nothing. No earlier one was under its locks.
	desertions atomic.Uint64
	// sureOf is a version of the file that no next holder of its locks has made.
	sureOf atomic.Uint64
	// unlocked, if not nil, is closed once every unlock that was interrupted has ended.
	unlocked atomic.Pointer[chan struct{}]
	// withholds says that its latest publish left stores behind.
	withholds atomic.Bool
	// betweenTurns says that its latest change was an unlock, which left it no exclusive lock.
	betweenTurns atomic.Bool
	// turns, if not nil, are what it has itself unlocked.
	turns atomic.Pointer[schema.Turns]
	// pagedAt is the count of the mount's losses when it first had the file's pages under the latest lock, or nil.
	pagedAt atomic.Pointer[uint64]

	// turn holds a value while a change is under way, and guards retired, failed and heldSince.
	turn      chan struct{}
	retired   bool
	failed    *failedLock
	heldSince time.Time // it last held nothing
	holding   holding
}

type lockerKey struct {
	owner   uint64
	flocked *Handle
}

func keyOf(h *Handle, lock schema.Lock) lockerKey {
	if lock.Flock {
		return lockerKey{flocked: h}
	}
	return lockerKey{owner: lock.Owner}
}

// own returns the lock as the servers know it.
func (l *locker) own(lock schema.Lock) schema.Lock {
	lock.Epoch, lock.Owner, lock.Flock = l.life.lease.Epoch(), l.number, l.key.flocked != nil
	return lock
}

var errRetired = errors.New("its owner has closed a descriptor of the file")

var wholeFile = schema.Lock{Last: math.MaxInt64}

// lock is given a version that the file had before the call.
func (l *locker) lock(ctx context.Context, lock schema.Lock, version uint64) error {
	// An exclusive lock may be about to become a shared one.
	if err := l.publish(ctx, true); err != nil {
		return err
	}
	if err := l.awaitGivenUp(ctx); err != nil {
		return err
	}
	ctx, cancel := l.file.client.patiently(ctx)
	defer cancel()
	if unlocked := l.unlocked.Load(); unlocked != nil {
		select {
		case <-*unlocked: // or it would undo this lock
		case <-ctx.Done():
			return gaveUp(ctx)
		}
	}
	return l.inTurn(ctx, func() error {
		if l.retired {
			return errRetired
		}
		if err := l.takeBack(ctx); err != nil {
			return err
		}
		return l.take(ctx, lock, version)
	})
}

// take gets the lock, and learns what its last holder wrote. It needs the turn.
func (l *locker) take(ctx context.Context, lock schema.Lock, version uint64) error {
	held := l.holding.get()
	if len(held) == 0 {
		l.heldSince = time.Now()
		l.desertions.Store(l.file.client.desertions.Load())
	}
	if err := l.awaitMapsHolder(ctx, lock); err != nil {
		return err
	}
	l.askedBy(lock.PID)
	l.hold(l.holding.with(lock))
	err := l.send(ctx, lock, false)
	_, refused := errors.AsType[syscall.Errno](err)
	if err == nil {
		l.sureOf.Store(version)
		if l.pagedAt.Store(nil); l.file.client.Delegation(l.file.inode) != api.NoDelegation {
			l.notePages()
		}
		_, err = l.file.client.GetAttr(ctx, l.file.inode)
	}
	if err == nil {
		err = l.refuseBesideTornMap(ctx, lock)
	}
	switch {
	case err == nil:
	case refused || l.life.ended() != nil:
		l.hold(held)
	default:
		l.failed = &failedLock{lock, held}
		l.file.client.spawn(l.insistOnTakingBack)
	}
	if len(held) > 0 && lock.Flock && errors.Is(err, syscall.EAGAIN) {
		// As on Linux. Two that both kept their shared lock would wait for each other.
		return cmp.Or(l.send(ctx, wholeFile, true), err)
	}
	return err
}

// unlock goes on if ctx ends, since few programs would try again.
func (l *locker) unlock(ctx context.Context, lock schema.Lock) error {
	l.noteTurn(lock)
	unpublished, err := l.tryUnlock(ctx, lock)
	if err == nil || ctx.Err() == nil {
		return cmp.Or(err, unpublished)
	}
	unlocked := make(chan struct{})
	earlier := l.unlocked.Swap(&unlocked)
	l.file.client.spawn(func() {
		defer close(unlocked)
		if earlier != nil {
			<-*earlier
		}
		l.insistOnUnlocking(lock)
	})
	return err
}

func (l *locker) insistOnUnlocking(lock schema.Lock) {
	for ctx := l.life.lease.Context(); ctx.Err() == nil && l.holding.any(); {
		if _, err := l.tryUnlock(ctx, lock); !paddock.Transient(err) {
			return
		}
	}
}

func (l *locker) tryUnlock(ctx context.Context, lock schema.Lock) (unpublished, err error) {
	unpublished = l.publish(ctx, len(l.holding.without(lock)) > 0)
	if ctx.Err() != nil {
		return nil, gaveUp(ctx) // the publication goes on, and must not outlast the lock
	}
	if err := l.awaitGivenUp(ctx); err != nil {
		return nil, err
	}
	return unpublished, l.sendUnlock(ctx, lock)
}

// awaitGivenUp keeps what may have been done under the locker's locks from taking effect under the next holder's.
func (l *locker) awaitGivenUp(ctx context.Context) error {
	if !l.holding.any() {
		return nil
	}
	ctx, cancel := l.file.client.patiently(ctx)
	defer cancel()
	l.file.client.awaitDeserted(ctx, l.desertions.Load())
	if ctx.Err() != nil {
		return gaveUp(ctx)
	}
	return l.life.lease.AwaitGivenUp(ctx, l.since)
}

// sendUnlock goes on if ctx ends. It keeps the turn, so no later lock overtakes it.
func (l *locker) sendUnlock(ctx context.Context, lock schema.Lock) error {
	select {
	case l.turn <- struct{}{}:
	case <-ctx.Done():
		return gaveUp(ctx)
	}
	done := make(chan error, 1)
	l.file.client.spawn(func() {
		defer func() { <-l.turn }()
		err := l.takeBack(l.life.lease.Context())
		if err == nil {
			err = l.send(l.life.lease.Context(), lock, true)
		}
		done <- err
	})
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return gaveUp(ctx)
	}
}

// retire unlocks all that the locker holds, however long that takes.
func (l *locker) retire() {
	if l.inTurn(l.file.client.ctx, func() error { l.retired, l.failed = true, nil; return nil }) == nil {
		l.insistOnUnlocking(wholeFile)
	}
	l.hold(nil)
}

func (l *locker) inTurn(ctx context.Context, work func() error) error {
	select {
	case l.turn <- struct{}{}:
		defer func() { <-l.turn }()
		return work()
	case <-ctx.Done():
		return gaveUp(ctx)
	}
}

func (l *locker) send(ctx context.Context, lock schema.Lock, unlock bool) error {
	if !l.holding.any() {
		return nil
	}
	request := &api.SetLockRequest{Inode: l.file.inode, Lock: l.own(lock), Unlock: unlock}
	request.Handover = l.handover(unlock)
	request.Joins = !unlock && l.handle.Load().metLock.Swap(false) && !lock.Exclusive
	_, err := changeUnder(ctx, l.file.client, l.life, Caller{}, l.file.inode.Partition(), api.SetLock, request)
	if err == nil && request.Handover == api.StoresLost {
		l.life.delegations.ToldOfLostStores(l.file.inode)
	}
	// Under an ended epoch the call may fail in any way, and that tells the owner that the lock is gone.
	if unlock && (err == nil || l.life.ended() != nil) {
		l.hold(l.holding.without(lock))
	}
	if err == nil {
		l.betweenTurns.Store(unlock && !slices.ContainsFunc(l.holding.get(), func(r byteRange) bool { return r.exclusive }))
	}
	return err
}

// lockers are all the lockers of a mount.
//
// A fence takes locks away from processes that cannot be told. Their open files
// fail, but the mount goes on under a new epoch, in which they could open others:
// SQLite would delete a journal that is by then the next holder's. So a process
// that has lost a lock may change nothing until it unlocks or closes that file (lock_lostlocks.go).
type lockers struct {
	mu      sync.Mutex
	last    uint64
	byInode map[paddock.Inode][]*locker
	// fenced are those whose epoch has ended. Every change looks at it, so it takes no lock.
	fenced atomic.Pointer[[]*locker]
}

// enrol returns the locker for the lock's owner, which is new unless one is still in use.
func (ls *lockers) enrol(h *Handle, under *life, lock schema.Lock) *locker {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	key, list := keyOf(h, lock), ls.byInode[h.Inode()]
	list = slices.DeleteFunc(list, func(l *locker) bool { return l.key == key && l.life != under && !l.holding.any() })
	i := slices.IndexFunc(list, func(l *locker) bool { return l.key == key })
	if i < 0 {
		ls.last++
		number := ls.last
		if h.isOwner(key) {
			number |= ofOpenFile
		}
		i, list = len(list), append(list, &locker{key: key, number: number, file: h.file, life: under, since: time.Now(),
			heard: h.file.client.losses.count(), turn: make(chan struct{}, 1)})
	}
	ls.byInode[h.Inode()] = list
	list[i].handle.Store(h)
	return list[i]
}

func (ls *lockers) find(h *Handle, lock schema.Lock) *locker {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for _, l := range ls.byInode[h.Inode()] {
		if l.key == keyOf(h, lock) {
			return l
		}
	}
	return nil
}

func (ls *lockers) any(inode paddock.Inode) bool {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	return len(ls.byInode[inode]) > 0
}

// remove returns the lockers that it takes out. The caller must retire them.
func (ls *lockers) remove(inode paddock.Inode, chosen func(*locker) bool) (removed []*locker) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	var kept []*locker
	for _, l := range ls.byInode[inode] {
		if chosen(l) {
			removed = append(removed, l)
		} else {
			kept = append(kept, l)
		}
	}
	if delete(ls.byInode, inode); len(kept) > 0 {
		ls.byInode[inode] = kept
	}
	return removed
}

// noteFence must be called between the end of one epoch and the start of the next.
func (ls *lockers) noteFence() {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	var fenced []*locker
	for _, list := range ls.byInode {
		fenced = append(fenced, list...)
	}
	ls.fenced.Store(&fenced)
}
