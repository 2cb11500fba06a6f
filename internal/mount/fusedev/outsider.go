package fusedev

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/paddockfs/paddock/internal/mount/guard"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// StartGuard must come before Serve, unless the filesystem drops no page and uses no outsider.
func (d *Device) StartGuard(log *slog.Logger) (err error) {
	wake := func() { _ = d.file.SetReadDeadline(time.Unix(1, 0)) } // fails only once Serve has ended
	closed := d.raw.Control(func(fd uintptr) { d.Guard, err = guard.Start(int(fd), wake, log) })
	if err = cmp.Or(closed, err); err == nil {
		d.reader = newSharingReader(d.raw, &d.Guard.Pending, d.countsPages)
	}
	return err
}

// AsOutsider runs work on a thread of its own that does not have the device open, so that work may use the mount.
// If the process is killed, the device closes with the other threads, and that wakes this one from whatever it waits for.
func (d *Device) AsOutsider(work func() error) error {
	return proc.OnDisposableThread(func() error {
		if _, err := d.Guard.Leave(d.leave, false); err != nil {
			return err
		}
		return work()
	})
}

// guarded gives send a descriptor on which a notice may sleep. See guard.Guard.Leave.
func (d *Device) guarded(send func(fd uintptr)) error {
	return proc.OnDisposableThread(func() error {
		clone, err := d.Guard.Leave(d.leave, true)
		if err == nil {
			send(uintptr(clone))
		}
		return err
	})
}

// leave gives this thread descriptors of its own, without the device.
func (d *Device) leave() (err error) {
	closed := d.raw.Control(func(fd uintptr) { err = leaveConnection(int(fd)) })
	return cmp.Or(closed, err)
}
