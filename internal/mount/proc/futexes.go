package proc

import (
	"context"
	"fmt"
	"math"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	futexWait, futexWake, futexWaitBitset, futexClockRealtime = 0, 1, 9, 256

	wakerName = "paddock-waker"
)

// A Futex is a word of a shared map on which a thread sleeps.
type Futex struct {
	File
	Offset uint64
	path   string // of the file, in /proc
}

// A Sleeper is a thread that has found Word in a futex, and waits for it to change.
type Sleeper struct {
	Futex
	Word    uint32
	thread  Thread
	address uint64
}

// asSleeper leaves the Futex empty.
func (t Thread) asSleeper() (_ Sleeper, sleeps bool) {
	call, _, _ := t.BlockedIn()
	how := uint32(call.Args[1]) &^ futexClockRealtime
	return Sleeper{Word: uint32(call.Args[2]), thread: t, address: call.Args[0]}, call.Number == unix.SYS_FUTEX && (how == futexWait || how == futexWaitBitset)
}

// Sleepers returns those of the process with that number that sleep on a shared map, and false if it has ended.
func Sleepers(process Thread) (onMaps []Sleeper, lives bool) {
	var all []Sleeper
	for _, t := range threadsOf(fmt.Sprint(process)) {
		if s, sleeps := t.asSleeper(); sleeps {
			all = append(all, s)
		}
	}
	if len(all) == 0 {
		return nil, process.Leader() != 0
	}
	table, _ := process.maps() // or else they are found at the next look
	for _, m := range table.shared() {
		for _, s := range all {
			if m.from <= s.address && s.address < m.to {
				s.Futex = Futex{m.File, m.offset + s.address - m.from, table.link(m)}
				onMaps = append(onMaps, s)
			}
		}
	}
	return onMaps, true
}

// Fault sends the signal that the thread would get if it woke and could not load the word's page, unless it has moved on.
func (s Sleeper) Fault() {
	process := s.thread.Leader()
	if now, sleeps := s.thread.asSleeper(); sleeps && now.address == s.address && process != 0 {
		_ = unix.Tgkill(int(process), int(s.thread), unix.SIGBUS) // it may just have ended
	}
}

// Leader returns the first thread of its process, or 0 if the thread is gone or its process has ended.
func (t Thread) Leader() Thread {
	status := t.read("status")
	if isLastZombie(status) {
		return 0
	}
	number, _ := strconv.ParseUint(field(status, "Tgid"), 10, 32)
	return Thread(number)
}

// IsOnlyThread reports whether its process has no other.
func (t Thread) IsOnlyThread() bool { return field(t.read("status"), "Threads") == "1" }

// leaders returns the first thread of every process.
func leaders() (leaders []Thread) {
	for _, name := range processes() {
		if number, err := strconv.ParseUint(name, 10, 32); err == nil {
			leaders = append(leaders, Thread(number))
		}
	}
	return leaders
}

// ProgramPath returns the path of what it runs, or "" if that cannot be seen.
func (t Thread) ProgramPath() (path string) {
	t.askLiving(func(living Thread) Answer {
		path, _ = os.Readlink(living.path("exe"))
		return answer(path != "")
	})
	return strings.TrimSuffix(path, " (deleted)")
}

// SharesMapOn says whether it has a shared map of a file on the device.
func (t Thread) SharesMapOn(device uint64) Answer {
	table, err := t.maps()
	if err != nil {
		return Unknown
	}
	return answer(slices.ContainsFunc(table.shared(), func(m sharedMap) bool { return m.Device == device }))
}

// Wake has the sleepers look at the word again. That takes a map of the file, which a mount must not make itself:
// mmap(2) can wait for one of its answers with all of its memory locked.
func (f Futex) Wake(ctx context.Context) error { return f.Swap(ctx, 0, 0) }

// Swap first changes the word, unless from and to are equal. It fails, and wakes nobody, if the word is not from.
func (f Futex) Swap(ctx context.Context, from, to uint32) error {
	waker := exec.CommandContext(ctx, "/proc/self/exe", f.path, fmt.Sprint(f.Device, f.Inode, f.Offset, from, to))
	waker.Args[0], waker.Dir = wakerName, "/"
	return waker.Run()
}

// Any program that mounts can be its own waker. Its status is an errno.
func init() {
	if os.Args[0] == wakerName && len(os.Args) == 3 {
		var from, to uint32
		f := Futex{path: os.Args[1]}
		if _, err := fmt.Sscan(os.Args[2], &f.Device, &f.Inode, &f.Offset, &from, &to); err != nil {
			syscall.Exit(int(unix.EINVAL))
		}
		errno, _ := f.swapAndWake(from, to).(syscall.Errno)
		syscall.Exit(int(errno))
	}
}

func (f Futex) swapAndWake(from, to uint32) error {
	mode, protection := unix.O_RDONLY, unix.PROT_READ
	if from != to {
		mode, protection = unix.O_RDWR, unix.PROT_READ|unix.PROT_WRITE
	}
	fd, err := unix.Open(f.path, mode, 0)
	if err != nil {
		return err
	}
	if device, inode, err := Identify(fmt.Sprint("/proc/self/fd/", fd)); err != nil || f.File != (File{device, inode}) {
		return unix.ESTALE // another file has been mapped at that address
	}
	inPage := f.Offset % uint64(os.Getpagesize())
	page, err := unix.Mmap(fd, int64(f.Offset-inPage), os.Getpagesize(), protection, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	word := (*uint32)(unsafe.Pointer(&page[inPage]))
	if from != to && !atomic.CompareAndSwapUint32(word, from, to) {
		return unix.EAGAIN
	}
	_, _, errno := unix.Syscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(word)), futexWake, math.MaxInt32)
	return errno
}
