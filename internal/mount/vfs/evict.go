package vfs

import (
	"context"
	"time"
)

// A drop takes a page out of the file even while a disk is reading into it, and those bytes are then lost. The kernel's
// own reclaiming spares such a page. So where a program may read directly into its map, a recall has the pages reclaimed instead.

const (
	// readPatience is how long a recall waits for such a read. The file's next sync then fails.
	readPatience = 10 * time.Second
	// maxIdleEvictions is how many in a row may leave pages with no read in sight, as they do those that two processes have mapped.
	maxIdleEvictions = 10
)

// An Eviction is the outcome of Kernel.Evict.
type Eviction struct {
	Needed  bool // some program may read directly into a map of the file
	Gone    []uint64
	Reading bool // one is seen to
}

// evictions is what one recall knows of its own.
type evictions struct {
	began     time.Time
	idle      int
	underWay  bool
	sawReader bool
}

// evict reports whether what is left of the pages may be dropped. If not, loads must be served, since a read may hold some pages and wait for more.
func (f *File) evict(ctx context.Context, es *evictions) bool {
	if !f.storable || f.isLost() {
		return true
	}
	if es.began.IsZero() {
		es.began = time.Now()
	}
	if !es.underWay {
		f.beginEviction(es)
	}
	ended := f.awaitFor(ctx, stuckFor, func() bool { return !es.underWay })
	if ended && (!f.hasPages() || es.idle >= maxIdleEvictions) {
		return true
	}
	late := time.Since(es.began) > readPatience
	if late && es.sawReader {
		f.unlocked(func() { f.table.client.LoseRead(f.inode) })
	}
	return late
}

// tellingOfLostReads wraps a drop that cannot wait for a read, as for a write or in an outage. It does not need mu.
func (f *File) tellingOfLostReads(drop func()) func() {
	return func() {
		tell := func() {
			if f.table.kernel.IsReadInto(f.inode) {
				f.table.client.LoseRead(f.inode)
			}
		}
		tell()
		drop()
		tell() // of one that began meanwhile
	}
}

func (f *File) beginEviction(es *evictions) {
	var e Eviction
	asked, indices := f.serial, f.pagesIn(everyPage)
	es.underWay = true
	f.spawn(func() { e = f.table.kernel.Evict(f.inode, indices) }, func() {
		f.forgetGone(e.Gone, asked)
		switch es.underWay = false; {
		case !e.Needed:
			es.idle = maxIdleEvictions
		case e.Reading:
			es.idle, es.sawReader = 0, true
		default:
			es.idle++
		}
	})
}
