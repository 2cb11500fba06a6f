package mount

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/mount/dentry"
)

// A file handle, as NFS servers and open_by_handle_at(2) use, is a node id. If the kernel has forgotten that node, it looks up "." in it.
// It then connects a directory to its tree by looking up "..", finding the name in a listing, and looking that up.
//
// A node id names its inode, and inode numbers are never used again. So a handle is good on any mount, for as long as its file exists.

// lookUpByHandle answers a look-up of "." or "..".
func (fs *filesystem) lookUpByHandle(cancel <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	node, inode := in.NodeId, dentry.InodeIn(in.NodeId)
	if name == ".." {
		node, inode = 0, fs.nodes.Inode(node)
	}
	if !fs.client.MayExist(inode) || fs.visitors.of(in) != nil { // a visitor wants only what the kernel has
		return stale
	}
	r := fs.begin(cancel, in)
	if name == ".." {
		var err error
		if inode, err = fs.client.Parent(r.ctx, inode); err != nil {
			return r.end(err)
		}
	}
	answer, err := fs.client.Stat(r.ctx, inode)
	switch {
	case err != nil:
	case inode == paddock.Root && node == 0:
		out.NodeId = dentry.TopNode
		fillAttr(&out.Attr, &answer.Attr)
	case inode == paddock.Root, answer.Links == 0, answer.IsDir() != dentry.IsDir(in.NodeId):
		err = syscall.ESTALE
	case answer.IsDir():
		out.NodeId = fs.nodes.FoundByHandle(node, &answer.Attr)
		fs.acls.modes.note(out.NodeId, &answer.Attr, 1)
		fillAttr(&out.Attr, &answer.Attr)
	default:
		fs.fillFound(&r, dentry.Place{}, &answer, false, out)
	}
	return r.end(err)
}
