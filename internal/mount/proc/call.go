package proc

import (
	"bytes"
	"encoding/binary"
	"io"
	"math"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// A Call is what a thread is asleep in, in its modern form. Its Number is -1 outside of any.
type Call struct {
	Number int
	Args   [6]uint64
}

// parseCall reads a number, six arguments, a stack pointer and a program counter.
func parseCall(text []byte) (call Call, ok bool) {
	words := strings.Fields(string(text))
	if len(words) != 9 || words[8] == "0x0" { // a worker of io_uring has only a copy of its maker's call
		return Call{Number: -1}, len(words) > 1
	}
	call.Number, _ = strconv.Atoi(words[0])
	for i := range call.Args {
		call.Args[i], _ = strconv.ParseUint(words[1+i], 0, 64)
	}
	return call.modern(), true
}

// BlockedIn fails if the thread is running, or this user may not trace it.
func (t Thread) BlockedIn() (call Call, running, ok bool) {
	text := t.read("syscall")
	call, ok = parseCall(text)
	return call, bytes.HasPrefix(text, []byte("running")), ok
}

// AwaitBlocked is BlockedIn for the caller of a request that has not been answered, which is about to sleep.
func (t Thread) AwaitBlocked() (Call, bool) {
	for pause := 20 * time.Microsecond; ; pause *= 2 {
		call, running, ok := t.BlockedIn()
		if !running || pause > time.Second {
			return call, ok
		}
		time.Sleep(pause)
	}
}

// MayBeIn reports whether the caller of a request waits in one of the system calls.
// It is also true of a thread that this user may not trace.
func (t Thread) MayBeIn(numbers ...int) bool {
	call, ok := t.AwaitBlocked()
	return !ok || slices.Contains(numbers, call.Number)
}

// IsIn reports whether the caller of a request is seen to wait in the system call.
func (t Thread) IsIn(number int) bool {
	call, ok := t.AwaitBlocked()
	return ok && call.Number == number
}

// Calls that amd64 still has, and newer architectures only in their *at forms.
const (
	sysRename    = 82
	sysLink      = 86
	sysUtime     = 132
	sysUtimes    = 235
	sysFutimesat = 261
)

// modern returns the call in its *at form. Of one that sets times, only the number is kept.
func (c Call) modern() Call {
	cwd := uint64(1<<32 + unix.AT_FDCWD)
	switch a := c.Args; {
	case c.Number == unix.SYS_RENAMEAT:
		return Call{unix.SYS_RENAMEAT2, [6]uint64{a[0], a[1], a[2], a[3]}}
	case runtime.GOARCH != "amd64":
	case c.Number == sysRename:
		return Call{unix.SYS_RENAMEAT2, [6]uint64{cwd, a[0], cwd, a[1]}}
	case c.Number == sysLink:
		return Call{unix.SYS_LINKAT, [6]uint64{cwd, a[0], cwd, a[1]}}
	case c.Number == sysUtime || c.Number == sysUtimes || c.Number == sysFutimesat:
		return Call{Number: unix.SYS_UTIMENSAT}
	}
	return c
}

// ChecksUnderLock reports whether the kernel checks the call's permission on a file while it holds that file's lock, or a directory's.
func (c Call) ChecksUnderLock() bool {
	return slices.Contains([]int{unix.SYS_LINKAT, unix.SYS_UTIMENSAT,
		unix.SYS_SETXATTR, unix.SYS_LSETXATTR, unix.SYS_FSETXATTR, unix.SYS_SETXATTRAT,
		unix.SYS_REMOVEXATTR, unix.SYS_LREMOVEXATTR, unix.SYS_FREMOVEXATTR, unix.SYS_REMOVEXATTRAT}, c.Number)
}

// IsWrite reports whether the call is one that can write to a file.
func (c Call) IsWrite() bool {
	return slices.Contains([]int{unix.SYS_WRITE, unix.SYS_PWRITE64, unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_PWRITEV2,
		unix.SYS_SENDFILE, unix.SYS_COPY_FILE_RANGE, unix.SYS_SPLICE, unix.SYS_IO_SUBMIT}, c.Number)
}

// VectoredBytes returns the length of the pwritev2(2) that the thread waits in, or 0 if there is none to be seen.
func (t Thread) VectoredBytes() (total uint64) {
	const maxBuffers, maxCallBytes = 1024, math.MaxInt32 &^ 4095 // the kernel's own limits
	call, _ := t.AwaitBlocked()
	if call.Number != unix.SYS_PWRITEV2 {
		return 0
	}
	memory, err := os.Open(t.path("mem"))
	if err != nil {
		return 0
	}
	defer memory.Close()
	buffers := make([]struct{ Address, Length uint64 }, min(call.Args[2], maxBuffers))
	if binary.Read(io.NewSectionReader(memory, int64(call.Args[1]), int64(binary.Size(buffers))), binary.NativeEndian, buffers) != nil {
		return 0
	}
	for _, buffer := range buffers {
		total += buffer.Length
	}
	return min(total, maxCallBytes)
}
