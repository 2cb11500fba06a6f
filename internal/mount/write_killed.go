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
	// syncer, if not 0, has written all its bytes through the pages, and has yet to be told that they are synced. The offset lags only if it dies first.
	syncer proc.Thread
	// unseen says that the call may not have gone by the offset at all. So that is never moved, and a write there fails.
	unseen bool
	// stuck says that the last try reached no descriptor of the open file.
	stuck atomic.Bool
	// refused says that a write has met it, and moved that it has been mended since. The kernel does not lock the offset of an open file
	// that only one thread has. So that thread's next try may have read the offset before the mender moved it, and is refused too.
	refused, moved atomic.Bool
}

func (l *lag) isAt(offset uint64) bool { return offset != l.end && slices.Contains(l.left, offset) }

// lagging returns nil if the offset is where it belongs.
func (s *syncedCall) lagging() *lag {
	if l := s.lag.Load(); l != nil && (l.syncer == 0 || l.syncer.IsDying()) {
		return l
	}
	return nil
}

// expectSync is for a part of an unseen write through the pages, which an FSYNC will follow.
func (s *syncedCall) expectSync(writer proc.Thread, part *client.Part) {
	next := &lag{left: []uint64{part.Offset}, end: part.Offset + uint64(len(part.Data)), syncer: writer, unseen: true}
	if l := s.lag.Load(); l != nil && l.syncer == writer && l.end == part.Offset {
		next.left = l.left
	} else if s.lagging() != nil {
		return
	}
	s.lag.Store(next)
}

// noteSync is for the answer to an FSYNC. A caller that lives is told of a failure, and rightly finds the offset unmoved.
func (s *syncedCall) noteSync(caller proc.Thread, err error) {
	if l := s.lag.Load(); l != nil && l.syncer != 0 && l.syncer == caller && (err == nil || !caller.IsKilled()) {
		s.lag.CompareAndSwap(l, nil)
	}
}

// menderPause lets the mender queue for the offset's lock, which the refused caller holds. It only spares that caller more tries.
const menderPause = time.Millisecond

var errLags = errors.New("the file's offset lies within the write of a killed process, and cannot be moved")

// abandon notes that the kernel will send no more of the call. It needs mu.
func (s *syncedCall) abandon() {
	if s.seeks && s.arrived > 0 && s.taken > s.arrived {
		s.lag.Store(&lag{left: []uint64{s.next.offset}, end: s.next.offset + s.taken - s.arrived})
	}
	s.arrived = 0
}

// giveUp is for a direct part that is in the draft and could not be published. A caller that lives is told so, and rightly finds the offset unmoved.
// After a kill the publication goes on. If the call is unseen, so that it may or may not go by the offset, the file's writers fail instead.
func (f *openFile) giveUp(caller proc.Thread, call proc.Call, part *client.Part, cause error) {
	s := &f.synced
	s.mu.Lock()
	defer s.mu.Unlock()
	end := part.Offset + uint64(len(part.Data))
	if s.arrived > 0 {
		end += s.taken - s.arrived
	}
	switch s.arrived = 0; {
	case part.Append || call.NamesOffset() || !caller.IsKilled():
	case call.Buffers() > 0:
		s.lag.Store(&lag{left: []uint64{part.Offset}, end: end})
	default:
		_ = f.Abandon(cause)
	}
}

// noteIfOver abandons a call that has returned before its last part came. It needs mu.
func (fs *filesystem) noteIfOver(s *syncedCall) {
	if s.arrived > 0 && fs.countHasMoved(s.next.thread, s.next.serial) {
		s.abandon()
	}
}

// checkOffset refuses a write at an offset that lags. EINTR leaves the offset alone, and has most programs try again.
func (fs *filesystem) checkOffset(r *request, f *openFile, call proc.Call, part *client.Part) error {
	s := &f.synced
	s.mu.Lock()
	if r.thread() != s.next.thread { // a write holds the file's lock from its first part to its last
		s.abandon()
	}
	fs.noteIfOver(s)
	s.mu.Unlock()
	l := s.lagging()
	switch {
	case l == nil || part.Append || call.NamesOffset():
		return nil
	case !l.isAt(part.Offset):
		if call.Buffers() > 0 { // which went by the open file's offset, so that has moved
			s.lag.CompareAndSwap(l, nil)
		}
		return nil
	case l.unseen:
		return errLags
	}
	if l.refused.Store(true); l.moved.Load() {
		s.lag.CompareAndSwap(l, nil)
		return syscall.EINTR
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
	if s.lagging() != nil {
		s.mending.Lock()
		defer s.mending.Unlock()
		fs.mend(f)
	}
}

// mend seeks through a copy of some process's descriptor. It needs f.synced.mending.
func (fs *filesystem) mend(f *openFile) {
	l := f.synced.lagging()
	if l == nil || l.unseen || l.moved.Load() {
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
			if l.moved.Store(err == nil); err == nil && !l.refused.Load() {
				f.synced.lag.CompareAndSwap(l, nil)
			}
		})
		if l.moved.Load() || f.synced.lag.Load() != l {
			return
		}
	}
	l.stuck.Store(true)
}
