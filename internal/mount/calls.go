package mount

import (
	"errors"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// The kernel cuts a direct write into parts of at most maxPartPages runs of memory,
// each within one page, and of at most maxPartBytes. That many bytes fit in that
// many pages however they are aligned, so every part of a write(2) but the last is exactly that long.
const (
	maxPartPages = 256
	maxPartBytes = (maxPartPages-1)*4096 + 1
)

const (
	// When nothing shows whether a call is over, it is taken to be after this long with no part.
	countedSilence   = 30 * time.Second
	uncountedSilence = 2 * time.Second
)

// callOf returns the call that a part of the given length belongs to, or nil if the part must be its last.
// No FUSE request says where a write(2) ends, and one through the page cache may be cut anywhere.
//
// The kernel counts each thread's finished write calls in /proc. The count is read
// while a part is in hand. Parts with one count are of one call, and that call
// has returned once the count has moved. This is exact for write, pwrite, writev,
// pwritev, sendfile and copy_file_range. Where there is no count to read, a part
// that is not full ends its call, which is exact for write and pwrite.
func (fs *filesystem) callOf(writer proc.Thread, length int, direct bool) *client.Call {
	if direct && length < maxPartPages {
		return nil
	}
	short, began := direct && length < maxPartBytes, time.Now()
	count, err := fs.threads.WritesBefore(writer)
	switch {
	case err == nil:
		return &client.Call{Thread: uint32(writer), Serial: count, Returned: func(awaited bool) bool {
			silence := time.Since(began)
			return fs.returned(writer, count, short, silence) || awaited && heldUpByRead(writer, short, silence)
		}}
	case short:
		return nil
	}
	return &client.Call{Thread: uint32(writer), Returned: func(bool) bool { return time.Since(began) > uncountedSilence }}
}

// returned reports whether the call that the writer made after count others is over.
func (fs *filesystem) returned(writer proc.Thread, count uint64, short bool, silence time.Duration) bool {
	now, err := fs.threads.Writes(writer)
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, unix.ESRCH) || err == nil && now != count {
		return true
	}
	// The call may be of a kind that is never counted: io_uring, aio or splice.
	call, _, blocked := writer.BlockedIn()
	if blocked && call.IsWrite() {
		return false
	}
	return blocked && short || silence > countedSilence
}

// heldUpByRead reports whether the writer has sent its last part, and cannot return.
// A direct write ends by dropping the cached pages that it covers, and for that it
// sleeps until no READ has one locked. With a signal pending, waiting for us is as deep a sleep.
func heldUpByRead(writer proc.Thread, short bool, silence time.Duration) bool {
	return (short || silence > uncountedSilence) && writer.Uninterruptible() && !writer.AwaitsAnswer()
}

// A syncedCall finds the last part of a direct write that must be published before it returns, which
// is too soon for the count to tell. That is an append with O_DSYNC, or any write with RWF_DSYNC.
type syncedCall struct {
	mu     sync.Mutex
	thread proc.Thread
	serial uint64
	write  proc.VectoredWrite
	done   uint64 // of its bytes; 0 between calls
}

// endsWith is false only if another part is seen to follow. In doubt, a call is published in parts, and not left unsynced.
func (s *syncedCall) endsWith(part *client.Part, writer proc.Thread) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if part.Call == nil {
		s.done = 0
		return true
	}
	if s.done == 0 || s.thread != writer || s.serial != part.Call.Serial {
		s.thread, s.serial, s.write, s.done = writer, part.Call.Serial, writer.VectoredWrite(), 0
	}
	length := uint64(len(part.Data))
	s.done += length
	if s.write.GoesOn(s.done, part.Offset+length) {
		return false
	}
	s.done = 0
	return true
}
