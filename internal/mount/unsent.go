package mount

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/wait"
)

// Before a sync, a close or a direct read, the kernel writes back the pages that are dirty. But a fault makes a page writable
// before it marks it dirty, and another thread can store to it in between and make such a call. So the mount looks at the
// pages itself, and has those that hold stores written back. It must not drop them: a direct read may be filling them.

const (
	// keepingVisit marks a visitor's open that is to leave the file's pages as they are. It means nothing else to a reader.
	keepingVisit = unix.O_APPEND
	// A page that differs is waited for at growing intervals, of some seconds in all, to become dirty.
	firstDirtyPause = 50 * time.Microsecond
	lastDirtyPause  = 2 * time.Second
)

// takeUnsentOfAllFiles is takeUnsent for the whole mount.
func (fs *filesystem) takeUnsentOfAllFiles(watch *signalWatch) error {
	var handles []*client.Handle
	fs.growth.mu.Lock()
	for _, f := range fs.growth.files {
		if f.storable {
			handles = append(handles, f.handle)
		}
	}
	fs.growth.mu.Unlock()
	stores := make([]*client.UnsentStores, len(handles))
	var all errgroup.Group
	all.SetLimit(watchers)
	watch.uncounted(func() {
		for i, handle := range handles {
			all.Go(func() error {
				stores[i] = fs.findUnsent(handle)
				return nil
			})
		}
		_ = all.Wait()
	})
	for i, handle := range handles {
		all.Go(func() error { return fs.awaitUnsent(watch, handle, stores[i]) })
	}
	return all.Wait()
}

// takeAllUnsent is takeUnsent for the whole file.
func (fs *filesystem) takeAllUnsent(watch *signalWatch, handle *client.Handle) error {
	var stores *client.UnsentStores
	watch.uncounted(func() { stores = fs.findUnsent(handle) })
	return fs.awaitUnsent(watch, handle, stores)
}

// findUnsent compares all the file's pages once, and returns nil if none differs. That can be slow, but waits for no server.
func (fs *filesystem) findUnsent(handle *client.Handle) *client.UnsentStores {
	stores := handle.UnsentStores(0, math.MaxInt64)
	if stores == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), fs.client.Patience())
	defer cancel()
	if _, length, err := stores.Narrow(fs.cacheReader(ctx, handle)); err == nil && length == 0 {
		return nil
	}
	return stores // after an error, all are still under suspicion
}

func (fs *filesystem) cacheReader(ctx context.Context, handle *client.Handle) func(offset uint64, into []byte) (int, error) {
	return func(offset uint64, into []byte) (int, error) {
		return fs.device.ReadCache(ctx, uint64(handle.Inode()), offset, into)
	}
}

// takeUnsent returns once all that has been stored to the range is in the draft. It fails only if ctx ends, or after the patience.
func (fs *filesystem) takeUnsent(ctx context.Context, handle *client.Handle, offset, end uint64) error {
	return fs.awaitUnsent(ctx, handle, handle.UnsentStores(offset, end))
}

func (fs *filesystem) awaitUnsent(ctx context.Context, handle *client.Handle, stores *client.UnsentStores) error {
	if stores == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, fs.client.Patience())
	defer cancel()
	readCache := fs.cacheReader(ctx, handle)
	for pause := time.Duration(0); ; pause = max(2*pause, firstDirtyPause) {
		offset, length, err := stores.Narrow(readCache)
		switch {
		case err != nil || length > 0 && !wait.For(ctx, pause):
			return paddock.ErrUnavailable
		case length == 0:
			return nil
		case pause > lastDirtyPause:
			fs.log.Warn("pages differ from what was read into them, and the kernel does not write them back", "inode", handle.Inode())
			stores.Excuse()
			return nil
		}
		select {
		case err := <-fs.writeBack(handle, offset, length):
			if err != nil {
				return nil // there is no way to the file
			}
		case <-ctx.Done():
			return paddock.ErrUnavailable
		}
	}
}

// writeBack has a visitor write back the dirty pages of the range.
func (fs *filesystem) writeBack(handle *client.Handle, offset, length uint64) <-chan error {
	return fs.visitKeeping(handle, fs.enterRoot, func(fd int) {
		// Its error may be that of an earlier write-back, so only the pages can say what is left to do.
		_ = unix.SyncFileRange(fd, int64(offset), int64(length), unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	})
}

// visitKeeping has a visitor open the file and leave its pages. The kernel would drop them
// if it were offered a new mtime, so it is offered the one that it holds. That needs the route by handle.
func (fs *filesystem) visitKeeping(handle *client.Handle, enterRoot func() (leave func(), err error), use func(fd int)) <-chan error {
	var mtime atomic.Int64
	attrs := func() (api.Attr, error) {
		attr, err := fs.latest(handle)()
		attr.Mtime = mtime.Load()
		return attr, err
	}
	done := make(chan error, 2)
	go func() {
		done <- fs.asVisitor(attrs, func() error {
			leave, err := enterRoot()
			if err != nil {
				return err
			}
			defer leave()
			file, err := openByHandle(handle.Inode(), unix.O_PATH)
			if err != nil {
				return err
			}
			defer unix.Close(file)
			var held unix.Statx_t
			if err := unix.Statx(file, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_MTIME, &held); err != nil {
				return err
			}
			mtime.Store(joinTime(uint64(held.Mtime.Sec), held.Mtime.Nsec))
			fd, err := openByHandle(handle.Inode(), unix.O_RDONLY|keepingVisit)
			if err != nil {
				return err
			}
			defer unix.Close(fd)
			use(fd)
			if fs.device.AlwaysFlushes() {
				done <- nil // the close takes the file's lock, whose holder may be waiting for us
			}
			return nil
		})
	}()
	return done
}
