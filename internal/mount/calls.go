package mount

import (
	"encoding/binary"
	"errors"
	"io"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/client"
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
func (ts *threads) callOf(writer thread, length int, direct bool) *client.Call {
	if direct && length < maxPartPages {
		return nil
	}
	short, began := direct && length < maxPartBytes, time.Now()
	count, err := ts.finishedWrites(writer, readRaw)
	switch {
	case err == nil:
		return &client.Call{Thread: uint32(writer), Serial: count, Returned: func(awaited bool) bool {
			silence := time.Since(began)
			return ts.returned(writer, count, short, silence) || awaited && heldUpByRead(writer, short, silence)
		}}
	case short:
		return nil
	}
	return &client.Call{Thread: uint32(writer), Returned: func(bool) bool { return time.Since(began) > uncountedSilence }}
}

// returned reports whether the call that the writer made after count others is over.
func (ts *threads) returned(writer thread, count uint64, short bool, silence time.Duration) bool {
	now, err := ts.finishedWrites(writer, readPlainly)
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, unix.ESRCH) || err == nil && now != count {
		return true
	}
	// The call may be of a kind that is never counted: io_uring, aio or splice.
	call, _, blocked := writer.blockedIn()
	if blocked && isWrite(call) {
		return false
	}
	return blocked && short || silence > countedSilence
}

// heldUpByRead reports whether the writer has sent its last part, and cannot return.
// A direct write ends by dropping the cached pages that it covers, and for that it
// sleeps until no READ has one locked. Waiting for us is a lighter kind of sleep.
func heldUpByRead(writer thread, short bool, silence time.Duration) bool {
	return (short || silence > uncountedSilence) && strings.HasPrefix(field(writer.read("status"), "State"), "D")
}

func isWrite(call systemCall) bool {
	return slices.Contains([]int{unix.SYS_WRITE, unix.SYS_PWRITE64, unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_PWRITEV2,
		unix.SYS_SENDFILE, unix.SYS_COPY_FILE_RANGE, unix.SYS_SPLICE, unix.SYS_IO_SUBMIT}, call.number)
}

func (ts *threads) finishedWrites(writer thread, read reading) (uint64, error) {
	text, err := ts.read(procFile{writer, "io"}, read)
	if err != nil {
		return 0, err
	}
	return strconv.ParseUint(field(text, "syscw"), 10, 64)
}

// A syncedCall finds the last part of a direct write that must be published before it returns, which
// is too soon for the count to tell. Only pwritev2(2), aio and io_uring can ask for that, with RWF_DSYNC.
type syncedCall struct {
	mu     sync.Mutex
	thread thread
	serial uint64
	left   uint64 // of its bytes
}

// endsWith goes by the call's buffers, and if it cannot see them, by the part's length.
func (s *syncedCall) endsWith(part *client.Part, writer thread) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	length := uint64(len(part.Data))
	if part.Call == nil {
		s.left = 0
		return true
	}
	if s.left == 0 || s.thread != writer || s.serial != part.Call.Serial {
		s.thread, s.serial, s.left = writer, part.Call.Serial, writer.vectoredBytes()
	}
	if s.left == 0 {
		return length < maxPartBytes
	}
	s.left -= min(length, s.left)
	return s.left == 0
}

// vectoredBytes returns the length of the pwritev2(2) that the thread waits in, or 0 if there is none to be seen.
func (t thread) vectoredBytes() (total uint64) {
	const maxBuffers, maxCallBytes = 1024, math.MaxInt32 &^ 4095 // the kernel's own limits
	call, _ := t.awaitBlocked()
	if call.number != unix.SYS_PWRITEV2 {
		return 0
	}
	memory, err := os.Open(t.path("mem"))
	if err != nil {
		return 0
	}
	defer memory.Close()
	buffers := make([]struct{ Address, Length uint64 }, min(call.args[2], maxBuffers))
	if binary.Read(io.NewSectionReader(memory, int64(call.args[1]), int64(binary.Size(buffers))), binary.NativeEndian, buffers) != nil {
		return 0
	}
	for _, buffer := range buffers {
		total += buffer.Length
	}
	return min(total, maxCallBytes)
}
