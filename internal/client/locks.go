package client

import (
	"cmp"
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// closeGrace is how long a call that must not wait does wait for a lock of an open file. The kernel tells a
// mount of a file's last close only after close(2) has returned, so the lock that
// is in the way may be one that its holder has every right to think gone.
const closeGrace = 100 * time.Millisecond

// ofOpenFile marks the number of a locker whose fcntl locks last until a file's last close, so that other mounts can tell.
const ofOpenFile = 1 << 63

// ActsAs says that an owner of fcntl locks is the handle itself, as with F_OFD_SETLK. It must come before that owner's first lock.
func (h *Handle) ActsAs(owner uint64) { h.owner.Store(&owner) }

func (h *Handle) isOwner(key lockerKey) bool {
	owner := h.owner.Load()
	return owner != nil && key == lockerKey{owner: *owner}
}

// TryLock is F_SETLK, and flock(2) with LOCK_NB. Once it succeeds, the handle sees all that the last holder wrote.
//
// The lock's Epoch is ignored. Its Owner is any number that tells the owners of
// fcntl locks on this mount apart. A flock is owned by the handle.
func (h *Handle) TryLock(ctx context.Context, lock schema.Lock) error {
	err := h.takeLock(ctx, lock)
	if !errors.Is(err, syscall.EAGAIN) {
		return err
	}
	if obstacle, unknown := h.TestLock(ctx, lock); unknown != nil || obstacle != nil {
		return err
	}
	return h.takeLock(ctx, lock) // it has gone, and whoever came next is not waited for
}

// Lock is TryLock, but waits for other locks to go. If interrupted closes first, it fails with EINTR.
// A fence ends the wait, which would otherwise carry the call into the next epoch.
func (h *Handle) Lock(ctx context.Context, lock schema.Lock, interrupted <-chan struct{}) error {
	under, err := h.file.client.live(ctx)
	if err != nil {
		return err
	}
	for {
		if err := h.takeLock(ctx, lock); !errors.Is(err, syscall.EAGAIN) {
			return err
		}
		err := h.awaitLock(ctx, under, lock, interrupted)
		if err = cmp.Or(under.ended(), err); err != nil {
			return err
		}
	}
}

func (h *Handle) takeLock(ctx context.Context, lock schema.Lock) error {
	c := h.file.client
	under, err := c.live(ctx)
	if err = cmp.Or(err, h.Err()); err != nil {
		return err
	}
	// If another thread's close overtakes the lock, that comes after it, with a new locker.
	for err = errRetired; err == errRetired; {
		err = c.lockers.enrol(h, under, lock).lock(ctx, lock, h.LastAttr().Version)
	}
	return err
}

// awaitLock returns once nothing is in the way of the lock.
func (h *Handle) awaitLock(ctx context.Context, under *life, lock schema.Lock, interrupted <-chan struct{}) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-interrupted:
			cancel()
		case <-under.lease.Context().Done():
			cancel()
		case <-ctx.Done():
		}
	}()
	for {
		obstacle, err := h.testLock(ctx, lock, true)
		switch {
		case ctx.Err() != nil:
			return syscall.EINTR
		case obstacle == nil:
			return err
		}
	}
}

// TestLock is F_GETLK. A lock that another mount holds has no PID.
func (h *Handle) TestLock(ctx context.Context, lock schema.Lock) (obstacle *schema.Lock, err error) {
	defer func() { h.metLock.Store(obstacle != nil && lock.Exclusive) }()
	obstacle, err = h.testLock(ctx, lock, false)
	if obstacle == nil || !obstacle.Flock && obstacle.Owner&ofOpenFile == 0 {
		return obstacle, err
	}
	comesFree := func() bool {
		half, cancel := context.WithTimeout(ctx, closeGrace/2)
		defer cancel()
		later, err := h.testLock(half, lock, true)
		return err == nil && later == nil
	}
	if comesFree() {
		return nil, nil
	}
	if h.outlastUnlocks(ctx); comesFree() {
		return nil, nil
	}
	return h.testLock(ctx, lock, false) // that one may have gone, while another kept the range from coming free
}

// outlastUnlocks waits for those that have reached the servers, however slow their disks are. It queues an unlock of nothing behind them.
func (h *Handle) outlastUnlocks(ctx context.Context) {
	c := h.file.client
	under := c.latest()
	request := &api.SetLockRequest{Inode: h.Inode(), Lock: schema.Lock{Epoch: under.lease.Epoch()}, Unlock: true}
	_, _ = changeUnder(ctx, c, under, Caller{}, h.Inode().Partition(), api.SetLock, request) // a held mount has only the grace
}

func (h *Handle) testLock(ctx context.Context, lock schema.Lock, wait bool) (*schema.Lock, error) {
	c := h.file.client
	if l := c.lockers.find(h, lock); l != nil {
		lock = l.own(lock)
	} else {
		lock.Epoch, lock.Owner = c.Epoch(), 0
	}
	reply, err := ask(ctx, c, h.Inode().Partition(), api.TestLock, &api.TestLockRequest{Inode: h.Inode(), Lock: lock, Wait: wait})
	if err != nil {
		return nil, err
	}
	if reply.Obstacle != nil && reply.Obstacle.Epoch != lock.Epoch {
		reply.Obstacle.PID = 0
	}
	return reply.Obstacle, nil
}

// Unlock publishes this mount's writes to the file, and then takes the lock's bytes
// out of its owner's locks. It fails if a fence had taken them away already. It also fails,
// though it unlocks, if writes to the file have been dropped, which the next holder will not see.
func (h *Handle) Unlock(ctx context.Context, lock schema.Lock) error {
	if l := h.file.client.lockers.find(h, lock); l != nil {
		err := l.unlock(ctx, lock)
		heard := &l.heard
		if h.file.client.losses.areOfStores(h.Inode()) {
			heard = &h.heard // its map may be older than its lock
		}
		spared := func(lost *loss) bool { return lost.sparesTurn(l.pagedAt.Load()) }
		return cmp.Or(err, h.file.client.losses.report(ctx, h.Inode(), heard, forRecent, spared))
	}
	return nil
}

// DropLocks is what close(2) does to its caller's fcntl locks on the file, whichever handle took them.
func (h *Handle) DropLocks(ctx context.Context, owner uint64) error {
	c, key := h.file.client, keyOf(h, schema.Lock{Owner: owner})
	for _, l := range c.lockers.remove(h.Inode(), func(l *locker) bool { return l.key == key }) {
		done := make(chan struct{})
		c.spawn(func() { l.retire(); close(done) })
		select {
		case <-done:
		case <-ctx.Done():
			return gaveUp(ctx)
		}
	}
	return nil
}

// releaseLocks drops, in the background, the locks that last until the handle's end.
func (h *Handle) releaseLocks() {
	c := h.file.client
	for _, l := range c.lockers.remove(h.Inode(), func(l *locker) bool { return l.handle.Load() == h }) {
		c.spawn(l.retire)
	}
}
