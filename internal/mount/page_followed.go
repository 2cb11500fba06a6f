package mount

import (
	"context"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/mount/vfs"
	"github.com/paddockfs/paddock/internal/wait"
)

// Splices, faults and asynchronous reads stop at the kernel's size without asking. A reader that has no pages holds no delegation,
// so that it never delays a writer, and the mount looks at its file instead: at each in turn, and often at the few that are likeliest to grow.

const (
	followPause = 50 * time.Millisecond
	maxFollowed = 32
	// lately is how long after its last change a file is followed, if it has had no pages.
	lately = time.Minute
	// watchPause is the time between two rounds of the open files, and watchSpacing that between two files, which bounds the load on the servers.
	watchPause, watchSpacing = 400 * time.Millisecond, 2 * time.Millisecond
	// watchPatience is how long one file may hold up the next round.
	watchPatience = 2 * time.Second
	// parallelFiles is how many are seen to at once.
	parallelFiles = 64
)

type followedFile struct {
	inode paddock.Inode
	since time.Time
	busy  atomic.Bool
}

type followed struct {
	*lru.Cache[paddock.Inode, *followedFile]
	added wait.Bell
}

func newFollowed() followed {
	files, _ := lru.New[paddock.Inode, *followedFile](maxFollowed) // fails only for a size below 1
	return followed{files, wait.NewBell()}
}

func (fs *filesystem) isWorthFollowing(file *vfs.File) bool {
	read, paged := file.IsRead()
	attr, _ := fs.client.OpenAttr(file.Inode())
	return read && (paged || fs.client.Age(attr.Mtime) < lately)
}

func (fs *filesystem) follow(file *vfs.File) {
	if !fs.isWorthFollowing(file) {
		fs.followed.Remove(file.Inode())
	} else if _, already := fs.followed.Get(file.Inode()); !already {
		fs.followed.Add(file.Inode(), &followedFile{inode: file.Inode(), since: time.Now()})
		fs.followed.added.Ring()
	}
}

// watchFollowed runs until ctx ends. It sleeps while no file is followed.
func (fs *filesystem) watchFollowed(ctx context.Context) {
	for (fs.followed.Len() > 0 || fs.followed.added.Await(ctx)) && wait.Tick(ctx, followPause) {
		for _, f := range fs.followed.Values() {
			if time.Since(f.since) < followPause/2 || f.busy.Swap(true) { // many files are closed at once
				continue
			}
			go func() {
				defer f.busy.Store(false)
				file := fs.inodes.Use(f.inode)
				defer file.Done()
				fs.refresh(ctx, file)
			}()
		}
	}
}

// watch runs until ctx ends.
func (fs *filesystem) watch(ctx context.Context) {
	var seen map[paddock.Inode]bool
	for wait.For(ctx, watchPause) {
		before := seen
		seen = map[paddock.Inode]bool{}
		var round errgroup.Group
		round.SetLimit(parallelFiles)
		for _, file := range fs.inodes.UseAll() {
			seen[file.Inode()] = true
			file.Rest()
			if !before[file.Inode()] || !file.MayLag() || !wait.For(ctx, watchSpacing) { // most files are closed before their second round
				file.Done()
				continue
			}
			round.Go(func() error {
				defer file.Done()
				fs.refresh(ctx, file)
				return nil
			})
		}
		_ = round.Wait()
	}
}

// catchUpWith comes before pages of the file are loaded. If it has changed, they may tell a program that another file has grown.
// A fault beyond the kernel's size of that one would give SIGBUS, and make no request.
func (fs *filesystem) catchUpWith(ctx context.Context, f *openFile) {
	version := f.LastAttr().Version
	if f.caughtUp.Load() == version {
		return
	}
	var round errgroup.Group
	for _, other := range fs.followed.Keys() {
		round.Go(func() error {
			file := fs.inodes.Use(other)
			defer file.Done()
			if _, paged := file.IsRead(); paged && other != f.Inode() {
				fs.refresh(ctx, file)
			}
			return nil
		})
	}
	_ = round.Wait()
	f.caughtUp.Store(version)
}

// refresh leaves a failure to the next round.
func (fs *filesystem) refresh(ctx context.Context, file *vfs.File) {
	ctx, cancel := context.WithTimeout(ctx, watchPatience)
	defer cancel()
	known, _ := fs.client.OpenAttr(file.Inode())
	changed := false
	if file.MayLag() {
		attr, err := fs.client.GetAttr(ctx, file.Inode())
		if err != nil {
			return
		}
		changed = attr.Version != known.Version
		_ = file.Extend(ctx)
	}
	if changed || !fs.isWorthFollowing(file) {
		fs.follow(file)
	}
}
