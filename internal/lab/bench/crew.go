package bench

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/fs/acl"
)

// A Crew is the ordinary user as whom a load's tasks run, and the way in which its tree lets that user in.
// Root makes the inputs and the shared directories, so the tasks own neither, as on a farm.
type Crew struct {
	UID, GID int
	Access   Access
}

// An Access is one of the usual ways to share a show's tree.
type Access string

const (
	// Public trees have mode 2775.
	Public Access = "public"
	// Group trees have mode 2770.
	Group Access = "group"
	// ACL trees belong to root's group, and name the crew's group in a default ACL.
	ACL Access = "acl"
)

func (c *Crew) validate() error {
	switch {
	case c == nil:
		return nil
	case c.Access != Public && c.Access != Group && c.Access != ACL:
		return errors.New("--access must be public, group or acl")
	case os.Geteuid() != 0:
		return errors.New("--user needs root")
	}
	return nil
}

// Umask returns the mask under which the whole load must run.
func (c *Crew) Umask() int {
	if c.Access == Public {
		return 0o002
	}
	return 0o007
}

// admit gives the top of a new tree the permissions that all below it will inherit.
func (c *Crew) admit(top string) error {
	if c.Access != ACL {
		return errors.Join(unix.Chown(top, -1, c.GID), unix.Chmod(top, uint32(unix.S_ISGID|0o777&^c.Umask())))
	}
	list := []byte(acl.Encode(
		acl.Entry{Tag: acl.Owner, Permissions: 7}, acl.Entry{Tag: acl.OwningGroup, Permissions: 5},
		acl.Entry{Tag: acl.Group, Permissions: 7, ID: uint32(c.GID)}, acl.Entry{Tag: acl.Mask, Permissions: 7}, acl.Entry{Tag: acl.Other}))
	return errors.Join(unix.Setxattr(top, acl.AccessName, list, 0), unix.Setxattr(top, acl.DefaultName, list, 0))
}

// become makes every thread of the process the crew's, until the returned function is called. Root stays the saved user.
func (c *Crew) become() (leave func(), err error) {
	if c == nil {
		return func() {}, nil
	}
	groups, _ := syscall.Getgroups()
	gid := syscall.Getgid()
	leave = func() {
		syscall.Setresuid(0, 0, 0)
		syscall.Setresgid(gid, gid, gid)
		syscall.Setgroups(groups)
	}
	if err := errors.Join(syscall.Setgroups(nil), syscall.Setresgid(c.GID, c.GID, gid), syscall.Setresuid(c.UID, c.UID, 0)); err != nil {
		leave()
		return nil, fmt.Errorf("becoming user %d: %w", c.UID, err)
	}
	return leave, nil
}

// exempt makes the calling goroutine root again, on a thread that ends with it.
func (c *Crew) exempt() {
	if c != nil {
		runtime.LockOSThread()
		unix.RawSyscall(unix.SYS_SETRESUID, 0, 0, 0)
		unix.RawSyscall(unix.SYS_SETRESGID, 0, 0, 0)
	}
}
