package namespace

import (
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/access"
	"github.com/paddockfs/paddock/internal/fs/acl"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// ACLs look like extended attributes, but lie in the inode's record. So a check of permissions
// reads nothing more for them, and whatever keeps a cached mode right keeps them right too.

// ACLXattr is getxattr(2) of an ACL, which needs no permission.
func ACLXattr(a *api.Attr, name string) ([]byte, error) {
	list := a.DefaultACL
	if name == acl.AccessName {
		list = acl.Join(a.Mode, a.ACL)
	}
	if list == "" {
		return nil, syscall.ENODATA
	}
	return []byte(list), nil
}

func (n node) aclNames() (names []string) {
	if n.ACL != "" {
		names = append(names, acl.AccessName)
	}
	if n.DefaultACL != "" {
		names = append(names, acl.DefaultName)
	}
	return names
}

// setACL replaces an ACL. An empty value removes it, if there is one.
func (c *Call) setACL(id paddock.Inode, name string, value []byte) (*api.Attr, error) {
	list, invalid := acl.Parse(string(value))
	n, err := load(c.Tx, id)
	if err = firstOf(invalid, err); err != nil {
		return nil, err
	}
	switch {
	case n.kind() == syscall.S_IFLNK:
		return nil, syscall.EOPNOTSUPP
	case name == acl.AccessName || n.IsDir():
	case list == "":
		return n.stat(c.Tx), nil
	default:
		return nil, syscall.EACCES
	}
	c.retireGuard(n)
	switch err = access.SetACL(n.attr(), &c.Caller); {
	case err != nil:
	case name == acl.DefaultName:
		n.DefaultACL = list
	case list == "":
		n.ACL = ""
	default:
		var permissions uint32
		permissions, n.ACL = acl.Split(list)
		n.Mode, err = access.Chmod(n.attr(), &c.Caller, n.Mode&^0o777|permissions)
	}
	if err != nil {
		return nil, err
	}
	n.Ctime = c.Now
	n.save(c.Tx)
	return n.stat(c.Tx), nil
}

// inherit limits a new node's permissions by its directory's default ACL, or else by the umask.
func inherit(record *schema.Inode, defaultACL string, umask uint32) {
	switch {
	case record.Mode&syscall.S_IFMT == syscall.S_IFLNK:
	case defaultACL == "":
		record.Mode &^= umask & 0o777
	default:
		var permissions uint32
		permissions, record.ACL = acl.Split(defaultACL)
		record.Mode &^= 0o777 &^ permissions
		if record.IsDir() {
			record.DefaultACL = defaultACL
		}
	}
}
