package vfs

import (
	"context"
	"time"
)

// The kernel's own reclaiming spares a page that a read holds, which a drop does not (pinned.go).
// So a recall has the pages reclaimed first. Where a program may read directly into its map, it goes on until they have gone.

const (
	// readPatience is how long a recall waits for such a read. The file's next sync then fails.
	readPatience = 10 * time.Second
	// maxIdleEvictions is how many in a row may leave only pages that no read holds, as they do those that two processes have mapped.
	maxIdleEvictions = 10
)

// An Eviction is the outcome of Kernel.Evict.
type Eviction struct {
	Needed bool // some program may read directly into a map of the file
	Gone   []uint64
}

// evictions is what one recall knows of its own.
type evictions struct {
	began    time.Time
	idle     int
	underWay bool
}

// evict reports whether what is left of the pages may be dropped. If not, loads must be served, since a read may hold some pages and wait for more.
func (f *File) evict(ctx context.Context, es *evictions) (done bool) {
	defer func() { f.evicting = f.evicting && !done }()
	if !f.storable || f.isLost() {
		return true
	}
	if es.began.IsZero() {
		es.began = time.Now()
	}
	if !f.evicting {
		f.checkPinned(everyPage)
		f.evicting = true
	}
	if !es.underWay {
		sending := false
		if f.unlocked(func() { sending = f.table.kernel.IsBeingSentTo(f.inode) }); sending {
			if es.idle, done = 0, time.Since(es.began) > readPatience; done {
				f.table.client.LosePage(f.inode)
			}
			return done
		}
		f.unpinIfIdle()
		alone := false
		f.unlocked(func() { alone = f.table.kernel.ReadsAlone(f.inode) })
		f.readsAlone = alone
		f.beginEviction(ctx, es)
	}
	if f.awaitFor(ctx, stuckFor, func() bool { return !es.underWay }) {
		if f.unpinIfIdle(); len(f.pinned) > 0 {
			es.idle = 0
		} else if !f.hasPages() || es.idle >= maxIdleEvictions {
			return true
		}
	}
	return time.Since(es.began) > readPatience
}

func (f *File) beginEviction(ctx context.Context, es *evictions) {
	var e Eviction
	k, asked, indices := f.table.kernel, f.serial, f.pagesIn(everyPage)
	es.underWay = true
	f.spawn(func() {
		if e = k.Evict(f.inode, indices); e.Needed {
			_ = k.AwaitWriteBacks(ctx, f.inode) // fails only once the recall is over
		}
	}, func() {
		f.forgetGone(e.Gone, asked)
		if es.underWay, es.idle = false, es.idle+1; !e.Needed {
			es.idle = maxIdleEvictions
		}
	})
}
