package mount

import (
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/client"
)

// A reopener makes the kernel drop a file's pages and take in its size, by opening it as any program would.
//
// FUSE has a notice for this, but that sleeps on a page whose read is waiting for us, and on all
// but the latest kernels no signal wakes it. A mount that is killed just then never ends, because the sleeper
// keeps the device open. The thread that reopens a file sleeps there too, but it has no share in the device.
//
// It finds the file in the root, under a name that is too long to be any file's. That takes the
// root's lock, so no request that holds the lock of a directory or a file may wait for it.
type reopener struct {
	mountpoint string
	// handles has the file that each of these threads is opening.
	handles sync.Map
}

var reopenedName = strings.Repeat("_", maxNameBytes)

// reopen returns a channel that closes once the handle's file has been reopened.
func (fs *filesystem) reopen(handle *client.Handle) <-chan struct{} {
	done := make(chan struct{})
	go func() {
		defer close(done)
		err := fs.device.AsOutsider(func() error { return fs.reopener.open(handle) })
		if err != nil {
			fs.log.Warn("a file's pages could not be dropped", "inode", handle.Inode(), "error", err)
			fs.device.ForgetAttributes(uint64(handle.Inode())) // the next read drops them
		}
	}()
	return done
}

func (r *reopener) open(handle *client.Handle) error {
	self := uint32(unix.Gettid())
	r.handles.Store(self, handle)
	defer r.handles.Delete(self)
	fd, err := unix.Open(filepath.Join(r.mountpoint, reopenedName+strconv.Itoa(int(self))), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	return unix.Close(fd)
}

// wanted returns the file that a request's caller is reopening, or nil if it is any other program.
func (r *reopener) wanted(in *fuse.InHeader) *client.Handle {
	handle, _ := r.handles.Load(in.Pid)
	wanted, _ := handle.(*client.Handle)
	return wanted
}

func (fs *filesystem) lookUpReopened(handle *client.Handle, out *fuse.EntryOut) fuse.Status {
	attr := handle.LastAttr()
	fs.holdBackSize(&attr)
	fillEntry(out, &attr)
	return fuse.OK
}
