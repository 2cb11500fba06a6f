package mount

import (
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// divertSplices must come between a fence and the rejoin, after which new tasks may load pages with the bytes of a lock's next holder.
// The kernel splices from those without a request, unless the open file has O_DIRECT. So each that has lost a lock is given that flag.
func (fs *filesystem) divertSplices() {
	lost := fs.client.LostHandles()
	if len(lost) == 0 {
		return
	}
	for d := range proc.AllDescriptors() {
		handles := lost[paddock.Inode(d.Inode)]
		if d.Device != fs.number || len(handles) == 0 {
			continue
		}
		fs.borrow(d, func(fd int, handle *client.Handle) {
			if handles[handle] && setDirect(fd) == nil {
				delete(handles, handle)
			}
		})
	}
}

func setDirect(fd int) error {
	flags, err := unix.FcntlInt(uintptr(fd), unix.F_GETFL, 0)
	if err == nil {
		_, err = unix.FcntlInt(uintptr(fd), unix.F_SETFL, flags|unix.O_DIRECT)
	}
	return err
}
