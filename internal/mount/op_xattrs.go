package mount

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/acl"
)

func (fs *filesystem) GetXAttr(cancel <-chan struct{}, in *fuse.InHeader, name string, into []byte) (uint32, fuse.Status) {
	r := fs.begin(cancel, in)
	if asked, ok := rejoinAskedAt(name); ok {
		return fs.rejoin(&r, asked, into)
	}
	var value []byte
	var err error
	if name == slowAttribute {
		value, err = fs.reportSlow(&r)
	} else if acl.IsName(name) {
		value, err = fs.getACL(&r, in, name)
	} else {
		value, err = fs.client.GetXattr(r.ctx, r.caller, r.inode, name)
	}
	if copy(into, value) < len(value) {
		err = syscall.ERANGE
	}
	return uint32(len(value)), r.end(err)
}

func (fs *filesystem) ListXAttr(cancel <-chan struct{}, in *fuse.InHeader, into []byte) (uint32, fuse.Status) {
	r := fs.begin(cancel, in)
	names, err := fs.client.ListXattrs(r.ctx, r.caller, r.inode)
	var list []byte
	for _, name := range names {
		list = append(append(list, name...), 0)
	}
	if copy(into, list) < len(list) {
		err = syscall.ERANGE
	}
	return uint32(len(list)), r.end(err)
}

func (fs *filesystem) SetXAttr(cancel <-chan struct{}, in *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	r := fs.begin(cancel, &in.InHeader)
	switch name {
	case setTrashAttribute:
		return r.endChange(fs.setTrash(&r, value))
	case setQuotaAttribute:
		return r.endChange(fs.setQuota(&r, value))
	case restoreAttribute:
		return r.endChange(fs.restore(&r, value))
	case acl.AccessName:
		r.findFsetid() // it sets the mode too
	}
	return r.endChange(fs.client.SetXattr(r.ctx, r.caller, api.SetXattrRequest{Inode: r.inode, Name: name, Value: value, Flags: in.Flags}))
}

func (fs *filesystem) RemoveXAttr(cancel <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	r := fs.begin(cancel, in)
	return r.endChange(fs.client.SetXattr(r.ctx, r.caller, api.SetXattrRequest{Inode: r.inode, Name: name, Remove: true}))
}
