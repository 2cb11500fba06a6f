package access

import (
	"strings"
	"syscall"

	"github.com/paddockfs/paddock/internal/api"
)

// The namespaces of xattr(7) that Paddock stores as they come. Besides ACLs, the others hold
// capabilities and labels, which it would keep but not enforce.
const (
	userXattrs    = "user."
	trustedXattrs = "trusted."
)

// StoredXattr reports whether any inode can have an extended attribute of this name, other than an ACL.
func StoredXattr(name string) bool {
	return strings.HasPrefix(name, userXattrs) || strings.HasPrefix(name, trustedXattrs)
}

// ListsXattr reports whether the caller may know that the attribute exists.
func ListsXattr(c *api.Caller, name string) bool {
	return c.UID == root || !strings.HasPrefix(name, trustedXattrs)
}

// Xattr says whether the caller may Read, or Write, the extended attribute.
func Xattr(a *api.Attr, c *api.Caller, name string, want uint32) error {
	refusal := syscall.EPERM
	if want == Read {
		refusal = syscall.ENODATA
	}
	switch {
	case !StoredXattr(name):
		return syscall.EOPNOTSUPP
	case name == userXattrs || name == trustedXattrs:
		return syscall.EINVAL
	case strings.HasPrefix(name, trustedXattrs):
		return allow(c.UID == root, refusal)
	case !a.IsDir() && a.Mode&syscall.S_IFMT != syscall.S_IFREG:
		return refusal
	case a.IsDir() && a.Mode&syscall.S_ISVTX != 0 && want == Write && !owns(c, a):
		return refusal
	}
	return Check(a, c, want)
}
