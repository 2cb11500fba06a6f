package mount

import (
	"context"
	"errors"
	"math"
	"os"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/net/witness"
)

// A mount that gets no answer about a file cannot tell whether its pages are stale, and a splice would go on sending them.
// So it sheds those that no map is using, and the splice then waits as a read does. To drop the
// others too would kill every program that runs from the mount with SIGBUS, if the outage outlasted the patience.

// unconfirmedFor is how long a file's pages are kept without an answer, and the pause before those that were in use are tried again.
const unconfirmedFor = 4 * time.Second

// doubtPages follows a look at the file that has failed.
func (fs *filesystem) doubtPages(ctx context.Context, handle *client.Handle, cause error) {
	if errors.Is(cause, witness.ErrWentBack) { // no answer will ever come
		_ = fs.dropPages(ctx, handle.Inode(), allPages) // the next round tries again
		return
	}
	if pages := handle.Pages(); time.Since(handle.CheckedAt()) < unconfirmedFor || pages.Loaded == pages.Dropped {
		return
	}
	fs.growth.update(handle.Inode(), func(f *paddedFile) {
		if f.shedding.Swap(true) {
			return
		}
		go func() {
			defer f.shedding.Store(false)
			<-fs.visitKeeping(handle, fs.enterRootUnasked, shedCleanPages)
			time.Sleep(unconfirmedFor)
		}()
	})
}

// shedCleanPages passes over the dirty ones, which the advice would write back. Their stores are safe
// in the kernel, but would be dropped from the draft if the outage outlasted the patience.
func shedCleanPages(fd int) {
	count := func(offset, length uint64) (pages unix.Cachestat_t) {
		if unix.Cachestat(uint(fd), &unix.CachestatRange{Off: offset, Len: length}, &pages, 0) != nil {
			return unix.Cachestat_t{Cache: 1} // before Linux 6.5: better a false error than old bytes
		}
		return pages
	}
	cleanRanges(0, 1<<63, count, func(offset, length uint64) {
		_ = unix.Fadvise(fd, int64(offset), int64(min(length, math.MaxInt64)), unix.FADV_DONTNEED)
	})
}

// cleanRanges halves a range, whose length is a power of two, and uses each part that has pages and no dirty one.
func cleanRanges(offset, length uint64, count func(offset, length uint64) unix.Cachestat_t, use func(offset, length uint64)) {
	switch pages := count(offset, length); {
	case pages.Dirty >= pages.Cache:
	case pages.Dirty == 0:
		use(offset, length)
	case length > uint64(os.Getpagesize()):
		cleanRanges(offset, length/2, count, use)
		cleanRanges(offset+length/2, length/2, count, use)
	}
}

// enterRootUnasked is enterRoot without the servers. The kernel's check of the root is answered with what it holds already.
func (fs *filesystem) enterRootUnasked() (leave func(), err error) {
	var held unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, fs.mountpoint, unix.AT_STATX_DONT_SYNC, unix.STATX_BASIC_STATS, &held); err != nil {
		return nil, err
	}
	if unix.Mkdev(held.Dev_major, held.Dev_minor) != fs.number {
		return nil, unix.EXDEV
	}
	when := func(t unix.StatxTimestamp) int64 { return joinTime(uint64(t.Sec), t.Nsec) }
	var root fuse.Attr
	fillAttr(&root, &api.Attr{Inode: paddock.Root, Mode: uint32(held.Mode), Links: held.Nlink, UID: held.Uid, GID: held.Gid,
		Size: held.Size, Atime: when(held.Atime), Mtime: when(held.Mtime), Ctime: when(held.Ctime)})
	self := uint32(unix.Gettid())
	fs.heldRoots.Store(self, root)
	defer fs.heldRoots.Delete(self)
	return fs.enterRoot()
}
