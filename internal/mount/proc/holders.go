package proc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// A File is an inode of any filesystem.
type File struct{ Device, Inode uint64 }

// A Descriptor is one that a process has of a regular file.
type Descriptor struct {
	File
	BlockBytes uint32 // the file's st_blksize
	size       uint64 // as the kernel held it
	// holder is the thread that showed it, which may since have ended. Process is the first thread of its process, or a caller.
	holder, process Thread
	number          int
}

func (d Descriptor) path() string { return d.holder.path("fd/" + strconv.Itoa(d.number)) }

// HasDescriptor says whether the test holds for one of the process's. It asks no filesystem anything.
func (p Process) HasDescriptor(test func(Descriptor) bool) Answer {
	look := func(living Thread) Answer {
		names, err := listNames(living.path("fd"))
		found := No
		if err != nil {
			found = Unknown
		}
		for _, name := range names {
			number, _ := strconv.Atoi(name)
			switch d, err := describe(living, Thread(p.PID), number); {
			case errors.Is(err, os.ErrPermission):
				return Unknown
			case err == nil && test(d):
				return Yes
			}
		}
		return found
	}
	if found := Thread(p.PID).askLiving(look); found != No {
		return found
	}
	return Thread(p.PID).askLiving(look) // a look can miss a descriptor that is being moved
}

// Descriptors returns those that are seen to be of the file.
func (p Process) Descriptors(file File) (found []Descriptor) {
	p.HasDescriptor(func(d Descriptor) bool {
		if d.File == file {
			found = append(slices.DeleteFunc(found, func(seen Descriptor) bool { return seen.number == d.number }), d)
		}
		return false
	})
	return found
}

// Descriptor returns the one that the thread has under that number, if that is of a regular file.
func (t Thread) Descriptor(number uint32) (Descriptor, bool) {
	d, err := describe(t, t, int(number))
	return d, err == nil
}

var errIrregular = errors.New("it is not a regular file")

// describe also finds a FUSE inode that the kernel has given up, as it does that of a lost lock at a rejoin.
// Every stat of that fails, but its handle has its number. Its Device is 0 if its mount is not in the process's table.
func describe(holder, process Thread, number int) (Descriptor, error) {
	looks.Add(1)
	d, stat := Descriptor{holder: holder, process: process, number: number}, unix.Statx_t{}
	err := unix.Statx(unix.AT_FDCWD, d.path(), unix.AT_STATX_DONT_SYNC|unix.AT_NO_AUTOMOUNT, unix.STATX_INO|unix.STATX_TYPE|unix.STATX_SIZE, &stat)
	if err == nil && stat.Mode&unix.S_IFMT != unix.S_IFREG {
		err = errIrregular
	}
	if err != unix.EIO {
		d.File, d.BlockBytes, d.size = File{unix.Mkdev(stat.Dev_major, stat.Dev_minor), stat.Ino}, stat.Blksize, stat.Size
		return d, err
	}
	handle, mount, err := unix.NameToHandleAt(unix.AT_FDCWD, d.path(), unix.AT_SYMLINK_FOLLOW)
	if err != nil || handle.Size() < 8 {
		return d, unix.EIO
	}
	d.Inode = uint64(binary.NativeEndian.Uint32(handle.Bytes()))<<32 | uint64(binary.NativeEndian.Uint32(handle.Bytes()[4:]))
	for line := range strings.Lines(string(holder.read("mountinfo"))) {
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

// AnyoneHas is HasDescriptor for all the processes that are not hidden.
func AnyoneHas(test func(Descriptor) bool) Answer {
	all := No
	for _, process := range UserProcesses() {
		switch found := (Process{PID: uint32(process)}).HasDescriptor(test); {
		case found == Yes:
			return Yes
		case found == Unknown && !process.IsHidden():
			all = Unknown
		}
	}
	return all
}

// HasLivingWriter reports whether another process that is not dying is seen to have the file open for writing.
func HasLivingWriter(file File) bool {
	return Yes == AnyoneHas(func(d Descriptor) bool {
		return d.MayBeOf(file) && int(d.process) != os.Getpid() && d.Writes() && !d.holder.IsDying()
	})
}

// IsOpen reports whether its holder still shows it as one of that file.
func (d Descriptor) IsOpen() bool {
	now, err := describe(d.holder, d.process, d.number)
	return err == nil && now.File == d.File
}

// Writes is IsOpen, and for writing.
func (d Descriptor) Writes() bool {
	flags, _ := d.flags()
	return flags&unix.O_ACCMODE != unix.O_RDONLY && d.IsOpen()
}

// IsClosed reports whether it is seen to have been closed by a process that lives on.
func (d Descriptor) IsClosed() bool {
	return d.isSeen(func(d Descriptor) bool { return d.holder.hasClosed(uint32(d.number), d.Inode) })
}

// isSeen reports whether the test holds of it, as a living thread shows it.
func (d Descriptor) isSeen(test func(Descriptor) bool) bool {
	return Yes == d.process.askLiving(func(living Thread) Answer {
		d.holder = living
		return answer(test(d) && living.hasMemory())
	})
}

// DropsLocks reports whether its close is known to end its process's fcntl(2) locks, as that of any but an O_PATH descriptor does.
func (d Descriptor) DropsLocks() bool {
	return d.isSeen(func(d Descriptor) bool {
		flags, err := d.flags()
		return err == nil && flags&unix.O_PATH == 0
	})
}

func (d Descriptor) flags() (uint64, error) {
	return strconv.ParseUint(field(d.holder.fdinfo(uint32(d.number)), "flags"), 8, 32)
}

// IsSetAside reports whether it is seen to have FD_CLOEXEC, while its process has nothing under the numbers of the originals.
func (d Descriptor) IsSetAside(originals []Descriptor) bool {
	for _, original := range originals {
		if original.holder = d.holder; unix.Lstat(original.path(), new(unix.Stat_t)) != unix.ENOENT {
			return false
		}
	}
	flags, _ := d.flags()
	return len(originals) > 0 && flags&unix.O_CLOEXEC != 0
}

// Copy gives the calling thread a descriptor of the same open file.
func (d Descriptor) Copy() (int, error) {
	process, err := d.holder.pidfd()
	if err != nil {
		return -1, err
	}
	defer unix.Close(process)
	return unix.PidfdGetfd(process, d.number, 0)
}

func (t Thread) pidfd() (int, error) {
	fd, err := unix.PidfdOpen(int(t), unix.O_EXCL) // PIDFD_THREAD
	if err == unix.EINVAL {                        // before Linux 6.9 only a first thread can be named
		return unix.PidfdOpen(int(t.Leader()), 0)
	}
	return fd, err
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
