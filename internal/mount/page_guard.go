package mount

import (
	"context"
	"sync"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client/delegation"
	"github.com/paddockfs/paddock/internal/mount/guard"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// guardGrace is how long the mount may be silent before the guard drops any page. A mount that runs does that better, since it knows which are locked.
	guardGrace = 400 * time.Millisecond
	// renewPause is between two updates of the times of all files.
	renewPause = 500 * time.Millisecond
	// dirtyPageCost is allowed for failing the write-back of one page after a kill. A busy machine takes about 20 µs.
	dirtyPageCost = 50 * time.Microsecond
)

// guardedPages has the files that have pages, whose delegations the guard must know the ends of.
type guardedPages struct {
	mu    sync.Mutex
	files map[paddock.Inode]guard.Pages
	added wait.Bell
}

func (k kernel) NotePages(inode paddock.Inode, has, storable bool) {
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
	if g.files[inode] = guard.Harmless; storable && k.mapsDirectFiles { // before Linux 6.6 a splice first asks for the attributes that a notice has voided
		g.files[inode] = guard.Exposed
	}
	k.keepPages(inode)
}

// keepPages leaves the guard half of the delegation's time for its work. It needs guarded.mu.
func (fs *filesystem) keepPages(inode paddock.Inode) {
	pages := fs.guarded.files[inode]
	if pages == guard.Exposed && fs.client.Delegation(inode) == delegation.Exclusive {
		pages = guard.Exclusive
	}
	fs.device.Guard.KeepPages(uint64(inode), pages, time.Now().Add(max(fs.client.DelegationLasts(inode), 0)/2))
}

// showLife lets the guard kill the mount only once the rest of the lease is needed to drop its pages. That is a tenth at least.
func (fs *filesystem) showLife() {
	now := time.Now()
	left, length := fs.client.LeaseLeft()
	needed := max(length/10, time.Duration(fs.inodes.StorablePages())*dirtyPageCost)
	fs.device.Guard.Spare(now.Add(guardGrace), now.Add(left-needed))
}

// renewPages runs until ctx ends. It sleeps while no file has pages.
func (fs *filesystem) renewPages(ctx context.Context) {
	for ctx.Err() == nil {
		// A pass over thousands of files can take seconds, and the guard must not take the mount for stopped meanwhile.
		busy, rest := context.WithCancel(ctx)
		go func() {
			for fs.showLife(); wait.For(busy, guardGrace/4); {
				fs.showLife()
			}
		}()
		// Even showLife can wait for seconds, for locks that thousands of write-backs want. The beat takes none.
		go func() {
			for wait.For(busy, guardGrace/4) {
				fs.device.Guard.Beat()
			}
		}()
		for wait.For(ctx, renewPause) && fs.keepAllPages() {
		}
		rest()
		select {
		case <-fs.guarded.added:
		case <-ctx.Done():
		}
	}
}

func (fs *filesystem) keepAllPages() (hasAny bool) {
	g := &fs.guarded
	g.mu.Lock()
	defer g.mu.Unlock()
	for inode := range g.files {
		fs.keepPages(inode)
	}
	return len(g.files) > 0
}
