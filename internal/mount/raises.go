package mount

import (
	"context"
	"sync"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/cache"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// The thread that gets a reply with a new size sets the kernel's size, and later clears all pages beyond that size.
// In between it may wait for a CPU, or for a page that we are reading. If the size has risen again by then, it puts
// zeros within the file, which a map writes back, and discards stores. The reply to a SETATTR or a LINK is worse:
// the kernel takes its size however late that is, where it would ignore any other.
//
// So the size of a file that is open for reading is raised one step at a time, and by those whose end can be seen:
// by visitors, and by requests that hold the file's lock. Others get the greatest size that has been offered so far.

// A recipient is the kind of request that attributes are told to.
type recipient int

const (
	toProgram    recipient = iota
	toVisitor              // see visitors.landed
	toLockHolder           // between the two calls of changing
)

// raises is guarded by growth.mu.
type raises struct {
	// underWay counts the replies that may yet clear pages, or whose cleared page a read may still have in hand.
	underWay int
	// lingeredAt is the latest size for which linger was called.
	lingeredAt uint64
	// reads has the reads of pages that have begun since linger last looked.
	reads *sync.WaitGroup
	// confirming says that confirmChange is running.
	confirming bool
}

// ceiling returns the greatest size that a request may be told now, padding aside. The caller holds growth.mu.
func (fs *filesystem) ceiling(f *paddedFile, to recipient) uint64 {
	told := fs.sizes.of(f.handle.Inode())
	if to == toProgram || f.underWay > 0 || to == toVisitor && told.changing() {
		return told.offered
	}
	return unpadded
}

// mayRaise lowers the size to one that a visitor may offer now, padding aside.
func (fs *filesystem) mayRaise(inode paddock.Inode, size uint64) uint64 {
	fs.growth.update(inode, func(f *paddedFile) { size = min(size, fs.ceiling(f, toVisitor)) })
	return size
}

// noteRaise is for a reply that may raise the kernel's size. It returns what a visitor must call once the kernel has dealt with the reply.
// The caller holds growth.mu.
func (fs *filesystem) noteRaise(f *paddedFile, attr *api.Attr, to recipient) (landed func()) {
	size, before := attr.Size, f.handle.Pages()
	if to != toVisitor {
		if before.Loaded > 0 {
			fs.linger(f, size, true)
		}
		return nil
	}
	f.underWay++
	return func() {
		fs.growth.mu.Lock()
		defer fs.growth.mu.Unlock()
		if f.underWay--; endsWithinPage(size) && f.handle.Pages().Loaded > before.Dropped {
			fs.linger(f, size, false)
		}
	}
}

// linger keeps the size from rising any further for cache.Slack. If the raise may be asleep on a page, the time that reads take does not count.
func (fs *filesystem) linger(f *paddedFile, size uint64, mayBeAsleep bool) {
	if f.lingeredAt == size {
		return
	}
	f.lingeredAt = size
	f.underWay++
	go func() {
		time.Sleep(cache.Slack / 2)
		if mayBeAsleep {
			fs.growth.mu.Lock()
			reads := f.reads
			f.reads = new(sync.WaitGroup)
			fs.growth.mu.Unlock()
			reads.Wait()
		}
		time.Sleep(cache.Slack / 2)
		fs.growth.mu.Lock()
		defer fs.growth.mu.Unlock()
		f.underWay--
	}()
}

// readingPages notes a read of pages. Call the result as it is answered.
func (fs *filesystem) readingPages(inode paddock.Inode) (answered func()) {
	answered = func() {}
	fs.growth.update(inode, func(f *paddedFile) {
		f.reads.Add(1)
		answered = f.reads.Done
	})
	return answered
}

// changing must come before the attributes for a SETATTR or a LINK are fetched. Call the result once they have been told.
func (fs *filesystem) changing(inode paddock.Inode) (answered func()) {
	fs.sizes.update(inode, 0, func(t *toldSize) { t.changes++ })
	return func() {
		fs.sizes.update(inode, 0, func(t *toldSize) { t.changes, t.changedAt = t.changes-1, time.Now() })
		fs.confirmChange(inode)
	}
}

// confirmChange has a visitor take the lock of a file that is open for reading, which shows that the kernel has dealt with the last change.
func (fs *filesystem) confirmChange(inode paddock.Inode) {
	fs.growth.update(inode, func(f *paddedFile) {
		if f.confirming || fs.sizes.of(inode).changedAt.IsZero() {
			return
		}
		f.confirming = true
		go func() {
			fs.outlastChange(f.handle)
			fs.growth.mu.Lock()
			f.confirming = false
			fs.growth.mu.Unlock()
			fs.confirmChange(inode) // there may have been another
		}()
	})
}

func (fs *filesystem) outlastChange(handle *client.Handle) {
	at := fs.sizes.of(handle.Inode()).changedAt
	if time.Since(at) < visitorPatience {
		_ = fs.takeLock(handle, func(proc.Thread) {}) // with no way to the file, no visitor raises its size either
	}
	fs.sizes.update(handle.Inode(), 0, func(t *toldSize) {
		if t.changedAt == at {
			t.changedAt = time.Time{}
		}
	})
}

// awaitChange is for a reader's open that has to raise the size, which the reply to a change could take back.
func (fs *filesystem) awaitChange(ctx context.Context, handle *client.Handle) {
	if told := fs.sizes.of(handle.Inode()); !told.changing() || told.least >= handle.LastAttr().Size {
		return
	}
	outlasted := make(chan struct{})
	go func() {
		defer close(outlasted)
		fs.outlastChange(handle)
	}()
	select {
	case <-outlasted:
	case <-ctx.Done():
	case <-time.After(visitorPatience):
	}
}
