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
// So a write at that offset is refused.
//
// A seek to that very place makes no request either, so the mount cannot know that the offset is unwanted. It moves it to the end of the call only
// after such a refusal, and fails the first write after the move as well. It never moves one that a read may go by, since a read of pages cannot be refused.

// A lag is such an offset. It lasts until it has been mended, whatever other calls come meanwhile.
type lag struct {
	left []uint64 // where the kernel may have left it
	end  uint64
	// syncer, if not 0, has written all its bytes through the pages, and has yet to be told that they are synced. The offset lags only if it dies first.
	syncer proc.Thread
	// unseen says that the call may not have gone by the offset at all. So that is never moved, and a write there fails.
	unseen bool
	mend   atomic.Int32
}

// These are the stages of a lag's mending.
const (
	unmended = iota
	beingMended
	mended
)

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

var (
	errLags  = errors.New("the file's offset lies within the write of a killed process")
	errMoved = errors.New("the file's offset has been moved to the end of the write of a killed process")
)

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

// checkOffset refuses a write at an offset that lags. EINTR leaves the offset alone, and has most programs try again.
func (fs *filesystem) checkOffset(r *request, f *openFile, call proc.Call, part *client.Part) error {
	s := &f.synced
	s.mu.Lock()
	// A write holds the file's lock from its first part to its last.
	if r.thread() != s.next.thread || s.arrived > 0 && fs.countHasMoved(s.next.thread, s.next.serial) {
		s.abandon()
	}
	s.mu.Unlock()
	l := s.lagging()
	if l == nil || part.Append || call.NamesOffset() {
		return nil
	}
	switch stage := l.mend.Load(); {
	case stage == mended:
		s.lag.CompareAndSwap(l, nil)
		return errMoved
	case stage == beingMended:
	case !l.isAt(part.Offset):
		if call.Buffers() > 0 { // which went by the open file's offset, so that has moved
			s.lag.CompareAndSwap(l, nil)
		}
		return nil
	case l.unseen || f.reads || call.Buffers() == 0:
		return errLags
	case l.mend.CompareAndSwap(unmended, beingMended) && !fs.beginMend(f, l, r.thread(), uint32(call.Args[0])):
		l.mend.Store(unmended)
		return errLags
	}
	time.Sleep(menderPause)
	return syscall.EINTR
}

// beginMend reports whether it has got a copy of the writer's descriptor. The seek through that waits until the writer has been answered.
func (fs *filesystem) beginMend(f *openFile, l *lag, writer proc.Thread, descriptor uint32) bool {
	d, found := writer.Descriptor(descriptor)
	if !found || d.File != (proc.File{Device: fs.number, Inode: uint64(f.Inode())}) {
		return false
	}
	begun := make(chan bool, 2)
	go func() {
		fs.borrow(d, func(fd int, handle *client.Handle) {
			if handle != f.Handle {
				return
			}
			begun <- true
			if at, err := unix.Seek(fd, 0, unix.SEEK_CUR); err == nil && l.isAt(uint64(at)) {
				_, _ = unix.Seek(fd, int64(l.end), unix.SEEK_SET) // the next write fails in any case
			}
			l.mend.Store(mended)
		})
		begun <- false
	}()
	return <-begun
}
