package vfs

import (
	"context"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client/delegation"
)

// An input is a file that lies still, and is only read here. Its descriptors use the page cache.
//
//   - Its shared delegation lingers after the last close, and its pages are good for the next open while that lasts.
//   - Its attributes may be lent under that delegation. A read then makes no request, and is unheard.
//   - A recall finds the unheard reads before the delegation goes, and waits for them as for any other.

const (
	// lingerFor is how long a closed input keeps its delegation. A writer may have to wait a lease for a node that dies meanwhile.
	lingerFor    = time.Minute
	maxLingering = 1 << 14
	// A delegation costs two commits, which is about as much as directReadsWorth requests.
	directReadsWorth = 16
	// inputPatience is how long an open waits for it, before the descriptor does without the page cache.
	inputPatience = 250 * time.Millisecond
)

// An Unheard notes the file's present state, and returns a function that finds the reads of it that are under way and made no request.
// That waits until each thread which may be in one has fallen asleep, or has left it.
type Unheard func() (find func(context.Context) (map[uint32]Read, error))

// input is what the record knows of such a file while it has readers.
type input struct {
	is      bool
	unheard Unheard // nil if every read must be heard
	// find is not nil from the first loan until the reads that it let in are known.
	find func(context.Context) (map[uint32]Read, error)
}

// NoteDirectRead counts towards IsWorthCaching.
func (f *File) NoteDirectRead() { f.directReads.Add(1) }

// IsWorthCaching reports whether the file has its delegation, or has been read often enough to pay for one.
func (f *File) IsWorthCaching() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.held == delegation.Shared || f.directReads.Load() >= directReadsWorth
}

// OpenInput follows a reader's Open, and reports whether the file could be made an input. Unheard may be nil.
func (f *File) OpenInput(ctx context.Context, unheard Unheard) bool {
	f.mu.Lock()
	defer f.unlock()
	if f.modeFor(forPages) != delegation.Shared || f.table.client.Writes(f.inode) {
		return false
	}
	if unheard != nil && (f.held != delegation.Shared || f.recalled) {
		ctx, cancel := context.WithTimeout(ctx, inputPatience)
		defer cancel()
		if _, err := f.settleUnder(ctx); err != nil {
			f.directReads.Store(0)
			return false
		}
	}
	f.padding.input.is, f.padding.input.unheard = true, unheard
	if f.lend() { // which spares ExpectCachedReads its notice
		f.padding.cachedReads = true
	}
	return true
}

// lend reports whether reads may begin unheard. If so, the next recall looks for them.
func (f *File) lend() bool {
	in, c := &f.padding.input, f.table.client
	if in.unheard == nil || f.held != delegation.Shared || f.recalled || f.isLost() || c.Writes(f.inode) || !f.has(f.size(0)) {
		return false
	}
	if f.sharesPages = true; in.find == nil {
		in.find = in.unheard()
	}
	return true
}

// Lend is for a reply with the attributes of a file that has cached reads. It reports whether they may have a timeout.
func (f *File) Lend(size uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.has(size) && f.lend()
}

func (f *File) hasUnheardReads() bool { return f.padding.input.find != nil }

// mayHaveInputReads reports whether a recall must wait for reads even if there are no pages. A truncation that overtook one would fail it.
func (f *File) mayHaveInputReads() bool {
	return f.hasUnheardReads() || f.padding.input.is && len(f.padding.reads.byThread) > 0
}

// hearReads makes the unheard reads known. It needs reads.mending, so that no load is answered meanwhile.
func (f *File) hearReads(ctx context.Context) (err error) {
	find := f.padding.input.find
	if find == nil {
		return nil
	}
	f.table.kernel.Expire(f.inode)
	var found map[uint32]Read
	if f.unlocked(func() { found, err = find(ctx) }); err != nil {
		return err
	}
	for thread, r := range found {
		f.padding.reads.add(thread, &read{Read: r})
		f.noteReader(thread)
	}
	f.padding.input.find = nil
	return nil
}

// linger is for the last reader's close. It reports whether the delegation is kept.
func (f *File) linger() bool {
	t := f.table
	if !f.padding.input.is || f.descriptors > 0 || f.held != delegation.Shared || f.recalled || f.isLost() {
		return false
	}
	if !f.lingers.Load() {
		if t.lingering.Load() >= maxLingering {
			return false
		}
		f.lingers.Store(true)
		t.lingering.Add(1)
	}
	f.keptPages, f.usedAt = f.paged, time.Now()
	return true
}

// revive is for a reader's open.
func (f *File) revive() {
	if f.keptPages && !f.isLost() {
		f.serial++
		f.paged, f.untracked, f.padding.page = true, f.serial, pagesOf(f.most, f.most)
		f.loadedPages = f.least/pageBytes + 1
	}
	f.keptPages = false
}

// stopLingering is for the end of the delegation.
func (f *File) stopLingering() {
	if f.keptPages = false; f.lingers.Swap(false) {
		f.table.lingering.Add(-1)
		f.directReads.Store(0)
	}
}

// Lingers reports whether the kernel may have pages of the file that the next open would keep.
func (t *Table) Lingers(inode paddock.Inode) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	f := t.used[inode]
	return f != nil && f.lingers.Load()
}
