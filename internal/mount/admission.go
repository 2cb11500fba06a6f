package mount

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/paddockfs/paddock/internal/mount/fusedev"
)

const (
	refusalsLoggedEvery = time.Minute
	loopDeviceLasts     = time.Second
)

// admission keeps out the programs that are outside the mount's PID namespace. A request does not carry its caller's
// groups, signals or system call, and for such a caller /proc does not show them, nor can one be told from another.
type admission struct {
	logged, loopSeen atomic.Pointer[time.Time]
}

// admitCaller judges a request that names no process. EACCES is what the kernel gives to those whom it bars from a FUSE mount itself.
//
// A walk is refused as the kernel asks for its first directory's attributes. So it makes no look-up,
// whose failure would have older kernels detach what is mounted beneath that name.
func (fs *filesystem) admitCaller(in *fuse.InHeader, origin fusedev.Origin) fuse.Status {
	if origin == fusedev.Kernel || origin == fusedev.ProgramOrDriver && in.Uid == 0 && fs.backsLoopDevice() {
		return fuse.OK
	}
	logged := &fs.admission.logged
	if last := logged.Load(); (last == nil || time.Since(*last) > refusalsLoggedEvery) && logged.CompareAndSwap(last, new(time.Now())) {
		fs.log.Error("refused a program that is outside the mount's PID namespace: run the mount with --pid=host (Docker, Podman) "+
			"or hostPID: true (Kubernetes), or give the program the host's own mount", "uid", in.Uid)
	}
	return fuse.EACCES
}

// backsLoopDevice reports whether one of the mount's files is behind a loop device.
func (fs *filesystem) backsLoopDevice() bool {
	if seen := fs.admission.loopSeen.Load(); seen != nil && time.Since(*seen) < loopDeviceLasts {
		return true
	}
	devices, _ := filepath.Glob("/sys/block/loop*/loop/backing_file") // fails only for a bad pattern
	backs := slices.ContainsFunc(devices, func(device string) bool {
		file, _ := os.ReadFile(device) // it may have been detached
		return strings.HasPrefix(string(file), fs.mountpoint+"/")
	})
	if backs {
		fs.admission.loopSeen.Store(new(time.Now()))
	}
	return backs
}
