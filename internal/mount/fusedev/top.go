package fusedev

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/mount/mountpoint"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// The kernel makes the inode of a FUSE root before it hears that the filesystem has ACLs, and marks it never to keep one.
// Recent kernels leave that mark for good, so every path from the root costs a request, unless its caller owns the root.
// Any other node keeps its ACL. So the mount point gets a bind mount of a node just below the root, and the root is mounted nowhere.

// A Top is the node that a mount point shows in place of the root, and the name that it has there.
type Top struct {
	Node uint64
	Name string
}

// attachTop comes after the greeting. From then on the last close of a mount waits for our answer, so an outsider holds it until the end.
func (d *Device) attachTop(point string, top Top) error {
	var link string
	bound, done := make(chan error), make(chan struct{})
	defer close(done)
	go proc.OnDisposableThread(func() error {
		fd, err := -1, d.leave()
		if err == nil {
			defer unix.Close(d.root) // this thread's copy
			fd, err = bindFrom(d.root, top.Name)
			defer unix.Close(fd)
		}
		link = fmt.Sprintf("/proc/self/task/%d/fd/%d", unix.Gettid(), fd)
		_ = d.file.SetReadDeadline(time.Unix(1, 0)) // fails only once showTop has ended
		bound <- err
		<-done
		return nil
	})
	err := d.showTop(top)
	if err != nil {
		d.file.Close() // which wakes the thread
	}
	if err = errors.Join(err, <-bound); err == nil {
		err = attachLinked(link, point)
	}
	if err = errors.Join(err, d.file.SetReadDeadline(time.Time{})); err != nil {
		d.file.Close()
		err = fmt.Errorf("attaching the top directory: %w", err)
	}
	unix.Close(d.root)
	return err
}

// bindFrom returns a bind mount of a name in a mount that is attached nowhere. Its thread must end afterwards.
// Before Linux 6.15 that mount must be in the caller's namespace.
func bindFrom(mount int, name string) (int, error) {
	const flags = unix.OPEN_TREE_CLONE | unix.OPEN_TREE_CLOEXEC
	if bound, err := unix.OpenTree(mount, name, flags); err != unix.EINVAL {
		return bound, err
	}
	if err := mountpoint.AttachAside(mount); err != nil {
		return -1, err
	}
	return unix.OpenTree(mount, name, flags)
}

func attachLinked(link, point string) error {
	mount, err := unix.Open(link, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(mount)
	return mountpoint.Attach(mount, point)
}

// showTop answers the requests on the way to the top, until the read deadline. It lends nothing, so the filesystem is asked before any use.
func (d *Device) showTop(top Top) error {
	dir := fuse.Attr{Ino: fuse.FUSE_ROOT_ID, Mode: unix.S_IFDIR | 0o700, Nlink: 1}
	buffer := d.takeLarge()
	defer d.giveBack(buffer)
	for {
		switch _, err := d.reader.Read(buffer[:]); {
		case errors.Is(err, os.ErrDeadlineExceeded):
			return nil
		case errors.Is(err, syscall.ENOENT): // the request was withdrawn
			continue
		case err != nil:
			return err
		}
		var out any = []byte{}
		var errno syscall.Errno
		header := request{frame: buffer[:]}.header()
		switch header.Opcode {
		case opGetAttr:
			out = fuse.AttrOut{Attr: dir}
		case opLookup:
			out = fuse.EntryOut{NodeId: top.Node, Attr: dir}
		case opInterrupt:
			continue
		default: // a security module's, for a label
			errno = syscall.ENODATA
		}
		body, _ := binary.Append(nil, binary.NativeEndian, out) // fails only for a type of no fixed size
		if _, err := d.file.Write(append(appendOutHeader(nil, outHeaderBytes+len(body), -int32(errno), header.Unique), body...)); err != nil {
			return err
		}
	}
}
