package mount

import (
	"context"
	"math"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/client/cache"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// growth keeps the kernel from taking a file's padding for data.
//
// A cached last page is padded with zeros. A read takes that page in hand and then looks at
// the file's size, under no lock and perhaps without a word to us. If the size has risen in between,
// the padding is returned. A memory map shows it too, and writes it back over what was appended.
// So while a file is open for reading, a size beyond the padding
// is admitted in three steps: the pages are dropped, reads get cache.Slack to finish with
// those that they hold, and only then is the kernel told.
//
// Opens, stats, seeks and locks wait for that. Other requests may hold locks that the dropping needs
// (see visitors), so they are answered at once, with the size at which the padding starts.
// That is a size that the file has had, and no less than any that the kernel may have read by.
type growth struct {
	mu    sync.Mutex // taken before sizes.mu
	files map[paddock.Inode]*paddedFile
	// storable counts the files that are marked so.
	storable atomic.Int64
}

const unpadded = math.MaxUint64

// A paddedFile is guarded by growth.mu.
type paddedFile struct {
	// handle is any of the readers'. It knows the file's latest attributes while any other is open.
	handle  *client.Handle
	readers int
	// Padding may start at cached in the kernel's pages, and at dropped in those that a read may still have in hand.
	cached, dropped uint64
	// shown has the newest attributes that the kernel has been told.
	shown api.Attr
	// admitted is nil unless a size is being admitted, and closes once it has been.
	admitted chan struct{}

	// storable says that pages were loaded while a map could be stored to. See fillMaps.
	storable bool
	// dropper is the visitor of the latest of drops.
	dropper proc.Thread

	// These are for pages.go, and need no lock.
	drops, settles singleflight.Group
	settler        atomic.Uint32 // the visitor of settles
	seen           atomic.Bool   // by a round of watch
	shedding       atomic.Bool   // see doubtPages
	activity       activity      // see newspace.go
}

// limit is the greatest size that the kernel may hold.
func (f *paddedFile) limit() uint64 { return min(f.cached, f.dropped) }

func (f *paddedFile) show(attr *api.Attr) {
	if attr.Version < f.shown.Version {
		return
	}
	if attr.Version > f.shown.Version && attr.Size < f.shown.Size {
		f.shrunk(attr.Size)
	}
	f.shown = *attr
}

// shrunk brings any padding down to the new end, since the old one may fall within a later write.
// The kernel also makes padding of its own, by clearing the rest of the last page.
func (f *paddedFile) shrunk(size uint64) {
	if f.cached != unpadded || endsWithinPage(size) && f.handle.Pages().Loaded > 0 {
		f.cached = min(f.cached, size)
	}
	if f.dropped != unpadded {
		f.dropped = min(f.dropped, size)
	}
}

// grown notes the padding that the kernel makes at a greater size than it was told before: it clears the rest of the last
// page, and only then drops it. It may sleep on a read first, whose reader must not meanwhile be given a size beyond.
// This is for kernels before Linux 6.6, where every follower of a log reads pages.
func (f *paddedFile) grown(size, mostTold uint64) {
	if size > min(f.shown.Size, mostTold) && endsWithinPage(size) {
		f.cached = min(f.cached, size)
	}
}

func endsWithinPage(size uint64) bool { return size%uint64(os.Getpagesize()) != 0 }

func (g *growth) opened(handle *client.Handle) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.files == nil {
		g.files = map[paddock.Inode]*paddedFile{}
	}
	inode := handle.Inode()
	if g.files[inode] == nil {
		g.files[inode] = &paddedFile{handle: handle, cached: unpadded, dropped: unpadded, shown: handle.LastAttr()}
	}
	g.files[inode].readers++
}

func (g *growth) closed(inode paddock.Inode, ifLast func()) {
	g.update(inode, func(f *paddedFile) {
		if f.readers--; f.readers > 0 {
			return
		}
		delete(g.files, inode)
		ifLast()
		if f.storable {
			g.storable.Add(-1)
		}
	})
}

// update does nothing unless the file is open for reading.
func (g *growth) update(inode paddock.Inode, change func(*paddedFile)) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if f := g.files[inode]; f != nil {
		change(f)
	}
}

// reader returns nil unless the file is open for reading.
func (g *growth) reader(inode paddock.Inode) (handle *client.Handle) {
	g.update(inode, func(f *paddedFile) { handle = f.handle })
	return handle
}

// mayPad reports whether the kernel may have a page that is padded from end on, and if so notes that it does.
// It may not if it could hold a greater size already.
func (fs *filesystem) mayPad(inode paddock.Inode, end uint64) bool {
	fs.growth.mu.Lock()
	defer fs.growth.mu.Unlock()
	if end < fs.sizes.of(inode).most {
		return false
	}
	if f := fs.growth.files[inode]; f != nil {
		f.cached = min(f.cached, end)
	}
	return true
}

// outlastPadding is for a read of the pages from start up to end. If a padded one among them holds the size back, their
// reader would get the new bytes only as far as the old end. It reports whether it has waited for that to pass.
//
// admit cannot be waited for, since it may be waiting for these pages. But the kernel asks only for pages
// that it has dropped, and keeps them locked meanwhile. So the read itself can give earlier ones their time to finish.
func (fs *filesystem) outlastPadding(handle *client.Handle, start, end uint64) (waited bool) {
	const pause = 5 * time.Millisecond
	inode, size := handle.Inode(), handle.LastAttr().Size
	padding := fs.growth.admissible(inode, size)
	if padding == size || padding < start || padding >= end {
		return false
	}
	for began := time.Now(); time.Since(began) < cache.Slack; time.Sleep(pause) {
		if fs.growth.admissible(inode, size) != padding {
			return true
		}
	}
	fs.growth.update(inode, func(f *paddedFile) {
		if f.cached == padding {
			f.cached = unpadded
		}
		if f.dropped == padding {
			f.dropped = unpadded
		}
	})
	return true
}

// admissible lowers the size to one that the kernel may be told at once.
func (g *growth) admissible(inode paddock.Inode, size uint64) uint64 {
	g.update(inode, func(f *paddedFile) { size = min(size, f.limit()) })
	return size
}

// extended notes a call through this mount, after which the kernel takes in that size by itself.
// A direct write drops the padded page. Any other call may leave it, with less padding.
func (fs *filesystem) extended(inode paddock.Inode, size uint64, direct bool) {
	fs.sizes.allowed(inode, size)
	left := uint64(unpadded)
	if !direct && endsWithinPage(size) {
		left = size
	}
	fs.growth.update(inode, func(f *paddedFile) {
		if f.cached < size {
			f.cached = left
		}
		if f.dropped < size {
			f.dropped = left
		}
	})
}

// holdBackSize lowers the size to one that the kernel may be told. If it had
// to, it returns a channel that closes when a greater one has been admitted.
func (fs *filesystem) holdBackSize(attr *api.Attr) (admitted <-chan struct{}) {
	fs.growth.mu.Lock()
	defer fs.growth.mu.Unlock()
	return fs.holdBack(attr)
}

// holdBack is holdBackSize for a caller that holds growth.mu.
func (fs *filesystem) holdBack(attr *api.Attr) (admitted <-chan struct{}) {
	f := fs.growth.files[attr.Inode]
	if f == nil {
		return nil
	}
	if attr.Size <= f.limit() {
		if !fs.mapsDirectFiles && f.handle.Pages().Loaded > 0 {
			f.grown(attr.Size, fs.sizes.of(attr.Inode).most)
		}
		f.show(attr)
	} else {
		if f.admitted == nil {
			f.admitted, f.dropped, f.cached = make(chan struct{}), f.cached, unpadded
			go fs.admit(f, f.handle.LastAttr())
		}
		attr.Size, admitted = min(attr.Size, f.limit()), f.admitted
	}
	fs.sizes.allowed(attr.Inode, attr.Size)
	return admitted
}

// awaitSize returns once the kernel may be told the size, and has no older pages. It fails only if ctx ends.
func (fs *filesystem) awaitSize(ctx context.Context, attr api.Attr) error {
	for {
		held := attr
		admitted := fs.holdBackSize(&held)
		if admitted == nil {
			return fs.dropPages(ctx, attr.Inode, stalePages)
		}
		select {
		case <-admitted:
		case <-ctx.Done():
			return paddock.ErrUnavailable
		}
		// A file that has shrunk since would never catch up with these attributes.
		fs.growth.update(attr.Inode, func(f *paddedFile) { attr.Size = min(attr.Size, f.handle.LastAttr().Size) })
	}
}

// admit takes the three steps that growth describes.
func (fs *filesystem) admit(f *paddedFile, latest api.Attr) {
	fs.reopen(f.handle)
	time.Sleep(cache.Slack)
	fs.growth.mu.Lock()
	f.dropped = unpadded
	f.show(&latest)
	fs.growth.mu.Unlock()

	fs.reopen(f.handle) // no reply to an open or a lock can carry the size
	fs.growth.mu.Lock()
	defer fs.growth.mu.Unlock()
	close(f.admitted)
	f.admitted = nil
}
