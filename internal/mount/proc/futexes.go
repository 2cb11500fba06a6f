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

// Futexes returns those of the process with that number, and false if it has ended.
func Futexes(process Thread) (futexes []Futex, lives bool) {
	var addresses []uint64
	threads := threadsOf(fmt.Sprint(process))
	for _, t := range threads {
		call, _, _ := t.BlockedIn()
		if how := uint32(call.Args[1]) &^ futexClockRealtime; call.Number == unix.SYS_FUTEX && (how == futexWait || how == futexWaitBitset) {
			addresses = append(addresses, call.Args[0])
		}
	}
	if len(addresses) == 0 {
		return nil, process.Leader() != 0
	}
	table, _ := process.maps() // or else they are found at the next look
	for _, m := range table.shared() {
		for _, address := range addresses {
			if m.from <= address && address < m.to {
				futexes = append(futexes, Futex{m.File, m.offset + address - m.from, table.link(m)})
			}
		}
	}
	return futexes, true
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
func (f Futex) Wake(ctx context.Context) error {
	waker := exec.CommandContext(ctx, "/proc/self/exe", f.path, fmt.Sprint(f.Offset))
	waker.Args[0], waker.Dir = wakerName, "/"
	return waker.Run()
}

// Any program that mounts can be its own waker. Its status is an errno.
func init() {
	if os.Args[0] == wakerName && len(os.Args) == 3 {
		offset, _ := strconv.ParseInt(os.Args[2], 10, 64)
		errno, _ := wake(os.Args[1], offset).(syscall.Errno)
		syscall.Exit(int(errno))
	}
}

func wake(path string, offset int64) error {
	fd, err := unix.Open(path, unix.O_RDONLY, 0)
	if err != nil {
		return err
	}
	inPage := offset % int64(os.Getpagesize())
	page, err := unix.Mmap(fd, offset-inPage, os.Getpagesize(), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	_, _, errno := unix.Syscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&page[inPage])), futexWake, math.MaxInt32)
	return errno
}
