package proc

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// A Process has its time of birth, so that it is not taken for a later one of the same number.
type Process struct {
	PID     uint32
	Started uint64 // in ticks since the machine did
}

// Find returns the process that has the number now. Its Started is 0 if there is none to be seen.
func Find(pid uint32) Process {
	const startTime = 19
	return Process{pid, Thread(pid).statField(startTime)}
}

// statField counts from the one after the name, which may have spaces. It returns 0 if there is none to be seen.
func (t Thread) statField(index int) uint64 {
	text := t.read("stat")
	fields := bytes.Fields(text[bytes.LastIndexByte(text, ')')+1:])
	if len(fields) <= index {
		return 0
	}
	value, _ := strconv.ParseUint(string(fields[index]), 10, 64)
	return value
}

// Alive is true of a process that cannot be seen.
func (p Process) Alive() bool { return Find(p.PID) == p }

// HasOpen reports whether the process has a descriptor on the file. That is unknown if a security module hides it.
func (p Process) HasOpen(device, inode uint64) (has, known bool) {
	dir := fmt.Sprintf("/proc/%d/fd/", p.PID)
	descriptors, err := os.ReadDir(dir)
	for _, descriptor := range descriptors {
		number, _ := strconv.Atoi(descriptor.Name())
		switch d, err := describe(int(p.PID), number); {
		case errors.Is(err, os.ErrPermission):
			return false, false
		case err == nil && d.MayBeOf(File{device, inode}):
			return true, true
		}
	}
	return false, !errors.Is(err, os.ErrPermission)
}

// Identify returns the numbers of a file without asking its filesystem, which may be dead or paused.
func Identify(path string) (device, inode uint64, err error) {
	var stat unix.Statx_t
	err = unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC|unix.AT_NO_AUTOMOUNT, unix.STATX_INO, &stat)
	return unix.Mkdev(stat.Dev_major, stat.Dev_minor), stat.Ino, err
}

// InFirstNamespace reports whether no process can be outside this one's PID namespace.
func InFirstNamespace() bool {
	const firstNamespace = "pid:[4026531836]" // on every machine
	namespace, _ := os.Readlink("/proc/self/ns/pid")
	return namespace == firstNamespace
}
