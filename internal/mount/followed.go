package mount

import (
	"context"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/wait"
)

// Maps and splices use the kernel's pages without asking, and asynchronous reads stop at its size. To keep those as fresh
// as a read takes twenty calls a second for each file, which is too many for all that are open (see watch).
// So that is spent on the few that have last had pages loaded, or been found to have changed lately.

const (
	followPause = 50 * time.Millisecond
	maxFollowed = 32
	// lately is how long after its last change a file is followed, if it has had no pages.
	lately = time.Minute
)

type followedFile struct {
	handle *client.Handle
	since  time.Time
	busy   atomic.Bool
}

func newFollowed() *lru.Cache[paddock.Inode, *followedFile] {
	files, _ := lru.New[paddock.Inode, *followedFile](maxFollowed) // fails only for a size below 1
	return files
}

func (fs *filesystem) isWorthFollowing(handle *client.Handle) bool {
	return handle.Pages().Loaded > 0 || fs.client.Age(handle.LastAttr().Mtime) < lately
}

// follow does nothing unless the file is open for reading, and worth it.
func (fs *filesystem) follow(inode paddock.Inode) {
	fs.growth.update(inode, func(f *paddedFile) {
		if _, already := fs.followed.Get(inode); !already && fs.isWorthFollowing(f.handle) {
			fs.followed.Add(inode, &followedFile{handle: f.handle, since: time.Now()})
		}
	})
}

// watchFollowed runs until ctx ends.
func (fs *filesystem) watchFollowed(ctx context.Context) {
	for wait.For(ctx, followPause) {
		for _, f := range fs.followed.Values() {
			switch {
			case !fs.isWorthFollowing(f.handle):
				fs.followed.Remove(f.handle.Inode())
			case time.Since(f.since) > followPause/2 && !f.busy.Swap(true): // many files are closed at once
				go fs.catchUpWith(ctx, f)
			}
		}
	}
}

func (fs *filesystem) catchUpWith(ctx context.Context, f *followedFile) {
	defer f.busy.Store(false)
	ctx, cancel := context.WithTimeout(ctx, watchPatience)
	defer cancel()
	if attr, err := fs.client.GetAttr(ctx, f.handle.Inode()); err == nil {
		_ = fs.readySize(ctx, attr) // the next round tries again
	}
}
