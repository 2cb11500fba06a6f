package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/paddockfs/paddock/internal/mount/snapdir"
)

// withSnapshots returns what the kernel talks to. The requests for .snapshots never reach the filesystem's own methods.
func (fs *filesystem) withSnapshots() fuse.RawFileSystem {
	return snapdir.Over(snapdir.Live{RawFileSystem: fs, Client: fs.client, FillAttr: fillAttr,
		Begin: func(interrupted <-chan struct{}, in *fuse.InHeader) snapdir.Request {
			r := fs.begin(interrupted, in)
			return snapdir.Request{Ctx: r.ctx, Inode: r.inode, Caller: r.caller, Unchecked: r.unchecked(), End: r.end}
		}})
}
