package mount

import (
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/namespace"
)

// visitors are threads of the mount that use one of its files as any program would. That is how
// it makes the kernel drop a file's pages and take in its size, and sees what the kernel holds.
//
// FUSE has a notice to drop pages, but that sleeps on a page whose read is waiting for us, and on all
// but the latest kernels no signal wakes it. A mount that is killed just then never ends, because the
// sleeper keeps the device open. A visitor sleeps there too, but it has no share in the device.
//
// It finds its file in the root, under a name that is too long to be any file's. That takes the
// root's lock, so no request that holds the lock of a directory or a file may wait for a visitor without a deadline.
type visitors struct {
	visits sync.Map // by thread
}

// A visit gives the attributes that its look-up is answered with.
type visit func() (api.Attr, error)

// of returns the visit that a request is part of, or nil if it comes from any other program.
func (vs *visitors) of(in *fuse.InHeader) visit {
	found, _ := vs.visits.Load(in.Pid)
	v, _ := found.(visit)
	return v
}

// visit runs use on a visitor, with a path that leads it to the file.
func (fs *filesystem) visit(v visit, use func(path string) error) error {
	return fs.device.AsOutsider(func() error {
		self := unix.Gettid()
		fs.visitors.visits.Store(uint32(self), v)
		defer fs.visitors.visits.Delete(uint32(self))
		return use(filepath.Join(fs.mountpoint, strings.Repeat("_", namespace.MaxNameBytes)+strconv.Itoa(self)))
	})
}

func (fs *filesystem) lookUpVisited(v visit, out *fuse.EntryOut) fuse.Status {
	status := fs.statVisited(v, &out.Attr)
	out.NodeId = out.Ino
	return status
}

// statVisited never waits for a size, since the visitor is what brings that to the kernel.
func (fs *filesystem) statVisited(v visit, out *fuse.Attr) fuse.Status {
	attr, err := v()
	fs.tell(&attr)
	fillAttr(out, &attr)
	return fuse.Status(paddock.Errno(err))
}

// reopen gives the kernel the handle's attributes, and returns once it has dropped the file's pages.
func (fs *filesystem) reopen(handle *client.Handle) {
	err := fs.visit(func() (api.Attr, error) { return handle.LastAttr(), nil }, func(path string) error {
		fd, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err != nil {
			return err
		}
		return unix.Close(fd)
	})
	if err != nil {
		fs.log.Warn("a file's pages could not be dropped", "inode", handle.Inode(), "error", err)
		fs.device.ForgetAttributes(uint64(handle.Inode())) // the next read drops them
	}
}

// peek offers the kernel a file's attributes, and returns those that it then holds.
func (fs *filesystem) peek(v visit) (held unix.Statx_t, err error) {
	err = fs.visit(v, func(path string) error {
		return unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_BASIC_STATS, &held)
	})
	return held, err
}
