package mount

import (
	"context"
	"os"
	"sync"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/cache"
	"github.com/paddockfs/paddock/internal/client"
)

// growth keeps the kernel from taking a file's padding for data.
//
// A cached last page is padded with zeros. A read takes that page in hand and then looks at
// the file's size, under no lock and perhaps without a word to us. If the size has risen in between,
// the padding is returned. So while a file is open through the page cache, a greater size is
// admitted in three steps: the pages are dropped, reads get cache.Slack to finish with
// those that they hold, and only then is the kernel told.
//
// An overwrite whose mtime was set back goes the same way, since the kernel would keep its old pages.
//
// Opens, stats and locks wait for that. Other requests may hold locks that the
// dropping needs (see visitors), so they are answered at once, with the old size.
type growth struct {
	mu    sync.Mutex
	files map[paddock.Inode]*paddedFile
}

// A paddedFile is guarded by growth.mu.
type paddedFile struct {
	// handle is any of the readers'. It knows the file's latest attributes even once it is released.
	handle  *client.Handle
	readers int
	// size may be told to the kernel, since no cached page is padded short of it.
	size uint64
	// coming is the size that a call through this mount is about to give the file.
	coming uint64
	// shown has the newest attributes that the kernel has been told.
	shown api.Attr
	// paged says that the kernel may have read pages since they were last dropped.
	paged bool
	// shrunk says that it has read past the end, so that even a file of whole pages may have one of padding.
	shrunk bool
	// admitted is nil unless a size is being admitted, and closes once it has been.
	admitted chan struct{}
}

func (f *paddedFile) outgrownBy(attr *api.Attr) bool {
	return attr.Size > f.size && (f.size%uint64(os.Getpagesize()) != 0 || f.shrunk) && (f.paged || f.admitted != nil)
}

// hides reports whether the bytes have changed, and left the size and mtime by which the kernel would notice.
func (f *paddedFile) hides(attr *api.Attr) bool {
	return attr.Version > f.shown.Version && attr.Size == f.shown.Size && attr.Mtime == f.shown.Mtime
}

func (f *paddedFile) show(attr *api.Attr) {
	if attr.Version >= f.shown.Version {
		f.shown = *attr
	}
}

func (g *growth) opened(handle *client.Handle) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.files == nil {
		g.files = map[paddock.Inode]*paddedFile{}
	}
	inode, attr := handle.Inode(), handle.LastAttr()
	if g.files[inode] == nil {
		g.files[inode] = &paddedFile{handle: handle, size: attr.Size, shown: attr, paged: true}
	}
	g.files[inode].readers++
}

func (g *growth) closed(inode paddock.Inode) {
	g.update(inode, func(f *paddedFile) {
		if f.readers--; f.readers == 0 {
			delete(g.files, inode)
		}
	})
}

// paging must be called before pages are read for the kernel.
func (g *growth) paging(inode paddock.Inode) {
	g.update(inode, func(f *paddedFile) { f.paged = true })
}

// extending notes a call through this mount, after which the kernel raises the size by itself. The inode's lock allows one at a time.
func (g *growth) extending(inode paddock.Inode, size uint64) (answered func()) {
	g.update(inode, func(f *paddedFile) { f.coming = size })
	return func() { g.update(inode, func(f *paddedFile) { f.coming = 0 }) }
}

// update does nothing unless the file is open through the page cache.
func (g *growth) update(inode paddock.Inode, change func(*paddedFile)) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if f := g.files[inode]; f != nil {
		f.size = min(max(f.size, f.coming), f.handle.LastAttr().Size)
		change(f)
	}
}

// holdBackSize lowers the size to one that the kernel may be told. If it had
// to, it returns a channel that closes when a greater one has been admitted.
func (fs *filesystem) holdBackSize(attr *api.Attr) (admitted <-chan struct{}) {
	fs.growth.update(attr.Inode, func(f *paddedFile) {
		if !f.outgrownBy(attr) && !f.hides(attr) {
			f.size = max(f.size, attr.Size)
			f.show(attr)
			return
		}
		if f.admitted == nil {
			f.admitted, f.paged = make(chan struct{}), false
			go fs.admit(f, f.handle.LastAttr())
		}
		attr.Size, admitted = min(attr.Size, f.size), f.admitted
	})
	return admitted
}

// awaitSize returns once the kernel may be told the size. It fails only if ctx ends.
func (fs *filesystem) awaitSize(ctx context.Context, attr api.Attr) error {
	for {
		held := attr
		admitted := fs.holdBackSize(&held)
		if admitted == nil {
			return nil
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
	f.size = max(f.size, latest.Size)
	f.show(&latest)
	fs.growth.mu.Unlock()

	fs.reopen(f.handle) // no reply to an open or a lock can carry the size
	fs.growth.mu.Lock()
	defer fs.growth.mu.Unlock()
	close(f.admitted)
	f.admitted = nil
}
