package mount

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/paddockfs/paddock/internal/mount/mountpoint"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// "umount -f" ends the connection first. It is given unmountLooks of unmountPause to take the mount away too.
const (
	unmountLooks = 100
	unmountPause = 10 * time.Millisecond
)

// A place is a mount point, as one process has found it. It is left bare only on an order: a dead mount keeps writes from the local disk.
type place struct {
	point               string
	supervised, wasBare bool
	// number is the mount's device, which another may be given once it is destroyed.
	number    uint64
	destroyed *atomic.Bool
	// earlier is the device of the mount that has stayed beneath it, or 0.
	earlier uint64
	// inside has the paths within it that the last mount had others on.
	inside []string
}

// takePlace readies the mount point for a new mount.
func takePlace(config Config, destroyed *atomic.Bool) (*place, error) {
	if err := mountpoint.Check(config.Mountpoint, config.Note.HasEnded); err != nil {
		return nil, err
	}
	p := &place{point: config.Mountpoint, supervised: config.Supervised, wasBare: mountpoint.IsBare(config.Mountpoint), destroyed: destroyed}
	p.inside = lostInside(config)
	if err := config.Note.SetInside(p.inside); err != nil && p.supervised { // since this process may die before it has barred them
		return nil, fmt.Errorf("the mount cannot leave a note for its next process: %w", err)
	}
	return p, mountpoint.Trim(p.point)
}

// noteMount returns the device of the mount that has just been made.
func (p *place) noteMount() (_ uint64, err error) {
	p.earlier = mountpoint.Beneath(p.point)
	p.number, _, err = proc.Identify(p.point)
	return p.number, err
}

func (p *place) hasMount() bool { return !p.destroyed.Load() && isAt(p.point, p.number) }

// giveUp is for a mount that could not be set up.
func (p *place) giveUp() error {
	if !p.wasBare {
		return nil
	}
	return p.vacate()
}

// vacate is for one that was told to stop. After "umount -l" the place may be another mount's, which stays.
func (p *place) vacate() error {
	if p.supervised {
		return nil
	}
	if p.hasMount() {
		if err := mountpoint.DetachTop(p.point); err != nil {
			return err
		}
	}
	return detachIfAt(p.point, p.earlier)
}

// awaitUnmount tells an abort from an unmount, which the kernel reports alike, so that a supervisor starts another mount.
func (p *place) awaitUnmount() error {
	for range unmountLooks {
		if !p.hasMount() {
			return detachIfAt(p.point, p.earlier)
		}
		time.Sleep(unmountPause)
	}
	return fmt.Errorf("the connection of %s was aborted, as by \"umount -f\" while it was in use: mount it again", p.point)
}

func detachIfAt(point string, number uint64) error {
	if !isAt(point, number) || mountpoint.IsBare(point) {
		return nil
	}
	return mountpoint.DetachTop(point)
}

// isAt reports whether the path leads to the mount on the device.
func isAt(point string, number uint64) bool {
	there, _, err := proc.Identify(point)
	return err == nil && there == number
}
