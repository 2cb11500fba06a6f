package mount

import (
	"cmp"
	"math"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/client"
)

// Flush is close(2), of any of the descriptors that share the handle. Another thread may be in the middle of a write.
// Only the RELEASE that follows the last says that none is left, so the file counts as being written until then (client/intent.go).
func (fs *filesystem) Flush(cancel <-chan struct{}, in *fuse.FlushIn) fuse.Status {
	if in.Fh == 0 || fs.visitors.of(&in.InHeader) != nil {
		return fuse.OK // a visitor's
	}
	r := fs.begin(cancel, &in.InHeader)
	r.ctx.savesWrites = true
	f := fs.files.get(in.Fh)
	f.flushes.Add(1)
	fs.judgeCopy(&r)
	if in.Pid != 0 {
		fs.between(r.inode, in.Pid)
	}
	f.record.Heard(in.Pid)
	f.lockCalls.closed(in.LockOwner)
	if f.reads && !f.stores {
		return r.endChange(f.DropLocks(r.ctx, in.LockOwner))
	}
	var err error
	// Each child of a process that has a map closes the file as it starts, and must not pay for a look at every page.
	if f.stores && f.record.MayHaveStores() && !r.asker().IsExecuting() && r.asker().MayBeIn(unix.SYS_CLOSE) {
		err = f.record.TakeStores(r.ctx, 0, math.MaxInt64)
	}
	f.record.Flush()
	err = cmp.Or(err, f.FlushFor(r.ctx, func() client.Closer { return r.closer(f) }), f.DropLocks(r.ctx, in.LockOwner))
	if fs.vouch(&r); f.wasDoubted.Load() { // before its program can be reaped
		fs.settleDoubt(r.inode)
		_ = fs.client.Settle(r.ctx, r.inode) // the close has its own outcome
	}
	return r.endChange(err)
}

func (fs *filesystem) Fsync(cancel <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	if in.NodeId == probeNode {
		return fuse.OK
	}
	r := fs.begin(cancel, &in.InHeader)
	f := fs.files.get(in.Fh)
	if f.isAmidCopy(r.thread()) {
		return r.endChange(nil)
	}
	fs.between(r.inode, 0) // the kernel holds the inode's lock
	fs.vouch(&r)
	f.record.Locked()
	fs.handBack(&r, f, true)
	err := cmp.Or(f.record.TakeStores(r.ctx, 0, math.MaxInt64), f.Sync(r.ctx))
	f.synced.noteSync(r.thread(), err)
	return r.endChange(err)
}
