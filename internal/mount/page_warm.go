package mount

import (
	"encoding/binary"
	"errors"
	"os"
	"syscall"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/client/trash"
)

// warmIoctl has a range of a file that is open for reading fetched to the cache on the node's disk. It takes and returns a warmOrder.
const warmIoctl = 3<<30 | uint32(unsafe.Sizeof(warmOrder{}))<<16 | 0xBD<<8 | 16 // _IOWR

type warmOrder struct {
	From, To uint64
	Room     uint64 // of the cache, in the answer
}

func (fs *filesystem) warm(cancel <-chan struct{}, in *fuse.IoctlIn, given, into []byte) fuse.Status {
	var order warmOrder
	f := fs.files.get(in.Fh)
	if _, err := binary.Decode(given, binary.NativeEndian, &order); err != nil || in.Flags&fuse.IOCTL_DIR != 0 || f == nil || !f.reads {
		return fuse.EBADF
	}
	r := fs.begin(cancel, &in.InHeader)
	order.Room = fs.client.DiskRoom()
	_, err := binary.Encode(into, binary.NativeEndian, &order)
	if err == nil && order.Room > 0 {
		err = f.Warm(r.ctx, order.From, order.To)
	}
	return r.end(err)
}

// ErrNoDiskCache means that there is nothing to warm.
var ErrNoDiskCache = errors.New("its mount has no cache on disk; mount it with --cache-dir and --cache-size")

// Warm is the other end of that request. It returns how many bytes the mount can keep warm.
func Warm(file *os.File, from, to uint64) (room uint64, err error) {
	order, errno := warmOrder{From: from, To: to}, syscall.EINTR
	for errno == syscall.EINTR {
		_, _, errno = unix.Syscall(unix.SYS_IOCTL, file.Fd(), uintptr(warmIoctl), uintptr(unsafe.Pointer(&order)))
	}
	switch {
	case errno == syscall.ENOTTY || errno == syscall.ENOSYS || errno == syscall.EOPNOTSUPP:
		return 0, trash.ErrNotPaddock
	case errno == syscall.ENOSPC:
		return 0, errors.New("the disk of its mount's cache is full")
	case errno != 0:
		return 0, errno
	case order.Room == 0:
		return 0, ErrNoDiskCache
	}
	return order.Room, nil
}
