package mount

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client/trash"
)

// purgeTrash answers even if it fails, to say what has gone by then. The kernel lets an ioctl
// through a read-only mount and through a sandbox, so nothing is freed without a permit.
func (fs *filesystem) purgeTrash(r *request, given, into []byte) error {
	var order api.PurgeOrder
	if _, err := order.UnmarshalMsg(given); err != nil {
		return syscall.EINVAL
	}
	isPermitted := fs.permits.useRemovals(r.inode, order.Permit)
	report, err := fs.client.PurgeTrash(r.ctx, r.unchecked(), r.inode, order, isPermitted)
	report.Errno = uint32(paddock.Errno(err))
	return answerIoctl(into, &report)
}

// A trashDir implements trash.Dir.
type trashDir struct{ *os.File }

// Open does not follow a symbolic link at the end of the path.
func (Trash) Open(dir string) (trash.Dir, error) {
	opened, err := openDirectory(dir, unix.O_NOFOLLOW)
	return trashDir{opened}, err
}

func (d trashDir) Open(name string) (trash.Dir, error) {
	opened, err := OpenSubdirectory(d.File, name)
	if err == unix.EXDEV {
		err = trash.ErrMountPoint
	}
	return trashDir{opened}, err
}

// OpenSubdirectory follows no symbolic link, and fails with EXDEV at a mount point.
func OpenSubdirectory(parent *os.File, name string) (*os.File, error) {
	how := &unix.OpenHow{Flags: unix.O_DIRECTORY | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_XDEV | unix.RESOLVE_NO_SYMLINKS}
	for {
		switch fd, err := unix.Openat2(int(parent.Fd()), name, how); err {
		case nil:
			return os.NewFile(uintptr(fd), filepath.Join(parent.Name(), name)), nil
		case unix.EINTR:
		default:
			return nil, err
		}
	}
}

func (d trashDir) Subdirectories() (names []string, _ error) {
	for {
		entries, err := d.ReadDir(1024)
		for _, entry := range entries {
			if entry.IsDir() {
				names = append(names, entry.Name())
			}
		}
		if err != nil {
			return names, errors.Unwrap(err) // which is nil at the end
		}
	}
}

// Purge asks for a permit only where there is something to free.
func (d trashDir) Purge(order api.PurgeOrder) (report api.PurgeReport, err error) {
	for {
		if err := askIoctl(d.File, purgeTrashIoctl, &order, &report); err != nil || report.Errno == 0 {
			return report, err
		}
		if err := syscall.Errno(report.Errno); err != api.ErrNeedsPermit || order.Permit != "" {
			return report, err
		}
		if order.Permit, err = askRemovals(int(d.Fd())); err != nil {
			return report, err
		}
	}
}
