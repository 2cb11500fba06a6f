package proc

import (
	"bytes"
	"fmt"
	"os"
	"path"
	"strings"

	"golang.org/x/sys/unix"
)

// An Intent is a change of names that a thread has asked the kernel for.
type Intent struct {
	// Dir is absolute, and has the names that the call would remove and make. Either may be empty.
	Dir, Removes, Makes string
}

// IntentOf returns the zero Intent unless the call is a plain create, unlink, or rename within one directory.
func (t Thread) IntentOf(call Call) (none Intent) {
	switch a := call.Args; {
	case call.Number == unix.SYS_OPENAT && a[2]&(unix.O_CREAT|unix.O_PATH|unix.O_DIRECTORY) == unix.O_CREAT && a[2]&unix.O_ACCMODE != unix.O_RDONLY:
		dir, name := t.split(a[0], a[1])
		return Intent{Dir: dir, Makes: name}
	case call.Number == unix.SYS_UNLINKAT && uint32(a[2]) == 0:
		dir, name := t.split(a[0], a[1])
		return Intent{Dir: dir, Removes: name}
	case call.Number == unix.SYS_RENAMEAT2 && uint32(a[4]) == 0:
		dir, from := t.split(a[0], a[1])
		if sameDir, to := t.split(a[2], a[3]); sameDir == dir && to != from {
			return Intent{dir, from, to}
		}
	}
	return none
}

// split reads a path that was given to a system call. Dir is empty unless the text alone shows where it leads.
func (t Thread) split(dirfd, address uint64) (dir, name string) {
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
func (t Thread) stringAt(address uint64) string {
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
