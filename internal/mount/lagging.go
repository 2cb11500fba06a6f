package mount

import (
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// An offsetLag is left by a process that was killed in a call which was fetched whole. The kernel has moved the open file's
// offset only by the parts that it sent, so whoever shares that would write into the middle of the call.
type offsetLag struct {
	by   uint64
	from uint64        // where the kill left the offset
	to   atomic.Uint64 // how far later writes can have moved it
	over atomic.Bool
}

func (l *offsetLag) covers(offset uint64) bool {
	return !l.over.Load() && l.from <= offset && offset <= l.to.Load()
}

// offsetLags has the oldest first. Each counts as if those before it had been mended.
type offsetLags struct {
	mu  sync.Mutex
	all []*offsetLag
}

// with adds some, and returns all that are not over.
func (ls *offsetLags) with(more ...*offsetLag) []*offsetLag {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.all = append(slices.DeleteFunc(ls.all, func(l *offsetLag) bool { return l.over.Load() }), more...)
	return slices.Clone(ls.all)
}

func (ls *offsetLags) current() []*offsetLag { return ls.with() }

func movesOffset(call proc.Call) bool {
	return call.Number == unix.SYS_WRITE || call.Number == unix.SYS_WRITEV
}

// leaveLag ends a call whose other parts will never come. It needs s.mu.
func (s *syncedCall) leaveLag() {
	l := &offsetLag{from: s.next.offset, by: s.taken - s.arrived}
	if s.givenUp {
		l.from, l.by = l.from-s.arrived, s.taken
	}
	l.to.Store(l.from)
	s.lags.with(l)
	s.arrived = 0
}

// hasUnsent needs s.mu.
func (s *syncedCall) hasUnsent() bool { return 0 < s.arrived && s.arrived < s.taken }

// placeOf returns where a write at the open file's offset belongs. It holds that offset's lock, so it cannot wait for mendOffset.
func (s *syncedCall) placeOf(writer proc.Thread, part *client.Part) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	// After a call that was given up, the offset is at its start, where a program may also have sought on purpose.
	if s.hasUnsent() && !s.givenUp && s.next.thread != writer && s.next.thread.IsEnding() {
		s.leaveLag()
	}
	offset := part.Offset
	for _, l := range s.lags.current() {
		if !l.covers(offset) {
			l.over.Store(true) // the offset has been set anew
			continue
		}
		l.to.Store(max(l.to.Load(), offset+uint64(len(part.Data))))
		offset += l.by
	}
	return offset
}

// mendOffset is for a close, as by the killed process. It ends the lags.
func (fs *filesystem) mendOffset(f *openFile) {
	s := &f.synced
	if s.mu.TryLock() { // or else a call is under way
		next, unsent := s.next, s.hasUnsent()
		s.mu.Unlock()
		if unsent && fs.countHasMoved(next.thread, next.serial) && s.mu.TryLock() {
			if s.next == next && s.hasUnsent() {
				s.leaveLag()
			}
			s.mu.Unlock()
		}
	}
	lags := s.lags.current()
	if len(lags) == 0 {
		return
	}
	s.mending.Lock()
	defer s.mending.Unlock()
	for _, l := range lags {
		defer l.over.Store(true)
	}
	for d := range proc.AllDescriptors() {
		if d.File != (proc.File{Device: fs.number, Inode: uint64(f.Inode())}) {
			continue
		}
		fs.borrow(d, func(fd int, handle *client.Handle) {
			if handle != f.Handle {
				return
			}
			for _, l := range lags {
				if at, err := unix.Seek(fd, 0, unix.SEEK_CUR); err == nil && l.covers(uint64(at)) {
					_, _ = unix.Seek(fd, int64(l.by), unix.SEEK_CUR) // the kernel let the call reach that far
					l.over.Store(true)
				}
			}
		})
	}
}
