package mount

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/client/cache"
	"github.com/paddockfs/paddock/internal/mount/proc"
	"github.com/paddockfs/paddock/internal/wait"
)

// The kernel ignores attributes that others have overtaken, but not in the reply to a SETATTR or a LINK. It takes
// that size whenever the caller next gets a CPU, and discards the pages beyond it, stores and all.
//
// So such a reply has the newest size that has been told, unless it is a truncation's, and no greater one is told until it has landed.
// Its caller holds the file's lock, so any later request that is made under that lock shows that it has. If none comes, a visitor makes one.
//
// A caller that the mount cannot see may be waiting for the size while it holds the lock. So for those the wait is short.

const (
	// maxChangeWaits bounds a stat's waits, each of which may end with another truncation.
	maxChangeWaits = 4
	// pagesPatience is how long a read of pages waits for a change to land. The change may be waiting for those pages.
	pagesPatience = 100 * time.Millisecond
)

// A change is the last such reply for a file, while it may not have landed.
type change struct {
	at       time.Time
	patience time.Duration
	size     uint64
	by       proc.Thread
}

// ceiling returns the greatest size that may be told. It does not last, since whoever holds the lock may be waiting for us.
func (c change) ceiling() uint64 {
	if time.Since(c.at) < c.patience {
		return c.size
	}
	return unpadded
}

// tellChanged is tell for the reply to a change. Only a truncation's may raise the size: Linux 7.3 takes that for an
// extension with zeros, and clears those bytes in a page that has been read meanwhile.
func (fs *filesystem) tellChanged(attr *api.Attr, by proc.Thread, truncates bool) {
	if attr.Mode&unix.S_IFMT != unix.S_IFREG {
		return
	}
	fs.growth.mu.Lock()
	defer fs.growth.mu.Unlock()
	told := fs.sizes.of(attr.Inode)
	if told.version > attr.Version && !truncates {
		attr.Size = max(attr.Size, told.newest)
	}
	if fs.holdBack(attr); !truncates && told.wasTold {
		attr.Size = min(attr.Size, told.most) // not newest, which the kernel may have passed by itself
	}
	fs.sizes.told(attr)
	fs.sizes.update(attr.Inode, 0, func(t *toldSize) { t.change = change{time.Now(), resizePatience, attr.Size, by} })
}

// raiseBeforeChange has a visitor do what the reply to a change must not.
func (fs *filesystem) raiseBeforeChange(inode paddock.Inode) {
	var reader *client.Handle
	fs.growth.update(inode, func(f *paddedFile) { reader = f.handle })
	if reader != nil {
		fs.raiseSize(reader, unpadded)
	}
}

// raiseToReply follows tellChanged, whose size the kernel has been offered. But that offer may be on its way still, or have been ignored.
func (fs *filesystem) raiseToReply(reply *api.Attr, insist func(*client.Handle, proc.Thread, func(held uint64) bool) bool) {
	reader := fs.growth.reader(reply.Inode)
	if reader == nil || fs.sizes.of(reply.Inode).least >= reply.Size {
		return
	}
	size := reply.Size
	if insist(reader, 0, func(held uint64) bool { return held >= size }) {
		fs.sizes.raised(reply)
	}
}

// landed is for a request that is made under the file's lock.
func (s *sizes) landed(inode paddock.Inode) {
	if told := s.known(inode); told.change != (change{}) || told.allocation != (allocation{}) || told.floor < told.least {
		s.update(inode, 0, func(t *toldSize) { t.change, t.allocation, t.floor = change{}, allocation{}, t.least })
	}
}

func (s *sizes) changeOf(inode paddock.Inode) change { return s.known(inode).change }

// known, unlike of, does not start to remember a file as one that the kernel may hold as empty.
func (s *sizes) known(inode paddock.Inode) toldSize {
	s.mu.Lock()
	defer s.mu.Unlock()
	told, known := s.busy[inode]
	if !known {
		told, _ = s.idle.Peek(inode)
	}
	return told
}

// isBeyondChange reports whether the reply to a change could take back the attributes' size.
func (s *sizes) isBeyondChange(attr *api.Attr) bool {
	return attr.Size > s.changeOf(attr.Inode).ceiling()
}

// awaitChange returns once the last change has landed or has the attributes' size, or ctx ends.
func (fs *filesystem) awaitChange(ctx context.Context, attr *api.Attr) {
	if !fs.sizes.isBeyondChange(attr) {
		return
	}
	inode, known := attr.Inode, *attr
	taken := fs.sizes.lockers.DoChan(fmt.Sprint(inode), func() (any, error) {
		if fs.takeLockOf(inode, fs.latestOr(known), func(proc.Thread) {}) != nil {
			fs.sizes.landed(inode) // there is no way to tell
		}
		return nil, nil
	})
	for len(taken) == 0 && fs.sizes.isBeyondChange(attr) && wait.For(ctx, resizePause) {
		if last := fs.sizes.changeOf(inode); last.by.HasLeftChange() { // somebody else may keep the lock for long
			fs.sizes.update(inode, 0, func(t *toldSize) {
				if t.change == last {
					t.change = change{}
				}
			})
		}
	}
}

// spareLockHolder comes before a request waits for a size, which its caller may do under the file's lock: it does in the given calls.
func (fs *filesystem) spareLockHolder(r *request, attr *api.Attr, calls ...int) {
	if !fs.sizes.isBeyondChange(attr) {
		return
	}
	switch call, seen := r.thread().AwaitBlocked(); {
	case seen && slices.Contains(calls, call.Number):
		fs.sizes.landed(attr.Inode)
	case !seen:
		fs.sizes.update(attr.Inode, 0, func(t *toldSize) { t.change.patience = min(t.change.patience, cache.Slack) })
	}
}

// tellReady notes that a program is given the attributes as they are. It reports false if a change forbids that, unless it is to insist.
func (fs *filesystem) tellReady(attr *api.Attr, insist bool) bool {
	fs.growth.mu.Lock()
	defer fs.growth.mu.Unlock()
	if fs.sizes.isBeyondChange(attr) {
		if !insist {
			return false
		}
		fs.sizes.landed(attr.Inode) // or the next reply would take the size back
	}
	fs.sizes.told(attr)
	return true
}

// pageSize lowers a size to one that a reader of pages may be given. If a change holds it back, that is where
// padding starts, whatever the page has there: the kernel clears a page beyond its own size as it writes it back.
func (fs *filesystem) pageSize(attr api.Attr) uint64 {
	ctx, cancel := context.WithTimeout(context.Background(), pagesPatience)
	defer cancel()
	fs.awaitChange(ctx, &attr)
	fs.growth.update(attr.Inode, func(f *paddedFile) {
		if ceiling := fs.sizes.changeOf(attr.Inode).ceiling(); ceiling < attr.Size && endsWithinPage(ceiling) {
			f.cached = min(f.cached, ceiling)
		}
	})
	return min(attr.Size, fs.sizes.changeOf(attr.Inode).ceiling())
}
