package fusedev

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// The mounts of one machine tell each other which of them have maps that can be stored to. Each of those locks the
// byte of /dev/fuse that its device's number names. That needs no directory which all may write, and ends with the process.

// presentFrom is beyond every device's number. Each mount locks a second byte there for as long as it runs.
const presentFrom = 1 << 48

// AnnounceMaps says whether the filesystem on the device with that number has such maps.
func (d *Device) AnnounceMaps(number uint64, has bool) { d.setByte(number, has) }

// AnnouncePresence says that the filesystem on the device with that number heeds what the others announce.
func (d *Device) AnnouncePresence(number uint64) { d.setByte(presentFrom+number, true) }

// NeighbourHasMaps reports whether another mount, on the device with that number, has said so. The number 0 asks about all.
func (d *Device) NeighbourHasMaps(number uint64) bool {
	if number == 0 {
		return d.isLocked(0, presentFrom)
	}
	return d.isLocked(number, 1)
}

// IsNeighbour reports whether another mount has announced its presence on the device with that number.
func (d *Device) IsNeighbour(number uint64) bool { return d.isLocked(presentFrom+number, 1) }

func (d *Device) setByte(at uint64, locked bool) {
	lock := &unix.Flock_t{Type: unix.F_UNLCK, Start: int64(at), Len: 1}
	if locked {
		lock.Type = unix.F_RDLCK
	}
	// A lock that is in the way says the same.
	_ = d.raw.Control(func(fd uintptr) { _ = unix.FcntlFlock(fd, unix.F_OFD_SETLK, lock) })
}

func (d *Device) isLocked(start, length uint64) (is bool) {
	lock := &unix.Flock_t{Type: unix.F_WRLCK, Start: int64(start), Len: int64(length)}
	_ = d.raw.Control(func(fd uintptr) {
		_, _, errno := unix.RawSyscall(unix.SYS_FCNTL, fd, unix.F_OFD_GETLK, uintptr(unsafe.Pointer(lock))) // every direct read asks, and it never waits
		is = errno == 0 && lock.Type != unix.F_UNLCK
	})
	return is
}
