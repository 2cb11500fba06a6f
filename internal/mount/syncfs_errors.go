package mount

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// The client tells of a dropped write once, and a syncfs(2) does not say which descriptor it came through. Before Linux 6.18 it also
// fails by a flag of the loop device (fusedev/tripwire.go), which the first caller to look clears for all the others.
// But each caller also hears of any write-back that has failed on the filesystem since it opened its descriptor. So the mount makes one fail, on the probe file.
// That takes a map, which a mount must not make itself: it could not end, if it were killed with a page of that dirty.

const dirtierName = "paddock-dirty"

// syncAll answers the request of a syncfs(2). No other is answered between the taking of a loss and the kernel's hearing of it.
func (fs *filesystem) syncAll(ctx context.Context) error {
	err := cmp.Or(fs.takeUnmarkedStores(ctx), fs.client.FlushAll(ctx))
	fs.tellingLoss.Lock()
	defer fs.tellingLoss.Unlock()
	return cmp.Or(fs.tellingEveryCaller(fs.client.TakeLoss)(), err)
}

// tellingEveryCaller wraps a step of syncfs(2), so that the kernel remembers its failure for every descriptor that is open.
func (fs *filesystem) tellingEveryCaller(sync func() error) func() error {
	return func() error {
		err := sync()
		if err != nil {
			if untold := fs.onProbeFile(1, unix.O_RDWR, runDirtier); untold != nil {
				fs.log.Warn("a syncfs has failed, and another that is under way may not hear of that", "error", untold)
			}
		}
		return err
	}
}

// runDirtier is for a visitor, whose descriptors no other thread has. So it cannot use package exec.
func runDirtier(fd int) error {
	pid, err := syscall.ForkExec("/proc/self/exe", []string{dirtierName}, &syscall.ProcAttr{Dir: "/", Files: []uintptr{uintptr(fd)}})
	if err != nil {
		return err
	}
	var status unix.WaitStatus
	for err = unix.EINTR; err == unix.EINTR; {
		_, err = unix.Wait4(pid, &status, 0, nil)
	}
	if err == nil && status.ExitStatus() != int(unix.EIO) {
		err = fmt.Errorf("%s ended with the wait status %#x", dirtierName, status)
	}
	return err
}

// writeProbe answers a write to the probe file. Only the dirtier's is a write-back.
func writeProbe(in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	if in.WriteFlags&fuse.WRITE_CACHE != 0 {
		return 0, fuse.EIO
	}
	return uint32(len(data)), fuse.OK
}

// Any program that mounts can be its own dirtier. It stores to a map of its standard input and syncs that. Its status is an errno.
func init() {
	if os.Args[0] != dirtierName {
		return
	}
	page, err := unix.Mmap(0, 0, 1, unix.PROT_WRITE, unix.MAP_SHARED)
	if err == nil {
		page[0]++
		err = unix.Msync(page, unix.MS_SYNC)
	}
	errno, _ := err.(syscall.Errno)
	syscall.Exit(int(errno))
}
