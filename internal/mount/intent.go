package mount

import (
	"bytes"
	"fmt"
	"os"
	"path"
	"runtime"
	"strings"

	"golang.org/x/sys/unix"
)

// Calls that amd64 still has, and newer architectures only in their *at forms.
const (
	sysOpen   = 2
	sysRename = 82
	sysLink   = 86
	sysUnlink = 87
)

// modern returns the call in its *at form.
func (c systemCall) modern() systemCall {
	cwd := uint64(1<<32 + unix.AT_FDCWD)
	switch a := c.args; {
	case c.number == unix.SYS_RENAMEAT:
		return systemCall{unix.SYS_RENAMEAT2, [6]uint64{a[0], a[1], a[2], a[3]}}
	case runtime.GOARCH != "amd64":
	case c.number == sysOpen:
		return systemCall{unix.SYS_OPENAT, [6]uint64{cwd, a[0], a[1]}}
	case c.number == sysRename:
		return systemCall{unix.SYS_RENAMEAT2, [6]uint64{cwd, a[0], cwd, a[1]}}
	case c.number == sysLink:
		return systemCall{unix.SYS_LINKAT, [6]uint64{cwd, a[0], cwd, a[1]}}
	case c.number == sysUnlink:
		return systemCall{unix.SYS_UNLINKAT, [6]uint64{cwd, a[0]}}
	}
	return c
}

// An intent is a change of names that a thread has asked the kernel for.
type intent struct {
	// dir is absolute, and has the names that the call would remove and make. Either may be empty.
	dir, removes, makes string
}

// intentOf returns the zero intent unless the call is a plain create, unlink, or rename within one directory.
func (t thread) intentOf(call systemCall) (none intent) {
	switch a := call.args; {
	case call.number == unix.SYS_OPENAT && a[2]&(unix.O_CREAT|unix.O_PATH|unix.O_DIRECTORY) == unix.O_CREAT && a[2]&unix.O_ACCMODE != unix.O_RDONLY:
		dir, name := t.split(a[0], a[1])
		return intent{dir: dir, makes: name}
	case call.number == unix.SYS_UNLINKAT && uint32(a[2]) == 0:
		dir, name := t.split(a[0], a[1])
		return intent{dir: dir, removes: name}
	case call.number == unix.SYS_RENAMEAT2 && uint32(a[4]) == 0:
		dir, from := t.split(a[0], a[1])
		if sameDir, to := t.split(a[2], a[3]); sameDir == dir && to != from {
			return intent{dir, from, to}
		}
	}
	return none
}

// split reads a path that was given to a system call. Dir is empty unless the text alone shows where it leads.
func (t thread) split(dirfd, address uint64) (dir, name string) {
	text := t.stringAt(address)
	if dir, name = path.Split(text); name == "" || strings.Contains(dir, "..") {
		return "", ""
	}
	if path.IsAbs(dir) {
		return path.Clean(dir), name
	}
	link := "cwd"
	if fd := int32(dirfd); fd != unix.AT_FDCWD {
		link = fmt.Sprint("fd/", fd)
	}
	base, err := os.Readlink(t.path(link))
	if err != nil {
		return "", ""
	}
	return path.Join(base, dir), name
}

// stringAt returns nothing for a string that is very long, or that this user may not read.
//
// It touches only the pages that the string is in, as the kernel just has. The next may be
// of a file in this very mount, and a mount that is killed while it waits for itself never ends.
func (t thread) stringAt(address uint64) string {
	text, page := make([]byte, 512), uint64(os.Getpagesize())
	for _, length := range []int{min(len(text), int(page-address%page)), len(text)} {
		local := []unix.Iovec{{Base: &text[0], Len: uint64(length)}}
		n, _ := unix.ProcessVMReadv(int(t), local, []unix.RemoteIovec{{Base: uintptr(address), Len: length}}, 0)
		if end := bytes.IndexByte(text[:max(n, 0)], 0); end >= 0 {
			return string(text[:end])
		}
	}
	return ""
}
