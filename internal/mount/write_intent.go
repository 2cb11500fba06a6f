package mount

import (
	"context"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// A file counts as being written until its writer has closed or synced it (client/intent.go). FUSE names an open file's last close
// only by a RELEASE, after that close has returned, and does not say whose a syncfs(2) is. So the intent ends at the RELEASE,
// unless /proc shows that it may end sooner. If the mount dies in between, a whole file is refused a name.

// isLastClose reports whether the opener's process is closing its last descriptor of the file.
// A plain create, write and close is taken to be that without a look. If it was of a copy, the next write stores the intent again.
func (r *request) isLastClose(closing client.Closing) bool {
	t := r.thread()
	process := proc.Process{PID: uint32(t)}
	switch {
	case uint32(t) != closing.Opener && !process.Has(proc.Thread(closing.Opener)):
		return false // the descriptor was inherited
	case closing.Plain:
		return true
	case t == 0 || t.IsExecuting():
		return false
	}
	has, known := process.HasOpen(r.fs.number, uint64(r.inode))
	return known && !has && !r.fs.hasMap(uint32(t), r.inode)
}

func (fs *filesystem) hasMap(thread uint32, file paddock.Inode) bool {
	_, has := proc.MapsOf(proc.Thread(thread), proc.File{Device: fs.number, Inode: uint64(file)})
	return has
}

// endSyncfs takes the outcome of what may be a syncfs(2). If that succeeded, it finishes the files of the threads that are in one.
func (fs *filesystem) endSyncfs(ctx context.Context, err error) error {
	if err == nil {
		fs.client.FinishSynced(ctx, func(opener uint32, file paddock.Inode) bool {
			call, _, ok := proc.Thread(opener).BlockedIn()
			return ok && call.Number == unix.SYS_SYNCFS && !fs.hasMap(opener, file)
		})
	}
	return err
}
