package proc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// A File is an inode of any filesystem.
type File struct{ Device, Inode uint64 }

// A Descriptor is one that a process has of a regular file.
type Descriptor struct {
	File
	BlockBytes  uint32 // the file's st_blksize
	pid, number int
}

func (d Descriptor) path() string { return fmt.Sprintf("/proc/%d/fd/%d", d.pid, d.number) }

// Descriptors returns none of a process that a security module hides. It asks no filesystem anything.
func (p Process) Descriptors() (found []Descriptor) {
	for _, name := range namesIn(fmt.Sprintf("/proc/%d/fd", p.PID)) {
		number, _ := strconv.Atoi(name)
		if d, err := describe(int(p.PID), number); err == nil {
			found = append(found, d)
		}
	}
	return found
}

// Descriptor returns the one that the thread has under that number, if that is of a regular file.
func (t Thread) Descriptor(number uint32) (Descriptor, bool) {
	d, err := describe(int(t), int(number))
	return d, err == nil
}

var errIrregular = errors.New("it is not a regular file")

// describe also finds a FUSE inode that the kernel has given up, as it does that of a lost lock at a rejoin.
// Every stat of that fails, but its handle has its number. Its Device is 0 if its mount is not in the process's table.
func describe(pid, number int) (Descriptor, error) {
	looks.Add(1)
	d, stat := Descriptor{pid: pid, number: number}, unix.Statx_t{}
	err := unix.Statx(unix.AT_FDCWD, d.path(), unix.AT_STATX_DONT_SYNC|unix.AT_NO_AUTOMOUNT, unix.STATX_INO|unix.STATX_TYPE, &stat)
	if err == nil && stat.Mode&unix.S_IFMT != unix.S_IFREG {
		err = errIrregular
	}
	if err != unix.EIO {
		d.File, d.BlockBytes = File{unix.Mkdev(stat.Dev_major, stat.Dev_minor), stat.Ino}, stat.Blksize
		return d, err
	}
	handle, mount, err := unix.NameToHandleAt(unix.AT_FDCWD, d.path(), unix.AT_SYMLINK_FOLLOW)
	if err != nil || handle.Size() < 8 {
		return d, unix.EIO
	}
	d.Inode = uint64(binary.NativeEndian.Uint32(handle.Bytes()))<<32 | uint64(binary.NativeEndian.Uint32(handle.Bytes()[4:]))
	for line := range strings.Lines(string(Thread(pid).read("mountinfo"))) {
		var id, parent int
		var major, minor uint32
		if fmt.Sscanf(line, "%d %d %d:%d", &id, &parent, &major, &minor); id == mount {
			d.Device = unix.Mkdev(major, minor)
		}
	}
	return d, nil
}

// MayBeOf reports whether it is one of the file. The inode 0 stands for every file of a device, and the device 0 for an unknown one.
func (d Descriptor) MayBeOf(file File) bool {
	return (d.Device == file.Device || d.Device == 0) && (d.Inode == file.Inode || file.Inode == 0)
}

// AllDescriptors yields those of every process.
func AllDescriptors() iter.Seq[Descriptor] {
	return func(yield func(Descriptor) bool) {
		for _, name := range processes() {
			pid, _ := strconv.ParseUint(name, 10, 32) // any other name has none
			for _, d := range (Process{PID: uint32(pid)}).Descriptors() {
				if !yield(d) {
					return
				}
			}
		}
	}
}

// Holder returns the first thread of its process.
func (d Descriptor) Holder() Thread { return Thread(d.pid) }

// IsOpen reports whether it is still one of that file.
func (d Descriptor) IsOpen() bool {
	now, err := describe(d.pid, d.number)
	return err == nil && now.File == d.File
}

// IsClosed reports whether it is seen to have been closed. A process whose first thread has ended shows no descriptors, though it has them.
func (d Descriptor) IsClosed() bool {
	if !d.Holder().HasClosed(uint32(d.number), d.Inode) {
		return false
	}
	slots, _ := strconv.Atoi(field(d.Holder().read("status"), "FDSize"))
	return slots > 0
}

// DropsLocks reports whether its close is known to end its process's fcntl(2) locks, as that of any but an O_PATH descriptor does.
func (d Descriptor) DropsLocks() bool {
	flags, err := strconv.ParseUint(field(d.Holder().fdinfo(uint32(d.number)), "flags"), 8, 32)
	return err == nil && flags&unix.O_PATH == 0
}

// IsSetAside reports whether it is seen to have FD_CLOEXEC, while its process has nothing under the numbers of the originals.
func (d Descriptor) IsSetAside(originals []Descriptor) bool {
	for _, original := range originals {
		if original.pid = d.pid; unix.Lstat(original.path(), new(unix.Stat_t)) != unix.ENOENT {
			return false
		}
	}
	flags, _ := strconv.ParseUint(field(Thread(d.pid).fdinfo(uint32(d.number)), "flags"), 8, 32)
	return len(originals) > 0 && flags&unix.O_CLOEXEC != 0
}

// Copy gives the calling thread a descriptor of the same open file.
func (d Descriptor) Copy() (int, error) {
	process, err := unix.PidfdOpen(d.pid, unix.O_EXCL) // PIDFD_THREAD
	if err == unix.EINVAL {                            // before Linux 6.9 only a first thread can be named
		process, err = unix.PidfdOpen(int(d.Holder().Leader()), 0)
	}
	if err != nil {
		return -1, err
	}
	defer unix.Close(process)
	return unix.PidfdGetfd(process, d.number, 0)
}

// IsDisconnected reports whether the file is on a FUSE mount whose process has gone. It waits for any other filesystem to answer.
func (d Descriptor) IsDisconnected() bool {
	err := unix.Statfs(d.path(), new(unix.Statfs_t))
	return err == unix.ENOTCONN || err == unix.ECONNABORTED
}

// Lineage yields the thread's process, and then its ancestors.
func (t Thread) Lineage() iter.Seq[Process] {
	return func(yield func(Process) bool) {
		for t := t; t != 0; {
			status := t.read("status")
			process, _ := strconv.ParseUint(field(status, "Tgid"), 10, 32)
			parent, _ := strconv.ParseUint(field(status, "PPid"), 10, 32)
			if t = Thread(parent); process == 0 || !yield(Find(uint32(process))) {
				return
			}
		}
	}
}

// Has reports whether the thread is one of the process's.
func (p Process) Has(t Thread) bool {
	return unix.Access(fmt.Sprintf("/proc/%d/task/%d", p.PID, t), unix.F_OK) == nil
}
