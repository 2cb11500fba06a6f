package fusedev

import (
	"cmp"

	"golang.org/x/sys/unix"
)

// AsOutsider runs work on a thread of its own that does not have the device open, so that work may use the mount.
// If the process is killed, the device closes with the other threads, and that wakes this one from whatever it waits for.
func (d *Device) AsOutsider(work func() error) error {
	return onDisposableThread(func() error {
		if err := d.leave(false); err != nil {
			return err
		}
		return work()
	})
}

// leave gives this thread descriptors of its own, without those that must close when the mount is killed.
func (d *Device) leave(keepClone bool) (err error) {
	g := &d.guard
	g.mu.RLock()
	defer g.mu.RUnlock()
	closed := d.raw.Control(func(fd uintptr) { err = unix.CloseRange(uint(fd), uint(fd), unix.CLOSE_RANGE_UNSHARE) })
	switch err = cmp.Or(closed, err); {
	case err != nil || keepClone && g.err != nil:
		return cmp.Or(err, g.err)
	case !g.started || g.err != nil:
		return nil
	case !keepClone:
		err = unix.Close(int(g.clone.Fd()))
	}
	return cmp.Or(err, unix.Close(int(g.serving.Fd())))
}
