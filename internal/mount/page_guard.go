package mount

import (
	"context"
	"sync"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// guardGrace is how long the mount may be silent before the guard drops any page. A mount that runs does that better, since it knows which are locked.
	guardGrace = 400 * time.Millisecond
	// renewPause is between two updates of the times of all files.
	renewPause = 500 * time.Millisecond
)

// guardedPages has the files that have pages, whose delegations the guard must know the ends of.
type guardedPages struct {
	mu    sync.Mutex
	files map[paddock.Inode]struct{}
	added wait.Bell
}

func (k kernel) NotePages(inode paddock.Inode, has bool) {
	g := &k.guarded
	g.mu.Lock()
	defer g.mu.Unlock()
	if !has {
		delete(g.files, inode)
		k.device.Guard.RemovePages(uint64(inode))
		return
	}
	if len(g.files) == 0 {
		k.showLife()
		g.added.Ring()
	}
	g.files[inode] = struct{}{}
	k.keepPages(inode)
}

// keepPages leaves the guard half of the delegation's time for its work.
func (fs *filesystem) keepPages(inode paddock.Inode) {
	fs.device.Guard.KeepPages(uint64(inode), time.Now().Add(max(fs.client.DelegationLasts(inode), 0)/2))
}

// showLife lets the guard kill the mount only once its lease has run out, when the fence takes its stores anyway.
func (fs *filesystem) showLife() {
	now := time.Now()
	fs.device.Guard.Spare(now.Add(guardGrace), now.Add(fs.client.LeaseLeft()))
}

// renewPages runs until ctx ends. It sleeps while no file has pages.
func (fs *filesystem) renewPages(ctx context.Context) {
	g := &fs.guarded
	for renewed := time.Now(); wait.For(ctx, guardGrace/4); {
		fs.showLife()
		g.mu.Lock()
		if time.Since(renewed) > renewPause {
			for inode := range g.files {
				fs.keepPages(inode)
			}
			renewed = time.Now()
		}
		idle := len(g.files) == 0
		if g.mu.Unlock(); idle {
			select {
			case <-g.added:
			case <-ctx.Done():
			}
		}
	}
}
