package mount

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/singleflight"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/mount/proc"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	sizesRemembered = 1 << 14
	// resizePause is the time between two looks at a kernel that is in the middle of a truncation.
	resizePause = 2 * time.Millisecond
	// resizePatience is how long the caller of a change that we have answered may take to get its CPU and finish.
	resizePatience = 10 * time.Second
	// maxPeeks bounds the looks at any other time.
	// Each write makes the kernel set aside what it is offered, and a stat must not wait for a writer to rest.
	maxPeeks = 8
	// Each look takes a thread. So files are spread over lanes, and a lane has only so many looks at a time.
	peekLanes, peeksPerLane = 64, 2
)

// sizes knows, for the files that are open or were lately in use, the least and the greatest size that the kernel may hold.
//
// During a truncation or an allocation, Linux 7.3 gives stat(2) the lesser of our answer and the size that
// it holds, which another node may have replaced long ago. Such a call may begin just after we have
// answered. So an answer that the kernel might lower waits until the kernel is seen to be up to date.
type sizes struct {
	mu sync.Mutex
	// busy has the files that are open or being resized. Their reads depend on it, so none may be forgotten.
	busy map[paddock.Inode]toldSize
	idle *simplelru.LRU[paddock.Inode, toldSize]
	// A lane holds a value for each look that is under way.
	lanes [peekLanes]chan struct{}
	// lockers are the visitors of awaitChange.
	lockers singleflight.Group
}

type toldSize struct {
	least, most uint64
	floor       uint64 // the least size that whoever holds the file's lock can have found
	version     uint64 // the newest that was told
	newest      uint64 // is the greatest size that the kernel has been given at that version
	wasTold     bool
	change      change
	allocation  allocation
	resizes     int       // that are under way, and may yet leave any size
	resizedAt   time.Time // when the last was answered, unless a write has followed it
	raisedAt    time.Time // when least last rose
	handles     int
	writer      proc.Thread // of the latest write
	notices     notices     // see rollbacks.go
}

// unsettled reports whether the kernel may be in the middle of a truncation.
func (t toldSize) unsettled() bool { return t.resizes > 0 || time.Since(t.resizedAt) < resizePatience }

// reaches reports whether the kernel is known to hold at least that size.
func (t toldSize) reaches(size uint64) bool { return t.resizes == 0 && t.least >= size }

func newSizes() *sizes {
	idle, _ := simplelru.NewLRU[paddock.Inode, toldSize](sizesRemembered, nil) // fails only for a size below 1
	s := &sizes{busy: map[paddock.Inode]toldSize{}, idle: idle}
	for i := range s.lanes {
		s.lanes[i] = make(chan struct{}, peeksPerLane)
	}
	return s
}

// update takes a file that is not remembered to have that size.
func (s *sizes) update(inode paddock.Inode, size uint64, change func(*toldSize)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	told, known := s.busy[inode]
	if !known {
		told, known = s.idle.Peek(inode)
	}
	if !known {
		told.least = size
	}
	least := told.least
	if change(&told); told.least > least {
		told.raisedAt = time.Now()
	}
	told.floor = min(told.floor, told.least)
	if told.handles > 0 || told.resizes > 0 {
		s.idle.Remove(inode)
		s.busy[inode] = told
	} else {
		delete(s.busy, inode)
		s.idle.Add(inode, told)
	}
}

// opened keeps the file remembered until it is closed. If it has been forgotten already, the kernel may hold any size.
func (s *sizes) opened(inode paddock.Inode) {
	s.update(inode, math.MaxUint64, func(t *toldSize) {
		if t.handles++; t.least == math.MaxUint64 {
			t.least, t.most = 0, math.MaxUint64
		}
		if t.handles == 1 {
			t.floor = t.least
		}
	})
}

func (s *sizes) closed(inode paddock.Inode) {
	s.update(inode, 0, func(t *toldSize) { t.handles-- })
}

func (s *sizes) told(attr *api.Attr) {
	s.update(attr.Inode, attr.Size, func(t *toldSize) {
		if t.wasTold = true; attr.Version > t.version {
			t.newest = attr.Size
		} else if attr.Version == t.version {
			t.newest = max(t.newest, attr.Size)
		}
		t.least, t.most, t.version = min(t.least, attr.Size), max(t.most, attr.Size), max(t.version, attr.Version)
	})
}

// allowed notes that the kernel may come to hold the size.
func (s *sizes) allowed(inode paddock.Inode, size uint64) {
	s.update(inode, 0, func(t *toldSize) { t.most = max(t.most, size) })
}

// written notes a write, after which the kernel raises the size by itself.
func (s *sizes) written(inode paddock.Inode, end uint64, by proc.Thread) {
	s.update(inode, 0, func(t *toldSize) {
		t.least, t.most, t.writer, t.resizedAt = max(t.least, end), max(t.most, end), by, time.Time{}
		t.newest, t.floor = max(t.newest, end), max(t.floor, end)
	})
}

// resizing notes a truncation or an allocation. Call the result once its size has been told.
func (s *sizes) resizing(inode paddock.Inode) (answered func()) {
	s.update(inode, 0, func(t *toldSize) { t.resizes++ })
	return func() {
		s.update(inode, 0, func(t *toldSize) { t.resizes, t.resizedAt = max(t.resizes-1, 0), time.Now() })
	}
}

// held notes that the kernel was seen to hold the attributes.
func (s *sizes) held(attr *api.Attr) {
	s.update(attr.Inode, 0, func(t *toldSize) {
		if t.version == attr.Version {
			t.least = attr.Size
		}
	})
}

// lowered notes that the kernel was seen to hold no more than the attributes' size.
func (s *sizes) lowered(attr *api.Attr) {
	s.update(attr.Inode, 0, func(t *toldSize) {
		if t.version <= attr.Version {
			t.most = attr.Size
		}
	})
}

// raised notes that the kernel was seen to hold no less than the attributes' size.
func (s *sizes) raised(attr *api.Attr) {
	s.update(attr.Inode, 0, func(t *toldSize) {
		if t.version <= attr.Version {
			t.least = max(t.least, attr.Size)
		}
	})
}

func (s *sizes) of(inode paddock.Inode) (told toldSize) {
	s.update(inode, 0, func(t *toldSize) { told = *t })
	return told
}

// tell readies attributes for a reply, and reports whether the kernel is left with an older size or older pages.
func (fs *filesystem) tell(attr *api.Attr) (heldBack bool) {
	if attr.Mode&unix.S_IFMT != unix.S_IFREG {
		return false
	}
	size := attr.Size
	fs.growth.mu.Lock()
	fs.holdBack(attr)
	attr.Size = min(attr.Size, fs.sizes.changeOf(attr.Inode).ceiling())
	fs.sizes.told(attr)
	fs.growth.mu.Unlock()
	return attr.Size < size || fs.hasStalePages(attr.Inode)
}

// catchUp returns once the kernel holds no size that is older than the attributes, if it might prefer one to theirs.
func (fs *filesystem) catchUp(ctx context.Context, attr *api.Attr) error {
	for peeks := 0; peeks < maxPeeks; {
		if fs.sizes.of(attr.Inode).reaches(attr.Size) {
			return nil
		}
		if fs.sizes.isBeyondChange(attr) {
			return nil // which readySize sees too
		}
		if done, err := fs.offerNewer(ctx, attr); done || err != nil {
			return err
		}
		if !fs.sizes.of(attr.Inode).unsettled() {
			peeks++
		} else if !wait.For(ctx, resizePause) {
			return paddock.ErrUnavailable
		}
	}
	return nil
}

// offerNewer offers the kernel the file's latest attributes, and reports whether it then holds those or the given ones.
func (fs *filesystem) offerNewer(ctx context.Context, attr *api.Attr) (taken bool, err error) {
	lane := fs.sizes.lanes[attr.Inode%peekLanes]
	select {
	case lane <- struct{}{}:
		defer func() { <-lane }()
	case <-ctx.Done():
		return false, paddock.ErrUnavailable
	}
	if fs.sizes.of(attr.Inode).reaches(attr.Size) {
		return true, nil // an earlier look has seen to it
	}
	var latest atomic.Pointer[api.Attr] // set by whichever goroutine serves the visitor's request
	held, err := fs.peek(attr.Inode, func() (api.Attr, error) {
		offered, err := fs.client.GetAttr(ctx, attr.Inode)
		latest.Store(&offered)
		return offered, err
	})
	switch {
	case err != nil && latest.Load() != nil:
		return false, err
	case err != nil:
		return true, nil // with no way to look, the answer is as good as it can be
	}
	changed := time.Unix(held.Ctime.Sec, int64(held.Ctime.Nsec)).UnixNano()
	for _, recent := range []api.Attr{*latest.Load(), *attr} {
		if changed == recent.Ctime && held.Size >= min(attr.Size, recent.Size) {
			recent.Size = min(recent.Size, held.Size)
			fs.sizes.held(&recent)
			return true, nil
		}
	}
	return false, nil
}
