package mount

import (
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// A mount goes on serving when its mount point has been unmounted or covered, for as long as a bind of one directory or an open file is left.
// A visitor then starts from any directory that is mounted, since a handle leads everywhere from there. Failing that, it follows a user's link in /proc.

// lastWays spares most visits a search of /proc.
type lastWays struct {
	top    atomic.Pointer[string]
	holder atomic.Uint32
}

// wayApart returns the path of a directory to start from, whose attributes it puts in the visit, or else of a link to the file, or nothing.
func (fs *filesystem) wayApart(inode paddock.Inode, v *visit) string {
	if last := fs.apart.top.Load(); last != nil {
		if v.top = fs.heldDir(*last); v.top != nil {
			return *last
		}
	}
	// Only a writable mount lets a visitor take the file's lock.
	mounts := slices.Collect(fs.submounts.mounts.Of(fs.number))
	for _, readOnly := range []bool{false, true} {
		for _, mount := range mounts {
			if mount.ReadOnly != readOnly {
				continue
			}
			if v.top = fs.heldDir(mount.Way); v.top != nil {
				if !readOnly {
					fs.apart.top.Store(&mount.Way)
				}
				return mount.Way
			}
		}
	}
	if _, open := fs.client.OpenAttr(inode); !open {
		return ""
	}
	file := proc.File{Device: fs.number, Inode: uint64(inode)}
	link, _ := proc.LinkTo(file, []proc.Thread{proc.Thread(fs.apart.holder.Load())})
	if link == "" {
		var holder proc.Thread
		link, holder = proc.LinkTo(file, proc.UserProcesses())
		fs.apart.holder.Store(uint32(holder))
	}
	return link
}

// openApart gives a visitor an O_PATH descriptor of what wayApart has found, unless the way has come to lead elsewhere.
// It may pass through this filesystem, so the thread follows it as any program would.
func (fs *filesystem) openApart(way string, inode paddock.Inode, v *visit) (int, error) {
	if way == "" {
		return -1, unix.ENOENT
	}
	self := uint32(unix.Gettid())
	fs.visitors.visits.Delete(self)
	defer fs.visitors.visits.Store(self, v)
	fd, err := unix.Open(way, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, err
	}
	if v.top != nil {
		inode = paddock.Inode(v.top.Ino)
	}
	if held := heldAttr(fd); unix.Mkdev(held.Dev_major, held.Dev_minor) != fs.number || held.Ino != uint64(inode) {
		unix.Close(fd)
		return -1, errElsewhere
	}
	return fd, nil
}

// pathOfOwn returns a path to one of this thread's descriptors.
func pathOfOwn(fd int) string { return fmt.Sprint("/proc/thread-self/fd/", fd) }
