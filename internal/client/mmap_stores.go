package client

import (
	"cmp"
	"context"
	"errors"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/wait"
)

// A recall or a lapse has the stores to a map written back at a time that no program chose, and the kernel keeps no copy.
// So they wait until somebody can be told of their loss.

// roomPause is the time between two tries to find room for stores.
const roomPause = 500 * time.Millisecond

// persists reports whether a step that has failed should be tried again.
//
// Full disks may stay so, and other nodes wait meanwhile. So that is only for a file which is locked here, whose unlock can be told,
// and only while no write-back is held up, since an msync(2) waits for those before it asks.
func (d *draft) persists(err error) bool {
	full := errors.Is(err, syscall.ENOSPC)
	if !paddock.Transient(err) && !(full && len(d.writing) == 0 && d.file.isLocked()) || !d.keepStores() {
		return false
	}
	return !full || wait.For(d.life.lease.Context(), roomPause)
}

func (d *draft) keepStores() bool {
	d.file.mu.Lock()
	defer d.file.mu.Unlock()
	if !d.hasStores || d.waiters.Load() > 0 || d.failure() != nil || !d.life.delegations.Guards(d.file.inode) {
		return false
	}
	d.persisted = true
	d.stalled.Ring()
	return true
}

// awaitThinning publishes a draft that is too long to take the part. Nobody can be told of a write-back's failure,
// so it is no waiter. Nor does it sit out an outage while it fits, since an msync(2) could then never give up.
func (d *draft) awaitThinning(ctx context.Context, part *Part) error {
	if !part.Mapped {
		return d.await(ctx, d.publishCut)
	}
	done := make(chan error, 1)
	d.file.client.spawn(func() { done <- d.publishCut() })
	for !d.fitsThoughStalled() {
		select {
		case err := <-done:
			return err
		case <-d.stalled:
		case <-ctx.Done():
			return gaveUp(ctx)
		}
	}
	return nil
}

func (d *draft) fitsThoughStalled() bool {
	d.file.mu.Lock()
	defer d.file.mu.Unlock()
	return d.persisted && len(d.pieces) < overfullPieces && !d.overwritesMuch()
}

func (f *file) isLocked() bool {
	return len(f.client.lockers.matching(f.inode, func(l *locker) bool { return l.life.ended() == nil && l.holding.any() })) > 0
}

// SyncUnasked is FlushAll and TakeLoss where there may be nobody to tell of a failure. So it is no waiter, and has no stores dropped.
func (c *Client) SyncUnasked(ctx context.Context) (err error) {
	var publications errgroup.Group
	for _, f := range c.files.all() {
		if d, _ := f.openCall(); d != nil && f.dirty() {
			publications.Go(d.publish)
		}
	}
	done := make(chan error, 1)
	go func() { done <- publications.Wait() }()
	select {
	case err = <-done:
	case <-ctx.Done():
		err = gaveUp(ctx)
	}
	return cmp.Or(c.TakeLoss(), err)
}
