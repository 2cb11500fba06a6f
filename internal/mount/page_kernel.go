package mount

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/client/cache"
	"github.com/paddockfs/paddock/internal/mount/proc"
	"github.com/paddockfs/paddock/internal/mount/vfs"
)

// spliceSlack is vfs.Table's slack where only maps and splices use pages. Where read(2) does too, it is longer.
const spliceSlack = 100 * time.Millisecond

// keepingVisit marks a visitor's open that is to leave the file's pages as they are. It means nothing else to a reader.
const keepingVisit = unix.O_APPEND

// kernel implements vfs.Kernel, but for page_evictions.go. Whatever may wait for one of our own answers is done by a visitor.
type kernel struct{ *filesystem }

// holder implements vfs.Client.
type holder struct{ *client.Client }

func (fs *filesystem) newInodes() *vfs.Table {
	slack := spliceSlack
	if !fs.mapsDirectFiles {
		slack = cache.Slack
	}
	inodes := vfs.NewTable(newEvicter(fs), holder{fs.client}, slack)
	fs.client.OnDelegationRecall(func(inode paddock.Inode, _ bool) { inodes.Recall(inode) })
	return inodes
}

func (h holder) Size(inode paddock.Inode) (uint64, bool) {
	attr, open := h.OpenAttr(inode)
	return attr.Size, open
}

func (k kernel) Expire(inode paddock.Inode) { k.device.ForgetAttributes(uint64(inode)) }

func (k kernel) Raise(inode paddock.Inode, size uint64, maySleep bool) bool {
	if k.ignoresRaises.Load() {
		return false
	}
	err := k.device.RaiseSize(uint64(inode), size, maySleep)
	if err != nil {
		k.log.Warn("a file's size could not be raised by a notice", "inode", inode, "error", err)
	}
	return err == nil
}

// Offer repeats the kernel's mtime, since a new one may have it drop every page.
func (k kernel) Offer(inode paddock.Inode, size uint64) uint64 {
	var held atomic.Pointer[unix.Statx_t]
	v := k.unchanged(inode)
	onTheWay := v.attr
	v.attr = func() (api.Attr, error) {
		before := held.Load()
		if before == nil {
			return onTheWay()
		}
		attr, err := k.latestAttr(inode)
		attr.Size, attr.Mtime = size, joinTime(uint64(before.Mtime.Sec), before.Mtime.Nsec)
		return attr, err
	}
	has, err := k.peek(inode, v, func(fd int) {
		if before := heldAttr(fd); before.Size != size {
			held.Store(before)
			_ = unix.Statx(fd, "", unix.AT_EMPTY_PATH|unix.AT_STATX_FORCE_SYNC, unix.STATX_BASIC_STATS, new(unix.Statx_t))
		}
	})
	if err != nil {
		return size // there is no way to look, and the next reply will offer it
	}
	return has
}

func (k kernel) Invalidate(inode paddock.Inode) {
	err := k.reopen(inode, 0, func(int) {})
	if _, open := k.client.OpenAttr(inode); err != nil && open {
		k.log.Warn("a file could not be opened through the mount point", "inode", inode, "error", err)
		k.Sweep(inode, 0, math.MaxInt64)
	}
}

func (k kernel) Sweep(inode paddock.Inode, offset, end uint64) {
	if k.device.DropPages(uint64(inode), offset, end); k.device.Severed() {
		_ = k.dropLastPages() // the notice may not have been heard, and a recall must not end before the pages have gone
	}
}

func (k kernel) WriteBack(inode paddock.Inode) {
	// The caller goes by the pages, and not by errors.
	_ = k.reopen(inode, keepingVisit, func(fd int) { _ = unix.SyncFileRange(fd, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT) })
}

func (k kernel) AwaitWriteBacks(ctx context.Context, inode paddock.Inode) error {
	if k.device.AwaitWriteBacks(ctx, uint64(inode)); ctx.Err() != nil {
		return paddock.ErrUnavailable
	}
	return nil
}

// Missing knows of none where the visitor's own stat could wait for a page.
func (k kernel) Missing(inode paddock.Inode, pages []uint64) (missing []uint64) {
	if !k.mapsDirectFiles {
		return nil
	}
	_ = k.reopen(inode, keepingVisit, func(fd int) {
		var found unix.Cachestat_t
		for _, index := range pages {
			if unix.Cachestat(uint(fd), &unix.CachestatRange{Off: index * uint64(unix.Getpagesize()), Len: 1}, &found, 0) == nil && found.Cache == 0 {
				missing = append(missing, index)
			}
		}
	})
	return missing
}

func (k kernel) IsLocked(inode paddock.Inode, offset uint64) bool {
	return k.device.HasLockedPage(uint64(inode), offset)
}

func (k kernel) ReadCache(inode paddock.Inode, offset uint64, into []byte) int {
	return k.device.ReadCache(uint64(inode), offset, into)
}

// Lock asks for a change of nothing, which the kernel sends under the lock.
func (k kernel) Lock(inode paddock.Inode, locked func()) (taken bool) {
	v := k.unchanged(inode)
	v.locked = locked
	return errLockTaken == k.approach(inode, v, func(fd int) (err error) {
		if fd < 0 {
			if fd, err = k.byName(unix.O_PATH); err != nil {
				return err
			}
			defer unix.Close(fd)
		}
		return unix.Fchownat(fd, "", -1, -1, unix.AT_EMPTY_PATH)
	})
}

func (k kernel) HasLeft(thread uint32, began time.Time) bool {
	return k.device.HasCalledSince(thread, began) || proc.Thread(thread).HasLeftChange()
}

func (k kernel) AnnounceMaps(has bool) { k.device.AnnounceMaps(k.number, has) }

func (kernel) MaySeek(thread uint32) bool { return proc.Thread(thread).MayBeIn(unix.SYS_LSEEK) }

func (kernel) HasEnded(thread uint32) bool {
	return thread == 0 || unix.Kill(int(thread), 0) == unix.ESRCH
}

// AwaitReaders goes by the scheduler. A thread that has a page in hand sleeps only for that page's lock, which a drop has let go of.
func (k kernel) AwaitReaders(ctx context.Context, inode paddock.Inode, threads []uint32) bool {
	var suspects []proc.Thread
	for _, id := range threads {
		suspects = append(suspects, proc.Thread(id))
	}
	if k.mapsDirectFiles { // where a splice need make no request
		suspects = k.withOtherHolders(inode, suspects)
	}
	_, err := proc.AwaitPageReaders(ctx, suspects)
	return err == nil
}

// withOtherHolders adds the threads that may have a descriptor of the file: those of its openers, of the known readers, and of their descendants.
// If an opener has ended, its children are found among all the machine's.
func (k kernel) withOtherHolders(inode paddock.Inode, known []proc.Thread) []proc.Thread {
	roots := slices.Clone(known)
	for _, f := range k.files.all() {
		if !f.reads || f.Inode() != inode {
			continue
		}
		if f.opener.Leader() == 0 {
			return append(known, proc.PossibleReaders(proc.File{Device: k.number, Inode: uint64(inode)})...)
		}
		roots = append(roots, f.opener)
	}
	return proc.Families(roots)
}

// latestAttr needs no server if the file is open.
func (fs *filesystem) latestAttr(inode paddock.Inode) (api.Attr, error) {
	if attr, open := fs.client.OpenAttr(inode); open {
		return attr, nil
	}
	return fs.client.GetAttr(context.Background(), inode)
}

// unchanged is a visit whose attributes neither set the kernel's size nor drop its pages.
func (fs *filesystem) unchanged(inode paddock.Inode) *visit {
	return &visit{attr: func() (api.Attr, error) {
		attr, err := fs.latestAttr(inode)
		fs.tell(&attr)
		fs.device.ForgetAttributes(uint64(inode))
		return attr, err
	}}
}

// reopen has a visitor open the file, which drops its pages unless the flags have keepingVisit.
func (fs *filesystem) reopen(inode paddock.Inode, flags int, use func(fd int)) error {
	done := make(chan error, 2)
	go func() {
		done <- fs.visit(inode, fs.unchanged(inode), func(open route) error {
			fd, err := open(unix.O_RDONLY | flags)
			if err != nil {
				return err
			}
			use(fd)
			if fs.device.AlwaysFlushes() {
				done <- nil // the close takes the file's lock, whose holder may be waiting for us
			}
			return unix.Close(fd)
		})
	}()
	return <-done
}

// peek runs first with an O_PATH descriptor of the file, and returns the size that the kernel then holds.
func (fs *filesystem) peek(inode paddock.Inode, v *visit, first func(fd int)) (uint64, error) {
	var size atomic.Uint64
	err := fs.visit(inode, v, func(open route) error {
		fd, err := open(unix.O_PATH)
		if err != nil {
			return err
		}
		first(fd)
		size.Store(heldAttr(fd).Size)
		return unix.Close(fd)
	})
	return size.Load(), err
}

func heldAttr(fd int) *unix.Statx_t {
	held := new(unix.Statx_t)
	_ = unix.Statx(fd, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_BASIC_STATS, held) // it makes no request
	return held
}
