package mount

import (
	"context"
	"time"

	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// readPages reads for the page cache. A reader there stops at the size that the kernel holds,
// so where these pages would bring it to a false end, the kernel is given the true one first.
func (fs *filesystem) readPages(ctx context.Context, handle *client.Handle, into []byte, offset uint64) (int, error) {
	fs.noteStorable(handle.Inode())
	defer fs.follow(handle.Inode())
	for tries := 0; ; tries++ { // the file may change again while its size is being lowered
		n, err := handle.ReadPages(ctx, into, offset)
		if err == nil && fs.outlastPadding(handle, offset, offset+uint64(len(into))) {
			n, err = handle.ReadPages(ctx, into, offset)
		}
		if err != nil {
			return 0, err
		}
		end := min(offset+uint64(n), handle.LastAttr().Size)
		if n == len(into) || fs.mayPad(handle.Inode(), end) || tries == maxPeeks {
			fs.doubtNewSpace(handle, offset, into[:n], fs.raiseSize(handle, end))
			fs.settlePages(handle)
			return n, nil
		}
		fs.lowerSize(handle)
	}
}

// lowerSize must come before a read of pages is answered short of the size that the kernel may hold.
//
// The kernel fills the rest with zeros. It takes the short answer for the file's new end, but not if
// anything has touched the inode meanwhile, and the zeros then pass for data.
func (fs *filesystem) lowerSize(handle *client.Handle) {
	attr := handle.LastAttr()
	if attr.Size >= fs.sizes.of(attr.Inode).most {
		return // the kernel holds no greater size, or the file has grown since
	}
	if fs.insist(handle, 0, func(held uint64) bool { return held <= attr.Size }) {
		since := attr                                       // which visitors may still be reading
		since.Size = max(attr.Size, handle.LastAttr().Size) // it may have been written meanwhile
		fs.sizes.lowered(&since)
	}
}

// raiseSize must come before pages up to end are read, or their reader could meet an end within a write.
//
// Another node may have overwritten and extended the file in one call. And an append lands after whatever other nodes
// have published. Until then its end is a guess, the kernel's or ours. Reading that far has published it, so now we know.
//
// It returns the size that it has offered, if it gave up before the kernel was seen to take that. The kernel may take it all the same.
func (fs *filesystem) raiseSize(handle *client.Handle, end uint64) (unconfirmed uint64) {
	attr := handle.LastAttr()
	attr.Size = fs.growth.admissible(attr.Inode, attr.Size)
	told := fs.sizes.of(attr.Inode)
	if told.least > end || told.least >= attr.Size {
		return 0
	}
	if attr.Size = fs.pageSize(attr); told.least >= attr.Size {
		return 0
	}
	if fs.insist(handle, told.writer, func(held uint64) bool { return held >= attr.Size }) {
		fs.sizes.raised(&attr)
		return 0
	}
	return attr.Size
}

// insist offers the kernel the handle's attributes, and reports whether it is then seen to hold a size that will do.
// The visitor whose offer is taken sleeps on the pages that we are reading, and it takes another to see that it was.
//
// No offer is taken while a write waits to drop those pages. They will be read again, so it gives up if writer is asleep in a call.
func (fs *filesystem) insist(handle *client.Handle, writer proc.Thread, willDo func(held uint64) bool) bool {
	taken := make(chan bool, maxPeeks)
	for try := range maxPeeks {
		go func() {
			held, err := fs.peek(handle.Inode(), fs.latest(handle))
			taken <- err != nil || willDo(held.Size)
		}()
		select {
		case done := <-taken:
			if done {
				return true
			}
		case <-time.After(resizePause << try):
			if writer.Uninterruptible() && !writer.IsFaulting() {
				return false
			}
		}
	}
	return false
}
