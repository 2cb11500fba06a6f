package client

import (
	"context"
	"fmt"
	"slices"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
)

// A map that has lost stores has gone back in time, and its users must not go on as if it had not. See namespace/maps.go.
// If they take turns by locks, each has all that the last holder stored, and is stopped at its next lock (mmap_handover.go).
// If they only keep a lock, no call of theirs can be refused, so they get no more pages. The others hear of it at their next sync or unlock.

var errLostStores = fmt.Errorf("a node may have lost its stores to a map of the file: %w", syscall.EIO)

// AdmitPages must come before ReadPages, under the same delegation. It tells the servers of the first pages that a map could store to.
// MayBeStoredTo is asked only if the file is open O_RDWR here, and no node is known to have mapped it for storing.
func (h *Handle) AdmitPages(ctx context.Context, mayBeForMap, mayBeStoredTo func() bool) (err error) {
	f, c := h.file, h.file.client
	f.mu.Lock()
	attr, d := f.attr, f.draft
	news, storable, shows := d != nil && !d.mapped, f.isStorable(), f.showsStores
	f.mu.Unlock()
	for _, l := range c.lockers.inTurn(f.inode) {
		l.notePages()
	}
	if !shows && (attr.Mapped || storable) && mayBeForMap() {
		f.mu.Lock()
		f.showsStores = true
		f.mu.Unlock()
	}
	if err := f.refuseIfTorn(ctx, attr.Torn); err != nil || !news || c.Delegation(f.inode) != api.Exclusive || !attr.Mapped && !(storable && mayBeForMap() && mayBeStoredTo()) {
		return err
	}
	end, _ := f.beginWrite(ctx) // a map of a running program may still be read
	defer end()
	_, err = f.noteMap(ctx, d.life)
	if d.life.ended() != nil {
		return nil // no store will be taken, and a fence must not kill a reader
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if err == nil && !d.mapped {
		d.mapped, d.heeded, f.showsStores = true, c.losses.count(), true
	}
	return err
}

func (f *file) noteMap(ctx context.Context, under *life) (api.Attr, error) {
	request := &api.DelegateRequest{Inode: f.inode, Mode: api.Exclusive, Maps: true}
	return f.client.seen(changeUnder(ctx, f.client, under, Caller{}, f.inode.Partition(), api.Delegate, request))
}

func (c *Client) hasMap(inode paddock.Inode) bool {
	f := c.files.find(inode)
	return f != nil && f.mappedDraft() != nil
}

func (f *file) refuseIfTorn(ctx context.Context, wasTorn bool) error {
	lostHere := f.client.latest().delegations.HasLostStores(f.inode)
	if !lostHere && !wasTorn || !f.isLocked() {
		return nil
	}
	if !lostHere {
		if attr, err := f.client.GetAttr(ctx, f.inode); err != nil || !attr.Torn { // a lock may just have ended that
			return err
		} else if f.holdersMayGoOn(&attr) {
			return nil
		}
	}
	return errLostStores
}

func (f *file) isHandedOver(attr *api.Attr) bool { return attr.HandedOver && f.takesTurns(attr.Turns) }

// holdersMayGoOn reports whether none can be in a turn that misses stores, its own or the last holder's.
func (f *file) holdersMayGoOn(attr *api.Attr) bool {
	return !slices.ContainsFunc(f.client.lockers.inTurn(f.inode), func(l *locker) bool {
		held := l.holding.get()
		inTurn := l.holdsOneOf(held, l.ownTurns()) || attr.HandedOver && l.holdsOneOf(held, attr.Turns)
		return !inTurn || attr.Withheld || l.handle.Load().Err() != nil
	})
}

// heedLostStores fails the next sync of each handle that is open, if the file has been mapped here. It needs f.mu.
func (f *file) heedLostStores(attr *api.Attr) {
	if attr.LostStores <= f.attr.LostStores || !f.showsStores || f.isHandedOver(attr) {
		return
	}
	// No writer here has to hear of it.
	f.client.losses.add(attr, f.inode, &loss{err: errLostStores, version: attr.Version, handedOver: attr.HandedOver})
}

// notePages says that the locker's turn has been shown all that the earlier ones stored.
func (l *locker) notePages() { l.pagedAt.CompareAndSwap(nil, new(l.file.client.losses.count())) }

// sparesTurn reports whether the loss is of stores that no finished turn made. PagedAt is the locker's, or nil.
// Whoever is spared still hears of it outside a turn.
func (l *loss) sparesTurn(pagedAt *uint64) bool {
	return l.err == errLostStores && (l.handedOver || pagedAt != nil && l.number > *pagedAt)
}

var errLostPage = fmt.Errorf("a page of a map was dropped during a direct read into it, or a write may have undone a store to it: %w", syscall.EIO)

// LosePage fails the next sync of each handle that is open, if a map of the file could be stored to.
func (c *Client) LosePage(inode paddock.Inode) {
	f := c.files.find(inode)
	if f == nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if attr := f.attr; f.isStorable() {
		c.losses.add(&attr, inode, &loss{err: errLostPage, version: attr.Version})
	}
}

// areOfStores reports whether the file has losses, and all are of that kind.
func (ls *losses) areOfStores(inode paddock.Inode) bool {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	its := ls.byInode[inode]
	return len(its) > 0 && !slices.ContainsFunc(its, func(l *loss) bool { return l.err != errLostStores })
}
