package vfs

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client/delegation"
)

// A write through the pages is a copy into them, and then a request. The kernel unlocks a page in between. So the page may
// since have been stored to, and those bytes are the later ones. Or it may have been dropped, and loaded again without the write.

// copierPatience ends a wait for the inode's lock or for a page, either of which such a write may hold while it waits for us.
const copierPatience = 100 * time.Millisecond

// Quirks are what only some kernels do.
type Quirks struct {
	// ClearsGaps says that a write may clear pages before it asks. See mayHaveCleared.
	ClearsGaps bool
	// ShowsUnfilled says that Kernel.ReadCache may give a page that is yet to be loaded, with whatever its memory last held.
	ShowsUnfilled bool
	// KeepsWithdrawn says that the pages of a write which was never sent may stay valid beyond the end of the file. See DoubtPages.
	KeepsWithdrawn bool
}

// ExpectCopies says that a descriptor will write through the pages.
func (f *File) ExpectCopies(quirks Quirks) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.quirks = quirks; !f.copiedTo {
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
func (f *File) mayClear() bool { return f.quirks.ClearsGaps && f.copierFinds < f.least }

// outlastClearing comes between a rise of the size and a load. It gives up, since such a write may be waiting for the load's page.
func (f *File) outlastClearing(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, copierPatience)
	defer cancel()
	f.outlastCopier(ctx, f.mayClear)
}

var errMayBeCleared = fmt.Errorf("a write that began before the file grew may still clear these pages: %w", syscall.EIO)

// mayBeCleared reports whether a load must be refused, since outlastClearing has given up. The write may clear or remove its pages, with any store to them,
// and need not ever ask: its buffer may be bad. The refusal lets go of those pages, and the kernel asks again for one that it had only read ahead.
// Those of a load that a drop has let through go at once.
func (f *File) mayBeCleared(l *load) bool {
	return !l.through && f.held == delegation.Exclusive && f.copiedTo && f.mayClear() && f.copierFinds/pageBytes < l.to
}

func (f *File) markStale(indices []uint64) {
	for _, index := range indices {
		if p, ok := f.pages[index]; ok {
			p.stale = true
			f.pages[index] = p
		}
	}
}

// outlastCopier waits for the inode's lock while a write is suspected of holding it, until ctx ends.
func (f *File) outlastCopier(ctx context.Context, suspected func() bool) {
	over := func() bool { return !f.probing || !suspected() }
	if f.await(ctx, over) == nil && suspected() {
		f.probeLock()
		_ = f.await(ctx, over)
	}
}

// MayShare reports whether a map may have any of the pages of the range.
func (f *File) MayShare(offset, end uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.paged && len(f.pagesIn(pagesOf(offset, end))) > 0
}

// eachCopy visits the pages of a write, with its bytes and those that the kernel has there now.
func (f *File) eachCopy(w Write, chosen func(index uint64) bool, visit func(index uint64, written, held []byte)) {
	end, held := w.Offset+uint64(len(w.Data)), make([]byte, pageBytes)
	for index := w.Offset / pageBytes; index*pageBytes < end; index++ {
		if !chosen(index) {
			continue
		}
		from, n := max(w.Offset, index*pageBytes), 0
		written := w.Data[from-w.Offset : min(end, (index+1)*pageBytes)-w.Offset]
		f.unlocked(func() { n = f.table.kernel.ReadCache(f.inode, from, held[:len(written)]) })
		visit(index, written, held[:n])
	}
}

func (w Write) pages() span { return pagesOf(w.Offset, w.Offset+uint64(len(w.Data))) }

func (f *File) mayLackCopy(index uint64) bool { return f.pages[index].load > f.copiedAfter }

// withoutCopy returns the pages that may lack the write's bytes, and are not seen to have them.
func (f *File) withoutCopy(w Write) (indices []uint64) {
	f.eachCopy(w, f.mayLackCopy, func(index uint64, written, held []byte) {
		if !bytes.Equal(written, held) || f.pages[index].sum == 0 {
			indices = append(indices, index)
		}
	})
	return indices
}

// dropForCopy drops the write's pages, and reports whether it could. The write keeps its last page locked if it found that empty,
// and a drop then cannot end. So it is soon given up on, unless that page is seen to have been loaded since. Those that are left are stale.
func (f *File) dropForCopy(ctx context.Context, w Write) bool {
	since, last := f.serial, w.pages().to-1
	awaited := func(l *load) bool { return l.has(last) }
	loaded := slices.ContainsFunc(f.parked, awaited) || f.mayLackCopy(last) && f.pages[last].sum == 0
	soon, cancel := context.WithTimeout(ctx, copierPatience)
	defer cancel()
	if f.drop(soon, w.pages()) == nil {
		return true
	}
	f.eachCopy(w, func(index uint64) bool { return index == last }, func(_ uint64, written, held []byte) { loaded = loaded || !bytes.HasPrefix(written, held) })
	if (loaded || f.pages[last].load > since || slices.ContainsFunc(f.parked, awaited)) && f.drop(ctx, w.pages()) == nil {
		return true
	}
	f.markStale(f.withoutCopy(w))
	return false
}

// takeCopy runs take for a write through the pages. It needs busy.
func (f *File) takeCopy(ctx context.Context, w Write, inPlace bool, take func() error) (err error) {
	cleared, lacking, kept := f.mayHaveCleared(w), f.withoutCopy(w), false
	missed := len(lacking) > 0
	judged := slices.DeleteFunc(f.pagesIn(w.pages()), func(index uint64) bool { return !f.mayLackCopy(index) })
	if w.Abandon != nil && cleared {
		take = w.Abandon
	} else if missed || f.quirks.ShowsUnfilled && slices.ContainsFunc(f.pagesIn(w.pages()), f.mayLackCopy) {
		kept = !f.dropForCopy(ctx, w)
		if missed && w.Abandon != nil && f.wroteBack > f.copiedAfter { // a store, which may have come before the copy or after it
			take = w.Abandon
		}
	}
	if f.wroteBack > f.copiedAfter {
		f.unlocked(func() { _ = f.table.kernel.AwaitWriteBacks(ctx, f.inode) }) // one may have the copy, which clears the doubt
	}
	f.unlocked(f.copying.Lock)
	defer f.copying.Unlock()
	if f.wroteBack > f.copiedAfter { // the client may have a later store already
		f.eachCopy(w, func(index uint64) bool { return !f.mayLackCopy(index) }, func(index uint64, written, held []byte) {
			switch {
			case len(held) == 0 && !slices.Contains(judged, index):
				lacking = append(lacking, index)
			case !f.quirks.ShowsUnfilled:
				copy(written, held)
			case f.pages[index].writeBack <= f.copiedAfter || bytes.HasPrefix(written, held):
			case w.Abandon != nil:
				take = w.Abandon
			default:
				kept, lacking = true, append(lacking, index)
			}
		})
		f.doubtStores(ctx, w, lacking)
	}
	f.unlocked(func() { err = take() })
	if f.readers > 0 {
		f.wroteThrough(w, err == nil && inPlace && !kept && !cleared)
		if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
			f.noteRefused(w.pages())
		}
	}
	return err
}

// doubtStores is for the write's pages that do not show its bytes. If one has been written back with others, those may be a store that came after the copy.
// The write counts as the later, so the next sync fails.
func (f *File) doubtStores(ctx context.Context, w Write, indices []uint64) {
	for _, index := range indices {
		from, to := max(w.Offset, index*pageBytes), min(w.Offset+uint64(len(w.Data)), (index+1)*pageBytes)
		same := !f.wroteBackTo.has(index) || f.isHeldBy(w, index)
		if !same {
			f.unlocked(func() { same = f.table.client.HasBytes(ctx, f.inode, from, w.Data[from-w.Offset:to-w.Offset]) })
		}
		if !same {
			f.table.client.LosePage(f.inode)
			return
		}
	}
}

// isHeldBy reports whether the write has found the page empty, and so has kept it locked since its copy. Only its last can be so.
func (f *File) isHeldBy(w Write, index uint64) (locked bool) {
	if index != w.pages().to-1 || index*pageBytes >= f.least {
		return index*pageBytes >= f.least // no map has that
	}
	f.unlocked(func() {
		locked = f.table.kernel.IsLocked(f.inode, index*pageBytes)
		f.table.kernel.ReadCache(f.inode, 0, nil) // whose answer is queued behind any load that has the lock instead
	})
	return locked && !slices.ContainsFunc(f.unanswered, func(l *load) bool { return l.has(index) })
}

func (f *File) noteRefused(s span) {
	if f.refused != (span{}) {
		s = span{min(s.from, f.refused.from), max(s.to, f.refused.to)}
	}
	if f.miscopied {
		f.refused = s
	}
}

// MayHaveSpread reports whether a write-back may have carried some of the write through the pages that is being taken.
func (f *File) MayHaveSpread() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.wroteBack > f.copiedAfter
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
		f.miscopied = f.recalled
	}
}

// Bypass runs take, which gives the client bytes that the kernel has never seen. It waits for nothing, so its caller may hold any lock.
// Pages that lack those bytes are never published, and no read(2) begins until they are gone.
func (f *File) Bypass(offset, end uint64, take func() error) (err error) {
	f.mu.Lock()
	defer f.unlock()
	f.markStale(f.pagesIn(pagesOf(offset, end)))
	f.unlocked(func() { err = take() })
	f.markStale(f.pagesIn(pagesOf(offset, end)))
	if f.readers > 0 {
		f.recall()
		f.miscopied = f.recalled
	}
	return err
}

// outlastMiscopies comes between the settling of the size and a read(2). It reports whether the size must be settled again.
//
// An append is copied to the end that it has found, over whatever another node has put there. So no read goes on
// while one may be under way that found a lesser size, nor until the pages of one that did are gone.
func (f *File) outlastMiscopies(ctx context.Context, thread uint32) (waited bool, err error) {
	size := f.least
	mayBeUnderWay := func() bool { return f.copiedTo && f.copierFinds < min(size, f.least) && f.table.client.Writes(f.inode) }
	if !f.miscopied && !mayBeUnderWay() {
		return false, nil
	}
	patience := f.table.client.Patience()
	f.unlocked(func() {
		if f.table.kernel.MaySeek(thread) {
			patience = copierPatience
		}
	})
	soon, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	f.outlastCopier(soon, mayBeUnderWay)
	waited = f.miscopied && f.await(soon, func() bool { return !f.miscopied }) == nil
	if soon.Err() != nil && patience != copierPatience {
		return false, paddock.ErrUnavailable
	}
	return waited, nil
}
