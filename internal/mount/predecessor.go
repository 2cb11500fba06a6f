package mount

import (
	"crypto/sha256"
	"fmt"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Where the kernel does not tell of an unmount, umount returns while the mount's process is still publishing.
// The next mount at that place has the same name, and would fence it. So such a process listens at
// an address made from the place for as long as it lives, and the next one waits for that to close.

func placeAddress(mountpoint string) string {
	return fmt.Sprintf("@paddock-place-%x", sha256.Sum256([]byte(resolve(mountpoint))))
}

// markPlace returns the socket, which is never accepted from, and is best left for the end of the process to close.
func markPlace(mountpoint string) (int, error) {
	const backlog = 16
	fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return -1, err
	}
	if err = unix.Bind(fd, &unix.SockaddrUnix{Name: placeAddress(mountpoint)}); err == nil {
		err = unix.Listen(fd, backlog)
	}
	if err != nil {
		unix.Close(fd)
		return -1, err
	}
	return fd, nil
}

// AwaitPredecessor gives the process of the last mount at this place that long to end, and reports whether it has.
// One that was unmounted lazily may go on for ever.
func AwaitPredecessor(mountpoint string, patience time.Duration) (ended bool) {
	conn, err := net.Dial("unix", placeAddress(mountpoint))
	if err != nil {
		return true
	}
	defer conn.Close()
	conn.SetReadDeadline(time.Now().Add(patience))
	_, err = conn.Read(make([]byte, 1))
	return !os.IsTimeout(err)
}
