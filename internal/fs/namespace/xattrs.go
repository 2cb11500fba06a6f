package namespace

import (
	"fmt"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/access"
	"github.com/paddockfs/paddock/internal/fs/acl"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

const (
	maxXattrBytes = 64 << 10
	// maxXattrs of the longest names fill the 64 KiB that listxattr(2) can return.
	maxXattrs = 256
)

// GetXattr is getxattr(2), but not of an ACL: see ACLXattr.
func (c *Call) GetXattr(r *api.XattrRequest) (*api.XattrReply, error) {
	_, xattr, err := c.findXattr(r.Inode, r.Name, access.Read)
	switch {
	case err != nil:
		return nil, err
	case xattr == nil:
		return nil, syscall.ENODATA
	}
	return &api.XattrReply{Value: xattr.Value}, nil
}

// ListXattrs is listxattr(2).
func (c *Call) ListXattrs(r *api.XattrRequest) (*api.XattrNames, error) {
	n, err := load(c.Tx, r.Inode)
	if err != nil {
		return nil, err
	}
	reply := &api.XattrNames{Names: n.aclNames()}
	for _, key := range n.xattrKeys(c.Tx) {
		if name := schema.Name(key); access.ListsXattr(&c.Caller, name) {
			reply.Names = append(reply.Names, name)
		}
	}
	return reply, nil
}

// SetXattr is setxattr(2).
func (c *Call) SetXattr(r *api.SetXattrRequest) (*api.Attr, error) {
	if acl.IsName(r.Name) {
		return c.setACL(r.Inode, r.Name, r.Value)
	}
	n, old, err := c.findXattr(r.Inode, r.Name, access.Write)
	switch {
	case err != nil:
		return nil, err
	case r.Flags&^(unix.XATTR_CREATE|unix.XATTR_REPLACE) != 0:
		return nil, syscall.EINVAL
	case len(r.Value) > maxXattrBytes:
		return nil, syscall.E2BIG
	case old != nil && r.Flags&unix.XATTR_CREATE != 0:
		return nil, syscall.EEXIST
	case old == nil && r.Flags&unix.XATTR_REPLACE != 0:
		return nil, syscall.ENODATA
	case old == nil && n.Xattrs >= maxXattrs:
		return nil, syscall.ENOSPC
	case old == nil:
		n.Xattrs++
	}
	schema.Put(c.Tx, schema.XattrKey(n.id, r.Name), schema.NewXattr(r.Name, r.Value))
	n.Ctime = c.Now
	n.save(c.Tx)
	return n.stat(c.Tx), nil
}

// RemoveXattr is removexattr(2).
func (c *Call) RemoveXattr(r *api.SetXattrRequest) (*api.Attr, error) {
	if acl.IsName(r.Name) {
		return c.setACL(r.Inode, r.Name, nil)
	}
	n, old, err := c.findXattr(r.Inode, r.Name, access.Write)
	switch {
	case err != nil:
		return nil, err
	case old == nil:
		return nil, syscall.ENODATA
	}
	c.Tx.Delete(schema.XattrKey(n.id, r.Name))
	n.Xattrs--
	n.Ctime = c.Now
	n.save(c.Tx)
	return n.stat(c.Tx), nil
}

// CheckXattrName fails unless an extended attribute can have the name.
func CheckXattrName(name string) error {
	if name == "" || len(name) > MaxNameBytes || strings.ContainsRune(name, 0) {
		return syscall.ERANGE
	}
	return nil
}

// findXattr returns the inode, and the attribute if it has it.
func (c *Call) findXattr(id paddock.Inode, name string, want uint32) (node, *schema.Xattr, error) {
	if err := CheckXattrName(name); err != nil {
		return node{}, nil, err
	}
	n, err := load(c.Tx, id)
	if err == nil {
		err = access.Xattr(n.attr(), &c.Caller, name, want)
	}
	if err != nil || n.Xattrs == 0 {
		return n, nil, err
	}
	xattr := schema.Get[schema.Xattr](c.Tx, schema.XattrKey(id, name))
	if xattr != nil && !xattr.IsNamed(name) {
		return n, nil, fmt.Errorf("the name of attribute %q fails its checksum: %w", name, paddock.ErrCorrupt)
	}
	return n, xattr, nil
}

func (n node) xattrKeys(tx kv.Tx) []kv.Key {
	if n.Xattrs == 0 {
		return nil
	}
	return kv.ScanKeys(tx, schema.Xattrs.Of(n.id), maxXattrs)
}
