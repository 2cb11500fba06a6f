package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// An unlock publishes the stores to a file's maps, as it does its writes. So whoever has the lock next
// can finish its work though the last holder's node dies. See namespace/maps.go.

// NoteStores must come before an unlock, and says whether the kernel has handed over all the stores to the file's maps.
func (h *Handle) NoteStores(taken bool) { h.file.storesInKernel.Store(!taken) }

// SharesMap reports whether the file has a map here that can be stored to, and another mount has lately wanted it too.
func (c *Client) SharesMap(inode paddock.Inode) bool {
	return c.latest().delegations.IsContested(inode) && c.hasMap(inode)
}

func (ls *lockers) inTurn(inode paddock.Inode) []*locker {
	return ls.matching(inode, func(l *locker) bool { return l.life.ended() == nil && l.holding.any() && !l.betweenTurns.Load() })
}

// AwaitRelease gives the servers a moment to take back a delegation that has been returned.
func (c *Client) AwaitRelease(ctx context.Context, inode paddock.Inode) {
	c.latest().delegations.AwaitRelease(ctx, inode)
}

// mappedDraft returns nil unless a map may have stored to the file's draft.
func (f *file) mappedDraft() *draft {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.draft == nil || !f.draft.mapped {
		return nil
	}
	return f.draft
}

// publish comes before the locker lets go of anything. If it keeps other locks, it goes on using its map,
// so stores that find no room are neither dropped nor waited for.
func (l *locker) publish(ctx context.Context, keepsLocks bool) error {
	d := l.file.mappedDraft()
	if l.withholds.Store(l.file.storesInKernel.Load()); d == nil {
		return l.file.flush(ctx)
	}
	inOrder := func() error {
		if err := d.publishAnnounced(); err != nil {
			l.withholds.Store(true)
			return err
		}
		if d.heedDroppedLogs(); !l.file.dirty() {
			return nil
		}
		return d.publish()
	}
	if !keepsLocks {
		return cmp.Or(d.await(ctx, inOrder), d.flush(ctx))
	}
	done := make(chan error, 1)
	if !d.isStalled() {
		l.file.client.spawn(func() { done <- inOrder() })
	}
	for !d.isStalled() {
		select {
		case err := <-done:
			if err != nil {
				d.awaitWithdrawal()
			}
			return err
		case <-ctx.Done():
			return gaveUp(ctx)
		case <-time.After(maxCallPause):
		}
	}
	if l.file.hasPiece(func(p *piece) bool { return !p.mapped }) {
		return d.flush(ctx) // no write may outlast its lock
	}
	l.withholds.Store(true)
	return nil
}

// HasStalledStores reports whether stores to the file's maps wait for room, or for the end of an outage.
func (h *Handle) HasStalledStores() bool {
	d := h.file.mappedDraft()
	return d != nil && d.isStalled()
}

func (d *draft) isStalled() bool {
	d.file.mu.Lock()
	defer d.file.mu.Unlock()
	return d.persisted
}

// handover says what a change of the locker's locks tells of the stores. It needs the turn.
func (l *locker) handover(unlock bool) api.Handover {
	switch {
	case l.life.delegations.HasLostStores(l.file.inode):
		return api.StoresLost
	case l.file.mappedDraft() == nil:
	case l.withholds.Load():
		return api.StoresWithheld
	case unlock && !l.retired && l.failed == nil: // the program itself has asked for it
		return api.StoresPublished
	}
	return api.NoHandover
}

// awaitMapsHolder finds out whether the node that has a map's pages is dead, before a newcomer joins the map's users.
// It is then refused this lock. Later there would be only its first page to refuse, which would kill it.
func (l *locker) awaitMapsHolder(ctx context.Context, lock schema.Lock) error {
	if lock.Exclusive || l.holding.any() || !l.handle.Load().metLock.Load() {
		return nil
	}
	attr, err := l.file.client.GetAttr(ctx, l.file.inode)
	if err != nil || !attr.Mapped || attr.Writer == 0 || attr.Writer == l.life.lease.Epoch() {
		return err
	}
	_ = l.life.delegations.Borrow(ctx, l.file.inode, func() {}) // a mount that may not write can still lock
	return nil
}

// refuseBesideTornMap fails an exclusive lock if, under the locker's other locks, its taker has locked a file that is now torn.
// SQLite's last connection would go by its stale index, under a lock of the database alone, and delete the log.
//
// Ask once the lock is granted: by then its last holder is fenced everywhere, or has told of what it lost.
func (l *locker) refuseBesideTornMap(ctx context.Context, lock schema.Lock) error {
	if !lock.Exclusive {
		return nil
	}
	for _, other := range l.file.client.lockers.heldBy(lock.PID, l.life) {
		if other.file == l.file || other.since.Before(l.heldSince) {
			continue
		}
		if torn, err := other.isTorn(ctx); err != nil || torn {
			return cmp.Or(err, errLostStores)
		}
	}
	return nil
}

func (l *locker) isTorn(ctx context.Context) (bool, error) {
	c, inode := l.file.client, l.file.inode
	if l.life.delegations.HasLostStores(inode) {
		return true, nil
	}
	if !l.handle.Load().LastAttr().Mapped {
		return false, nil
	}
	attr, err := c.GetAttr(ctx, inode)
	if err == nil && !attr.Torn && attr.Writer != 0 && attr.Writer != l.life.lease.Epoch() {
		attr, err = l.file.noteMap(ctx, l.life) // which finds out whether that one is dead
	}
	return attr.Torn, err
}

func (ls *lockers) heldBy(pid uint32, under *life) (found []*locker) {
	ls.mu.Lock()
	for _, list := range ls.byInode {
		found = append(found, list...)
	}
	ls.mu.Unlock()
	return slices.DeleteFunc(found, func(l *locker) bool {
		_, taker := l.holding.takenBy()
		return l.life != under || taker != pid || !l.holding.any()
	})
}
