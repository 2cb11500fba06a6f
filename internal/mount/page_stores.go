package mount

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock/internal/mount/proc"
	"github.com/paddockfs/paddock/internal/mount/vfs"
)

// mappersPatience bounds a look at a map's users. One that is in execve(2) may hold up /proc while it waits for the lock that a sync has.
const mappersPatience = time.Second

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
func (fs *filesystem) handBack(r *request, f *openFile, syncs bool) {
	if !fs.client.SharesMap(r.inode) {
		return
	}
	risky := make(chan bool, 1)
	go func() { risky <- fs.mayLoseRead(r, syncs) }()
	select {
	case is := <-risky:
		if !is {
			ctx, giveUp := context.WithCancel(r.ctx)
			defer giveUp()
			if !syncs && f.HasStalledStores() {
				giveUp() // the release follows those stores by itself
			}
			f.record.HandBack(ctx, syncs)
			fs.client.AwaitRelease(ctx, r.inode)
		}
	case <-time.After(mappersPatience):
	}
}

// mayLoseRead reports whether a read that cannot be seen may be landing in a map of the file. To drop the pages would lose it.
// Threads that fill one map sync it beside each other's reads, so a sync must be by its only user.
func (fs *filesystem) mayLoseRead(r *request, syncs bool) bool {
	for key := range fs.mappers.Range {
		process := key.(proc.Thread)
		if process.Leader() == 0 {
			continue
		}
		if !fs.threads.MayTrace(process) {
			return true
		}
		if _, has := proc.MapsOf(process, proc.File{Device: fs.number, Inode: uint64(r.inode)}); has == proc.No {
			continue
		}
		if alone := process == r.thread() && process.IsOnlyThread(); process.HasRings() != proc.No || !alone && (syncs || new(fs.readerOf(process)).Look().Any()) {
			return true
		}
	}
	return !fs.threads.MayTrace(r.thread())
}

// takeAllStores is takeStores for a mount that is ending, which makes the kernel discard its dirty pages.
// No page is loaded from now on, so a store either is taken here or raises SIGBUS.
func (fs *filesystem) takeAllStores() error {
	fs.ending.Store(true)
	ctx, cancel := context.WithTimeout(context.Background(), fs.client.Patience())
	defer cancel()
	err := fs.forEachWritten(func(file *vfs.File) error {
		if _, paged := file.IsRead(); paged {
			defer fs.inodes.Recall(file.Inode())
		}
		return file.Drop(ctx)
	})
	if err != nil {
		return fmt.Errorf("stores to memory maps that were not synced may be lost: %w", err)
	}
	return nil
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
