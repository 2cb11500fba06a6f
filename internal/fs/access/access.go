// Package access says who may do what to an inode, as Linux does for a local filesystem.
//
// The kernel checks too, but at an earlier moment, and it does not know that root
// may be squashed, so these rules have the last word. They are pure: a server applies them inside a transaction, and a
// mount applies the same ones to attributes that it has cached.
//
// A caller's supplementary groups are costly to find. A rule fails with
// paddock.ErrNeedGroups when they would decide its answer and were not sent,
// and at no other time.
package access

import (
	"slices"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
)

// What a caller may want, with the values of R_OK, W_OK and X_OK.
const (
	Read    = 4
	Write   = 2
	Execute = 1
	// Search is Execute on a directory.
	Search = Execute
)

const (
	root   = 0
	nobody = 65534
)

// Check is access(2). It returns nil if the mode and the ACL give the caller all that it wants, or else EACCES.
func Check(a *api.Attr, c *api.Caller, want uint32) error {
	owner, group, others := a.Mode>>6&want == want, a.Mode>>3&want == want, a.Mode&want == want
	switch {
	case overridesMode(a, c, want):
		return allow(want&Execute == 0 || a.IsDir() || a.Mode&0o111 != 0, syscall.EACCES)
	case c.UID == a.UID:
		return allow(owner, syscall.EACCES)
	case a.ACL != "" && a.Mode&syscall.S_IRWXG != 0: // Linux ignores an ACL whose mask is empty
		return checkACL(a, c, want)
	case group == others:
		return allow(others, syscall.EACCES)
	}
	member, err := inGroup(c, a.GID)
	if err != nil {
		return err
	}
	return allow(member && group || !member && others, syscall.EACCES)
}

// AddEntry says whether the caller may put a name in dir.
func AddEntry(dir *api.Attr, c *api.Caller) error { return Check(dir, c, Write|Search) }

// RemoveEntry says whether the caller may take one of victim's names out of dir.
func RemoveEntry(dir, victim *api.Attr, c *api.Caller) error {
	if err := Check(dir, c, Write|Search); err != nil {
		return err
	}
	return allow(dir.Mode&syscall.S_ISVTX == 0 || owns(c, dir) || owns(c, victim), syscall.EPERM)
}

// Link says whether the caller may give the inode another name, as Linux does with
// fs.protected_hardlinks. Otherwise anyone could keep a setuid program alive after its removal.
func Link(a *api.Attr, c *api.Caller) error {
	if owns(c, a) {
		return nil
	}
	if a.Mode&syscall.S_IFMT == syscall.S_IFREG && a.Mode&syscall.S_ISUID == 0 && !isSetgidProgram(a.Mode) {
		if err := Check(a, c, Read|Write); err != syscall.EACCES {
			return err
		}
	}
	return syscall.EPERM
}

// NewNode returns the mode and group of a node that the caller makes in dir, having asked for mode.
func NewNode(dir *api.Attr, c *api.Caller, mode, rdev uint32) (newMode, gid uint32, err error) {
	kind := mode & syscall.S_IFMT
	switch {
	// The character device 0:0 is a whiteout, which opens nothing.
	case (kind == syscall.S_IFCHR && rdev != 0 || kind == syscall.S_IFBLK) && c.UID != root:
		return 0, 0, syscall.EPERM
	case dir.Mode&syscall.S_ISGID == 0:
		return mode, c.GID, nil
	case kind == syscall.S_IFDIR:
		return mode | syscall.S_ISGID, dir.GID, nil
	case isSetgidProgram(mode):
		mode, err = limitSetgid(c, mode, dir.GID)
	}
	return mode, dir.GID, err
}

// Chmod returns the mode that chmod(2) gives the inode when the caller asks for permissions.
func Chmod(a *api.Attr, c *api.Caller, permissions uint32) (uint32, error) {
	if !owns(c, a) {
		return 0, syscall.EPERM
	}
	return limitSetgid(c, a.Mode&syscall.S_IFMT|permissions&0o7777, a.GID)
}

// Chown returns the mode that chown(2) leaves. Only the privileged give a file away, and
// its owner may choose among the owner's own groups.
func Chown(a *api.Attr, c *api.Caller, uid, gid uint32) (uint32, error) {
	privileged := givesAway(a, c, uid, gid)
	if !privileged && (c.UID != a.UID || uid != a.UID) {
		return 0, syscall.EPERM
	}
	if !privileged && gid != a.GID {
		member, err := inGroup(c, gid)
		if err != nil {
			return 0, err
		}
		if !member {
			return 0, syscall.EPERM
		}
	}
	if a.IsDir() {
		return a.Mode, nil
	}
	return withoutPrivileges(a, c)
}

// SetTimes says whether the caller may give the inode times of the caller's choosing.
func SetTimes(a *api.Attr, c *api.Caller) error { return allow(owns(c, a), syscall.EPERM) }

// Owns reports whether the caller may act as the inode's owner.
func Owns(a *api.Attr, c *api.Caller) bool { return owns(c, a) }

// AfterRestore returns the mode with which the caller gets an inode back from the trash. Only its owner revives a setuid program.
func AfterRestore(a *api.Attr, c *api.Caller) uint32 {
	if a.IsDir() || owns(c, a) {
		return a.Mode
	}
	return a.Mode &^ (syscall.S_ISUID | syscall.S_ISGID)
}

// Touch says whether the caller may set both of the inode's times to the present.
func Touch(a *api.Attr, c *api.Caller) error {
	if owns(c, a) {
		return nil
	}
	return Check(a, c, Write)
}

// KeepsSetuid reports whether the caller's changes leave the setuid and setgid bits alone.
func KeepsSetuid(c *api.Caller) bool { return c.UID == root && !c.LacksFsetid }

// AfterWrite returns what is left of a file's mode once the caller has changed its bytes.
func AfterWrite(a *api.Attr, c *api.Caller) (uint32, error) {
	if KeepsSetuid(c) {
		return a.Mode, nil
	}
	return withoutPrivileges(a, c)
}

// SquashRoot returns the caller with nobody in the place of root, as user and as group.
func SquashRoot(c api.Caller) api.Caller {
	if c.UID == root {
		c.UID, c.UserNamespace = nobody, nil
	}
	if c.GID == root {
		c.GID = nobody
	}
	if slices.Contains(c.Groups, root) {
		c.Groups = slices.DeleteFunc(slices.Clone(c.Groups), func(gid uint32) bool { return gid == root })
	}
	return c
}

// WriteSquashed says whether a mount whose root is squashed may change a file's bytes. Servers keep nothing
// of an open, and the mount may claim to be any other user, so it is refused just what root alone could have opened.
func WriteSquashed(a *api.Attr) error {
	return allow(a.UID != root || a.Mode&syscall.S_IWOTH != 0 || a.Mode&syscall.S_IWGRP != 0 && hasWriterBesidesRoot(a), syscall.EACCES)
}

// withoutPrivileges clears the bits that would run a program as someone else.
// Setgid without group execution does not yet, so a member of the group leaves it.
func withoutPrivileges(a *api.Attr, c *api.Caller) (uint32, error) {
	if isSetgidProgram(a.Mode) {
		return a.Mode &^ (syscall.S_ISUID | syscall.S_ISGID), nil
	}
	return limitSetgid(c, a.Mode&^syscall.S_ISUID, a.GID)
}

func isSetgidProgram(mode uint32) bool { return mode&syscall.S_ISGID != 0 && mode&syscall.S_IXGRP != 0 }

// limitSetgid clears the setgid bit if it would lend a group that the caller is not in.
func limitSetgid(c *api.Caller, mode, gid uint32) (uint32, error) {
	if mode&syscall.S_ISGID == 0 || KeepsSetuid(c) {
		return mode, nil
	}
	member, err := inGroup(c, gid)
	if !member {
		mode &^= syscall.S_ISGID
	}
	return mode, err
}

func inGroup(c *api.Caller, gid uint32) (bool, error) {
	if c.GID != gid && !c.HasGroups {
		return false, paddock.ErrNeedGroups
	}
	return c.GID == gid || slices.Contains(c.Groups, gid), nil
}

func allow(allowed bool, refusal syscall.Errno) error {
	if allowed {
		return nil
	}
	return refusal
}
