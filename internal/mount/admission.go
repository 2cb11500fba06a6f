package mount

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/paddockfs/paddock/internal/mount/fusedev"
)

const refusalsLoggedEvery = time.Minute

// admission keeps out the programs that are outside the mount's PID namespace. A request does not carry its caller's
// groups, signals or system call, and for such a caller /proc does not show them, nor can one be told from another.
type admission struct {
	logged atomic.Pointer[time.Time]
	// looped has each node that a loop device is taken to use, until the kernel forgets it.
	looped sync.Map
}

// admitCaller judges a request that names no process. EACCES is what the kernel gives to those whom it bars from a FUSE mount itself.
//
// A walk is refused as the kernel asks for its first directory's attributes. So it makes no look-up,
// whose failure would have older kernels detach what is mounted beneath that name.
func (fs *filesystem) admitCaller(in *fuse.InHeader, origin fusedev.Origin) fuse.Status {
	if origin == fusedev.Kernel || origin == fusedev.ProgramOrDriver && in.Uid == 0 && fs.mayBackLoopDevice(in.NodeId) {
		return fuse.OK
	}
	fs.logRefusal("refused a program that is outside the mount's PID namespace: run the mount with --pid=host (Docker, Podman) "+
		"or hostPID: true (Kubernetes), or give the program the host's own mount", in.Uid)
	return fuse.EACCES
}

// refuseHidden returns the error for a request that cannot be served rightly without its system call, which a security module hides.
func (fs *filesystem) refuseHidden(r *request) error {
	fs.logRefusal("refused a program whose system calls a security module hides: let the mount's process trace all others, "+
		"as with SELinux's deny_ptrace off, or an unconfined AppArmor profile", r.caller.UID)
	return syscall.EACCES
}

func (fs *filesystem) logRefusal(message string, uid uint32) {
	logged := &fs.admission.logged
	if last := logged.Load(); (last == nil || time.Since(*last) > refusalsLoggedEvery) && logged.CompareAndSwap(last, new(time.Now())) {
		fs.log.Error(message, "uid", uid)
	}
}

// mayBackLoopDevice reports whether any of the mount's files is behind a loop device. To ask which would be a request of our own.
func (fs *filesystem) mayBackLoopDevice(node uint64) bool {
	if _, known := fs.admission.looped.Load(node); known {
		return true
	}
	devices, _ := filepath.Glob("/sys/block/loop*/loop/backing_file") // fails only for a bad pattern
	backs := slices.ContainsFunc(devices, func(device string) bool {
		file, _ := os.ReadFile(device) // it may have been detached
		return strings.HasPrefix(string(file), fs.mountpoint+"/")
	})
	if backs {
		fs.admission.looped.Store(node, true)
	}
	return backs
}
