package access

import (
	"math"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/api"
)

// isAlmighty reports whether the caller is root with every capability. One that lacks some says which it has.
func isAlmighty(c *api.Caller) bool { return c.UID == root && c.UserNamespace == nil }

// Administers reports whether the caller may set quotas. An owner may not, since it could then lift its own.
// Nor may root in a container, which lacks CAP_SYS_ADMIN or has it over only some users.
func Administers(c *api.Caller) bool {
	return isAlmighty(c) || c.UID == root && capable(c, unix.CAP_SYS_ADMIN, root, root) && c.UserNamespace.UIDs[0].Count == math.MaxUint32
}

// capable reports whether the caller has a capability in a user namespace that maps both the user and the group.
// Root's are mapped only for root, so no namespace reaches what root alone may, which may be squashed.
func capable(c *api.Caller, capability int, uid, gid uint32) bool {
	isMapped := func(ranges []api.IDRange, id uint32) bool {
		return (id != root || c.UID == root) && slices.ContainsFunc(ranges, func(r api.IDRange) bool { return id >= r.First && id-r.First < r.Count })
	}
	ns := c.UserNamespace
	return ns != nil && ns.Capabilities&(1<<capability) != 0 && isMapped(ns.UIDs, uid) && isMapped(ns.GIDs, gid)
}

// overridesMode reports whether the caller is treated as root is, for what it wants of the inode.
func overridesMode(a *api.Attr, c *api.Caller, want uint32) bool {
	onlyReads := want == Read || a.IsDir() && want&Write == 0
	return isAlmighty(c) || capable(c, unix.CAP_DAC_OVERRIDE, a.UID, a.GID) || onlyReads && capable(c, unix.CAP_DAC_READ_SEARCH, a.UID, a.GID)
}

// givesAway reports whether the caller may give the inode that user and group, whatever its own are.
func givesAway(a *api.Attr, c *api.Caller, uid, gid uint32) bool {
	return isAlmighty(c) || capable(c, unix.CAP_CHOWN, a.UID, a.GID) && capable(c, unix.CAP_CHOWN, uid, gid)
}

func owns(c *api.Caller, a *api.Attr) bool {
	return isAlmighty(c) || c.UID == a.UID || capable(c, unix.CAP_FOWNER, a.UID, a.GID)
}
