package proc

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"strings"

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
func (t Thread) statField(index int) uint64 { return fieldOfStat(t.read("stat"), index) }

func fieldOfStat(text []byte, index int) uint64 {
	fields := bytes.Fields(text[bytes.LastIndexByte(text, ')')+1:])
	if len(fields) <= index {
		return 0
	}
	value, _ := strconv.ParseUint(string(fields[index]), 10, 64)
	return value
}

// Alive is true of a process that cannot be seen, and false of a zombie.
func (p Process) Alive() bool { return Find(p.PID) == p && !isLastZombie(Thread(p.PID).read("status")) }

// HasOpen says whether the process has a descriptor on the file.
func (p Process) HasOpen(file File) Answer {
	return p.HasDescriptor(func(d Descriptor) bool { return d.MayBeOf(file) })
}

// HasMapped says whether it has a map of the file, shared or private. That keeps an open file as a descriptor does.
func (p Process) HasMapped(file File) Answer {
	table, err := Thread(p.PID).maps()
	if err != nil {
		return Unknown
	}
	return answer(strings.Contains(table.text, fmt.Sprintf(" %02x:%02x %d ", unix.Major(file.Device), unix.Minor(file.Device), file.Inode)))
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
