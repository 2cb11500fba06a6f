package vfs

import (
	"context"
	"time"

	"github.com/paddockfs/paddock/internal/client/delegation"
)

// An input is a file that lies still, and is only read here. Its descriptors use the page cache, and its pages outlast them.
//
//   - While it is open, the pages are under a shared delegation. That costs no call, since it rests on the cache's grant of the file's record.
//   - Its attributes are lent meanwhile, so a read makes no request. The kernel asks again once they expire, even if the mount has stopped.
//   - Once it is closed, nothing is held. The next open keeps the pages only if the file's state is the one that they were loaded at.
//
// No change can wait for a read that began unheard. It must come for a load once the pages have been dropped, and is found then.

// Unheard finds the reads that made no request.
type Unheard interface {
	// AreOvertaken reports whether the file has changed since they could begin, or is about to.
	AreOvertaken() bool
	// Find is called while the file has no pages, and no load is answered.
	Find(context.Context) (map[uint32]Read, error)
}

// input is what the record knows of such a file while it has readers.
type input struct {
	unheard Unheard // nil unless it is one
	// dropped says that no page has been loaded since a delegation was given back.
	dropped bool
}

// OpenInput follows a reader's Open. It reports whether the descriptor is to use the page cache, and whether the pages are to be kept.
func (f *File) OpenInput(unheard Unheard) (cached, keepPages bool) {
	f.mu.Lock()
	defer f.unlock()
	c, in := f.table.client, &f.padding.input
	if f.busy || f.acquiring || f.recalled || f.unlanded != nil || f.padding.cachedReads && in.unheard == nil || f.copiedTo && f.storable || c.Writes(f.inode) {
		return false, false
	}
	if f.held == delegation.None && !f.hasPages() {
		f.acquireUnasked()
	}
	state, size, still := c.InputState(f.inode)
	if f.held != delegation.Shared || f.isLost() || !still || !f.has(size) {
		return false, false
	}
	if f.sharesPages, f.padding.cachedReads = true, true; in.unheard == nil {
		in.unheard = unheard
	}
	if !f.paged && f.kept == state {
		f.serial++
		f.paged, f.untracked, f.padding.page = true, f.serial, pagesOf(size, size)
	}
	return true, f.paged
}

func (f *File) mayAcquireUnasked(n need) bool {
	return f.padding.input.unheard != nil && f.modeFor(max(n, forPages)) == delegation.Shared && !time.Now().Before(f.mayAsk)
}

// acquireUnasked takes a shared delegation if that needs no server.
func (f *File) acquireUnasked() bool {
	if f.granted = f.table.client.AcquireUnasked(f.inode); f.granted {
		f.held, f.turn, f.turnEnds = delegation.Shared, shortestTurn, time.Time{}
		f.grants++
	}
	return f.granted
}

// noteKept comes before the last reader's pages are forgotten.
func (f *File) noteKept() {
	if f.kept = nil; f.lends() && f.paged {
		f.kept, _, _ = f.table.client.InputState(f.inode)
	}
}

// lends reports whether reads of the pages may begin unheard.
func (f *File) lends() bool {
	in := &f.padding.input
	return in.unheard != nil && !in.dropped && f.held == delegation.Shared && !f.recalled && !f.isLost()
}

// Lends reports whether the file is an input whose attributes may be lent now, with that size.
func (f *File) Lends(size uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.lends() && f.has(size)
}

// endLoans comes before the pages are dropped, and before the delegation goes.
func (f *File) endLoans() {
	if f.padding.input.unheard != nil {
		f.table.kernel.Expire(f.inode)
	}
}

// adoptUnheard is findUnheard for a change of this node, which can then wait for those reads as for any other.
func (f *File) adoptUnheard(ctx context.Context) error {
	rs := &f.padding.reads
	if f.padding.input.unheard == nil {
		return nil
	}
	if err := f.await(ctx, func() bool { return !rs.mending }); err != nil {
		return err
	}
	rs.mending = true
	defer func() { rs.mending = false }()
	return f.findUnheard(ctx)
}

// findUnheard makes the reads that a change has overtaken known. The file is then no input until its readers have closed it. It needs reads.mending.
func (f *File) findUnheard(ctx context.Context) (err error) {
	in, rs := &f.padding.input, &f.padding.reads
	unheard := in.unheard
	if unheard == nil || !in.dropped || !unheard.AreOvertaken() {
		return nil
	}
	var found map[uint32]Read
	if f.unlocked(func() { found, err = unheard.Find(ctx) }); err != nil {
		return err
	}
	for thread, r := range found {
		if rs.byThread[thread] == nil {
			rs.add(thread, &read{Read: r, overtaken: true, awaitable: true})
		}
	}
	in.unheard = nil
	return nil
}
