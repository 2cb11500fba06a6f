package mount

import (
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// visitors are threads of the mount that use one of its files as any program would. That is how
// it makes the kernel drop a file's pages and take in its size, sees what the kernel holds, and waits for a write to end.
//
// FUSE has a notice to drop pages, but that sleeps on a page whose read is waiting for us, and on all
// but the latest kernels no signal wakes it. A mount that is killed just then never ends, because the
// sleeper keeps the device open. A visitor sleeps there too, but it has no share in the device.
//
// Requests that hold the kernel's lock of a file or a directory wait for visitors, so the way to the file must take no such lock. See routes.go.
type visitors struct {
	visits sync.Map // by thread
}

// A visit gives the attributes that its requests are answered with.
type visit func() (api.Attr, error)

// of returns the visit that a request is part of, or nil if it comes from any other program.
func (vs *visitors) of(in *fuse.InHeader) visit {
	found, _ := vs.visits.Load(in.Pid)
	v, _ := found.(visit)
	return v
}

// latest is a visit with the handle's attributes. A visitor may outlast the file's last handle, which then hears of no change.
// The kernel would take its old size for a truncation, and clear the pages of whoever has opened the file since.
func (fs *filesystem) latest(handle *client.Handle) visit {
	return func() (api.Attr, error) { return fs.latestOr(handle.LastAttr())() }
}

// latestOr is a visit with the known attributes, as far as the mount has no later ones.
func (fs *filesystem) latestOr(known api.Attr) visit {
	return func() (api.Attr, error) {
		if attr, open := fs.client.OpenAttr(known.Inode); open {
			return attr, nil
		}
		attr := known
		if told := fs.sizes.of(attr.Inode); told.version >= attr.Version {
			attr.Size, attr.Version = told.newest, told.version
		}
		return attr, nil
	}
}

// visit runs use on a visitor, with a route to the file. By the time that the file is open, the kernel has been offered its attributes.
func (fs *filesystem) visit(inode paddock.Inode, v visit, use func(route) error) error {
	return fs.approach(inode, v, func(held int) error {
		if held < 0 {
			return use(fs.byName)
		}
		return use(byHandle(inode, held))
	})
}

// approach runs use on a visitor, with an O_PATH descriptor of the file, or -1 if it has no way there by handle.
func (fs *filesystem) approach(inode paddock.Inode, v visit, use func(held int) error) error {
	return fs.asVisitor(v, func() error {
		if leave, err := fs.enterRoot(); err == nil {
			defer leave()
			if fd, err := openByHandle(inode, unix.O_PATH); err == nil {
				defer unix.Close(fd)
				return use(fd)
			}
		}
		return use(-1)
	})
}

func (fs *filesystem) asVisitor(v visit, work func() error) error {
	return fs.device.AsOutsider(func() error {
		self := uint32(unix.Gettid())
		fs.visitors.visits.Store(self, v)
		defer fs.visitors.visits.Delete(self)
		return work()
	})
}

func (fs *filesystem) lookUpVisited(v visit, at place, out *fuse.EntryOut) (status fuse.Status) {
	if at.parent == lobbyNode {
		if status = fs.statVisited(v, &out.Attr); status.Ok() {
			fs.holds.found(&api.Attr{Inode: paddock.Inode(out.Ino), Mode: out.Mode}, time.Time{})
		}
	} else {
		out.Attr = lobbyAttr()
	}
	out.NodeId = out.Ino
	if node := parkedNode(at.name); node != 0 && status.Ok() {
		if out.NodeId = node; !fs.nodes.hold(node) {
			return fuse.ENOENT
		}
	}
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
func (fs *filesystem) reopen(handle *client.Handle) { fs.reopenBy(handle, func(proc.Thread) {}) }

// reopenBy is reopen, and says who the visitor is.
func (fs *filesystem) reopenBy(handle *client.Handle, note func(visitor proc.Thread)) {
	loaded := handle.Pages().Loaded
	defer handle.PagesDropped(loaded)
	done := make(chan error, 2)
	go func() {
		done <- fs.visit(handle.Inode(), fs.latest(handle), func(open route) error {
			note(proc.Thread(unix.Gettid()))
			fd, err := open(unix.O_RDONLY)
			if err != nil {
				return err
			}
			if fs.device.AlwaysFlushes() {
				done <- nil // the close takes the file's lock, whose holder may be waiting for us
			}
			return unix.Close(fd)
		})
	}()
	if err := <-done; err != nil {
		fs.log.Warn("a file could not be opened through the mount point", "inode", handle.Inode(), "error", err)
		fs.device.DropPages(uint64(handle.Inode()))
	}
}

// errLockTaken answers a visitor's SETATTR. An error keeps the kernel from telling inotify of a change.
const errLockTaken = unix.EALREADY

// takeLock returns once a visitor has made a request under the kernel's lock of the file.
// By handle it offers no attributes, which could put it to sleep on a page whose read waits for it.
func (fs *filesystem) takeLock(handle *client.Handle, note func(visitor proc.Thread)) error {
	return fs.takeLockOf(handle.Inode(), fs.latest(handle), note)
}

func (fs *filesystem) takeLockOf(inode paddock.Inode, v visit, note func(visitor proc.Thread)) error {
	return fs.approach(inode, v, func(fd int) (err error) {
		note(proc.Thread(unix.Gettid()))
		if fd < 0 {
			if fd, err = fs.byName(unix.O_PATH); err != nil {
				return err
			}
			defer unix.Close(fd)
		}
		if err := unix.Fchownat(fd, "", -1, -1, unix.AT_EMPTY_PATH); err != errLockTaken {
			return err
		}
		return nil
	})
}

// peek offers the kernel a file's attributes, and returns those that it then holds.
func (fs *filesystem) peek(inode paddock.Inode, v visit) (held unix.Statx_t, err error) {
	err = fs.visit(inode, v, func(open route) error {
		fd, err := open(unix.O_PATH)
		if err != nil {
			return err
		}
		defer unix.Close(fd)
		return unix.Statx(fd, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_BASIC_STATS, &held)
	})
	return held, err
}
