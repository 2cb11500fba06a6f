// Package snapdir serves .snapshots, in a mount's root, and passes every other request on to the live filesystem.
//
// What a snapshot shows never changes, so the kernel may keep its names, attributes and pages, and nothing is ever recalled.
// Only the names of the snapshots themselves are looked up at each use. Whatever else a live request keeps to, these do through Rules.
// The root does not list .snapshots, so no walk of the tree enters it.
package snapdir

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/client/snapshots"
	"github.com/paddockfs/paddock/internal/fs/acl"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/mount/dentry"
)

// Name is the directory's. An entry of that name from before there were snapshots hides it, until that is renamed.
const Name = ".snapshots"

const (
	// keptFor bounds how long a process that works in a deleted snapshot can still stat what it has seen there.
	keptFor = time.Minute
	// topKeptFor is for the times of .snapshots, which are always the present so that no gateway keeps its listing.
	topKeptFor = time.Second
)

// A Request is a call from the kernel, as the mount has begun it.
type Request struct {
	Ctx context.Context
	// Inode is the live one that it is about, if it is about one.
	Inode paddock.Inode
	// Unchecked is the caller of a request for which the kernel has checked no permission.
	Caller, Unchecked client.Caller
	Rules
	// End must be called once. It gives the request's status.
	End func(error) fuse.Status
}

// Rules are the live filesystem's, for one request. Attributes have the inode number that stat(2) shows.
type Rules interface {
	// Lend returns how long the kernel may keep the attributes, or a name if there are none.
	Lend(attr *api.Attr, wish time.Duration) time.Duration
	// Show may change or refuse the reply to a request for attributes.
	Show(in *fuse.GetAttrIn, attr *api.Attr, out *fuse.Attr) error
	// OpenDir comes before the open of a directory.
	OpenDir()
	// Read answers a read by the function, which fills into.
	Read(in *fuse.ReadIn, into []byte, read func() (int, error)) (int, error)
}

// A FileSystem is a live one with .snapshots.
type FileSystem interface {
	fuse.RawFileSystem
	// PathOf returns the path by which a node in a snapshot was first found, or nothing, and whether it has no other.
	PathOf(id uint64) (path string, isOnly bool)
}

// A Live is the filesystem that has .snapshots.
type Live struct {
	fuse.RawFileSystem
	Client   *client.Client
	Begin    func(interrupted <-chan struct{}, in *fuse.InHeader) Request
	FillAttr func(*fuse.Attr, *api.Attr)
}

type filesystem struct {
	fuse.RawFileSystem
	live    Live
	nodes   nodes
	handles handles
}

// Over returns the live filesystem with .snapshots added.
func Over(live Live) FileSystem {
	return &filesystem{RawFileSystem: live.RawFileSystem, live: live, nodes: nodes{held: map[uint64]*heldNode{}}}
}

// on answers a request about a node within a snapshot. For .snapshots itself it gives atTop.
func (fs *filesystem) on(cancel <-chan struct{}, in *fuse.InHeader, atTop error, answer func(Request, snapshots.Node) error) fuse.Status {
	r := fs.live.Begin(cancel, in)
	if in.NodeId == topNode {
		return r.End(atTop)
	}
	n, ok := fs.nodes.get(in.NodeId)
	if !ok {
		return r.End(syscall.ESTALE)
	}
	return r.End(answer(r, n))
}

// isTop reports whether a name in a live directory leads to .snapshots.
func (fs *filesystem) isTop(cancel <-chan struct{}, in *fuse.InHeader, dir uint64, name string) (bool, fuse.Status) {
	if !dentry.IsRoot(dir) || name != Name {
		return false, fuse.OK
	}
	r := fs.live.Begin(cancel, in)
	_, err := fs.live.Client.Walk(r.Ctx, r.Caller, paddock.Root, Name)
	if errors.Is(err, syscall.ENOENT) {
		return true, r.End(nil)
	}
	return false, r.End(err)
}

func (fs *filesystem) Lookup(cancel <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if !isOurs(in.NodeId) {
		isTop, status := fs.isTop(cancel, in, in.NodeId, name)
		if isTop {
			r := fs.live.Begin(cancel, in)
			fillTop(r, out)
			status = r.End(nil)
		} else if status.Ok() {
			status = fs.live.Lookup(cancel, in, name, out)
		}
		return status
	}
	r := fs.live.Begin(cancel, in)
	if name == "." || name == ".." {
		return r.End(fs.lookUpByHandle(r, in.NodeId, name, out))
	}
	if in.NodeId == topNode {
		root, err := snapshots.Root(r.Ctx, fs.live.Client, name)
		if err != nil {
			return r.End(err)
		}
		return r.End(fs.fillEntry(r, root, place{topNode, name}, out))
	}
	dir, ok := fs.nodes.get(in.NodeId)
	if !ok {
		return r.End(syscall.ESTALE)
	}
	found, err := dir.Lookup(r.Ctx, r.Caller, name)
	if err != nil {
		return r.End(err)
	}
	out.SetEntryTimeout(r.Lend(nil, keptFor))
	return r.End(fs.fillEntry(r, found, place{in.NodeId, name}, out))
}

// lookUpByHandle serves NFS servers and open_by_handle_at(2).
func (fs *filesystem) lookUpByHandle(r Request, id uint64, name string, out *fuse.EntryOut) error {
	if id == topNode && name == "." {
		fillTop(r, out)
		return nil
	} else if id == topNode {
		root, err := fs.live.Client.Stat(r.Ctx, paddock.Root)
		out.NodeId = dentry.TopNode
		fs.live.FillAttr(&out.Attr, &root.Attr)
		return err
	}
	n, attr, err := fs.find(r.Ctx, id)
	switch {
	case err != nil:
		return err
	case name == ".":
		return fs.fillEntry(r, n, place{}, out)
	case n.Inode == paddock.Root:
		fillTop(r, out)
		return nil
	}
	return fs.fillEntry(r, n.Beside(attr.Parent), place{}, out)
}

// find returns the node that has an id, though the kernel has forgotten it or had it from another mount.
func (fs *filesystem) find(ctx context.Context, id uint64) (snapshots.Node, *api.Attr, error) {
	listed, err := snapshots.List(ctx, fs.live.Client)
	if err != nil {
		return snapshots.Node{}, nil, err
	}
	for _, s := range listed {
		n := snapshots.Node{Client: fs.live.Client, Snapshot: s.Number, Inode: inodeOf(id, s.Number)}
		if !fs.live.Client.MayExist(n.Inode) {
			continue
		}
		if attr, err := n.Stat(ctx); !errors.Is(err, syscall.ESTALE) {
			return n, attr, err
		}
	}
	return snapshots.Node{}, nil, syscall.ESTALE
}

func topAttr() fuse.Attr {
	attr, now := fuse.Attr{Ino: topNumber, Mode: syscall.S_IFDIR | 0o555, Nlink: 1, Size: namespace.DirectoryBytes}, time.Now()
	attr.SetTimes(&now, &now, &now)
	return attr
}

func fillTop(r Request, out *fuse.EntryOut) {
	out.NodeId, out.Attr = topNode, topAttr()
	out.SetEntryTimeout(r.Lend(nil, keptFor))
	out.SetAttrTimeout(topKeptFor)
}

func (fs *filesystem) fillAttr(r Request, n snapshots.Node, out *fuse.Attr) (*api.Attr, error) {
	attr, err := n.Stat(r.Ctx)
	if err == nil {
		attr.Inode, attr.Reserved = paddock.Inode(numberOf(n)), 0
		fs.live.FillAttr(out, attr)
	}
	return attr, err
}

func (fs *filesystem) fillEntry(r Request, n snapshots.Node, at place, out *fuse.EntryOut) error {
	attr, err := fs.fillAttr(r, n, &out.Attr)
	if err != nil {
		return err
	}
	out.SetAttrTimeout(r.Lend(attr, keptFor))
	out.NodeId, err = fs.nodes.hold(n, at, attr.IsDir() || attr.Links == 1)
	return err
}

func (fs *filesystem) PathOf(id uint64) (string, bool) { return fs.nodes.pathOf(id) }

func (fs *filesystem) Forget(id, replies uint64) {
	if isOurs(id) {
		fs.nodes.forget(id, replies)
	} else {
		fs.live.Forget(id, replies)
	}
}

func (fs *filesystem) GetAttr(cancel <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	switch {
	case !isOurs(in.NodeId):
		return fs.live.GetAttr(cancel, in, out)
	case in.NodeId == topNode:
		out.Attr = topAttr()
		out.SetTimeout(topKeptFor)
		return fuse.OK
	}
	return fs.on(cancel, &in.InHeader, nil, func(r Request, n snapshots.Node) error {
		attr, err := fs.fillAttr(r, n, &out.Attr)
		if err != nil {
			return err
		}
		out.SetTimeout(r.Lend(attr, keptFor))
		return r.Show(in, attr, &out.Attr)
	})
}

func (fs *filesystem) Readlink(cancel <-chan struct{}, in *fuse.InHeader) (target []byte, status fuse.Status) {
	if !isOurs(in.NodeId) {
		return fs.live.Readlink(cancel, in)
	}
	status = fs.on(cancel, in, syscall.EINVAL, func(r Request, n snapshots.Node) error {
		attr, err := n.Stat(r.Ctx)
		if err == nil {
			target = []byte(attr.Target)
		}
		return err
	})
	return target, status
}

func (fs *filesystem) GetXAttr(cancel <-chan struct{}, in *fuse.InHeader, name string, into []byte) (uint32, fuse.Status) {
	if !isOurs(in.NodeId) {
		return fs.live.GetXAttr(cancel, in, name, into)
	}
	return fs.answerWith(cancel, in, syscall.ENODATA, into, func(r Request, n snapshots.Node) ([]byte, error) {
		if !acl.IsName(name) {
			return n.GetXattr(r.Ctx, r.Caller, name)
		}
		attr, err := n.Stat(r.Ctx)
		if err != nil {
			return nil, err
		}
		return namespace.ACLXattr(attr, name)
	})
}

func (fs *filesystem) ListXAttr(cancel <-chan struct{}, in *fuse.InHeader, into []byte) (uint32, fuse.Status) {
	if !isOurs(in.NodeId) {
		return fs.live.ListXAttr(cancel, in, into)
	}
	return fs.answerWith(cancel, in, nil, into, func(r Request, n snapshots.Node) (list []byte, _ error) {
		names, err := n.ListXattrs(r.Ctx, r.Caller)
		for _, name := range names {
			list = append(append(list, name...), 0)
		}
		return list, err
	})
}

func (fs *filesystem) answerWith(cancel <-chan struct{}, in *fuse.InHeader, atTop error, into []byte, get func(Request, snapshots.Node) ([]byte, error)) (size uint32, status fuse.Status) {
	status = fs.on(cancel, in, atTop, func(r Request, n snapshots.Node) error {
		value, err := get(r, n)
		if size = uint32(len(value)); copy(into, value) < len(value) {
			return syscall.ERANGE
		}
		return err
	})
	return size, status
}

func (fs *filesystem) StatFs(cancel <-chan struct{}, in *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	if isOurs(in.NodeId) {
		atRoot := *in
		atRoot.NodeId, in = fuse.FUSE_ROOT_ID, &atRoot
	}
	return fs.live.StatFs(cancel, in, out)
}
