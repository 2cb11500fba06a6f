package mount

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/client/cache"
	"github.com/paddockfs/paddock/internal/mount/snapdir"
)

// withSnapshots returns what the kernel talks to. The requests for .snapshots never reach the filesystem's own methods, and keep to its rules through snapshotRules.
func (fs *filesystem) withSnapshots() fuse.RawFileSystem {
	over := snapdir.Over(snapdir.Live{RawFileSystem: fs, Client: fs.client, FillAttr: fillAttr,
		Begin: func(interrupted <-chan struct{}, in *fuse.InHeader) snapdir.Request {
			r := fs.begin(interrupted, in)
			if number, isPast := snapdir.NumberOf(in.NodeId); isPast {
				r.inode = paddock.Inode(number) // which /proc shows
			}
			return snapdir.Request{Ctx: r.ctx, Inode: r.inode, Caller: r.caller, Unchecked: r.unchecked(), Rules: snapshotRules{&r}, End: r.end}
		}})
	fs.pathInSnapshots = over.PathOf
	return over
}

// snapshotRules implements snapdir.Rules.
type snapshotRules struct{ *request }

func (r snapshotRules) Lend(attr *api.Attr, wish time.Duration) time.Duration {
	switch {
	case r.fs.client.SquashesRoot():
		return 0
	case attr != nil && attr.ACL != "":
		return r.fs.attrLasts(&client.Answer{Attr: *attr, AttrLasts: min(wish, cache.LongestLoan-cache.Slack)})
	}
	return wish
}

func (r snapshotRules) Show(in *fuse.GetAttrIn, attr *api.Attr, out *fuse.Attr) error {
	r.fs.foldACL(r.request, in, attr, out)
	return r.fs.checkSquashedAccess(r.request, attr)
}

func (r snapshotRules) OpenDir() { r.fs.noticeNFSServer(r.request) }

func (r snapshotRules) Read(in *fuse.ReadIn, into []byte, read func() (int, error)) (int, error) {
	if !isDirect(in) {
		return r.outlastOutage(read)
	}
	n, err := read()
	if err != nil {
		return 0, err
	}
	return n, r.fs.fillMaps(r.request, in.Offset, into[:n])
}
