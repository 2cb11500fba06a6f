package client

import (
	"bytes"
	"context"
	"maps"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
)

// maxPagesTracked bounds the memory for one file's pages. Beyond it they are in doubt, and so are soon dropped.
const maxPagesTracked = 1 << 20

// maxPagesImaged is the same for a file whose pages may be stored to, and so have images.
const maxPagesImaged = 1 << 16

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
	// Those up to Missed may lack a write that went through them. They must be dropped before its call returns.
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
//
// A page may have the write after all, and a later store on top of it. So where the page has an image, bytes
// that differ from it are kept, and the written ones are put in place of the others.
type pageLog struct {
	Pages
	// tracked has the pages that were loaded once the file had been opened for writing, by index. That open dropped all others.
	tracked map[uint64]*trackedPage
	// settled is the latest load that is known to have come before the kernel's copy of any write that has yet to arrive.
	settled uint64
	// complete says that no page has left tracked since then.
	complete bool
	// clearing is being made a hole, which the kernel's pages do not show yet.
	clearing stretch
	// writtenTo is how far this mount's writes and stores have reached. The kernel holds no lesser size, whatever late answers it has been offered.
	writtenTo uint64
	// readWhileStorable says that a map may have been stored to, and writeBacks counts those that have ended. See UnsentStores.
	readWhileStorable bool
	writeBacks        uint64
}

type trackedPage struct {
	load      uint64
	read      bool // its latest load was a read, and not a write through it
	first     bool // and the kernel has had no other page in its place since the log was settled
	overtaken []stretch
	image     *pageImage // or nil

	// These are for UnsentStores.
	loadedAt    time.Time
	writtenBack uint64 // pageLog.writeBacks, as of its last
	inHand      bool   // a write-back is in its image, and not yet in the draft
	excused     bool   // it is gone, or differs from its image for some other reason than a store
}

// A pageImage is what a page would hold if nothing had been stored to it since its last read or write-back.
type pageImage struct {
	data []byte // nil until the read has ended
	load uint64 // that brought the bytes
	// superseded says that any store to an overtaken range is older than the write.
	superseded bool
	// written has what the file holds in the page's overtaken ranges.
	written []byte
	// clearable, unless it is nil, marks the bytes that the kernel may turn to zeros by itself. See MayBeCleared.
	clearable []bool
}

// at returns the image's bytes for a range within its page, or nil if they are not known.
func (i *pageImage) at(r stretch) []byte {
	if i == nil || i.data == nil {
		return nil
	}
	return i.data[r.start%pageBytes:][:r.end-r.start]
}

// overtake notes a write that the page may lack.
func (p *trackedPage) overtake(part *Part, r stretch) {
	p.overtaken = append(without(p.overtaken, r), r)
	if p.image == nil {
		return
	}
	if p.image.written == nil {
		p.image.written = make([]byte, pageBytes)
	}
	copy(p.image.written[r.start%pageBytes:], part.at(r))
}

// mend puts the file's bytes into an overtaken range of a write-back, wherever nothing has been stored. It fails if it cannot tell where that is.
func (i *pageImage) mend(into []byte, r stretch) bool {
	before := i.at(r)
	if before == nil || i.written == nil || i.superseded {
		return false
	}
	written := i.written[r.start%pageBytes:]
	for n, b := range into {
		if b != before[n] {
			written[n] = b
		}
	}
	copy(into, written)
	return true
}

type stretch struct{ start, end uint64 }

func (p *Part) stretch() stretch { return stretch{p.Offset, p.Offset + uint64(len(p.Data))} }

func (p *Part) at(r stretch) []byte { return p.Data[r.start-p.Offset : r.end-p.Offset] }

func (r stretch) isEmpty() bool { return r.start >= r.end }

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
	return slices.DeleteFunc(left, stretch.isEmpty)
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
	now := time.Now()
	for index, part := range r.pages {
		page := &trackedPage{load: l.Loaded, loadedAt: now, read: read, first: l.complete && l.tracked[index] == nil}
		if earlier := l.tracked[index]; earlier != nil {
			page.overtaken, page.image = without(earlier.overtaken, part), earlier.image
		}
		if read {
			page.image = nil
		}
		l.tracked[index] = page
	}
	if len(l.tracked) > maxPagesTracked {
		l.Doubted = l.Loaded
	}
}

// awaitImages gives empty images to the pages that a read has just loaded, and returns them by index.
func (l *pageLog) awaitImages(r stretch) map[uint64]*pageImage {
	l.readWhileStorable = true
	images := map[uint64]*pageImage{}
	for index := range r.pages {
		images[index] = l.newImage(index)
	}
	return images
}

// newImage is for a page that the latest load has filled.
func (l *pageLog) newImage(index uint64) *pageImage {
	if len(l.tracked) > maxPagesImaged {
		l.Doubted = l.Loaded
	}
	l.tracked[index].image = &pageImage{load: l.Loaded}
	return l.tracked[index].image
}

// wrote notes a part that is now in the draft.
func (l *pageLog) wrote(part *Part, storable bool) {
	reach := len(part.Data)
	for part.stored != nil && reach > 0 && !part.stored[reach-1] {
		reach--
	}
	if reach > 0 {
		l.writtenTo = max(l.writtenTo, part.Offset+uint64(reach))
	}
	switch {
	case part.Cached:
		l.wroteThrough(part, storable)
	case part.Mapped, part.Append:
	default:
		for index, r := range part.stretch().pages {
			if page := l.tracked[index]; page != nil {
				l.Doubted = l.Loaded
				// Unless its read met this write, whatever the page holds here is older than the write.
				if given := page.image.at(r); given != nil && !bytes.Equal(given, part.at(r)) {
					page.image.superseded = true
				}
				page.overtake(part, r)
			}
		}
	}
}

// wroteThrough notes a part that the kernel has put in its pages.
//
// A page that has been read since the last such write may have been read after the kernel's copy, and lack it.
// If it has the copy after all, a later store of the old bytes would be left out of its write-back. So
// the range counts as overtaken only if the page will be dropped before the call returns.
func (l *pageLog) wroteThrough(part *Part, storable bool) {
	missed := map[uint64]bool{}
	for index, r := range part.stretch().pages {
		switch page := l.tracked[index]; {
		case page == nil:
		case (part.Synced || part.Mended) && l.mayLack(page, r):
			missed[index] = true
		default:
			copy(page.image.at(r), part.at(r))
		}
	}
	l.load(part.stretch(), false, true)
	if part.Append && storable {
		l.Stale = l.Loaded // the copy is at the kernel's end of the file, where another mount's append may have landed
	}
	if part.Synced && part.Call != nil && part.Call.Stepwise {
		l.Missed = l.Loaded // its sync ends the call, and the next step must find no pages; see takeBack
	}
	for index, r := range part.stretch().pages {
		if missed[index] {
			l.tracked[index].overtake(part, r)
			if image := l.tracked[index].image; image != nil && part.Append {
				image.superseded = true // nothing says what the file holds there
			}
			l.Doubted, l.Missed = l.Loaded, l.Loaded
		} else if storable && r.end-r.start == pageBytes {
			l.newImage(index).data = slices.Clone(part.at(r))
		}
	}
}

// takeBack reports whether a part can be refused, though the kernel may have put it in its pages. It cannot
// if those were there before, since it may have replaced stores. Pages of its own making must be dropped, and are never published.
func (f *file) takeBack(part *Part) bool {
	if !part.Exposed {
		return true
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	l := &f.pages
	for index := range part.stretch().pages {
		if l.tracked[index] != nil {
			return false
		}
	}
	l.wroteThrough(part, true)
	l.Stale, l.Missed = l.Loaded, l.Loaded
	return true
}

// mayLack reports whether the page may have replaced the one into which the kernel copied the range.
// The kernel unlocks that one early only if it has been loaded, or is overwritten whole.
func (l *pageLog) mayLack(page *trackedPage, r stretch) bool {
	return page.read && page.load > l.settled && (!page.first || r.end-r.start == pageBytes)
}

// unspoilt returns the part, without any old bytes of a memory map that a write has overtaken, and with its stores marked.
func (f *file) unspoilt(part Part) (parts []Part) {
	if !part.Mapped {
		return []Part{part}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	ranges, given := []stretch{part.stretch()}, part
	if !f.pages.clearing.isEmpty() {
		ranges = without(ranges, f.pages.clearing)
	}
	part.Data = slices.Clone(part.Data)
	f.pages.markStores(&part)
	for index, within := range part.stretch().pages {
		page := f.pages.tracked[index]
		if page == nil {
			continue
		}
		for _, r := range page.overtaken {
			r = stretch{max(r.start, within.start), min(r.end, within.end)}
			if !r.isEmpty() && !page.image.mend(part.at(r), r) {
				ranges = without(ranges, r)
			}
		}
		copy(page.image.at(within), given.at(within))
		page.inHand = true
		// A write-back ends within a page only at the kernel's size, and the kernel has then cleared the rest.
		f.pages.mayBeCleared(page, stretch{within.end, (index + 1) * pageBytes})
	}
	for _, r := range ranges {
		rest := part
		rest.Offset, rest.Data = r.start, part.at(r)
		if part.stored != nil {
			rest.stored = part.stored[r.start-part.Offset : r.end-part.Offset]
		}
		parts = append(parts, rest)
	}
	return parts
}

// markStores takes the bytes of a write-back that equal their pages' images for filler.
func (l *pageLog) markStores(part *Part) {
	for index, r := range part.stretch().pages {
		page := l.tracked[index]
		if page == nil || page.image.at(r) == nil {
			continue
		}
		if part.stored == nil {
			part.stored, part.load = slices.Repeat([]bool{true}, len(part.Data)), l.Loaded
		}
		part.load = min(part.load, page.image.load)
		stored, before := part.stored[r.start-part.Offset:], page.image.at(r)
		for i, b := range part.at(r) {
			stored[i] = b != before[i] && !page.image.isCleared(r.start+uint64(i), b)
		}
	}
}

// isCleared reports whether a byte that has changed is one of the kernel's zeros. Once it has changed, the next change is a store.
func (i *pageImage) isCleared(offset uint64, b byte) bool {
	if i.clearable == nil || !i.clearable[offset%pageBytes] {
		return false
	}
	i.clearable[offset%pageBytes] = false
	return b == 0
}

// WrittenTo returns a size below which the kernel takes nothing for new space.
func (h *Handle) WrittenTo() uint64 {
	h.file.mu.Lock()
	defer h.file.mu.Unlock()
	return h.file.pages.writtenTo
}

// MayBeCleared says that the kernel may put zeros over the range in the pages that have been read, though the file
// keeps its bytes. Those zeros are then no stores, and the pages are stale, so that they are not published as filler either.
func (h *Handle) MayBeCleared(offset, end uint64) {
	h.file.mu.Lock()
	defer h.file.mu.Unlock()
	l := &h.file.pages
	for index, page := range l.tracked {
		l.mayBeCleared(page, stretch{max(offset, index*pageBytes), min(end, (index+1)*pageBytes)})
	}
}

// mayBeCleared is MayBeCleared for a range within the page.
func (l *pageLog) mayBeCleared(page *trackedPage, r stretch) {
	if r.isEmpty() {
		return
	}
	for i, b := range page.image.at(r) {
		if b == 0 {
			continue
		}
		if page.image.clearable == nil {
			page.image.clearable = make([]bool, pageBytes)
		}
		page.image.clearable[r.start%pageBytes+uint64(i)], l.Stale = true, l.Loaded
	}
}

// ReadPages is ReadAt for the kernel's page cache, which keeps those pages locked meanwhile.
func (h *Handle) ReadPages(ctx context.Context, into []byte, offset uint64) (int, error) {
	f := h.file
	// If the read were the first to hear of a change, its own pages would count as stale.
	if _, err := f.recent(ctx); err != nil {
		return 0, err
	}
	r := stretch{offset, offset + uint64(len(into))}
	f.mu.Lock()
	f.pages.load(r, true, f.written)
	var images map[uint64]*pageImage
	if f.isStorable() {
		images = f.pages.awaitImages(r)
	}
	f.mu.Unlock()
	f.pageReads.Add(1)
	defer f.pageReads.Add(-1)
	n, err := h.ReadAt(ctx, into, offset)
	if err != nil {
		return n, err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for index, image := range images {
		if start := index * pageBytes; start >= offset {
			image.data = make([]byte, pageBytes)
			copy(image.data, into[min(int(start-offset), n):n])
		}
	}
	return n, nil
}

// Faults must come before a thread's read of pages up to end. That may have to wait for appends to be
// published, and so for the open call. If the call is the thread's own, whose buffer is a map of the file, it ends here.
func (h *Handle) Faults(thread uint32, end uint64) {
	if thread != 0 && h.file.appendsBefore(end) {
		h.file.client.Between(h.Inode(), thread)
	}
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
	l.complete = false
	maps.DeleteFunc(l.tracked, func(_ uint64, page *trackedPage) bool { return page.load <= load })
}

// Clearing must come before a hole is made. The kernel clears its pages only afterwards, so write-backs leave
// the range out until the result is called. The caller holds the kernel's lock of the file, and drops the pages before that.
func (h *Handle) Clearing(ctx context.Context, offset, length uint64) (cleared func(), err error) {
	if h.draft == nil {
		return nil, syscall.EBADF
	}
	select {
	case h.draft.writing <- struct{}{}: // a write-back that is in hand gets into the draft first
		defer func() { <-h.draft.writing }()
	case <-ctx.Done():
		return nil, gaveUp(ctx)
	}
	h.file.setClearing(stretch{offset, offset + length})
	return func() { h.file.setClearing(stretch{}) }, nil
}

func (f *file) setClearing(r stretch) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.pages.clearing = r
}

// PagesSettled says that no write through the pages is under way. The caller holds the kernel's lock of the file.
func (h *Handle) PagesSettled() {
	h.file.mu.Lock()
	defer h.file.mu.Unlock()
	h.file.pages.settle()
}

func (l *pageLog) settle() { l.settled, l.complete = l.Loaded, true }

// NeedsSettling reports whether a page has been read that a write through the pages could be suspected of having missed.
func (h *Handle) NeedsSettling() bool {
	f := h.file
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.pages.settled < f.pages.Loaded && f.isStorable() && f.isWrittenThrough()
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
