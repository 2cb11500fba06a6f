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

// doubtNewSpace comes before a read of pages is answered, and after the kernel has been given their size.
func (fs *filesystem) doubtNewSpace(handle *client.Handle, offset uint64, read []byte) {
	inode := handle.Inode()
	told := fs.sizes.of(inode)
	if last := told.allocation; time.Since(last.at) < resizePatience {
		fs.doubtRange(handle, offset, read, last.offset, last.end, func() bool {
			return fs.sizes.of(inode).allocation != last || last.by.HasLeftChange()
		})
	}
	if fs.mapsDirectFiles && handle.IsStoredToAndWrittenThrough() {
		end := min(offset+uint64(len(read)), told.least)
		fs.doubtRange(handle, offset, read, told.floor, end, func() bool { return fs.sizes.of(inode).floor >= end })
	}
}

// doubtRange marks the bytes of a read that lie in the range, unless a visitor gets the file's lock first, which makes them safe.
// The lock's holder may be waiting for these pages.
func (fs *filesystem) doubtRange(handle *client.Handle, offset uint64, read []byte, from, end uint64, safe func() bool) {
	from, end = max(from, offset), min(end, offset+uint64(len(read)))
	if from >= end || !slices.ContainsFunc(read[from-offset:end-offset], func(b byte) bool { return b != 0 }) {
		return
	}
	var locker atomic.Uint32
	go fs.takeLock(handle, func(visitor proc.Thread) { locker.Store(uint32(visitor)) })
	for began := time.Now(); !safe(); time.Sleep(mendPause) {
		if waited := time.Since(began); waited > mendPatience || waited > pagesPatience && proc.Thread(locker.Load()).AwaitsLock() {
			handle.MayBeCleared(from, end)
			return
		}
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
