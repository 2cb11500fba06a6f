package mount

import (
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/fs/access"
	"github.com/paddockfs/paddock/internal/mount/dentry"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// NFS-Ganesha opens files as root, and judges its clients itself, by what stat(2) shows. Built without ACLs, as Debian's is,
// it takes the mask for the owning group's rights. So it is shown a mode and a group that admit nobody whom the ACL refuses.
//
// Each of its stats reaches the mount, since nothing that has an ACL is lent once it has come. See stopLeasing.
const nfsServer = "ganesha.nfsd"

// nfsThreads is more than that server has by default.
const nfsThreads = 512

// A gateway remembers what that server is in the middle of.
type gateway struct {
	// listed has the entries that each thread of root's was last given.
	listed *lru.Cache[proc.Thread, listedPart]
	// examined has the file that each thread of root's has opened since its last look-up.
	examined *lru.Cache[proc.Thread, paddock.Inode]
}

func newGateway() gateway {
	listed, _ := lru.New[proc.Thread, listedPart](nfsThreads)
	examined, _ := lru.New[proc.Thread, paddock.Inode](nfsThreads)
	return gateway{listed, examined}
}

// foldACL is for a reply to a request for attributes. One that names a handle is for a read or a seek.
func (fs *filesystem) foldACL(r *request, in *fuse.GetAttrIn, attr *api.Attr, out *fuse.Attr) {
	if attr.ACL == "" || in.Fh() != 0 || !r.isNFSServers() {
		return
	}
	out.Mode, out.Gid = access.Folded(attr)
	fs.forgetAttributes(r.ctx, in.NodeId)
}

// noticeNFSServer is for the open of a directory. That server can open nothing by its handle before it has opened one.
func (fs *filesystem) noticeNFSServer(r *request) {
	if r.isNFSServers() {
		fs.stopLeasing("NFS-Ganesha")
	}
}

// isNFSServers reports whether that server asks as root, for a user whom it does not name.
func (r *request) isNFSServers() bool { return r.caller.UID == 0 && r.asker().Program() == nfsServer }

// unfold is for a change of attributes, which may have been made from those that foldACL showed.
func (fs *filesystem) unfold(r *request, change *api.SetAttrRequest) error {
	if change.Set&(api.SetMode|api.SetGID|api.SetSize) == 0 || !r.isNFSServers() {
		return nil
	}
	attr, err := fs.client.GetAttr(r.ctx, r.inode)
	if err != nil {
		return err
	}
	if change.GID == access.NoID {
		change.Set &^= api.SetGID
	}
	if _, shown := access.Folded(&attr); change.Set&api.SetGID != 0 && change.GID == shown && shown != attr.GID {
		return syscall.EPERM // the server took it for no change, and so judged nobody
	}
	if change.Set&api.SetSize != 0 {
		if err := fs.checkNFSTruncation(r, &attr); err != nil {
			return err
		}
	}
	if change.Set&api.SetMode == 0 {
		return nil
	}
	return access.ChmodFolded(&attr, change.Mode)
}

func (g gateway) noteLookup(r *request) {
	if r.caller.UID == 0 {
		g.examined.Remove(r.thread())
	}
}

// noteOpen leaves out O_RDWR, which is how a create of NFS 3 opens.
func (g gateway) noteOpen(r *request, flags uint32) {
	if r.caller.UID == 0 && flags&syscall.O_ACCMODE != syscall.O_RDWR {
		g.examined.Add(r.thread(), r.inode)
	}
}

// checkNFSTruncation keeps that server's open from emptying a file for a client whom it has yet to judge, as in a create of NFS 3.
// To judge first, it opens the file for its attributes. ESTALE invites the client to look the name up, and ask for the size by itself.
func (fs *filesystem) checkNFSTruncation(r *request, attr *api.Attr) error {
	last, _ := fs.gateway.examined.Peek(r.thread())
	if shown, _ := access.Folded(attr); last == r.inode || attr.Size == 0 || shown&0o222 == 0o222 || !r.asker().IsIn(unix.SYS_OPEN_BY_HANDLE_AT) {
		return nil
	}
	return syscall.ESTALE
}

// checkNFSLink stands in for the servers' check, which root passes.
func (fs *filesystem) checkNFSLink(r *request, source paddock.Inode) error {
	if !r.isNFSServers() {
		return nil
	}
	file, err := fs.client.GetAttr(r.ctx, source)
	if err != nil {
		return err
	}
	dir, err := fs.client.GetAttr(r.ctx, r.inode)
	if err != nil {
		return err
	}
	return access.LinkFolded(&file, &dir)
}

// A listedPart is what one request for a directory's entries was given.
type listedPart struct {
	dir     paddock.Inode
	entries []api.Listed
}

func (fs *filesystem) noteListed(r *request, entries []api.Listed) {
	if r.caller.UID == 0 {
		fs.gateway.listed.Add(r.thread(), listedPart{r.inode, slices.Clone(entries)})
	}
}

// fillListed is for a look-up that found nothing. The NFS server looks up each name that it lists, and fails the whole
// listing if one has gone. So it is shown what had that name during its client's call.
func (fs *filesystem) fillListed(r *request, name string, out *fuse.EntryOut) error {
	part, _ := fs.gateway.listed.Peek(r.thread())
	at := slices.IndexFunc(part.entries, func(e api.Listed) bool { return e.Name == name })
	if at < 0 || part.dir != r.inode || !r.isNFSServers() || !r.asker().LooksUpInListing() {
		return syscall.ENOENT
	}
	switch attr, err := fs.client.GetAttr(r.ctx, part.entries[at].Inode); {
	case err != nil:
		return syscall.ENOENT
	case attr.IsDir():
		out.NodeId = fs.nodes.StandIn(&attr) // the kernel would move its own node back
		fs.acls.modes.note(out.NodeId, &attr, 1)
		fillAttr(&out.Attr, &attr)
	default:
		fs.fillFound(r, dentry.Place{}, &client.Answer{Attr: attr}, false, out)
	}
	return nil
}
