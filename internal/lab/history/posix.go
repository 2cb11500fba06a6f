package history

import (
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// A Directory is an FS that makes system calls. It must be a directory below a
// mount point, so that its absence shows that nothing is mounted there.
type Directory string

// at runs fn with a descriptor of the directory, which pins it to one life of the mount.
func (d Directory) at(fn func(root int) error) error {
	root, err := unix.Open(string(d), unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("%s: %v: %w", d, err, unix.ENOTCONN)
	}
	defer unix.Close(root)
	return fn(root)
}

func (d Directory) open(path string, flags int) (fd int, err error) {
	err = d.at(func(root int) error {
		fd, err = unix.Openat(root, path, flags|unix.O_CLOEXEC, 0o644)
		return err
	})
	return fd, err
}

// Open implements FS.
func (d Directory) Open(path string, flags int) (File, error) {
	fd, err := d.open(path, flags)
	return descriptor(fd), err
}

// Stat implements FS.
func (d Directory) Stat(path string) (Info, error) {
	var stat unix.Stat_t
	err := d.at(func(root int) error { return unix.Fstatat(root, path, &stat, 0) })
	return Info{Size: stat.Size, Mode: stat.Mode & 0o777}, err
}

// List implements FS.
func (d Directory) List(path string) ([]string, error) {
	fd, err := d.open(path, unix.O_RDONLY|unix.O_DIRECTORY)
	if err != nil {
		return nil, err
	}
	dir := os.NewFile(uintptr(fd), path)
	defer dir.Close()
	return dir.Readdirnames(0)
}

// Mkdir implements FS.
func (d Directory) Mkdir(path string) error {
	return d.at(func(root int) error { return unix.Mkdirat(root, path, 0o755) })
}

// Rmdir implements FS.
func (d Directory) Rmdir(path string) error {
	return d.at(func(root int) error { return unix.Unlinkat(root, path, unix.AT_REMOVEDIR) })
}

// Unlink implements FS.
func (d Directory) Unlink(path string) error {
	return d.at(func(root int) error { return unix.Unlinkat(root, path, 0) })
}

// Rename implements FS.
func (d Directory) Rename(from, to string, flags uint32) error {
	return d.at(func(root int) error { return unix.Renameat2(root, from, root, to, uint(flags)) })
}

// Link implements FS.
func (d Directory) Link(from, to string) error {
	return d.at(func(root int) error { return unix.Linkat(root, from, root, to, 0) })
}

// Symlink implements KernelFS.
func (d Directory) Symlink(target, path string) error {
	return d.at(func(root int) error { return unix.Symlinkat(target, root, path) })
}

// Chmod implements FS.
func (d Directory) Chmod(path string, mode uint32) error {
	return d.at(func(root int) error { return unix.Fchmodat(root, path, mode, 0) })
}

// A descriptor is not an os.File, which would repeat calls behind the record's back.
type descriptor int

func (fd descriptor) Read(into []byte, offset int64) (int, error) {
	return unix.Pread(int(fd), into, offset)
}

func (fd descriptor) Write(data []byte, offset int64) error {
	n, err := unix.Pwrite(int(fd), data, offset)
	if err == nil && n < len(data) {
		// Linux hides the error of any part but the first. It is still a failure, and the file can say why.
		return errors.Join(io.ErrShortWrite, fd.Sync())
	}
	return err
}

func (fd descriptor) Truncate(size int64) error { return unix.Ftruncate(int(fd), size) }
func (fd descriptor) TryLock() error            { return unix.Flock(int(fd), unix.LOCK_EX|unix.LOCK_NB) }
func (fd descriptor) Sync() error               { return unix.Fsync(int(fd)) }
func (fd descriptor) Close() error              { return unix.Close(int(fd)) }
