package vfs

import (
	"slices"
	"time"
)

// A call reads the kernel's size once it has the inode's lock, and its request comes later. Readers change that size without the lock.

// maxFormerSizes bounds the list. The oldest are merged, which errs towards doubt.
const maxFormerSizes = 16

// A formerSize is the bounds of a size that the kernel may have had until some time.
type formerSize struct {
	least, most uint64
	until       time.Time
}

// noteFormer must come when the kernel's size may change.
func (f *File) noteFormer() {
	if f.descriptors == 0 {
		return
	}
	if len(f.former) == maxFormerSizes {
		f.former[1].least, f.former[1].most = min(f.former[0].least, f.former[1].least), max(f.former[0].most, f.former[1].most)
		f.former = slices.Delete(f.former, 0, 1)
	}
	least := f.least
	if r := f.unlanded; r != nil && r.answered && !r.undercut && f.offers == 0 {
		least = max(least, r.size) // no other call gets the inode's lock before that has landed
	}
	f.former = append(f.former, formerSize{least, f.most, time.Now()})
}

// MayHaveHad reports whether the kernel may have gone from that size to another since then, and since Answering.
func (f *File) MayHaveHad(size uint64, since time.Time) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.ContainsFunc(f.former, func(s formerSize) bool { return s.least <= size && size <= s.most && !s.until.Before(since) })
}

// Answering is the last step of a request that holds the inode's lock. Any later one reads the size afresh.
func (f *File) Answering() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.former = nil; f.busy || f.offers > 0 {
		f.noteFormer()
	}
}
