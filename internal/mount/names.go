package mount

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/schema"
)

func (fs *filesystem) Lookup(cancel <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if in.NodeId != uint64(inodeOf(in.NodeId)) {
		// The twin was not the target but on the way to it, and must get no children. The kernel starts over.
		fs.twins.forget(thread(in.Pid))
		return fuse.Status(syscall.ESTALE)
	}
	r := fs.begin(cancel, in)
	answer, err := fs.client.Walk(r.ctx, r.caller, r.inode, name)
	if err == nil {
		err = fs.checkSpecial(&answer.Attr, r.caller, thread(in.Pid))
	}
	fs.admitSize(&answer.Attr)
	fillEntry(out, &answer.Attr)
	if fs.linked.needsSpare(thread(in.Pid), &answer.Attr) {
		out.Nlink++
		return r.end(err)
	}
	link := schema.Link{Dir: r.inode, Name: name}
	if fs.twins.needed(thread(in.Pid), sighting{answer.Inode, link}) || fs.found(&answer.Attr, link) && thread(in.Pid).renaming() {
		out.NodeId = fs.twins.of(answer.Inode)
		return r.end(err)
	}
	status := r.end(err)
	if r.prompt() {
		out.SetEntryTimeout(answer.NameLasts)
		out.SetAttrTimeout(answer.AttrLasts)
	}
	return status
}

func (fs *filesystem) Mkdir(cancel <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return fs.make(cancel, &in.InHeader, api.MakeRequest{Name: name, Mode: syscall.S_IFDIR | in.Mode&0o7777}, out)
}

func (fs *filesystem) Mknod(cancel <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	return fs.make(cancel, &in.InHeader, api.MakeRequest{Name: name, Mode: in.Mode, Rdev: in.Rdev}, out)
}

func (fs *filesystem) Symlink(cancel <-chan struct{}, in *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	return fs.make(cancel, in, api.MakeRequest{Name: name, Mode: syscall.S_IFLNK | 0o777, Target: target}, out)
}

func (fs *filesystem) make(cancel <-chan struct{}, in *fuse.InHeader, node api.MakeRequest, out *fuse.EntryOut) fuse.Status {
	r := fs.begin(cancel, in)
	node.Dir = r.inode
	attr, err := fs.client.Make(r.ctx, r.caller, node)
	fs.found(&attr, schema.Link{Dir: r.inode, Name: node.Name})
	fillEntry(out, &attr)
	return r.endChange(err)
}

func (fs *filesystem) Link(cancel <-chan struct{}, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	r := fs.begin(cancel, &in.InHeader)
	attr, err := fs.client.Link(r.ctx, r.caller, inodeOf(in.Oldnodeid), r.inode, name)
	fs.admitSize(&attr)
	fillEntry(out, &attr)
	return r.endChange(err)
}

func (fs *filesystem) Unlink(cancel <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	r := fs.begin(cancel, in)
	return r.endChange(fs.client.Unlink(r.ctx, r.caller, r.inode, name))
}

func (fs *filesystem) Rmdir(cancel <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	r := fs.begin(cancel, in)
	return r.endChange(fs.client.Rmdir(r.ctx, r.caller, r.inode, name))
}

func (fs *filesystem) Rename(cancel <-chan struct{}, in *fuse.RenameIn, from, to string) fuse.Status {
	r := fs.begin(cancel, &in.InHeader)
	fs.twins.forget(thread(in.Pid))
	request := api.RenameRequest{FromDir: r.inode, FromName: from, ToDir: inodeOf(in.Newdir), ToName: to, Flags: in.Flags}
	err := fs.client.Rename(r.ctx, r.caller, request)
	if err == nil {
		fs.dirNames.renamed(&request)
	}
	return r.endChange(err)
}

func (fs *filesystem) Readlink(cancel <-chan struct{}, in *fuse.InHeader) ([]byte, fuse.Status) {
	r := fs.begin(cancel, in)
	attr, err := fs.client.GetAttr(r.ctx, r.inode)
	return []byte(attr.Target), r.end(err)
}
