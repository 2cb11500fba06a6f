package fusedev

import "golang.org/x/sys/unix"

// The mounts of one machine tell each other which of them have maps that can be stored to. Each of those locks the
// byte of /dev/fuse that its device's number names. That needs no directory which all may write, and ends with the process.

// AnnounceMaps says whether the filesystem on the device with that number has such maps.
func (d *Device) AnnounceMaps(number uint64, has bool) {
	lock := &unix.Flock_t{Type: unix.F_UNLCK, Start: int64(number), Len: 1}
	if has {
		lock.Type = unix.F_RDLCK
	}
	// A lock that is in the way says the same.
	_ = d.raw.Control(func(fd uintptr) { _ = unix.FcntlFlock(fd, unix.F_OFD_SETLK, lock) })
}

// NeighbourHasMaps reports whether another mount, on the device with that number, has said so. The number 0 asks about all.
func (d *Device) NeighbourHasMaps(number uint64) (has bool) {
	lock := &unix.Flock_t{Type: unix.F_WRLCK, Start: int64(number), Len: int64(min(number, 1))}
	_ = d.raw.Control(func(fd uintptr) {
		has = unix.FcntlFlock(fd, unix.F_OFD_GETLK, lock) == nil && lock.Type != unix.F_UNLCK
	})
	return has
}
