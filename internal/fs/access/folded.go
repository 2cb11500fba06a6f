package access

import (
	"math"
	"syscall"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/acl"
)

// These rules are for a file server that acts as root, reads no ACL, and does not say for whom it asks.

// NoID is no user's and no group's. The two above it stand for no change, and for an anonymous client of NFS.
const NoID = math.MaxUint32 - 2

// Folded returns the mode and the group that such a server is shown.
//
// Its clients send that mode back, as for "chmod u+x", and the group's bits then become the mask. So if no group needs those bits,
// they show the mask, for a group without members. A setgid inode keeps its group, since the server clears that bit for outsiders.
func Folded(a *api.Attr) (mode, gid uint32) {
	mode, gid = WithoutACL(a)
	mask := a.Mode >> 3 & 7
	if group := mode >> 3 & 7; group == mask || group != mode&7 || mode&syscall.S_ISGID != 0 {
		return mode, gid
	}
	for e := range acl.Entries(a.ACL) {
		// A client that can claim that group could as well claim this entry.
		if e.Tag&(acl.User|acl.OwningGroup|acl.Group) != 0 && e.Permissions&mask == mask && idOf(a, e) != root {
			return mode&^syscall.S_IRWXG | mask<<3, NoID
		}
	}
	return mode, gid
}

// ChmodFolded refuses a mode that would take away rights which its sender was not shown, unless it plainly shuts out all but the owner.
func ChmodFolded(a *api.Attr, permissions uint32) error {
	const shared = syscall.S_IRWXG | syscall.S_IRWXO
	shown, gid := Folded(a)
	if mayGrantGroup(a, permissions, gid) {
		return syscall.EPERM
	}
	return allow(a.Mode&^shown&^permissions == 0 || permissions&shared == 0 && shown&shared != 0, syscall.EPERM)
}

// mayGrantGroup reports whether the server has let a setgid bit pass for a member of another group than the inode's own.
// A file's old bit counts too, since it takes effect only once the group may execute.
func mayGrantGroup(a *api.Attr, permissions, shownGID uint32) bool {
	if a.IsDir() {
		permissions &^= a.Mode
	}
	return permissions&syscall.S_ISGID != 0 && shownGID != a.GID && shownGID != NoID && a.UID != root
}

// LinkFolded is Link for each user whom the server may have let add a name to dir.
func LinkFolded(a, dir *api.Attr) error {
	mode, gid := Folded(dir)
	writers := []api.Caller{{UID: dir.UID, GID: NoID}}
	if mode&syscall.S_IWGRP != 0 && gid != NoID {
		writers = []api.Caller{{UID: dir.UID, GID: gid}, {UID: NoID, GID: gid}}
	}
	if mode&syscall.S_IWOTH != 0 {
		writers = append(writers, api.Caller{UID: NoID, GID: NoID})
	}
	folded := *a
	folded.ACL = ""
	folded.Mode, folded.GID = WithoutACL(a)
	for _, c := range writers {
		c.HasGroups = true
		if err := Link(&folded, &c); err != nil {
			return err
		}
	}
	return nil
}
