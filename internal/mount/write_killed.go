package mount

import (
	"errors"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// A call that was fetched whole (write_synced.go, write_paged.go) is in the file whole, even if its caller is killed. But the kernel moves the open
// file's offset only by the parts that it sent, and asks nothing. Whoever shares that open file would write into the middle of the call.
// So a write at that offset is refused until the mount has moved the offset to the end of the call.

// A lag is such an offset. It lasts until it has been mended, whatever other calls come meanwhile.
type lag struct {
	left []uint64 // where the kernel may have left it
	end  uint64
	// stuck says that the last try reached no descriptor of the open file.
	stuck atomic.Bool
}

func (l *lag) isAt(offset uint64) bool { return offset != l.end && slices.Contains(l.left, offset) }

// menderPause lets the mender queue for the offset's lock, which the refused caller holds. It only spares that caller more tries.
const menderPause = time.Millisecond

var errLags = errors.New("the file's offset lies within the write of a killed process, and cannot be moved")

// abandon notes that the kernel has left the offset there, and will send no more of the call. It needs mu.
func (s *syncedCall) abandon(left uint64) {
	if s.seeks && s.arrived > 0 && s.taken > s.arrived {
		s.lag.Store(&lag{left: []uint64{left}, end: s.next.offset + s.taken - s.arrived})
	}
	s.arrived = 0
}

// giveUp is for a part at that offset which could not be published. A caller that lives is told so, and rightly finds the offset unmoved.
func (s *syncedCall) giveUp(offset uint64, killed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if killed {
		s.abandon(offset)
	}
	s.arrived = 0
}

// noteIfOver abandons a call that has returned before its last part came. It needs mu.
func (fs *filesystem) noteIfOver(s *syncedCall) {
	if s.arrived > 0 && fs.countHasMoved(s.next.thread, s.next.serial) {
		s.abandon(s.next.offset)
	}
}

// checkOffset refuses a write at an offset that lags. EINTR leaves the offset alone, and has most programs try again.
func (fs *filesystem) checkOffset(r *request, f *openFile, call proc.Call, part *client.Part) error {
	s := &f.synced
	s.mu.Lock()
	if r.thread() != s.next.thread { // a write holds the file's lock from its first part to its last
		s.abandon(s.next.offset)
	}
	fs.noteIfOver(s)
	s.mu.Unlock()
	l := s.lag.Load()
	switch {
	case l == nil || part.Append || call.NamesOffset():
		return nil
	case !l.isAt(part.Offset):
		if call.Buffers() > 0 { // which went by the open file's offset, so that has moved
			s.lag.CompareAndSwap(l, nil)
		}
		return nil
	}
	stuck := l.stuck.Load()
	if s.mending.TryLock() {
		go func() {
			defer s.mending.Unlock()
			fs.mend(f)
		}()
	}
	if stuck {
		return errLags
	}
	time.Sleep(menderPause)
	return syscall.EINTR
}

// mendOffset is for a close, as by the killed process. So whoever waits for that process finds the offset true.
func (fs *filesystem) mendOffset(f *openFile) {
	s := &f.synced
	if s.mu.TryLock() { // or else a call is under way
		fs.noteIfOver(s)
		s.mu.Unlock()
	}
	if s.lag.Load() != nil {
		s.mending.Lock()
		defer s.mending.Unlock()
		fs.mend(f)
	}
}

// mend seeks through a copy of some process's descriptor. It needs f.synced.mending.
func (fs *filesystem) mend(f *openFile) {
	l := f.synced.lag.Load()
	if l == nil {
		return
	}
	for d := range proc.AllDescriptors() {
		if d.File != (proc.File{Device: fs.number, Inode: uint64(f.Inode())}) {
			continue
		}
		fs.borrow(d, func(fd int, handle *client.Handle) {
			if handle != f.Handle {
				return
			}
			at, err := unix.Seek(fd, 0, unix.SEEK_CUR)
			if err == nil && l.isAt(uint64(at)) {
				_, err = unix.Seek(fd, int64(l.end), unix.SEEK_SET)
			}
			if err == nil {
				f.synced.lag.CompareAndSwap(l, nil)
			}
		})
		if f.synced.lag.Load() != l {
			return
		}
	}
	l.stuck.Store(true)
}
