package mount

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// When an allocation or a truncation ends beyond the size that the kernel holds, Linux 7.3 takes the rest for new space, and clears it in its pages
// once it has the reply. Another node may have written there, and a map's write-back would publish those zeros as stores.
// The kernel takes in no size during the call, so that cannot be prevented. The pages that it may clear are noted instead.
//
// A write through the pages clears them from the size that it found up to its own start, before it makes any request.
// It may sleep on a page's read meanwhile, which brings the kernel a greater size and the bytes for it. See toldSize.floor.

// A page that is marked in error loses a program's stores of zeros. So a doubt is short-lived, and is not raised by a lock's holder
// that is making requests, as a sync does: one that is about to clear a page is asleep on it.
const (
	// newSpaceLasts is how long after the size has risen a page that is read may yet be cleared.
	newSpaceLasts = time.Second
	// busyPatience is how long a read of pages waits for the file's other requests to cease.
	busyPatience = 3 * pagesPatience
)

// activity counts a file's writes, write-backs, syncs and seeks.
type activity struct{ begun, ended atomic.Uint64 }

// serving notes such a request, until the result is called.
func (fs *filesystem) serving(inode paddock.Inode) (end func()) {
	end = func() {}
	fs.growth.update(inode, func(f *paddedFile) {
		f.activity.begun.Add(1)
		end = func() { f.activity.ended.Add(1) }
	})
	return end
}

// holderSleeps reports whether the file's lock stays with a holder that makes no request. It returns false as soon as the pages are safe.
func (a *activity) holderSleeps(safe, isLocked func() bool) bool {
	began, quietSince, ended := time.Now(), time.Now(), a.ended.Load()
	for ; !safe() && time.Since(began) < mendPatience; time.Sleep(mendPause) {
		if a.begun.Load() != ended {
			if quietSince, ended = time.Now(), a.ended.Load(); time.Since(began) > busyPatience {
				return false
			}
		} else if time.Since(quietSince) > pagesPatience && isLocked() {
			return true
		}
	}
	return false
}

// An allocation is the range that the kernel takes for new, while the reply may not have landed. See sizes.landed.
type allocation struct {
	offset, end uint64
	at          time.Time
	by          proc.Thread
}

// newSpace returns where the kernel's idea of new space starts, for a call that lengthens the file to end. If no page is at risk, that is end.
func (fs *filesystem) newSpace(ctx context.Context, inode paddock.Inode, end uint64) uint64 {
	reader := fs.growth.reader(inode)
	if reader == nil || fs.sizes.of(inode).least >= end {
		return end
	}
	size := make(chan uint64, 1)
	go func() {
		held, err := fs.peek(inode, fs.latest(reader))
		if err != nil {
			held.Size = end
		}
		size <- min(held.Size, end)
	}()
	select {
	case held := <-size:
		return held
	case <-time.After(visitorPatience):
	case <-ctx.Done():
	}
	return end
}

// allocated must come before the reply. It sees to the pages that have been read, and doubtNewSpace to later ones.
func (fs *filesystem) allocated(inode paddock.Inode, offset, end uint64, by proc.Thread) {
	if offset >= end {
		return
	}
	fs.sizes.update(inode, 0, func(t *toldSize) { t.allocation = allocation{offset, end, time.Now(), by} })
	if reader := fs.growth.reader(inode); reader != nil {
		reader.MayBeCleared(offset, end)
	}
}

// heardFrom notes a read of pages. If it is the allocator's own, its call has returned.
func (s *sizes) heardFrom(inode paddock.Inode, thread proc.Thread) {
	s.update(inode, 0, func(t *toldSize) {
		if thread != 0 && thread == t.allocation.by {
			t.allocation = allocation{}
		}
	})
}

// doubtNewSpace comes before a read of pages is answered, and after the kernel has been given their size.
func (fs *filesystem) doubtNewSpace(handle *client.Handle, offset uint64, read []byte, unconfirmed uint64) {
	inode := handle.Inode()
	told := fs.sizes.of(inode)
	if last := told.allocation; time.Since(last.at) < newSpaceLasts {
		fs.doubtRange(handle, offset, read, last.offset, last.end, func() bool {
			return fs.sizes.of(inode).allocation != last || last.by.HasLeftChange()
		})
	}
	if fs.mapsDirectFiles && (unconfirmed > 0 || time.Since(told.raisedAt) < newSpaceLasts) && handle.IsStoredToAndWrittenThrough() {
		end := min(offset+uint64(len(read)), max(told.least, unconfirmed))
		fs.doubtRange(handle, offset, read, max(told.floor, handle.WrittenTo()), end, func() bool { return fs.sizes.of(inode).floor >= end })
	}
}

// doubtRange marks the bytes of a read that lie in the range, unless a visitor gets the file's lock first, which makes them safe.
// The lock's holder may be waiting for these pages.
func (fs *filesystem) doubtRange(handle *client.Handle, offset uint64, read []byte, from, end uint64, safe func() bool) {
	from, end = max(from, offset), min(end, offset+uint64(len(read)))
	if from >= end || !slices.ContainsFunc(read[from-offset:end-offset], func(b byte) bool { return b != 0 }) {
		return
	}
	var file *paddedFile
	if fs.growth.update(handle.Inode(), func(f *paddedFile) { file = f }); file == nil {
		return
	}
	var locker atomic.Uint32
	var taken atomic.Bool // which safe does not show if the size's rise was not seen
	go func() {
		taken.Store(fs.takeLock(handle, func(visitor proc.Thread) { locker.Store(uint32(visitor)) }) == nil)
	}()
	if file.activity.holderSleeps(func() bool { return taken.Load() || safe() }, func() bool { return proc.Thread(locker.Load()).AwaitsLock() }) {
		handle.MayBeCleared(from, end)
	}
}

// wroteBack notes a map's write-back. If it reaches into the new space, the kernel has the reply, and the bytes there may be this node's own.
func (s *sizes) wroteBack(inode paddock.Inode, end uint64) {
	s.update(inode, 0, func(t *toldSize) {
		if end > t.allocation.offset {
			t.allocation = allocation{}
		}
	})
}
