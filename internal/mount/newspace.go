package mount

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// When an allocation ends beyond the size that the kernel holds, Linux 7.3 takes the rest for new space, and clears it in its pages
// once it has the reply. Another node may have written there, and a map's write-back would publish those zeros as stores.
// The kernel takes in no size during the call, so that cannot be prevented. The pages that it may clear are noted instead.

// An allocation is the range that the kernel takes for new, while the reply may not have landed. See sizes.landed.
type allocation struct {
	offset, end uint64
	at          time.Time
	by          proc.Thread
}

// newSpace returns where the kernel's idea of new space starts, for an allocation up to end. If no page is at risk, that is end.
func (fs *filesystem) newSpace(f *openFile, end uint64) uint64 {
	var isRead bool
	fs.growth.update(f.Inode(), func(*paddedFile) { isRead = true })
	if !isRead || fs.sizes.of(f.Inode()).least >= end {
		return end
	}
	size := make(chan uint64, 1)
	go func() {
		held, err := fs.peek(f.Inode(), fs.latest(f.Handle))
		if err != nil {
			held.Size = end
		}
		size <- min(held.Size, end)
	}()
	select {
	case held := <-size:
		return held
	case <-time.After(visitorPatience):
		return end
	}
}

// allocated must come before the reply. It sees to the pages that have been read, and doubtNewSpace to later ones.
func (fs *filesystem) allocated(handle *client.Handle, offset, end uint64, by proc.Thread) {
	if offset < end {
		fs.sizes.update(handle.Inode(), 0, func(t *toldSize) { t.allocation = allocation{offset, end, time.Now(), by} })
		handle.MayBeCleared(offset, end)
	}
}

// doubtNewSpace comes before a read of pages is answered. They are safe if the allocation lands meanwhile, but it may be waiting for them.
func (fs *filesystem) doubtNewSpace(handle *client.Handle, offset uint64, read []byte) {
	inode := handle.Inode()
	last := fs.sizes.of(inode).allocation
	from, end := max(last.offset, offset), min(last.end, offset+uint64(len(read)))
	if from >= end || time.Since(last.at) > resizePatience || !slices.ContainsFunc(read[from-offset:end-offset], func(b byte) bool { return b != 0 }) {
		return
	}
	var locker atomic.Uint32
	go fs.takeLock(handle, func(visitor proc.Thread) { locker.Store(uint32(visitor)) })
	for began := time.Now(); fs.sizes.of(inode).allocation == last && !last.by.HasLeftChange(); time.Sleep(mendPause) {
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
