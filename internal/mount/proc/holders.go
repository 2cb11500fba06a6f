package proc

import (
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

// A File is an inode of any filesystem.
type File struct{ Device, Inode uint64 }

// A Holder is a process that has a regular file open.
type Holder struct {
	Process
	BlockBytes uint32 // the file's st_blksize
	descriptor string // its path in /proc
}

// Holders returns those that this user may trace. It asks no filesystem anything.
func Holders() map[File][]Holder {
	holders := map[File][]Holder{}
	for _, name := range processes() {
		pid, err := strconv.ParseUint(name, 10, 32)
		if err != nil {
			continue
		}
		dir, process := "/proc/"+name+"/fd/", sync.OnceValue(func() Process { return Find(uint32(pid)) })
		for _, descriptor := range namesIn(dir) {
			var stat unix.Statx_t
			err := unix.Statx(unix.AT_FDCWD, dir+descriptor, unix.AT_STATX_DONT_SYNC|unix.AT_NO_AUTOMOUNT, unix.STATX_INO|unix.STATX_TYPE, &stat)
			file := File{unix.Mkdev(stat.Dev_major, stat.Dev_minor), stat.Ino}
			if its := holders[file]; err == nil && stat.Mode&unix.S_IFMT == unix.S_IFREG && (its == nil || its[len(its)-1].PID != uint32(pid)) {
				holders[file] = append(its, Holder{process(), stat.Blksize, dir + descriptor})
			}
		}
	}
	return holders
}

// IsDisconnected reports whether the file is on a FUSE mount whose process has gone. It waits for any other filesystem to answer.
func (h Holder) IsDisconnected() bool {
	return unix.Statfs(h.descriptor, new(unix.Statfs_t)) == unix.ENOTCONN
}
