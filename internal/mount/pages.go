package mount

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/mount/proc"
	"github.com/paddockfs/paddock/internal/wait"
)

// Reads and writes bypass the kernel's pages, and every open drops them. But memory maps, sendfile(2) and
// splice(2) use pages regardless, and go by the kernel's size, with no word to us. So pages that a change has
// made stale (see client.Pages) are dropped before an open, a stat, a seek, a read or a lock is
// answered. For programs that do none of those, the files that are open for reading are watched.

const (
	// watchPause is the time between two rounds of the open files.
	watchPause = 400 * time.Millisecond
	// watchSpacing is the time between two files of a round, which bounds the load on the servers.
	watchSpacing = 2 * time.Millisecond
	// watchers is how many files are seen to at once, and watchPatience how long one may hold up the next round.
	watchers      = 64
	watchPatience = 2 * time.Second
	// visitorPatience is how long a request that holds a file's lock leaves the dropping of its pages to a visitor.
	visitorPatience = 3 * time.Second
	// A write looks at the visitor that drops its pages every mendPause. It stops waiting
	// if that was asleep on a page at mendLooks looks in a row, or else after mendPatience.
	mendPause    = time.Millisecond
	mendLooks    = 4
	mendPatience = time.Second
	// lastStoresPatience is how long a mount that is stopping waits for the pages of memory maps.
	lastStoresPatience = 5 * time.Second
)

// hasStalePages reports whether the kernel may hold pages that lack a change which this mount has heard of.
func (fs *filesystem) hasStalePages(inode paddock.Inode) (stale bool) {
	fs.growth.update(inode, func(f *paddedFile) {
		pages := f.handle.Pages()
		stale = pages.Stale > pages.Dropped
	})
	return stale
}

func stalePages(p client.Pages) uint64    { return p.Stale }
func doubtfulPages(p client.Pages) uint64 { return max(p.Stale, p.Doubted) }
func missedPages(p client.Pages) uint64   { return p.Missed }
func allPages(p client.Pages) uint64      { return p.Loaded }

// dropPages returns once the kernel has written back and dropped the pages of every load
// up to the one that is picked. Callers share a visitor. It fails only if ctx ends.
func (fs *filesystem) dropPages(ctx context.Context, inode paddock.Inode, pick func(client.Pages) uint64) error {
	var f *paddedFile
	fs.growth.update(inode, func(open *paddedFile) { f = open })
	if f == nil {
		return nil // nobody can use them before an open has dropped them
	}
	for through := pick(f.handle.Pages()); f.handle.Pages().Dropped < through; {
		dropped := f.drops.DoChan("", func() (any, error) {
			fs.reopenBy(f.handle, func(visitor proc.Thread) {
				fs.growth.update(inode, func(f *paddedFile) { f.dropper = visitor })
			})
			return nil, nil
		})
		select {
		case <-dropped:
		case <-ctx.Done():
			return paddock.ErrUnavailable
		}
	}
	return nil
}

// readDirect leaves no memory map of the file behind what it has read.
func (fs *filesystem) readDirect(ctx context.Context, handle *client.Handle, into []byte, offset uint64) (int, error) {
	if err := fs.takeUnsent(ctx, handle, offset, offset+uint64(len(into))); err != nil {
		return 0, err
	}
	n, err := handle.ReadAt(ctx, into, offset)
	if err != nil {
		return 0, err
	}
	return n, fs.dropPages(ctx, handle.Inode(), stalePages)
}

// dropMissedPages ends a synced write through the pages, which may have been read again without it. The caller holds the file's lock.
func (fs *filesystem) dropMissedPages(r *request) error {
	return fs.dropLockedPages(r, missedPages)
}

// settlePages comes before a read of pages is answered. A write may have been copied into the pages that these replace, and
// be on its way. If a visitor can take the file's lock there is none, so the next write is sure to be in these (see client.Pages).
// It does not wait for a lock that is held, since the holder may be waiting for the read.
func (fs *filesystem) settlePages(handle *client.Handle) {
	var f *paddedFile
	if handle.NeedsSettling() {
		fs.growth.update(handle.Inode(), func(open *paddedFile) { f = open })
	}
	if f == nil {
		return
	}
	settled := f.settles.DoChan("", func() (any, error) {
		defer f.settler.Store(0)
		return nil, fs.takeLock(f.handle, func(visitor proc.Thread) { f.settler.Store(uint32(visitor)) })
	})
	for began := time.Now(); time.Since(began) < mendPatience; {
		select {
		case <-settled:
			return
		case <-time.After(mendPause):
		}
		if proc.Thread(f.settler.Load()).AwaitsLock() {
			return
		}
	}
}

// leftByWrite picks the pages that must be dropped before a part is answered, or is nil.
//
// Before Linux 6.6 an O_RDWR descriptor writes through the pages, with no FSYNC to follow (see dropMissedPages).
// And a direct write leaves the pages as they are, though an append raises the size over their padding.
func leftByWrite(part *client.Part, kernelDrops bool) func(client.Pages) uint64 {
	switch {
	case part.Mended:
		return missedPages
	case kernelDrops || part.Mapped || part.Cached:
		return nil
	case part.Append:
		return allPages
	}
	return doubtfulPages
}

// mendPages is dropPages for a write that has yet to be answered.
//
// The kernel keeps the part's last page locked if it had not loaded that one. Then the visitor waits for our answer, so
// we cannot wait for it. The write is safe either way, since no write-back undoes it while its pages are there.
// A read may also have a page locked while it waits for the call to end. Only the last part of a direct call is free of both.
func (fs *filesystem) mendPages(handle *client.Handle, part *client.Part, pick func(client.Pages) uint64) {
	defer handle.PagesSettled() // the kernel copies the next part only when this one is answered
	if pages := handle.Pages(); pick(pages) <= pages.Dropped {
		return
	}
	dropped := make(chan error, 1)
	go func() { dropped <- fs.dropPages(context.Background(), handle.Inode(), pick) }()
	for began, asleep := time.Now(), 0; asleep < mendLooks && time.Since(began) < mendPatience; {
		select {
		case <-dropped:
			return
		case <-time.After(mendPause):
		}
		var visitor proc.Thread
		fs.growth.update(handle.Inode(), func(f *paddedFile) { visitor = f.dropper })
		if asleep++; !part.Cached && part.Call == nil || !visitor.AwaitsPage() {
			asleep = 0
		}
	}
}

// dropLockedPages is dropPages for a request that holds the file's lock. A rename in the root may be
// waiting for that, while the visitor waits for the root's (see route). Only the kernel's notice gets past both.
func (fs *filesystem) dropLockedPages(r *request, pick func(client.Pages) uint64) error {
	visiting, cancel := context.WithTimeout(context.Background(), visitorPatience)
	defer cancel()
	if fs.dropPages(visiting, r.inode, pick) == nil {
		return nil
	}
	dropped := make(chan struct{})
	go func() {
		defer close(dropped)
		fs.device.DropPages(uint64(r.inode))
	}()
	select {
	case <-dropped:
		return nil
	case <-r.ctx.Done():
	case <-time.After(fs.client.Patience()): // a page's read may be waiting for the servers
	}
	return paddock.ErrUnavailable
}

// takeStores has the kernel hand over what has been stored to the file's memory maps. The caller holds the file's lock.
func (fs *filesystem) takeStores(r *request) error {
	if !fs.client.Writes(r.inode) {
		return nil
	}
	return fs.dropLockedPages(r, allPages)
}

// takeAllStores is takeStores for a mount that is about to detach, which makes the kernel discard its dirty pages.
func (fs *filesystem) takeAllStores() {
	ctx, cancel := context.WithTimeout(context.Background(), lastStoresPatience)
	defer cancel()
	fs.growth.mu.Lock()
	inodes := slices.Collect(maps.Keys(fs.growth.files))
	fs.growth.mu.Unlock()
	var all errgroup.Group
	all.SetLimit(watchers)
	for _, inode := range inodes {
		if ctx.Err() == nil && fs.client.Writes(inode) {
			all.Go(func() error { return fs.dropPages(ctx, inode, allPages) })
		}
	}
	if err := all.Wait(); err != nil {
		fs.log.Warn("stopping before the kernel has written back every memory map, so stores that were not synced may be lost")
	}
}

// watch keeps the kernel's pages and sizes of the open files up to date, until ctx ends.
func (fs *filesystem) watch(ctx context.Context) {
	for wait.For(ctx, watchPause) {
		fs.growth.mu.Lock()
		files := slices.Collect(maps.Values(fs.growth.files))
		fs.growth.mu.Unlock()
		var round errgroup.Group
		round.SetLimit(watchers)
		for _, f := range files {
			if f.seen.Swap(true) && wait.For(ctx, watchSpacing) { // most files are closed before their second round
				round.Go(func() error { return fs.refresh(ctx, f.handle) })
			}
		}
		_ = round.Wait() // the next round tries again
	}
}

func (fs *filesystem) refresh(ctx context.Context, handle *client.Handle) error {
	ctx, cancel := context.WithTimeout(ctx, watchPatience)
	defer cancel()
	known := handle.LastAttr().Version
	attr, err := handle.Attr(ctx)
	if err != nil {
		fs.doubtPages(ctx, handle, err)
		return err
	}
	if attr.Version != known {
		fs.follow(attr.Inode)
	}
	if err := fs.dropPages(ctx, attr.Inode, doubtfulPages); err != nil {
		return err
	}
	return fs.readySize(ctx, attr)
}
