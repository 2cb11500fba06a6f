package access

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
)

const (
	file      = syscall.S_IFREG
	directory = syscall.S_IFDIR
)

// Every inode below belongs to user 1 and group 10.
var (
	superuser = &api.Caller{HasGroups: true}
	owner     = &api.Caller{UID: 1, GID: 11, Groups: []uint32{12}, HasGroups: true}
	member    = &api.Caller{UID: 2, GID: 20, Groups: []uint32{10}, HasGroups: true}
	stranger  = &api.Caller{UID: 3, GID: 30, HasGroups: true}
)

func inode(mode uint32) *api.Attr { return &api.Attr{Mode: mode, UID: 1, GID: 10} }

func TestRefusals(t *testing.T) {
	sticky := &api.Attr{Mode: directory | 0o1777, UID: 2}
	for name, test := range map[string]struct{ got, want error }{
		"the owner gets only the owner's bits":   {Check(inode(file|0o077), owner, Read), syscall.EACCES},
		"a member gets only the group's bits":    {Check(inode(file|0o707), member, Read), syscall.EACCES},
		"a supplementary group counts":           {Check(inode(file|0o060), member, Read|Write), nil},
		"every bit that is wanted is needed":     {Check(inode(file|0o774), stranger, Read|Write), syscall.EACCES},
		"root reads and writes anything":         {Check(inode(file), superuser, Read|Write), nil},
		"root runs only what someone can":        {Check(inode(file|0o666), superuser, Execute), syscall.EACCES},
		"root searches any directory":            {Check(inode(directory), superuser, Search), nil},
		"adding a name needs search":             {AddEntry(inode(directory|0o776), stranger), syscall.EACCES},
		"sticky keeps strangers off":             {RemoveEntry(sticky, inode(file|0o666), stranger), syscall.EPERM},
		"sticky lets the file's owner":           {RemoveEntry(sticky, inode(file), owner), nil},
		"sticky lets the directory's owner":      {RemoveEntry(sticky, inode(file), member), nil},
		"a reader may not link":                  {Link(inode(file|0o644), stranger), syscall.EPERM},
		"a writer may link":                      {Link(inode(file|0o666), stranger), nil},
		"but not to a setuid program":            {Link(inode(file|0o4777), stranger), syscall.EPERM},
		"a writer may touch":                     {Touch(inode(file|0o666), stranger), nil},
		"a writer may not choose times":          {SetTimes(inode(file|0o666), stranger), syscall.EPERM},
		"user attributes follow the mode":        {Xattr(inode(file|0o644), stranger, "user.a", Write), syscall.EACCES},
		"a FIFO has no user attributes":          {Xattr(inode(syscall.S_IFIFO|0o666), owner, "user.a", Write), syscall.EPERM},
		"sticky guards a directory's attributes": {Xattr(sticky, stranger, "user.a", Write), syscall.EPERM},
		"trusted attributes are hidden":          {Xattr(inode(file|0o666), owner, "trusted.a", Read), syscall.ENODATA},
		"capabilities are not kept":              {Xattr(inode(file), superuser, "security.capability", Write), syscall.EOPNOTSUPP},
	} {
		if test.got != test.want {
			t.Errorf("%s: got %v, want %v", name, test.got, test.want)
		}
	}
}

func TestModesThatChangesLeave(t *testing.T) {
	show := func(mode uint32, err error) string {
		if err != nil {
			return err.Error()
		}
		return fmt.Sprintf("%04o", mode&0o7777)
	}
	made := func(dirMode uint32, c *api.Caller, mode uint32) string {
		mode, gid, err := NewNode(inode(directory|dirMode), c, mode, 1)
		return fmt.Sprint(show(mode, err), " ", gid)
	}
	refused := syscall.EPERM.Error()
	for name, test := range map[string]struct{ got, want string }{
		"only the owner may chmod":            {show(Chmod(inode(file|0o777), member, 0o600)), refused},
		"chmod cannot lend another's group":   {show(Chmod(inode(file), owner, 0o6755)), "4755"},
		"only root gives a file away":         {show(Chown(inode(file), owner, 2, 10)), refused},
		"chgrp needs membership":              {show(Chown(inode(file), owner, 1, 20)), refused},
		"chgrp clears privileges":             {show(Chown(inode(file|0o6755), owner, 1, 12)), "0755"},
		"root's chown clears them too":        {show(Chown(inode(file|0o6755), superuser, 2, 20)), "0755"},
		"a directory keeps them":              {show(Chown(inode(directory|0o2755), superuser, 2, 20)), "2755"},
		"a write clears privileges":           {show(AfterWrite(inode(0o6777), owner)), "0777"},
		"setgid on data is no privilege":      {show(AfterWrite(inode(0o6666), member)), "2666"},
		"but only a member leaves it":         {show(AfterWrite(inode(0o6666), stranger)), "0666"},
		"root's write keeps them":             {show(AfterWrite(inode(0o6777), superuser)), "6777"},
		"a node gets its maker's group":       {made(0o777, stranger, file|0o2755), "2755 30"},
		"a setgid directory passes itself on": {made(0o2777, stranger, directory|0o755), "2755 10"},
		"but lends its group to no program":   {made(0o2777, stranger, file|0o2755), "0755 10"},
		"only root makes devices":             {made(0o777, owner, syscall.S_IFBLK|0o666), refused + " 0"},
	} {
		if test.got != test.want {
			t.Errorf("%s: got %s, want %s", name, test.got, test.want)
		}
	}
}

func TestAUserMakesAWhiteoutAndNoOtherDevice(t *testing.T) {
	for _, test := range []struct {
		kind, rdev uint32
		want       error
	}{{syscall.S_IFCHR, 0, nil}, {syscall.S_IFCHR, 1, syscall.EPERM}, {syscall.S_IFBLK, 0, syscall.EPERM}} {
		if _, _, err := NewNode(inode(directory|0o777), owner, test.kind, test.rdev); err != test.want {
			t.Errorf("%+v: %v", test, err)
		}
	}
}

func TestGroupsAreAskedForExactlyWhenTheyDecide(t *testing.T) {
	for mode := range uint32(0o1000) {
		for want := range uint32(8) {
			for _, unsent := range []api.Caller{{UID: 0}, {UID: 1}, {UID: 2, GID: 10}, {UID: 2}} {
				in, out := unsent, unsent
				in.Groups, in.HasGroups, out.HasGroups = []uint32{10}, true, true
				expected := Check(inode(mode), &in, want)
				if expected != Check(inode(mode), &out, want) {
					expected = paddock.ErrNeedGroups
				}
				if got := Check(inode(mode), &unsent, want); !errors.Is(got, expected) {
					t.Fatalf("mode %o, want %o, caller %+v: got %v, want %v", mode, want, unsent, got, expected)
				}
			}
		}
	}
}

func TestSquashedRootHasNeitherRootsUserNorItsGroup(t *testing.T) {
	squashed := SquashRoot(api.Caller{Groups: []uint32{0, 10}, HasGroups: true})
	if err := Check(&api.Attr{Mode: file | 0o660}, &squashed, Read); err != syscall.EACCES {
		t.Errorf("reading root's file: %v", err)
	}
	if err := Check(inode(file|0o660), &squashed, Read); err != nil {
		t.Errorf("reading through another group: %v", err)
	}
}
