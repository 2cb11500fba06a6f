package proc

import (
	"bytes"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// AccessTarget opens, with O_PATH, what the thread's access(2) asks about. It changes its own thread's root, so that must end afterwards.
// It fails for a path through a link in /proc, which would lead to our files and not the caller's.
func (t Thread) AccessTarget(call Call) (fd int, err error) {
	var flags uint64
	if call.Number == unix.SYS_FACCESSAT2 {
		flags = call.Args[3]
	}
	from := "cwd"
	if dir := int32(call.Args[0]); dir != unix.AT_FDCWD {
		from = "fd/" + strconv.Itoa(int(dir))
	}
	path, ok := t.readPath(call.Args[1])
	switch {
	case !ok:
		return -1, unix.EFAULT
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
