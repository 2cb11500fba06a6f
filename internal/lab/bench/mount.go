package bench

import (
	"fmt"
	"io"

	"golang.org/x/sys/unix"
)

// A Mount is one node's way into the filesystem. Paths are relative to its top, and errors are errnos.
type Mount interface {
	Name() string
	Mkdir(path string) error
	Rmdir(path string) error
	// Size is stat(2).
	Size(path string) (int64, error)
	Access(path string) error
	Open(path string, flags int) (File, error)
	Rename(from, to string) error
	Unlink(path string) error
	// List returns a directory's names, without "." and "..".
	List(path string) ([]string, error)
	// FreeBytes is statfs(2).
	FreeBytes() (uint64, error)
}

// A File is open on a Mount.
type File interface {
	io.ReadWriteCloser
	io.ReaderAt
}

// A mountPoint makes system calls directly, since os.File would add several of its own to each open.
//
// They start from a descriptor and not from the mount point's path. While a killed
// mount is being replaced, the path names the empty directory underneath, whose
// ENOENT would look like a wrong answer.
type mountPoint struct {
	path   string
	top    int
	fstype int64
}

// OpenMounts returns the mounts at the given paths, and a function that lets go of them.
func OpenMounts(paths []string) (mounts []Mount, release func(), err error) {
	release = func() {
		for _, m := range mounts {
			unix.Close(m.(*mountPoint).top)
		}
	}
	for _, path := range paths {
		top, fstype, err := openTop(path)
		if err != nil {
			release()
			return nil, nil, fmt.Errorf("mount point %s: %w", path, err)
		}
		mounts = append(mounts, &mountPoint{path, top, fstype})
	}
	return mounts, release, nil
}

func openTop(path string) (fd int, fstype int64, err error) {
	if fd, err = unix.Open(path, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0); err != nil {
		return 0, 0, err
	}
	var stat unix.Statfs_t
	if err := uninterrupted(func() error { return unix.Fstatfs(fd, &stat) }); err != nil {
		unix.Close(fd)
		return 0, 0, err
	}
	return fd, int64(stat.Type), nil
}

// call makes a system call. If the mount has died, later calls go to its successor.
func (m *mountPoint) call(syscall func() error) error {
	err := uninterrupted(syscall)
	if err == unix.ENOTCONN {
		if top, fstype, err := openTop(m.path); err == nil {
			if fstype == m.fstype {
				unix.Dup3(top, m.top, unix.O_CLOEXEC)
			}
			unix.Close(top)
		}
	}
	return err
}

// uninterrupted repeats a call that one of the Go runtime's own signals broke off.
func uninterrupted(syscall func() error) error {
	for {
		if err := syscall(); err != unix.EINTR {
			return err
		}
	}
}

func (m *mountPoint) Name() string { return m.path }

func (m *mountPoint) Mkdir(path string) error {
	return m.call(func() error { return unix.Mkdirat(m.top, path, 0o777) })
}

func (m *mountPoint) Rmdir(path string) error {
	return m.call(func() error { return unix.Unlinkat(m.top, path, unix.AT_REMOVEDIR) })
}

func (m *mountPoint) Size(path string) (int64, error) {
	var stat unix.Stat_t
	err := m.call(func() error { return unix.Fstatat(m.top, path, &stat, 0) })
	return stat.Size, err
}

func (m *mountPoint) Access(path string) error {
	return m.call(func() error { return unix.Faccessat(m.top, path, unix.R_OK, 0) })
}

func (m *mountPoint) Open(path string, flags int) (File, error) {
	var fd int
	err := m.call(func() (err error) {
		fd, err = unix.Openat(m.top, path, flags|unix.O_CLOEXEC, 0o666)
		return err
	})
	return descriptor(fd), err
}

func (m *mountPoint) Rename(from, to string) error {
	return m.call(func() error { return unix.Renameat(m.top, from, m.top, to) })
}

func (m *mountPoint) Unlink(path string) error {
	return m.call(func() error { return unix.Unlinkat(m.top, path, 0) })
}

func (m *mountPoint) Symlink(target, path string) error {
	return m.call(func() error { return unix.Symlinkat(target, m.top, path) })
}

func (m *mountPoint) List(path string) (names []string, err error) {
	dir, err := m.Open(path, unix.O_RDONLY|unix.O_DIRECTORY)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	for buffer := make([]byte, 32<<10); ; {
		var n int
		err := m.call(func() (err error) {
			n, err = unix.Getdents(int(dir.(descriptor)), buffer)
			return err
		})
		if n == 0 || err != nil {
			return names, err
		}
		_, _, names = unix.ParseDirent(buffer[:n], -1, names)
	}
}

func (m *mountPoint) FreeBytes() (uint64, error) {
	var stat unix.Statfs_t
	err := m.call(func() error { return unix.Fstatfs(m.top, &stat) })
	return stat.Bavail * uint64(stat.Frsize), err
}

type descriptor int

func (d descriptor) ReadAt(p []byte, offset int64) (read int, err error) {
	for read < len(p) && err == nil {
		err = uninterrupted(func() error {
			n, err := unix.Pread(int(d), p[read:], offset+int64(read))
			if n == 0 && err == nil {
				return io.EOF
			}
			read += max(n, 0)
			return err
		})
	}
	return read, err
}

func (d descriptor) Read(p []byte) (n int, err error) {
	err = uninterrupted(func() (err error) {
		n, err = unix.Read(int(d), p)
		return err
	})
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return max(n, 0), err
}

func (d descriptor) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		err = uninterrupted(func() error {
			n, err := unix.Write(int(d), p[written:])
			written += max(n, 0)
			return err
		})
	}
	return written, err
}

func (d descriptor) Close() error { return unix.Close(int(d)) }
