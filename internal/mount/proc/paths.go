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

// Renamed returns the names of the rename that the caller waits in.
func (c *Caller) Renamed() (source, target Name, ok bool) {
	const sysRenameI386 = 38
	call := c.Call()
	if !call.IsRename() {
		return source, target, false
	}
	if call.Number == sysRenameI386 {
		call = Call{sysRename, call.Args}.modern()
	}
	names := c.renamed.Load()
	if names == nil {
		paths, ok := c.Thread.readPaths(call.Args[1], call.Args[3])
		if !ok {
			return source, target, false
		}
		names = &[2]Name{nameOf(call.Args[0], paths[0]), nameOf(call.Args[2], paths[1])}
		c.renamed.Store(names)
	}
	return names[0], names[1], true
}

// PlainRename returns the names of the caller's rename, unless that has flags.
func (c *Caller) PlainRename() (source, target Name, ok bool) {
	if call := c.Call(); call.Number != unix.SYS_RENAMEAT2 || uint32(call.Args[4]) == 0 {
		return c.Renamed()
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
	return nameOf(from, text), ok
}

func nameOf(from uint64, path string) Name {
	dir, last := filepath.Split(strings.TrimRight(path, "/"))
	return Name{last, dir, int32(from), strings.HasSuffix(path, "/")}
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

func (t Thread) readPath(address uint64) (string, bool) {
	paths, ok := t.readPaths(address)
	return paths[0], ok
}

// readPaths reads a part of each at once. No part crosses into another page, since the one after a path may not be mapped.
func (t Thread) readPaths(addresses ...uint64) (_ []string, ok bool) {
	const usualBytes = 256
	page := uint64(os.Getpagesize())
	paths, ended := make([]string, len(addresses)), make([]bool, len(addresses))
	for most := uint64(usualBytes); slices.Contains(ended, false); most = page {
		var parts []unix.RemoteIovec
		length := 0
		for i, address := range addresses {
			next, n := address+uint64(len(paths[i])), 0
			if !ended[i] {
				n = int(min(page-next%page, most))
			}
			parts, length = append(parts, unix.RemoteIovec{Base: uintptr(next), Len: n}), length+n
		}
		text, _ := t.readParts(length, parts)
		for i, part := range parts {
			if len(text) < part.Len || !ended[i] && len(paths[i]) >= unix.PathMax {
				return make([]string, len(addresses)), false
			}
			last, _, ends := bytes.Cut(text[:part.Len], []byte{0})
			paths[i], ended[i], text = paths[i]+string(last), ended[i] || ends, text[part.Len:]
		}
	}
	return paths, true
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
