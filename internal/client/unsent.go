package client

import (
	"bytes"
	"slices"
	"time"
)

const (
	// comparedPages is how many of the kernel's pages are read at once.
	comparedPages = 128
	// arrivalTime is how long after its read a page that the kernel does not show may still be on its way there.
	arrivalTime = time.Second
)

// UnsentStores finds the stores that the kernel's pages held when it was made, and that no write-back has brought since.
// It compares the pages with their images.
type UnsentStores struct {
	file     *file
	since    uint64   // of pageLog.writeBacks
	suspects []uint64 // the pages' indices, in order
}

// MayHaveStores reports whether a map of the file could have been stored to.
func (h *Handle) MayHaveStores() bool {
	h.file.mu.Lock()
	defer h.file.mu.Unlock()
	return h.file.pages.readWhileStorable && h.file.isStorable()
}

// UnsentStores suspects every page in the range that could have been stored to. It returns nil if there is none.
func (h *Handle) UnsentStores(offset, end uint64) *UnsentStores {
	f := h.file
	f.mu.Lock()
	defer f.mu.Unlock()
	l := &f.pages
	if !l.readWhileStorable || !f.isStorable() || offset >= end {
		return nil
	}
	u := &UnsentStores{file: f, since: l.writeBacks}
	first, last := offset/pageBytes, (end-1)/pageBytes
	if last-first < uint64(len(l.tracked)) {
		for index := range (stretch{offset, end}).pages {
			u.suspects = append(u.suspects, index)
		}
	} else {
		for index := range l.tracked {
			u.suspects = append(u.suspects, index)
		}
	}
	u.suspects = slices.DeleteFunc(u.suspects, func(index uint64) bool { return index < first || index > last || u.page(index) == nil })
	if len(u.suspects) == 0 {
		return nil
	}
	slices.Sort(u.suspects)
	return u
}

// page returns nil for a page that is under no suspicion. It needs file.mu.
func (u *UnsentStores) page(index uint64) *trackedPage {
	page := u.file.pages.tracked[index]
	if page == nil || page.image == nil || page.image.data == nil || page.excused || page.writtenBack > u.since {
		return nil
	}
	return page
}

// Narrow clears the pages that have no such stores, and returns the range of the others, whose length is 0 if there are none.
// readCache reads the kernel's pages, up to the first that is missing.
func (u *UnsentStores) Narrow(readCache func(offset uint64, into []byte) (int, error)) (offset, length uint64, err error) {
	var left []uint64
	buffer := make([]byte, uint64(min(len(u.suspects), comparedPages))*pageBytes)
	for rest := u.suspects; len(rest) > 0; {
		run := 1
		for run < min(len(rest), comparedPages) && rest[run] == rest[0]+uint64(run) {
			run++
		}
		n, err := readCache(rest[0]*pageBytes, buffer[:uint64(run)*pageBytes])
		if err != nil {
			return 0, 0, err
		}
		pages := slices.Collect(slices.Chunk(buffer[:n], int(pageBytes)))
		if n == 0 {
			pages = [][]byte{nil}
		}
		for i, held := range pages {
			if u.isIn(rest[i], held) {
				left = append(left, rest[i])
			}
		}
		rest = rest[len(pages):]
	}
	if u.suspects = left; len(left) == 0 {
		return 0, 0, nil
	}
	return left[0] * pageBytes, (left[len(left)-1] + 1 - left[0]) * pageBytes, nil
}

func (u *UnsentStores) isIn(index uint64, held []byte) bool {
	u.file.mu.Lock()
	defer u.file.mu.Unlock()
	page := u.page(index)
	if page == nil {
		return false
	}
	page.excused = len(held) == 0 && time.Since(page.loadedAt) > arrivalTime
	return page.inHand || !bytes.HasPrefix(page.image.data, held)
}

// Excuse is for pages that differ, and that the kernel will not write back. They are not compared again until it does, or loads them.
func (u *UnsentStores) Excuse() {
	u.file.mu.Lock()
	defer u.file.mu.Unlock()
	for _, index := range u.suspects {
		if page := u.page(index); page != nil {
			page.excused = true
		}
	}
}

// wroteBack must follow a write-back, once it is in the draft or has failed.
func (f *file) wroteBack(r stretch, failed bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.pages.writeBacks++
	if failed && f.draft != nil { // otherwise the open that starts the next draft drops the pages
		f.pages.Stale = f.pages.Loaded // they show stores that it must not publish as filler
	}
	for index := range r.pages {
		if page := f.pages.tracked[index]; page != nil {
			page.writtenBack, page.inHand, page.excused = f.pages.writeBacks, false, failed
		}
	}
}
