package vfs

import (
	"bytes"
	"context"
	"time"

	"github.com/paddockfs/paddock/internal/client/delegation"
)

// A write through the pages is a copy into them, and then a request. The kernel unlocks a page in between. So the page may
// since have been stored to, and those bytes are the later ones. Or it may have been dropped, and loaded again without the write.

// copierPatience ends a wait for the inode's lock or for a page, either of which such a write may hold while it waits for us.
const copierPatience = 100 * time.Millisecond

// ExpectCopies says that a descriptor will write through the pages, and whether the kernel may clear them first. See mayHaveCleared.
func (f *File) ExpectCopies(clears bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.copiesClear = clears; !f.copiedTo {
		f.copiedTo, f.copierFinds = true, f.least
	}
}

// outlastCopies comes before a load is answered. If the inode's lock can be had, the pages will have the next copy.
func (f *File) outlastCopies(ctx context.Context) {
	if !f.copiedTo || f.held != delegation.Exclusive || f.probing {
		return
	}
	f.probeLock()
	f.awaitFor(ctx, copierPatience/10, func() bool { return !f.probing })
}

func (f *File) probeLock() {
	f.probing = true
	f.spawn(func() { f.table.kernel.Lock(f.inode, f.Locked) }, func() { f.probing = false })
}

// mayClear reports whether a write may be under way that found a smaller size than the kernel has now.
func (f *File) mayClear() bool { return f.copiesClear && f.copierFinds < f.least }

// outlastClearing comes between a rise of the size and a load. It gives up, since such a write may be waiting for the load's page.
func (f *File) outlastClearing(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, copierPatience)
	defer cancel()
	over := func() bool { return !f.probing || !f.mayClear() }
	if f.awaitFor(ctx, copierPatience, over) && f.mayClear() {
		f.probeLock()
		f.awaitFor(ctx, copierPatience, over)
	}
}

// MayShare reports whether a map may have any of the pages of the range.
func (f *File) MayShare(offset, end uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.paged && len(f.pagesIn(pagesOf(offset, end))) > 0
}

// eachCopy visits the pages of a write, with its bytes and those that the kernel has there now.
func (f *File) eachCopy(w Write, chosen func(page) bool, visit func(written, held []byte)) {
	end, held := w.Offset+uint64(len(w.Data)), make([]byte, pageBytes)
	for index := w.Offset / pageBytes; index*pageBytes < end; index++ {
		if !chosen(f.pages[index]) {
			continue
		}
		from, n := max(w.Offset, index*pageBytes), 0
		written := w.Data[from-w.Offset : min(end, (index+1)*pageBytes)-w.Offset]
		f.unlocked(func() { n = f.table.kernel.ReadCache(f.inode, from, held[:len(written)]) })
		visit(written, held[:n])
	}
}

// takeCopy runs take for a write through the pages. It needs busy.
func (f *File) takeCopy(ctx context.Context, w Write, inPlace bool, take func() error) (err error) {
	missed := false
	f.eachCopy(w, func(p page) bool { return p.load > f.copiedAfter }, func(written, held []byte) { missed = missed || !bytes.Equal(written, held) })
	cleared := f.mayHaveCleared(w)
	if w.Abandon != nil && cleared {
		take = w.Abandon
	} else if missed {
		ctx, cancel := context.WithTimeout(ctx, copierPatience)
		defer cancel()
		missed = f.drop(ctx, pagesOf(w.Offset, w.Offset+uint64(len(w.Data)))) != nil
		if w.Abandon != nil && f.wroteBack > f.copiedAfter { // a store, which may have come before the copy or after it
			take = w.Abandon
		}
	}
	f.unlocked(f.copying.Lock)
	defer f.copying.Unlock()
	if f.wroteBack > f.copiedAfter { // the client may have a later store already
		f.eachCopy(w, func(p page) bool { return p.load <= f.copiedAfter }, func(written, held []byte) { copy(written, held) })
	}
	f.unlocked(func() { err = take() })
	if f.readers > 0 {
		f.wroteThrough(w, err == nil && inPlace && !missed && !cleared)
	}
	return err
}

// mayHaveCleared reports whether pages may have lost another node's bytes. A write clears them from the size that it found up to its own start, before it asks.
func (f *File) mayHaveCleared(w Write) bool {
	end := min(w.Offset, f.least)
	return f.mayClear() && f.copierFinds < end && f.mayHavePages(pagesOf(f.copierFinds, end))
}

// wroteThrough notes the pages of such a write. They are wrong if it was refused, or was an append that belongs elsewhere.
func (f *File) wroteThrough(w Write, right bool) {
	f.serial++
	f.copiedAfter, f.copierFinds = f.serial, f.least
	end := w.Offset + uint64(len(w.Data))
	for s, index := pagesOf(w.Offset, end), w.Offset/pageBytes; index < s.to; index++ {
		if start := index * pageBytes; start >= w.Offset && start+pageBytes <= end {
			f.setPage(index, page{load: f.serial, sum: sumOf(w.Data[start-w.Offset:], 0)})
		} else if _, loaded := f.pages[index]; loaded {
			f.setPage(index, page{load: f.serial})
		}
	}
	f.markStorable()
	if !right || f.held == delegation.None {
		f.recall()
	}
}
