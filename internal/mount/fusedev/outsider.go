package fusedev

import (
	"cmp"
	"runtime"

	"golang.org/x/sys/unix"
)

// AsOutsider runs work on a thread of its own that does not have the device open, so that work may use the mount.
// If the process is killed, the device closes with the other threads, and that wakes this one from whatever it waits for.
func (d *Device) AsOutsider(work func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() == unix.Getpid() {
			// The first thread never ends, and would keep its copies of our descriptors for good.
			defer runtime.UnlockOSThread()
			result <- d.AsOutsider(work)
			return
		}
		// This thread stays locked, and so ends with the goroutine.
		var unshared error
		err := d.raw.Control(func(fd uintptr) { unshared = unix.CloseRange(uint(fd), uint(fd), unix.CLOSE_RANGE_UNSHARE) })
		if pipe := d.servingPipe.Load(); pipe != 0 && cmp.Or(err, unshared) == nil {
			_ = unix.Close(int(pipe))
		}
		if err = cmp.Or(err, unshared); err == nil {
			err = work()
		}
		result <- err
	}()
	return <-result
}
