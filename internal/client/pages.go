package client

import (
	"context"
	"maps"
	"os"
	"slices"

	"github.com/paddockfs/paddock"
)

// maxPagesTracked bounds the memory for one file's pages. Beyond it they are in doubt, and so are soon dropped.
const maxPagesTracked = 1 << 20

var pageBytes = uint64(os.Getpagesize())

// Pages says which of the kernel's pages of a file can be believed. Each request that
// puts pages there is a load, loads are numbered from 1, and each field is such a number.
type Pages struct {
	// Loaded is the latest load.
	Loaded uint64
	// The pages up to Stale may lack a change that the kernel knows nothing of: another mount's, or an append.
	Stale uint64
	// Those up to Doubted may lack a write that went past them. Recent kernels drop such pages by themselves.
	Doubted uint64
	// Those up to Missed may lack a synced write that went through them. They must be dropped before its call returns.
	Missed uint64
	// Those up to Dropped are gone.
	Dropped uint64
}

// A pageLog is what a file knows of the kernel's pages. It is guarded by file.mu.
//
// A write that bypasses the pages races with a memory map. The kernel drops the page and then sends the
// write, and in between a store can load the page again. It is later written back whole, with the bytes
// that the write replaced. So the ranges that were written since a page was loaded are left out of its write-back.
//
// A write through the pages has the same race. The kernel copies it into a page and unlocks that before it
// sends the write, so an open can drop the page and a store load it again. See wroteThrough.
type pageLog struct {
	Pages
	// tracked has the pages that were loaded once the file had been opened for writing, by index. That open dropped all others.
	tracked map[uint64]*trackedPage
}

type trackedPage struct {
	load      uint64
	read      bool // its latest load was a read, and not a write through it
	overtaken []stretch
}

type stretch struct{ start, end uint64 }

func (p *Part) stretch() stretch { return stretch{p.Offset, p.Offset + uint64(len(p.Data))} }

// pages yields the index of each page that the range touches, and the part of the range within it.
func (r stretch) pages(yield func(uint64, stretch) bool) {
	for index := r.start / pageBytes; index*pageBytes < r.end; index++ {
		if !yield(index, stretch{max(r.start, index*pageBytes), min(r.end, (index+1)*pageBytes)}) {
			return
		}
	}
}

// without returns what is left of the ranges once the hole is cut out of them.
func without(ranges []stretch, hole stretch) (left []stretch) {
	for _, r := range ranges {
		left = append(left, stretch{r.start, min(r.end, hole.start)}, stretch{max(r.start, hole.end), r.end})
	}
	return slices.DeleteFunc(left, func(r stretch) bool { return r.start >= r.end })
}

// load notes that the kernel is about to have the present bytes of the range in its pages.
func (l *pageLog) load(r stretch, read, track bool) {
	l.Loaded++
	if !track {
		return
	}
	if l.tracked == nil {
		l.tracked = map[uint64]*trackedPage{}
	}
	for index, part := range r.pages {
		page := &trackedPage{load: l.Loaded, read: read}
		if earlier := l.tracked[index]; earlier != nil {
			page.overtaken = without(earlier.overtaken, part)
		}
		l.tracked[index] = page
	}
	if len(l.tracked) > maxPagesTracked {
		l.Doubted = l.Loaded
	}
}

// wrote notes a part that is now in the draft.
func (l *pageLog) wrote(part *Part) {
	switch {
	case part.Cached:
		l.wroteThrough(part)
	case part.Mapped || part.Append:
	default:
		for index, r := range part.stretch().pages {
			if page := l.tracked[index]; page != nil {
				page.overtaken, l.Doubted = append(without(page.overtaken, r), r), l.Loaded
			}
		}
	}
}

// wroteThrough notes a part that the kernel has put in its pages.
//
// A page that has been read since the last such write may have been read after the kernel's copy, and lack it.
// If it has the copy after all, later stores to that range would be left out of its write-back. So
// the range counts as overtaken only if a sync follows, in which the page can be dropped.
func (l *pageLog) wroteThrough(part *Part) {
	missed := map[uint64]stretch{}
	for index, r := range part.stretch().pages {
		if page := l.tracked[index]; page != nil && page.read && part.Synced {
			missed[index] = r
		}
	}
	l.load(part.stretch(), false, true)
	for index, r := range missed {
		page := l.tracked[index]
		page.overtaken, l.Doubted, l.Missed = append(page.overtaken, r), l.Loaded, l.Loaded
	}
}

// unspoilt returns the part, less any bytes of a memory map that a write has overtaken.
func (f *file) unspoilt(part Part) (parts []Part) {
	if !part.Mapped {
		return []Part{part}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	ranges := []stretch{part.stretch()}
	for index := range part.stretch().pages {
		if page := f.pages.tracked[index]; page != nil {
			for _, hole := range page.overtaken {
				ranges = without(ranges, hole)
			}
		}
	}
	for _, r := range ranges {
		rest := part
		rest.Offset, rest.Data = r.start, part.Data[r.start-part.Offset:r.end-part.Offset]
		parts = append(parts, rest)
	}
	return parts
}

// ReadPages is ReadAt for the kernel's page cache, which keeps those pages locked meanwhile.
func (h *Handle) ReadPages(ctx context.Context, into []byte, offset uint64) (int, error) {
	f := h.file
	// If the read were the first to hear of a change, its own pages would count as stale.
	if _, err := f.recent(ctx); err != nil {
		return 0, err
	}
	f.mu.Lock()
	f.pages.load(stretch{offset, offset + uint64(len(into))}, true, f.written)
	f.mu.Unlock()
	f.pageReads.Add(1)
	defer f.pageReads.Add(-1)
	return h.ReadAt(ctx, into, offset)
}

// Pages returns what is known of the kernel's pages of the file, as of its latest attributes.
func (h *Handle) Pages() Pages {
	h.file.mu.Lock()
	defer h.file.mu.Unlock()
	return h.file.pages.Pages
}

// PagesDropped says that the kernel has dropped the pages of every load up to that one.
func (h *Handle) PagesDropped(load uint64) {
	h.file.mu.Lock()
	defer h.file.mu.Unlock()
	l := &h.file.pages
	l.Dropped = max(l.Dropped, load)
	maps.DeleteFunc(l.tracked, func(_ uint64, page *trackedPage) bool { return page.load <= load })
}

// Writes reports whether the file is open on this mount, and has been opened for writing.
func (c *Client) Writes(inode paddock.Inode) bool {
	f := c.files.find(inode)
	if f == nil {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.written
}
