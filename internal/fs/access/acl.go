package access

import (
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/acl"
)

// SetACL says whether the caller may change the inode's ACLs.
func SetACL(a *api.Attr, c *api.Caller) error { return allow(owns(c, a), syscall.EPERM) }

// checkACL is Check for a caller that is neither root nor the owner.
func checkACL(a *api.Attr, c *api.Caller, want uint32) error {
	mask := a.Mode >> 3
	allowed := a.Mode&want == want
	// These say what the groups that were not sent could do.
	var mayAllow, mayRefuse bool
	for e := range acl.Entries(a.ACL) {
		suffices := e.Permissions&mask&want == want
		if e.Tag == acl.User && e.ID == c.UID {
			return allow(suffices, syscall.EACCES)
		}
		if e.Tag != acl.OwningGroup && e.Tag != acl.Group {
			continue
		}
		switch member, unknown := inGroup(c, idOf(a, e)); {
		case unknown != nil:
			mayAllow, mayRefuse = mayAllow || suffices, mayRefuse || !suffices
		case member && suffices:
			return nil
		case member:
			allowed = false
		}
	}
	if allowed && mayRefuse || !allowed && mayAllow {
		return paddock.ErrNeedGroups
	}
	return allow(allowed, syscall.EACCES)
}

// hasWriterBesidesRoot reports whether the mode's bit for the group's writes serves any user or group but root.
func hasWriterBesidesRoot(a *api.Attr) bool {
	for e := range acl.Entries(a.ACL) {
		if e.Tag&(acl.User|acl.OwningGroup|acl.Group) != 0 && e.Permissions&Write != 0 && idOf(a, e) != root {
			return true
		}
	}
	return a.ACL == "" && a.GID != root
}

func idOf(a *api.Attr, e acl.Entry) uint32 {
	if e.Tag == acl.OwningGroup {
		return a.GID
	}
	return e.ID
}

// WithoutACL returns a mode and a group that give nobody more than the inode's ACL does.
//
// A mode has room for one group. If the owning group has just what the others have, its place goes to the first group that has the most.
func WithoutACL(a *api.Attr) (mode, gid uint32) {
	mask, others := a.Mode>>3&7, a.Mode&7
	if a.ACL == "" || mask == 0 {
		return a.Mode, a.GID
	}
	var shown acl.Entry
	var yields bool
	for e := range acl.Entries(a.ACL) {
		switch e.Permissions &= mask; {
		case e.Tag == acl.OwningGroup:
			shown, yields = e, e.Permissions == others
		case e.Tag == acl.Group && (yields || e.ID == a.GID) && e.Permissions > shown.Permissions && shown.Permissions&^e.Permissions == 0:
			shown = e
		}
	}
	group := shown.Permissions
	for e := range acl.Entries(a.ACL) {
		switch e.Permissions &= mask; {
		case e.Tag == acl.User && e.ID != a.UID:
			group, others = group&e.Permissions, others&e.Permissions
		case e.Tag&(acl.OwningGroup|acl.Group) != 0 && idOf(a, e) != idOf(a, shown):
			others &= e.Permissions
		}
	}
	return a.Mode&^0o77 | group<<3 | others, idOf(a, shown)
}
