package snapdir

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/client/snapshots"
)

// Two commands go through a mount, and so need no credential. The kernel says who sent their ioctls.
const (
	ioctlBytes = 1<<13 - 1
	// excludeIoctl is made on a live directory.
	excludeIoctl = 3<<30 | ioctlBytes<<16 | 0xBD<<8 | 0x40 // _IOWR
	// diffIoctl is made on .snapshots, with two names and a path that each end in a zero byte.
	// Each reportIoctl then gives two bytes of length and so much of the paths, until that is none. They come in no order, and some twice.
	diffIoctl   = excludeIoctl + 1
	reportIoctl = excludeIoctl + 2
)

func (fs *filesystem) Ioctl(cancel <-chan struct{}, in *fuse.IoctlIn, given []byte, out *fuse.IoctlOut, into []byte) fuse.Status {
	if !isOurs(in.NodeId) && in.Cmd != excludeIoctl {
		return fs.live.Ioctl(cancel, in, given, out, into)
	}
	r, request := fs.live.Begin(cancel, &in.InHeader), string(given)
	clear(into) // all of it goes to the caller, and it has held other replies
	switch {
	case !isOurs(in.NodeId):
		return r.End(snapshots.Exclude(r.Ctx, fs.live.Client, r.Unchecked, r.Inode))
	case in.Cmd == excludeIoctl:
		return r.End(syscall.EROFS)
	case in.NodeId != topNode || in.Cmd != diffIoctl && in.Cmd != reportIoctl || len(into) != ioctlBytes:
		return r.End(syscall.ENOTTY)
	}
	h := fs.handles.get(in.Fh)
	h.mu.Lock()
	defer h.mu.Unlock()
	var err error
	switch {
	case in.Cmd == diffIoctl:
		h.report.stop()
		h.report, err = fs.diff(r, strings.SplitN(request, "\x00", 4))
	case h.report != nil:
		var n int
		n, err = h.report.read(r.Ctx, into[2:])
		binary.NativeEndian.PutUint16(into, uint16(n))
	}
	return r.End(err)
}

func (fs *filesystem) diff(r Request, words []string) (*report, error) {
	if len(words) < 4 {
		return nil, syscall.EINVAL
	}
	one, oneErr := snapshots.Root(r.Ctx, fs.live.Client, words[0])
	other, otherErr := snapshots.Root(r.Ctx, fs.live.Client, words[1])
	if err := errors.Join(oneErr, otherErr); err != nil {
		return nil, err
	}
	claim := r.Unchecked.Claim() // now, while the caller waits
	who := client.Caller{UID: claim.UID, GID: claim.GID, IsLimited: r.Unchecked.IsLimited, UserNamespace: func() *api.UserNamespace { return claim.UserNamespace }}
	return startReport(func(ctx context.Context, note func(string) error) error {
		return snapshots.Diff(ctx, who, one, other, words[2], note)
	}), nil
}

var errNotPaddock = errors.New("it is not on a Paddock mount")

func ioctl(dir *os.File, command uintptr, buffer *[ioctlBytes]byte) error {
	errno := syscall.EINTR
	for errno == syscall.EINTR {
		_, _, errno = unix.Syscall(unix.SYS_IOCTL, dir.Fd(), command, uintptr(unsafe.Pointer(buffer)))
	}
	switch errno {
	case 0:
		return nil
	case syscall.ENOTTY, syscall.ENOSYS, syscall.EOPNOTSUPP:
		return errNotPaddock
	}
	return errno
}

func openDirectory(path string) (*os.File, error) {
	dir, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECTORY, 0)
	return dir, errors.Unwrap(err)
}

// Exclude makes a directory on a mount of this machine scratch.
func Exclude(path string) error {
	dir, err := openDirectory(path)
	if err != nil {
		return err
	}
	defer dir.Close()
	var mount unix.Statfs_t
	if err := unix.Fstatfs(int(dir.Fd()), &mount); err != nil {
		return err
	}
	if mount.Flags&unix.ST_RDONLY != 0 {
		return syscall.EROFS
	}
	return ioctl(dir, excludeIoctl, new([ioctlBytes]byte))
}

// Diff returns, in order, the paths beneath a directory on such a mount that differ between two snapshots. The directory need no longer exist.
func Diff(one, other, path string) ([]string, error) {
	root, within, err := splitAtRoot(path)
	if err != nil {
		return nil, err
	}
	top, err := openDirectory(filepath.Join(root, Name))
	if err != nil {
		return nil, err
	}
	defer top.Close()
	for _, name := range []string{one, other} {
		if _, err := os.Lstat(filepath.Join(root, Name, name)); errors.Is(err, syscall.ENOENT) || name != filepath.Base(name) || name == "." || name == ".." {
			return nil, fmt.Errorf("there is no snapshot called %q", name)
		}
	}
	var buffer [ioctlBytes]byte
	if request := one + "\x00" + other + "\x00" + within + "\x00"; copy(buffer[:], request) < len(request) {
		return nil, syscall.ENAMETOOLONG
	}
	if err := ioctl(top, diffIoctl, &buffer); err != nil {
		return nil, err
	}
	var report bytes.Buffer
	for n := uint16(1); n > 0; {
		if err := ioctl(top, reportIoctl, &buffer); err != nil {
			return nil, err
		}
		if n = binary.NativeEndian.Uint16(buffer[:]); int(n) > len(buffer[2:]) {
			return nil, io.ErrUnexpectedEOF
		}
		report.Write(buffer[2:][:n])
	}
	paths := strings.Split(report.String(), "\x00")
	paths = paths[:len(paths)-1]
	slices.Sort(paths)
	return slices.Compact(paths), nil
}

// splitAtRoot returns the mount point above a path, and the rest. A path within a snapshot stands for the live one.
func splitAtRoot(path string) (root, within string, err error) {
	if root, err = filepath.Abs(path); err != nil {
		return "", "", err
	}
	for ; ; root, within = filepath.Dir(root), filepath.Join(filepath.Base(root), within) {
		var stat unix.Stat_t
		if resolved, err := filepath.EvalSymlinks(root); err == nil {
			root = resolved
		}
		if unix.Stat(root, &stat) == nil && stat.Ino == uint64(paddock.Root) && unix.Stat(filepath.Join(root, Name), &stat) == nil && stat.Ino == topNumber {
			break
		}
		if root == "/" {
			return "", "", fmt.Errorf("it is not beneath a Paddock mount's own root, or a file there hides %s", Name)
		}
	}
	if first, rest, _ := strings.Cut(within, "/"); first == Name {
		_, within, _ = strings.Cut(rest, "/")
	}
	return root, within, nil
}
