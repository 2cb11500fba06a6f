package cluster

import (
	"fmt"
	"os"
	"regexp"
	"syscall"
	"time"

	"github.com/paddockfs/paddock/internal/mount/mountpoint"
)

// A pidfile outlives its process, and the number in it may then be another's. So
// a node also holds a lock on a file beside it, and the kernel says who that is.
const lockSuffix = ".lock"

// Handover is how long a node waits for its predecessor, which may have been
// killed a moment ago, to let go of a lock or a port.
const Handover = 3 * time.Second

// ClaimPidfile writes this process's id to path, unless a live process has the file.
// The claim lasts until the process ends. A mount also gives its mount point.
func ClaimPidfile(path, point string) error {
	lock, err := syscall.Open(path+lockSuffix, syscall.O_RDWR|syscall.O_CREAT|syscall.O_CLOEXEC, 0o644)
	if err != nil {
		return fmt.Errorf("cannot write the pidfile %s: %w", path, err)
	}
	if !poll(Handover, func() bool {
		release(holder(path), point)
		return syscall.FcntlFlock(uintptr(lock), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_WRLCK}) == nil
	}) {
		syscall.Close(lock)
		return fmt.Errorf("it is already running, as process %d; stop that first", holder(path))
	}
	if err := noteKind(lock, point); err != nil {
		return fmt.Errorf("cannot write %s: %w", path+lockSuffix, err)
	}
	draft := path + ".new"
	if err := os.WriteFile(draft, fmt.Appendln(nil, os.Getpid()), 0o644); err != nil {
		return err
	}
	return os.Rename(draft, path)
}

// noteKind leaves a server's lock file one byte long, and a mount's empty. That needs no room on the disk.
func noteKind(lock int, point string) error {
	if point != "" {
		return syscall.Ftruncate(lock, 0)
	}
	return syscall.Ftruncate(lock, 1)
}

// wasServer reports whether the last process to claim the pidfile was a server.
func wasServer(path string) bool {
	info, err := os.Stat(path + lockSuffix)
	return err == nil && info.Size() > 0
}

// holder returns the other process that has claimed the pidfile, or 0.
func holder(path string) int {
	lock, err := os.Open(path + lockSuffix)
	if err != nil {
		return 0
	}
	defer lock.Close()
	query := syscall.Flock_t{Type: syscall.F_WRLCK}
	if syscall.FcntlFlock(lock.Fd(), syscall.F_GETLK, &query) != nil || query.Type == syscall.F_UNLCK {
		return 0
	}
	return int(query.Pid)
}

// release helps a killed mount to finish dying.
func release(pid int, point string) {
	if point != "" && doomed(pid) {
		mountpoint.Release(point)
	}
}

// doomedStatus matches /proc/PID/status once the first thread is a zombie, or SIGKILL (bit 8) is pending.
var doomedStatus = regexp.MustCompile(`(?m)^(State:\tZ|ShdPnd:\t\w*[13579bdf]\w\w$)`)

// doomed reports whether a process has been killed, although it may still hold its files.
func doomed(pid int) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	return doomedStatus.Match(status)
}
