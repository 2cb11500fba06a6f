package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/schema"
)

var errLockLost = fmt.Errorf("a lock was lost: %w", paddock.ErrFenced)

// A locker is one owner of locks on one file, under one epoch. The servers know
// which bytes it holds; the mount knows only whether it holds any.
//
// It goes by a number of its own, because the kernel's name for an owner is an
// address, which the next owner may have while this one's unlock is on its way.
type locker struct {
	key    lockerKey
	number uint64
	pid    uint32
	file   *file
	life   *life
	handle atomic.Pointer[Handle] // the last that it locked through

	// turn holds a value while a change is under way, and guards retired.
	turn    chan struct{}
	retired bool
	// holding is false only if it certainly holds nothing.
	holding atomic.Bool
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

var wholeFile = schema.Lock{Last: math.MaxInt64}

func (l *locker) lock(ctx context.Context, lock schema.Lock) error {
	// An exclusive lock may be about to become a shared one.
	if err := l.file.flush(ctx); err != nil {
		return err
	}
	return l.inTurn(ctx, func() error {
		if l.retired {
			return syscall.EBADF
		}
		held := l.holding.Swap(true)
		err := l.send(ctx, lock, false)
		if _, refused := errors.AsType[syscall.Errno](err); refused || errors.Is(err, paddock.ErrFenced) {
			l.holding.Store(held)
		}
		if held && lock.Flock && errors.Is(err, syscall.EAGAIN) {
			// As on Linux. Two that both kept their shared lock would wait for each other.
			return cmp.Or(l.send(ctx, wholeFile, true), err)
		}
		return err
	})
}

func (l *locker) unlock(ctx context.Context, lock schema.Lock) error {
	unpublished := l.file.flush(ctx)
	if ctx.Err() != nil {
		return gaveUp(ctx) // the publication goes on, and must not outlast the lock
	}
	return cmp.Or(l.inTurn(ctx, func() error { return l.send(ctx, lock, true) }), unpublished)
}

// retire unlocks all that the locker holds, however long that takes.
func (l *locker) retire() {
	ctx := l.life.lease.Context()
	err := l.inTurn(ctx, func() error { l.retired = true; return nil })
	for err == nil && l.holding.Load() && paddock.Transient(l.unlock(ctx, wholeFile)) {
		err = ctx.Err()
	}
	l.holding.Store(false)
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
	if !l.holding.Load() {
		return nil
	}
	request := &api.SetLockRequest{Inode: l.file.inode, Lock: l.own(lock), Unlock: unlock}
	_, err := changeUnder(ctx, l.file.client, l.life, Caller{}, l.file.inode.Partition(), api.SetLock, request)
	if unlock && lock.First == wholeFile.First && lock.Last == wholeFile.Last && (err == nil || errors.Is(err, paddock.ErrFenced)) {
		l.holding.Store(false)
	}
	return err
}

// lockers are all the lockers of a mount.
//
// A fence takes locks away from processes that cannot be told. Their open files
// fail, but the mount goes on under a new epoch, in which they could open others:
// SQLite would delete a journal that is by then the next holder's. So a process
// that has lost a lock may change nothing until it unlocks or closes that file.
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
	list = slices.DeleteFunc(list, func(l *locker) bool { return l.key == key && l.life != under && !l.holding.Load() })
	i := slices.IndexFunc(list, func(l *locker) bool { return l.key == key })
	if i < 0 {
		ls.last++
		i, list = len(list), append(list, &locker{key: key, number: ls.last, pid: lock.PID, file: h.file, life: under, turn: make(chan struct{}, 1)})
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

// mayChange refuses a process that has lost a lock. Call it after choosing the life for the change.
func (c *Client) mayChange(who Caller) error {
	return c.lockers.lost(func(l *locker) bool { return l.pid != 0 && who.Within != nil && who.Within(l.pid) })
}

// lost returns errLockLost if a locker that is chosen still believes in a lock that a fence has taken.
func (ls *lockers) lost(chosen func(*locker) bool) error {
	if fenced := ls.fenced.Load(); fenced != nil && slices.ContainsFunc(*fenced, func(l *locker) bool { return l.holding.Load() && chosen(l) }) {
		return errLockLost
	}
	return nil
}
