package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/access"
)

// NFS-Ganesha opens files as root, and judges its clients itself, by what stat(2) shows. Built without ACLs, as Debian's is,
// it takes the mask for the owning group's rights. So it is shown a mode and a group that admit nobody whom the ACL refuses.
//
// Each of its stats reaches the mount, since the attributes of an inode that has an ACL are never lent.
const nfsServer = "ganesha.nfsd"

// foldACL is for a reply to a request for attributes. One that names a handle is for a read or a seek.
func (fs *filesystem) foldACL(r *request, in *fuse.GetAttrIn, attr *api.Attr, out *fuse.Attr) {
	if attr.ACL == "" || in.Fh() != 0 || r.caller.UID != 0 || r.thread().Program() != nfsServer {
		return
	}
	out.Mode, out.Gid = access.WithoutACL(attr)
	fs.forgetAttributes(r, in.NodeId)
}
