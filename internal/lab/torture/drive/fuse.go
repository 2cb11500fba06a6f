package drive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/mount/fusedev"
)

const pageBytes = 4096

// Attach returns a path by which another process reaches the directory through the drive.
// Delays end when ctx does. End it once that process has been killed, or it cannot die.
//
// The path leads through a descriptor of this process, to a mount that is in no
// table. So however this process ends, it leaves nothing to unmount.
func (d *Drive) Attach(ctx context.Context) (path string, detach func(), err error) {
	if err := os.MkdirAll(d.Dir, 0o700); err != nil {
		return "", nil, err
	}
	mountpoint, err := os.MkdirTemp("", "paddock-drive")
	if err != nil {
		return "", nil, err
	}
	defer os.Remove(mountpoint)
	d.cache.powerOn()
	// A server syncs the parent of its directory too.
	top := &node{&fs.LoopbackNode{RootData: &fs.LoopbackRoot{Path: filepath.Dir(d.Dir)}}, d, ctx, new(sync.RWMutex)}
	device, err := fusedev.MountDisk(mountpoint, fs.NewNodeFS(top, &fs.Options{}), &fuse.MountOptions{
		Name: "paddock-drive", FsName: "paddock-drive", Options: []string{"nosuid", "nodev"}, DisableXAttrs: true, MaxWrite: 1 << 20,
		Logger: log.New(io.Discard, "", 0)})
	if err != nil {
		return "", nil, err
	}
	go device.Serve()
	held, err := unix.Open(mountpoint, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err = errors.Join(err, refusePolling(mountpoint), unlist(mountpoint)); err != nil {
		unix.Close(held)
		device.Close()
		return "", nil, err
	}
	return fmt.Sprintf("/proc/%d/fd/%d/%s", os.Getpid(), held, filepath.Base(d.Dir)), func() { unix.Close(held) }, nil
}

// refusePolling has the kernel learn that the drive's files cannot be polled. It would otherwise ask when the first is opened,
// and if this process did that, its poller would wait for an answer that needs the poller. go-fuse keeps this name for the purpose.
func refusePolling(mountpoint string) error {
	fd, err := unix.Open(filepath.Join(mountpoint, ".go-fuse-epoll-hack"), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	for {
		if _, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0); err != unix.EINTR {
			return err
		}
	}
}

// unlist takes a mount out of the table. It lasts while it is in use.
func unlist(mountpoint string) error { return unix.Unmount(mountpoint, unix.MNT_DETACH) }

// A node is a file or directory on a drive.
type node struct {
	*fs.LoopbackNode
	drive *Drive
	// life stands in for the context of each request, which ends at any signal, and the Go runtime sends many.
	life context.Context
	// names is held while one is removed. The loopback reaches a file by the name that was
	// last looked up, so a file with two would otherwise seem to be gone just then.
	names *sync.RWMutex
}

func (n *node) WrapChild(_ context.Context, child fs.InodeEmbedder) fs.InodeEmbedder {
	return &node{child.(*fs.LoopbackNode), n.drive, n.life, n.names}
}

func (n *node) Unlink(ctx context.Context, name string) syscall.Errno {
	n.names.Lock()
	defer n.names.Unlock()
	errno := n.LoopbackNode.Unlink(ctx, name)
	if errno == 0 {
		n.RmChild(name)
		n.drive.cache.forgetDeleted()
	}
	return errno
}

func (n *node) Getattr(ctx context.Context, opened fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	n.names.RLock()
	defer n.names.RUnlock()
	return n.LoopbackNode.Getattr(ctx, opened, out)
}

func (n *node) Statfs(ctx context.Context, out *fuse.StatfsOut) syscall.Errno {
	errno := n.LoopbackNode.Statfs(ctx, out)
	if room, limited := n.drive.room(); limited && errno == 0 {
		out.Bavail = min(out.Bavail, uint64(room)/uint64(out.Bsize))
		out.Bfree = out.Bavail
	}
	return errno
}

func (n *node) Open(ctx context.Context, flags uint32) (fs.FileHandle, uint32, syscall.Errno) {
	n.names.RLock()
	defer n.names.RUnlock()
	opened, how, errno := n.LoopbackNode.Open(ctx, flags)
	if errno != 0 {
		return nil, 0, errno
	}
	return &file{opened.(*fs.LoopbackFile), n}, how, 0
}

func (n *node) Create(ctx context.Context, name string, flags, mode uint32, out *fuse.EntryOut) (*fs.Inode, fs.FileHandle, uint32, syscall.Errno) {
	inode, opened, how, errno := n.LoopbackNode.Create(ctx, name, flags, mode, out)
	if errno != 0 {
		return nil, nil, 0, errno
	}
	return inode, &file{opened.(*fs.LoopbackFile), n}, how, 0
}

// A file is an open file on a drive.
type file struct {
	*fs.LoopbackFile
	on *node
}

// PassthroughFd keeps the kernel from going round the drive.
func (f *file) PassthroughFd() (int, bool) { return 0, false }

func (f *file) Read(ctx context.Context, into []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	f.on.drive.dawdle(f.on.life)
	return f.LoopbackFile.Read(ctx, into, offset)
}

func (f *file) Write(ctx context.Context, data []byte, offset int64) (uint32, syscall.Errno) {
	f.on.drive.spring(f.on.life, data)
	f.on.drive.dawdle(f.on.life)
	if f.lacksRoom(ctx, uint64(offset), uint64(len(data))) {
		return 0, syscall.ENOSPC
	}
	var written uint32
	errno := f.use(func(stat *syscall.Stat_t) (errno syscall.Errno) {
		if f.on.drive.cache.save(f.fd(), stat, offset, offset+int64(len(data))) != nil {
			return syscall.EIO
		}
		written, errno = f.LoopbackFile.Write(ctx, data, offset)
		return errno
	})
	return written, errno
}

func (f *file) fd() int {
	fd, _ := f.LoopbackFile.PassthroughFd()
	return fd
}

func (f *file) use(operation func(*syscall.Stat_t) syscall.Errno) syscall.Errno {
	return f.on.drive.cache.use(f.on.life, f.fd(), operation)
}

func (f *file) Allocate(ctx context.Context, offset, length uint64, mode uint32) syscall.Errno {
	if mode&unix.FALLOC_FL_PUNCH_HOLE == 0 && f.lacksRoom(ctx, offset, length) {
		return syscall.ENOSPC
	}
	return f.use(func(stat *syscall.Stat_t) syscall.Errno {
		if mode&unix.FALLOC_FL_PUNCH_HOLE != 0 {
			f.on.drive.cache.forgetHole(stat, int64(offset), int64(offset+length))
		}
		return f.LoopbackFile.Allocate(ctx, offset, length, mode)
	})
}

// lacksRoom counts every page from the first hole on, since overwriting takes no room.
func (f *file) lacksRoom(ctx context.Context, offset, length uint64) bool {
	room, limited := f.on.drive.room()
	if !limited {
		return false
	}
	hole, errno := f.Lseek(ctx, offset, unix.SEEK_HOLE)
	if errno != 0 {
		hole = offset
	}
	pages := func(bytes uint64) int64 { return int64((bytes + pageBytes - 1) / pageBytes) }
	return (pages(offset+length)-pages(hole))*pageBytes > room
}

func (f *file) Fsync(ctx context.Context, flags uint32) syscall.Errno {
	if f.on.drive.dawdle(f.on.life); f.on.drive.takeSyncFailure() {
		return syscall.EIO
	}
	if errno := f.LoopbackFile.Fsync(ctx, flags); errno != 0 {
		return errno
	}
	return f.use(f.on.drive.cache.forget)
}
