package mount

import (
	"cmp"
	"context"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock/internal/mount/vfs"
)

// lastStoresPatience is how long a mount that is stopping waits for the pages of memory maps.
const lastStoresPatience = 5 * time.Second

// takeStores has the kernel hand over what has been stored to the file's memory maps.
func (fs *filesystem) takeStores(r *request) error {
	if !fs.client.Writes(r.inode) {
		return nil
	}
	file := fs.inodes.Use(r.inode)
	defer file.Done()
	return file.Drop(r.ctx)
}

// handBack comes before a sync or an unlock. Once that has returned, this node's death fails no other user of a small map.
func (fs *filesystem) handBack(r *request, f *openFile, locked bool) {
	if fs.client.SharesMap(r.inode) {
		f.record.HandBack(r.ctx, locked)
		fs.client.AwaitRelease(r.ctx, r.inode)
	}
}

// takeAllStores is takeStores for a mount that is about to detach, which makes the kernel discard its dirty pages.
func (fs *filesystem) takeAllStores() {
	ctx, cancel := context.WithTimeout(context.Background(), lastStoresPatience)
	defer cancel()
	err := fs.forEachWritten(func(file *vfs.File) error {
		if _, paged := file.IsRead(); paged {
			defer fs.inodes.Recall(file.Inode())
		}
		return file.Drop(ctx)
	})
	if err != nil {
		fs.log.Warn("stopping before the kernel has written back every memory map, so stores that were not synced may be lost")
	}
}

// takeUnmarkedStores follows a write-back of the whole mount.
func (fs *filesystem) takeUnmarkedStores(ctx context.Context) error {
	return fs.forEachWritten(func(file *vfs.File) error { return file.TakeStores(ctx, 0, math.MaxInt64) })
}

// awaitStores is for what may be a syncfs(2), on a kernel that has begun its write-backs and waits for none.
func (fs *filesystem) awaitStores() error {
	ctx, cancel := context.WithTimeout(context.Background(), fs.client.Patience())
	defer cancel()
	return cmp.Or(fs.takeUnmarkedStores(ctx), fs.forEachWritten(func(file *vfs.File) error {
		return kernel{fs}.AwaitWriteBacks(ctx, file.Inode())
	}), fs.client.SyncUnasked(ctx))
}

func (fs *filesystem) forEachWritten(do func(*vfs.File) error) error {
	var all errgroup.Group
	all.SetLimit(parallelFiles)
	for _, file := range fs.inodes.UseAll() {
		all.Go(func() error {
			defer file.Done()
			if !fs.client.Writes(file.Inode()) {
				return nil
			}
			return do(file)
		})
	}
	return all.Wait()
}
