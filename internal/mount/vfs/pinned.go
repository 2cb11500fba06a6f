package vfs

import (
	"bytes"
	"maps"
	"slices"
)

// A direct read pins the pages of its buffer, and fills them later. If the buffer is a shared map and its pages are dropped
// in between, the bytes land in memory that is no longer the file's. The mount drops pages, and so does the kernel without
// asking: at each mmap(2) of a direct descriptor, before a direct write, and after a truncation.
//
// To pin a page makes it dirty, so its write-back always comes between the pin and the drop. A page counts as pinned from
// a write-back during which a read may have been under way, until none is. If it leaves the kernel meanwhile, the file's next sync fails.

// mayBePinned looks for reads while the kernel waits for the write-back. No store can change its pages then, but a read that is ending can.
// It does not need mu.
func (f *File) mayBePinned(offset uint64, data []byte) bool {
	k := f.table.kernel
	reading := k.MayBeReadInto(f.inode, func() bool {
		held := make([]byte, len(data))
		return !bytes.HasPrefix(data, held[:k.ReadCache(f.inode, offset, held)])
	})
	if reading || !k.IsBeingSentTo(f.inode) {
		return reading
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return !f.evicting // which spares a sender's pages
}

// notePins is for pages that have been written back. Before Linux 6.16 they may have been dropped already.
func (f *File) notePins(s span, pinned bool) {
	var gone []uint64
	for index := s.from; index < s.to; index++ {
		if !pinned {
			delete(f.pinned, index)
			continue
		}
		if f.pinned == nil {
			f.pinned = map[uint64]bool{}
		}
		f.pinned[index] = true
		if _, tracked := f.pages[index]; !tracked {
			gone = append(gone, index)
		}
	}
	f.noteGone(gone)
}

// noteGone is for pages that have left the kernel.
//
// During an eviction nothing tells one that was reclaimed from one that an mmap(2) has dropped. So it counts
// as reclaimed only if no such call can have dropped it during the read.
func (f *File) noteGone(indices []uint64) {
	before := len(f.pinned)
	for _, index := range indices {
		delete(f.pinned, index)
	}
	if len(f.pinned) == before {
		return
	}
	if !f.evicting || f.table.kernel.MapsDropPages() && (f.readers > 1 || !f.readsAlone) {
		f.table.client.LosePage(f.inode)
	}
}

func (f *File) pinnedIn(s span) []uint64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(f.pinned)), func(index uint64) bool { return !s.has(index) })
}

// checkPinned looks for the pinned pages in the kernel, and returns those that it has as they were last written back.
func (f *File) checkPinned(s span) (unchanged []uint64) {
	var gone []uint64
	since := f.serial
	f.eachHeld(f.pinnedIn(s), func(index uint64, held []byte) {
		switch p := f.pages[index]; {
		case held == nil:
			gone = append(gone, index)
		case p.writeBack <= since && p.sum == sumOf(held, 0):
			unchanged = append(unchanged, index)
		}
	})
	f.noteGone(gone)
	return unchanged
}

// unpinIfIdle spares a page that a read has filled, whose next write-back will see to it.
func (f *File) unpinIfIdle() {
	if len(f.pinned) == 0 {
		return
	}
	since, reading := f.serial, false
	k := f.table.kernel
	f.unlocked(func() { reading = k.IsBeingSentTo(f.inode) || k.MayBeReadInto(f.inode, func() bool { return false }) })
	if reading {
		return
	}
	for _, index := range f.checkPinned(everyPage) {
		if f.pages[index].writeBack <= since {
			delete(f.pinned, index)
		}
	}
}
