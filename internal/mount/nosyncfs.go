package mount

import "golang.org/x/sys/unix"

// failNextSyncfs has a write-back fail. The kernel gives that error to the next syncfs(2) through each descriptor.
func (fs *filesystem) failNextSyncfs() {
	_ = fs.onProbeFile(1, unix.O_RDWR, func(fd int) error {
		page, err := unix.Mmap(fd, 0, 1, unix.PROT_WRITE, unix.MAP_SHARED)
		if err != nil {
			return err
		}
		defer unix.Munmap(page)
		_, _ = unix.Readlink("/proc/self", page) // a fault in Go's own code would hold up its collector
		return unix.Msync(page, unix.MS_SYNC)
	})
}
