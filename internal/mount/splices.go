package mount

import (
	"context"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// divertSplices must come between a fence and the rejoin, after which new tasks may load pages with the bytes of a lock's next holder.
// The kernel splices from those without a request, unless the open file has O_DIRECT. So each whose reads would be refused is given that flag.
func (fs *filesystem) divertSplices(ctx context.Context) {
	lost := fs.client.LostLocks()
	if len(lost) == 0 {
		return
	}
	for d := range proc.AllDescriptors() {
		if d.Device != fs.number || !lost[paddock.Inode(d.Inode)] {
			continue
		}
		holder := client.Caller{Thread: uint32(d.Holder()), Within: d.Holder().Within}
		barred := fs.handleBehind(d)
		if barred == nil || barred.MayRead(ctx, holder) == nil {
			continue
		}
		fs.borrow(d, func(fd int, handle *client.Handle) {
			if flags, err := unix.FcntlInt(uintptr(fd), unix.F_GETFL, 0); err == nil && handle == barred {
				_, _ = unix.FcntlInt(uintptr(fd), unix.F_SETFL, flags|unix.O_DIRECT) // every FUSE file takes it
			}
		})
	}
}
