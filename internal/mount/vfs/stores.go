package vfs

import (
	"bytes"
	"context"
	"hash/maphash"
	"math"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
)

const (
	// comparedPages is how many of the kernel's pages are read at once.
	comparedPages = 128
	// A page that differs is waited for at growing intervals to become dirty, and is then dropped.
	firstDirtyPause, lastDirtyPause = 50 * time.Microsecond, 100 * time.Millisecond
)

var seed = maphash.MakeSeed()

// sumOf returns the sum of the nth page of data, which is never 0. It leaves out padding.
func sumOf(data []byte, n uint64) uint64 {
	length := uint64(len(data))
	return maphash.Bytes(seed, bytes.TrimRight(data[min(n*pageBytes, length):min((n+1)*pageBytes, length)], "\x00")) | 1
}

// A WriteBack is the kernel's request.
type WriteBack struct {
	Offset uint64
	Data   []byte
	// Answered says that the kernel no longer waits for it, so that it is too late to look for direct reads.
	Answered bool
	// Checked, if not nil, is called once the kernel need not keep the pages any longer. It may wait.
	Checked func()
	// Take hands the pages to the client. Abandon runs instead if they would undo a write, or publish one that found no room.
	Take    func() bool
	Abandon func()
}

// WriteBack has refused pages dropped, since the kernel takes them for clean.
func (f *File) WriteBack(w WriteBack) {
	data, s, taken := w.Data, pagesOf(w.Offset, w.Offset+uint64(len(w.Data))), false
	pinned := !w.Answered && f.mayBePinned(w.Offset, data)
	f.mu.Lock()
	harmful := f.wouldHarm(s) // which is forgotten once the pages have gone
	if f.mu.Unlock(); w.Checked != nil {
		w.Checked()
	}
	f.copying.RLock()
	defer f.copying.RUnlock()
	f.mu.Lock()
	defer f.unlock()
	if harmful || f.wouldHarm(s) {
		f.unlocked(w.Abandon)
	} else {
		f.unlocked(func() { taken = w.Take() })
	}
	if f.wroteBack <= f.copiedAfter {
		f.wroteBackTo = s
	}
	if f.serial++; f.notedAt == f.serial-1 {
		f.notedAt++ // it brings no page, so the guard need not begin again
	}
	f.wroteBack, f.wroteBackTo = f.serial, span{min(s.from, f.wroteBackTo.from), max(s.to, f.wroteBackTo.to)}
	for _, index := range f.pagesIn(s) {
		f.setPage(index, page{load: f.pages[index].load, writeBack: f.serial, sum: sumOf(data, index-s.from)})
	}
	if f.notePins(s, pinned); !taken {
		f.recall()
	}
}

func (f *File) wouldHarm(s span) bool {
	return s.from < f.refused.to && f.refused.from < s.to || slices.ContainsFunc(f.pagesIn(s), func(index uint64) bool { return f.pages[index].stale })
}

// IsLost reports whether the file may be dirty, and its delegation has ended without having been given back. Only then may a write-back be answered early.
func (f *File) IsLost() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.storable && f.isLost()
}

// AwaitAnswered returns once the client has the stores whose write-backs were answered early. Those are in no page.
// The recall of a lost delegation ends only after they have been taken.
func (f *File) AwaitAnswered(ctx context.Context) error {
	f.mu.Lock()
	defer f.unlock()
	return f.awaitAnswered(ctx)
}

func (f *File) awaitAnswered(ctx context.Context) (err error) {
	if f.storable && f.isLost() {
		f.unlocked(func() { err = f.table.kernel.AwaitWriteBacks(ctx, f.inode) })
	}
	return err
}

// TakeStores returns once the client has all that was stored to maps of the range.
//
// Before a sync, a close or a direct read the kernel writes back the pages that are dirty. But a fault makes a page writable before it
// marks it dirty, and another thread can store to it in between. To drop the pages would find those, but a disk may be reading into them.
// A page that an asynchronous read has filled becomes dirty only when a worker of the kernel gets to it, so that is waited for much longer.
func (f *File) TakeStores(ctx context.Context, offset, end uint64) error {
	f.mu.Lock()
	defer f.unlock()
	s, since, began := pagesOf(offset, end), f.serial, time.Now()
	defer f.checkPinned(s)
	suspects := f.pagesIn(s)
	for pause := time.Duration(0); ; pause = max(2*pause, firstDirtyPause) {
		switch suspects = f.differing(suspects, since); {
		case len(suspects) == 0:
			return f.awaitAnswered(ctx)
		case ctx.Err() != nil:
			return paddock.ErrUnavailable
		case pause <= lastDirtyPause:
		case time.Since(began) < readPatience && slices.ContainsFunc(suspects, func(index uint64) bool { return f.pinned[index] }):
			pause = lastDirtyPause
		default:
			return f.dropInOrder(ctx, s)
		}
		f.sleepUntil(ctx, time.Now().Add(pause))
		if err := f.writeBack(ctx); err != nil {
			return err
		}
	}
}

func (f *File) writeBack(ctx context.Context) error {
	done := false
	f.spawn(func() { f.table.kernel.WriteBack(f.inode) }, func() { done = true })
	return f.await(ctx, func() bool { return done })
}

// TakeAllStores is TakeStores for a request before which the kernel writes back nothing.
func (f *File) TakeAllStores(ctx context.Context) (err error) {
	f.mu.Lock()
	storable := f.storable
	if storable && (f.recalled || !f.hasEverySum()) { // a recall forgets pages whose write-backs are under way
		if err = f.writeBack(ctx); err == nil {
			f.unlocked(func() { err = f.table.kernel.AwaitWriteBacks(ctx, f.inode) })
		}
	}
	if f.unlock(); err != nil || !storable {
		return err
	}
	return f.TakeStores(ctx, 0, math.MaxInt64)
}

func (f *File) hasEverySum() bool {
	for _, p := range f.pages {
		if p.sum == 0 {
			return false
		}
	}
	return f.untracked == 0
}

// MayHaveStores reports whether TakeStores has anything to look at.
func (f *File) MayHaveStores() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.pages) > 0
}

// differing returns those of the pages that the kernel has with other bytes than the client, and has not written back since then.
func (f *File) differing(indices []uint64, since uint64) (left []uint64) {
	f.eachHeld(indices, func(index uint64, held []byte) {
		if p := f.pages[index]; held != nil && p.sum != 0 && max(p.load, p.writeBack) <= since && p.sum != sumOf(held, 0) {
			left = append(left, index)
		}
	})
	return left
}

// eachHeld visits the pages, which are in order, with the bytes that the kernel has there. Those of a missing page are nil.
func (f *File) eachHeld(indices []uint64, visit func(index uint64, held []byte)) {
	buffer := make([]byte, uint64(min(len(indices), comparedPages))*pageBytes)
	for len(indices) > 0 {
		run, n := 1, 0
		for run < min(len(indices), comparedPages) && indices[run] == indices[0]+uint64(run) {
			run++
		}
		f.unlocked(func() { n = f.table.kernel.ReadCache(f.inode, indices[0]*pageBytes, buffer[:uint64(run)*pageBytes]) })
		if n == 0 {
			visit(indices[0], nil)
			indices = indices[1:]
		}
		for held := range slices.Chunk(buffer[:n], int(pageBytes)) {
			visit(indices[0], held)
			indices = indices[1:]
		}
	}
}

func (f *File) markStorable() {
	if !f.storable && f.readers > 0 {
		f.storable = true
		f.table.countStorable(1)
	}
}

// NoteOthersStores says that the pages being loaded are of a file that has been mapped for storing, on whatever node.
func (f *File) NoteOthersStores() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.showsStores && f.readers > 0 {
		f.showsStores = true
		f.table.showStores.Add(1)
	}
}

func (t *Table) countStorable(more int64) {
	t.announcing.Lock()
	defer t.announcing.Unlock()
	if now := t.storable.Add(more); now == 0 || now == more {
		t.kernel.AnnounceMaps(now > 0)
	}
}
