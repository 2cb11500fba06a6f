package proc

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sys/unix"
)

const exitsKept = 1024

// Exits tells how processes end. It keeps a pidfd for each, which since Linux 6.15 has the status even once the process is reaped.
type Exits struct {
	pidfds *lru.Cache[uint32, *os.File]
}

// A Fate is how far a process is from its end. The zero Fate is that of one which runs.
type Fate struct {
	// Ending says that all its threads have left its memory, and that the kernel is still taking that or its files apart.
	Ending bool
	Ended  bool
	// Killed is false if that cannot be seen.
	Killed bool
}

// NewExits watches nobody yet.
func NewExits() *Exits {
	pidfds, _ := lru.NewWithEvict(exitsKept, func(_ uint32, f *os.File) { f.Close() }) // fails only for a size below 1
	return &Exits{pidfds}
}

// Close closes the pidfds.
func (e *Exits) Close() { e.pidfds.Purge() }

// Program returns the number of the thread's process, or 0 if it cannot be seen or is the kernel's own.
func (t Thread) Program() uint32 {
	status := t.read("status")
	if !hasMemory(status) {
		return 0
	}
	pid, _ := strconv.ParseUint(field(status, "Tgid"), 10, 32)
	return uint32(pid)
}

func hasMemory(status []byte) bool { return field(status, "VmSize") != "" }

// Watch must be called while the process runs.
func (e *Exits) Watch(pid uint32) {
	e.pidfds.Remove(pid) // it may be of an earlier process with that number
	if fd, err := unix.PidfdOpen(int(pid), 0); err == nil {
		f := os.NewFile(uintptr(fd), "pidfd")
		if known, _ := e.pidfds.ContainsOrAdd(pid, f); known {
			f.Close()
		}
	}
}

// Fate can block: a reading that outlasts the process's last thread is left to unmap its memory.
func (e *Exits) Fate(pid uint32) Fate {
	status := Thread(pid).read("status")
	runs := func(t Thread) bool { return hasMemory(t.read("status")) }
	if hasMemory(status) || slices.ContainsFunc(threadsOf(fmt.Sprint(pid)), runs) {
		return Fate{}
	}
	ended := len(status) == 0 || strings.HasPrefix(field(status, "State"), "Z") && field(status, "Threads") == "1"
	return Fate{Ending: !ended, Ended: ended, Killed: shownStatus(pid).Signaled() || e.reapedStatus(pid).Signaled()}
}

func shownStatus(pid uint32) unix.WaitStatus {
	const exitCode = 49 // counted from the field after the name, which may have spaces
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	fields := bytes.Fields(text[bytes.LastIndexByte(text, ')')+1:])
	if len(fields) <= exitCode {
		return 0
	}
	status, _ := strconv.ParseUint(string(fields[exitCode]), 10, 32)
	return unix.WaitStatus(status)
}

func (e *Exits) reapedStatus(pid uint32) (status unix.WaitStatus) {
	pidfd, ok := e.pidfds.Get(pid)
	if !ok {
		return 0
	}
	if conn, err := pidfd.SyscallConn(); err == nil {
		_ = conn.Control(func(fd uintptr) { // fails only if it has just been closed
			info := unix.PidfdInfo{Mask: unix.PIDFD_INFO_EXIT}
			if unix.IoctlPidfdInfo(int(fd), &info) == nil && info.Mask&unix.PIDFD_INFO_EXIT != 0 {
				status = unix.WaitStatus(info.Exit_code)
			}
		})
	}
	return status
}
