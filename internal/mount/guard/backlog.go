package guard

import (
	"cmp"
	"encoding/binary"
	"io"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The kernel has one queue, so a guard that wants some requests must read them all (standin.go). It appends them to the
// table's file, and the mount serves them from there. The mount's descriptor takes the replies, since the guard reads through a copy of it.

// OpAnswered is the opcode of a head that the guard adds before it answers the write-back which has that number.
const OpAnswered = 0

// frameBytes holds any request.
const frameBytes = 1<<20 + 8<<10

// backlog is the shared part.
type backlog struct {
	// The frames lie between these offsets, after the table. Only the mount moves the first.
	first, end atomic.Int64
	// adding is end+1 from before the guard reads a request until that is appended, and otherwise 0.
	adding atomic.Int64
	// frame is what the kernel fills, so that a request outlasts the death of the guard.
	frame [frameBytes]byte
}

// A backlogFile is a backlog as one thread sees it.
type backlogFile struct {
	*backlog
	fd int
}

func frameLength(frame []byte) int64 { return int64(binary.NativeEndian.Uint32(frame)) }

func inFile(offset int64) int64 { return int64(unsafe.Sizeof(shared{})) + offset }

// locked runs work under the file's lock, which ends with its holder. It first finishes what a dead holder has begun.
func (b backlogFile) locked(work func() error) error {
	lock := func(kind int16) (err error) {
		for err = unix.EINTR; err == unix.EINTR; {
			err = unix.FcntlFlock(uintptr(b.fd), unix.F_SETLKW, &unix.Flock_t{Type: kind})
		}
		return err
	}
	if err := lock(unix.F_WRLCK); err != nil {
		return err
	}
	defer lock(unix.F_UNLCK)
	if err := b.commit(); err != nil {
		return err
	}
	return work()
}

// add appends the frame that fill leaves, if it leaves one.
func (b backlogFile) add(fill func(frame []byte)) error {
	return b.locked(func() error {
		b.adding.Store(b.end.Load() + 1)
		fill(b.frame[:])
		return b.commit()
	})
}

func (b backlogFile) commit() error {
	if end, length := b.end.Load(), frameLength(b.frame[:]); b.adding.Load() == end+1 {
		for done := int64(0); done < length; {
			n, err := unix.Pwrite(b.fd, b.frame[done:length], inFile(end+done))
			if err != nil {
				return err
			}
			done += int64(n)
		}
		b.end.Add(length)
	}
	clear(b.frame[:HeadBytes])
	b.adding.Store(0)
	return nil
}

// headAt returns anything for a frame that the mount has taken.
func (b backlogFile) headAt(offset int64) (h head) {
	_, _ = unix.Pread(b.fd, h.bytes(), inFile(offset)) // the last frame may be shorter
	clear(h.bytes()[min(int(h.Length), HeadBytes):])
	return h
}

// requests is the guard's view of the requests that hold pages and have been read, by either process.
type requests struct {
	table *shared

	mu sync.Mutex
	// inBacklog has them by number, as far as that has been looked through.
	inBacklog map[uint64]placedHead
	seen      int64
}

type placedHead struct {
	head
	offset int64
}

// underWay returns those that may be unanswered.
func (r *requests) underWay() (heads []head) {
	r.mu.Lock()
	defer r.mu.Unlock()
	file := backlogFile{&r.table.backlog, tableFD}
	for end := file.end.Load(); r.seen < end; {
		h := file.headAt(r.seen)
		if first := file.first.Load(); first > r.seen {
			r.seen = first
			continue
		}
		if h.Opcode == OpAnswered {
			delete(r.inBacklog, h.Unique)
		} else if h.holdsPages() {
			r.inBacklog[h.Unique] = placedHead{h, r.seen}
		}
		r.seen += int64(max(h.Length, 1))
	}
	first := file.first.Load()
	for unique, h := range r.inBacklog {
		if h.offset < first {
			delete(r.inBacklog, unique)
		} else {
			heads = append(heads, h.head)
		}
	}
	r.table.pending.each(func(h *head) { heads = append(heads, *h) })
	return heads
}

// A Backlog is the mount's side, for the goroutine that reads the device.
type Backlog struct{ file backlogFile }

// IsEmpty reports whether the mount has every request that left the kernel's queue before this call.
func (b Backlog) IsEmpty() bool {
	return b.file.adding.Load() == 0 && b.file.first.Load() == b.file.end.Load()
}

// Take passes all those that it lacks to serve, in the order in which they were read.
func (b Backlog) Take(serve func(frames [][]byte)) error {
	f := b.file
	if f.adding.Load() != 0 {
		if err := f.locked(func() error { return nil }); err != nil {
			return err
		}
	}
	first, end := f.first.Load(), f.end.Load()
	var frames [][]byte
	for at := first; at < end; {
		frame := make([]byte, f.headAt(at).Length)
		if n, err := unix.Pread(f.fd, frame, inFile(at)); n < max(len(frame), 1) {
			return cmp.Or(err, io.ErrUnexpectedEOF)
		}
		frames, at = append(frames, frame), at+int64(len(frame))
	}
	serve(frames)
	f.first.Store(end)
	_ = unix.Fallocate(f.fd, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, inFile(0), end) // which only saves memory
	return nil
}
