package vfs

import (
	"slices"
	"syscall"
)

// A disk may be filling a page as it is dropped, and nothing tells of that. Such a page has been dirty, and so written back.
// Those are kept after their drop, and a sync fails if one has changed since.

// maxKeptPages bounds them for each file. The oldest are compared once more, and let go.
const maxKeptPages = 1 << 12

// A PageRef keeps one of the kernel's pages, in the file or out of it.
type PageRef interface {
	Bytes() []byte
	Close()
}

type keptPage struct {
	PageRef
	index, load, sum uint64
}

// keepWritten keeps the span's pages that have been written back, or notes their latest sums.
func (f *File) keepWritten(s span) {
	var indices []uint64
	var fresh []*keptPage
	for _, index := range f.pagesIn(s) {
		p := f.pages[index]
		if i := slices.IndexFunc(f.dropping, func(k *keptPage) bool { return k.index == index && k.load == p.load }); i >= 0 {
			f.dropping[i].sum = p.sum
		} else if p.writeBack != 0 {
			indices, fresh = append(indices, index), append(fresh, &keptPage{index: index, load: p.load, sum: p.sum})
		}
	}
	if len(fresh) == 0 {
		return
	}
	f.dropping = append(f.dropping, fresh...)
	var refs []PageRef
	f.unlocked(func() { refs = f.table.kernel.Keep(f.inode, indices) })
	for i, ref := range refs {
		fresh[i].PageRef = ref
	}
}

func (k *keptPage) hasChanged() bool { return k.PageRef != nil && sumOf(k.Bytes(), 0) != k.sum }

// trimDropped lets go of all but so many.
func (f *File) trimDropped(left int) {
	for ; len(f.dropped) > left; f.dropped = f.dropped[1:] {
		if k := f.dropped[0]; k.PageRef != nil {
			f.lostRead = f.lostRead || k.hasChanged()
			k.Close()
		}
	}
}

// CheckDropped fails if a page has been filled after its drop.
func (f *File) CheckDropped() error {
	f.mu.Lock()
	defer f.unlock()
	lost := f.lostRead
	for _, k := range slices.Concat(f.dropped, f.dropping) {
		if k.hasChanged() {
			lost, k.sum = true, sumOf(k.Bytes(), 0)
		}
	}
	if f.lostRead = false; lost {
		return syscall.EIO
	}
	return nil
}
