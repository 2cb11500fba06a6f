package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/mount/proc"
)

// The kernel refuses a porter's rename on a read-only mount, though it changes nothing on the servers.
//
// "ro" sets two flags: the mount's, and the superblock's, which also binds every bind mount of it. A porter clears both through its own copy
// of the mount. The mount point keeps its flag, but a bind mount elsewhere may have none. So from then on this process refuses
// every change itself, until the mount point is remounted writable. A mount on which no porter has worked leaves all that to the kernel.

// makeCopyWritable must run on a thread that has a mount namespace of its own.
func (fs *filesystem) makeCopyWritable() error {
	fs.submounts.covers.readOnly.Lock()
	defer fs.submounts.covers.readOnly.Unlock()
	state, mounted := proc.ReadOnlyAt(fs.mountpoint, fs.number)
	if !mounted || !state.Mount || !fs.isInPlace() {
		return nil
	}
	flags := uintptr(unix.MS_REMOUNT | unix.MS_NOSUID | unix.MS_NODEV)
	if state.Superblock {
		fs.device.JudgeChanges(fs.refuseChange)
	} else {
		flags |= unix.MS_BIND
	}
	return unix.Mount("", fs.mountpoint, "", flags, "")
}

// refuseChange stands in for the superblock's flag.
func (fs *filesystem) refuseChange(in *fuse.InHeader) fuse.Status {
	if fs.carriageOf(in) != nil {
		return fuse.OK
	}
	fs.submounts.covers.readOnly.Lock()
	defer fs.submounts.covers.readOnly.Unlock()
	if state, mounted := proc.ReadOnlyAt(fs.mountpoint, fs.number); !mounted || state.Mount {
		return fuse.EROFS
	}
	fs.device.JudgeChanges(nil)
	return fuse.OK
}
