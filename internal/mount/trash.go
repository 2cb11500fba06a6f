package mount

import (
	"errors"
	"os"
	"syscall"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/client/trash"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// A user needs no credential for the trash: its requests go through a mount, and the kernel says who sent them, and to which directory.
// Changes are made by setting an attribute, which the kernel refuses on a read-only mount. A listing and a purge need a reply, and so are ioctls.
const (
	setTrashAttribute = "system.paddock.trash"
	restoreAttribute  = "system.paddock.restore"

	ioctlBytes      = 1<<13 - 1
	listTrashIoctl  = 3<<30 | ioctlBytes<<16 | 0xBD<<8 | 1 // _IOWR
	purgeTrashIoctl = listTrashIoctl + 1

	// errUnsettled says that the policy is set, and has yet to reach every directory below.
	errUnsettled = syscall.EINPROGRESS
)

// unchecked returns the caller of a request for which the kernel has checked no permission, and so no capability either.
func (r *request) unchecked() client.Caller {
	who := r.caller
	if who.UID == 0 {
		who.IsLimited, who.UserNamespace = true, r.asker().Privileges
	}
	return who
}

func (fs *filesystem) setTrash(r *request, value []byte) error {
	var request api.SetTrashRequest
	if _, err := request.UnmarshalMsg(value); err != nil {
		return syscall.EINVAL
	}
	request.Dir = r.inode
	settled, err := fs.client.SetTrash(r.ctx, r.unchecked(), request)
	if err == nil && !settled {
		return errUnsettled
	}
	return err
}

func (fs *filesystem) restore(r *request, value []byte) error {
	var request api.RestoreRequest
	if _, err := request.UnmarshalMsg(value); err != nil {
		return syscall.EINVAL
	}
	if request.Dir = r.inode; !fs.permits.use(permit{request.Permit, request.Dir, request.Type}) {
		return syscall.EACCES
	}
	return fs.client.Restore(r.ctx, r.unchecked(), request)
}

func (fs *filesystem) Ioctl(cancel <-chan struct{}, in *fuse.IoctlIn, given []byte, _ *fuse.IoctlOut, into []byte) fuse.Status {
	if in.Cmd == warmIoctl {
		return fs.warm(cancel, in, given, into)
	}
	if in.Cmd < listTrashIoctl || in.Cmd > listQuotasIoctl || len(into) != ioctlBytes {
		return fuse.ENOSYS
	}
	r := fs.begin(cancel, &in.InHeader)
	switch in.Cmd {
	case purgeTrashIoctl:
		return r.endChange(fs.purgeTrash(&r, given, into))
	case usageIoctl:
		return r.end(fs.usage(&r, given, into))
	case listQuotasIoctl:
		return r.end(fs.listQuotas(&r, given, into))
	}
	return r.end(fs.listTrash(&r, given, into))
}

func (fs *filesystem) listTrash(r *request, given, into []byte) error {
	var request api.ListTrashRequest
	if _, err := request.UnmarshalMsg(given); err != nil {
		return syscall.EINVAL
	}
	request.Dir = r.inode
	reply, err := fs.client.ListTrash(r.ctx, r.unchecked(), request)
	if err != nil {
		return err
	}
	for reply.Msgsize() > len(into) {
		reply.Entries = reply.Entries[:len(reply.Entries)*3/4]
	}
	return answerIoctl(into, reply)
}

func answerIoctl(into []byte, reply wire.Message) error {
	clear(into) // all of it goes to the caller, and it has held other replies
	_, err := reply.MarshalMsg(into[:0])
	return err
}

// Trash is the other end of those requests. It implements trash.Filesystem for the mounts on this machine.
type Trash struct{}

// Set reports whether the policy has reached every directory that inherits it.
func (Trash) Set(dir string, request api.SetTrashRequest) (settled bool, err error) {
	if err = setAttribute(dir, setTrashAttribute, &request); err == errUnsettled {
		return false, nil
	}
	return err == nil, err
}

// Restore takes one entry out of the trash.
func (Trash) Restore(dir string, request api.RestoreRequest) error {
	return withShortPath(dir, func(dir string) (err error) {
		if request.Permit, err = askPermit(dir, request.Type); err != nil {
			return err
		}
		return setAttribute(dir, restoreAttribute, &request)
	})
}

// IsPaddock fails unless the directory is on a Paddock mount that is not read-only. It needs no right to read it.
func IsPaddock(dir string) error {
	switch err := unix.Setxattr(dir, restoreAttribute, nil, 0); err {
	case syscall.EINVAL:
		return nil
	case nil, syscall.EOPNOTSUPP:
		return trash.ErrNotPaddock
	default:
		return err
	}
}

func setAttribute(dir, name string, request wire.Message) error {
	value, err := request.MarshalMsg(nil)
	if err == nil {
		err = unix.Setxattr(dir, name, value, 0)
	}
	if err == syscall.EOPNOTSUPP {
		return trash.ErrNotPaddock
	}
	return err
}

// List returns a page of a directory's trash.
func (Trash) List(dir string, request api.ListTrashRequest) (*api.ListTrashReply, error) {
	opened, err := openDirectory(dir, 0)
	if err != nil {
		return nil, err
	}
	defer opened.Close()
	return trashDir{opened}.List(request)
}

func (d trashDir) List(request api.ListTrashRequest) (*api.ListTrashReply, error) {
	reply := &api.ListTrashReply{}
	return reply, askIoctl(d.File, listTrashIoctl, &request, reply)
}

func (d trashDir) Inode() (uint64, error) {
	var stat unix.Stat_t
	err := unix.Fstat(int(d.Fd()), &stat)
	return stat.Ino, err
}

func askIoctl(dir *os.File, command uintptr, request, reply wire.Message) error {
	var buffer [ioctlBytes]byte
	encoded, err := request.MarshalMsg(nil)
	if err != nil || copy(buffer[:], encoded) < len(encoded) {
		return syscall.ENAMETOOLONG
	}
	errno := syscall.EINTR
	for errno == syscall.EINTR {
		_, _, errno = unix.Syscall(unix.SYS_IOCTL, dir.Fd(), command, uintptr(unsafe.Pointer(&buffer)))
	}
	switch errno {
	case 0:
		_, err = reply.UnmarshalMsg(buffer[:])
		return err
	case syscall.ENOTTY, syscall.ENOSYS, syscall.EOPNOTSUPP:
		return trash.ErrNotPaddock
	}
	return errno
}

// IsDir does not follow a symbolic link.
func (Trash) IsDir(path string) (isDir bool, err error) {
	err = withShortPath(path, func(path string) error {
		info, err := os.Lstat(path)
		isDir = err == nil && info.IsDir()
		return errors.Unwrap(err)
	})
	return isDir, err
}

// Inode implements trash.Filesystem.
func (Trash) Inode(path string) (inode uint64, err error) {
	var stat unix.Stat_t
	err = withShortPath(path, func(path string) error { return unix.Lstat(path, &stat) })
	return stat.Ino, err
}

func openDirectory(dir string, flags int) (opened *os.File, err error) {
	err = withShortPath(dir, func(dir string) (err error) {
		opened, err = os.OpenFile(dir, os.O_RDONLY|unix.O_DIRECTORY|flags, 0)
		return errors.Unwrap(err)
	})
	return opened, err
}

// Subdirectories returns their names.
func (Trash) Subdirectories(dir string) ([]string, error) {
	opened, err := openDirectory(dir, 0)
	if err != nil {
		return nil, err
	}
	defer opened.Close()
	return trashDir{opened}.Subdirectories()
}
