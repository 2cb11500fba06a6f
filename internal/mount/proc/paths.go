package proc

import (
	"bytes"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// AccessTarget opens, with O_PATH, what the thread's access(2) asks about. It changes its own thread's root, so that must end afterwards.
// It fails for a path through a link in /proc, which would lead to our files and not the caller's.
func (t Thread) AccessTarget(call Call) (fd int, err error) {
	var flags uint64
	if call.Number == unix.SYS_FACCESSAT2 {
		flags = call.Args[3]
	}
	path, ok := t.readPath(call.Args[1])
	if !ok {
		return -1, unix.EFAULT
	}
	return t.open(int32(call.Args[0]), path, flags)
}

// LooksUpInListing reports whether the thread asks about a name in a directory that it has open, and has read from.
func (c *Caller) LooksUpInListing() bool {
	call := c.Call()
	if call.Number != unix.SYS_NEWFSTATAT && call.Number != unix.SYS_NAME_TO_HANDLE_AT {
		return false
	}
	position := field(c.Thread.fdinfo(uint32(call.Args[0])), "pos")
	return position != "" && position != "0"
}

// A Name is the last part of a path that a call was given.
type Name struct {
	Last string
	// dir leads to it from the descriptor.
	dir  string
	from int32
	// slashed says that the path ends in a slash, so that the kernel demands a directory.
	slashed bool
}

// Renamed returns the names of the rename that the thread waits in.
func (t Thread) Renamed(call Call) (source, target Name, ok bool) {
	const sysRenameI386 = 38
	if !call.IsRename() {
		return source, target, false
	}
	if call.Number == sysRenameI386 {
		call = Call{sysRename, call.Args}.modern()
	}
	if source, ok = t.readName(call.Args[0], call.Args[1]); ok {
		target, ok = t.readName(call.Args[2], call.Args[3])
	}
	return source, target, ok
}

// PlainRename returns the names of the caller's rename, unless that has flags.
func (c *Caller) PlainRename() (source, target Name, ok bool) {
	if call := c.Call(); call.Number != unix.SYS_RENAMEAT2 || uint32(call.Args[4]) == 0 {
		return c.Thread.Renamed(call)
	}
	return source, target, false
}

// Named returns the name that the caller's stat or unlink was given, or its rename's source.
func (c *Caller) Named() (_ Name, ok bool) {
	amd64 := []int{4, 6, 87} // stat, lstat and unlink
	switch call := c.Call(); {
	case slices.Contains([]int{unix.SYS_NEWFSTATAT, unix.SYS_STATX, unix.SYS_UNLINKAT, unix.SYS_RENAMEAT2}, call.Number):
		return c.Thread.readName(call.Args[0], call.Args[1])
	case runtime.GOARCH == "amd64" && slices.Contains(amd64, call.Number):
		return c.Thread.readName(1<<32+unix.AT_FDCWD, call.Args[0])
	}
	return Name{}, false
}

func (t Thread) readName(from, address uint64) (Name, bool) {
	text, ok := t.readPath(address)
	dir, last := filepath.Split(strings.TrimRight(text, "/"))
	return Name{last, dir, int32(from), strings.HasSuffix(text, "/")}, ok
}

// ParentOf is AccessTarget for the directory that has the name.
func (t Thread) ParentOf(name Name) (fd int, err error) { return t.open(name.from, name.dir, 0) }

func (t Thread) open(dir int32, path string, flags uint64) (fd int, err error) {
	from := "cwd"
	if dir != unix.AT_FDCWD {
		from = "fd/" + strconv.Itoa(int(dir))
	}
	switch {
	case path == "":
		return unix.Open(t.path(from), unix.O_PATH|unix.O_CLOEXEC, 0)
	case path[0] == '/':
		from = "root"
	}
	start, err := unix.Open(t.path(from), unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, err
	}
	defer unix.Close(start)
	if err := unix.Unshare(unix.CLONE_FS); err != nil {
		return -1, err
	}
	if err := unix.Chroot(t.path("root")); err != nil {
		return -1, err
	}
	how := unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_MAGICLINKS}
	if flags&unix.AT_SYMLINK_NOFOLLOW != 0 {
		how.Flags |= unix.O_NOFOLLOW
	}
	return unix.Openat2(start, path, &how)
}

// readPath reads a page at a time, since the one after the path may not be mapped.
func (t Thread) readPath(address uint64) (string, bool) {
	page := uint64(os.Getpagesize())
	for path := []byte{}; len(path) < unix.PathMax; {
		next := address + uint64(len(path))
		part := make([]byte, page-next%page)
		if !t.readMemory(next, part) {
			break
		}
		last, _, ended := bytes.Cut(part, []byte{0})
		if path = append(path, last...); ended {
			return string(path), true
		}
	}
	return "", false
}

// A PathCall is an open, a stat or an access, with its path.
type PathCall struct {
	call Call
	path string
}

// PathCall reports false of any other call.
func (c *Caller) PathCall() (_ PathCall, ok bool) {
	call := c.Call()
	switch call.Number {
	case unix.SYS_OPENAT, unix.SYS_NEWFSTATAT, unix.SYS_STATX, unix.SYS_FACCESSAT, unix.SYS_FACCESSAT2:
		path, ok := c.Thread.readPath(call.Args[1])
		return PathCall{call, path}, ok
	}
	return PathCall{}, false
}
