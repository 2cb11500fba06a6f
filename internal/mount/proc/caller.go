package proc

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Files is /proc, as a Caller reads it. Threads implements it, and so can a test.
type Files interface {
	// Read returns one of the thread's files, such as "status".
	Read(t Thread, name string) ([]byte, error)
	// Leader returns the first thread of the thread's process, or 0.
	Leader(t Thread) Thread
}

// A Caller is the record of the thread that waits for one request. What it shows cannot change until that request is answered,
// so each file is read when it is first needed, and not again. Signals can come meanwhile: ask the Thread about those.
//
// The zero Caller is the kernel, which shows nothing.
type Caller struct {
	Thread Thread
	Files  Files

	mu            sync.Mutex
	call          Call
	hasCall       bool
	unread        bool // its call could not be read
	stack         Stack
	status, users []byte
	renamed       atomic.Pointer[[2]Name]
}

// callPatience is how long a caller may take to fall asleep, for a question that has a safe answer without it.
const callPatience = 2 * time.Second

// AwaitCall returns the system call that the request serves, whose Number is negative if there is none to show.
// The caller may first need a processor on which to fall asleep. It reports false if that takes longer than patience.
func (c *Caller) AwaitCall(patience time.Duration) (_ Call, known bool) {
	const yields = 20
	if c.Thread == 0 {
		return Call{Number: -1}, true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for tries, slept := 0, time.Duration(0); !c.hasCall; tries++ {
		switch text, err := c.Files.Read(c.Thread, "syscall"); {
		case errors.Is(err, os.ErrPermission):
			c.call, c.hasCall, c.unread = Call{Number: Hidden}, true, true
		case !bytes.HasPrefix(text, []byte("running")):
			call, ok := parseCall(text)
			c.call, c.hasCall, c.unread = call, true, !ok
		case tries < yields:
			unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // we may have taken its processor
		case slept >= patience:
			return Call{Number: -1}, false
		default:
			time.Sleep(time.Millisecond)
			slept += time.Millisecond
		}
	}
	return c.call, true
}

// Call is AwaitCall for a question that has a safe answer if the Number is negative.
func (c *Caller) Call() Call {
	call, _ := c.AwaitCall(callPatience)
	return call
}

// IsIn reports whether the caller is seen to wait in the system call.
func (c *Caller) IsIn(number int) bool { return c.Call().Number == number }

// MayBeIn is IsIn, but is also true if the caller's call cannot be read, or it does not fall asleep, or it is the kernel.
func (c *Caller) MayBeIn(number int) bool {
	call, known := c.AwaitCall(callPatience)
	return !known || c.Thread == 0 || c.unread || call.Number == number
}

// Stack returns nil if none can be read. A thread has none while it runs, as it does for a moment at each signal.
func (c *Caller) Stack() Stack {
	const tries = 100
	if c.Thread == 0 {
		return nil
	}
	c.Call() // so that it is asleep
	c.mu.Lock()
	defer c.mu.Unlock()
	for try := 0; c.stack == nil && try < tries; try++ {
		text, _ := c.Files.Read(c.Thread, "stack")
		if stack := Stack(text); stack.has(" fuse_") {
			c.stack = stack
		} else if status, _ := c.Files.Read(c.Thread, "status"); strings.HasPrefix(field(status, "State"), "R") {
			time.Sleep(time.Millisecond)
		} else if stack.has("+0x") {
			c.stack = stack
		}
	}
	return c.stack
}

// once returns the file, which it keeps in *text. That is empty if the thread is gone, or hidden.
func (c *Caller) once(name string, text *[]byte) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	if *text == nil && c.Thread != 0 {
		*text, _ = c.Files.Read(c.Thread, name)
	}
	return *text
}

func (c *Caller) field(name string) string { return field(c.once("status", &c.status), name) }

// Groups returns the caller's supplementary groups, which a request leaves out.
func (c *Caller) Groups() (groups []uint32) {
	for word := range strings.FieldsSeq(c.field("Groups")) {
		if gid, err := strconv.ParseUint(word, 10, 32); err == nil {
			groups = append(groups, uint32(gid))
		}
	}
	return groups
}

// HasUser reports whether one of the caller's own user ids is this one.
func (c *Caller) HasUser(uid uint32) bool {
	return slices.Contains(strings.Fields(c.field("Uid")), strconv.FormatUint(uint64(uid), 10))
}

// Process returns the first thread of the caller's process, or 0.
func (c *Caller) Process() Thread {
	if c.Thread == 0 {
		return 0
	}
	return c.Files.Leader(c.Thread)
}

// Program returns the name of the caller's process, as ps(1) shows it.
func (c *Caller) Program() string {
	if c.Process() == 0 {
		return ""
	}
	name, _ := c.Files.Read(c.Process(), "comm")
	return string(bytes.TrimSpace(name))
}

// IsKernelThread reports whether the caller has no memory of its own, or cannot be seen.
func (c *Caller) IsKernelThread() bool { return c.field("VmSize") == "" }

// IsExecuting reports whether execve(2) has given the caller new memory, and has yet to load the program. It closes
// its files then, and on some kernels holds a lock meanwhile that most of its files in /proc wait for. This one does not.
func (c *Caller) IsExecuting() bool { return c.field("VmExe") == "0 kB" }

// WritesOwnMemory reports whether the bytes of the caller's write come from its process's memory, and not from the kernel's, as a splice's or a core dump's do.
func (c *Caller) WritesOwnMemory() bool {
	call := c.Call()
	return (call.Buffers() > 0 || call.Number == unix.SYS_IO_SUBMIT || c.ServesRing() ||
		call.is386(sysWrite386, sysPwrite386, sysWritev386, sysPwritev386, sysPwritev2386, sysIOSubmit386)) && c.field("CoreDumping") != "1"
}

// ServesRing reports whether the caller is carrying out a request of an io_uring.
func (c *Caller) ServesRing() bool {
	number := c.Call().Number
	return number == unix.SYS_IO_URING_ENTER || number < 0 && bytes.HasPrefix(c.once("status", &c.status), []byte("Name:\tiou-"))
}

// IsReplaceable reports whether the caller is the first of several threads. If another calls execve(2), that takes over its number, and so hides its death.
func (c *Caller) IsReplaceable() bool { return c.Process() == c.Thread && c.field("Threads") != "1" }

// HasNoNewPrivileges reports whether the caller has set the flag that an unprivileged sandbox needs.
func (c *Caller) HasNoNewPrivileges() bool { return c.field("NoNewPrivs") == "1" }
