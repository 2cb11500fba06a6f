package cluster

import (
	"fmt"
	"os"
	"syscall"
	"time"
)

// A pidfile outlives its process, and the number in it may then be another's. So
// a node also holds a lock on a file beside it, and the kernel says who that is.
const lockSuffix = ".lock"

// Handover is how long a node waits for its predecessor, which may have been
// killed a moment ago, to let go of a lock or a port.
const Handover = 3 * time.Second

// ClaimPidfile writes this process's id to path, unless a live process has the file.
// The claim lasts until release is called or the process ends.
func ClaimPidfile(path string) (release func(), err error) {
	lock, err := os.OpenFile(path+lockSuffix, os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	if !poll(Handover, func() bool {
		return syscall.FcntlFlock(lock.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_WRLCK}) == nil
	}) {
		lock.Close()
		return nil, fmt.Errorf("it is already running, as process %d; stop that first", holder(path))
	}
	draft := path + ".new"
	if err = os.WriteFile(draft, fmt.Appendln(nil, os.Getpid()), 0o644); err == nil {
		err = os.Rename(draft, path)
	}
	if err != nil {
		lock.Close()
		return nil, err
	}
	return func() { lock.Close() }, nil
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
