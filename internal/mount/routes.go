package mount

import (
	"encoding/binary"
	"errors"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/mount/dentry"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// A route opens a visitor's file.
//
// The best is a file handle, which takes no lock at all. But that needs a mount that is in its place, and a kernel that has the file in memory.
// The other is a name in the lobby: a directory in the root that only visitors can find, and so nobody else can lock.
// The way there takes the root's lock only if the kernel has let go of the lobby's name, as when memory is short.
// To hold on to that name would keep the mount busy. See routes_apart.go for a mount whose root cannot be reached.
type route func(flags int) (fd int, err error)

const (
	// probeNode is neither an inode number nor an alias. See probes.go.
	probeNode = dentry.LobbyNode + 1
	// lobbyPatience is how long a new mount waits for the kernel to learn of the lobby.
	lobbyPatience = time.Second
	// fuseHandleType is FILEID_INO64_GEN: the halves of a node id, and a generation.
	fuseHandleType = 0x81
)

// enter makes a directory of the filesystem the working one of this thread alone, which tells openByHandle what filesystem is meant.
// The thread may take a while to end, and keeps the mount busy unless it leaves.
func (fs *filesystem) enter(top string) (leave func(), err error) {
	if err := unix.Unshare(unix.CLONE_FS); err != nil {
		return nil, err
	}
	if err := unix.Chdir(top); err != nil {
		return nil, err
	}
	leave = func() { unix.Chdir("/") }
	var root unix.Statx_t
	err = unix.Statx(unix.AT_FDCWD, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, 0, &root)
	if err != nil || unix.Mkdev(root.Dev_major, root.Dev_minor) != fs.number {
		leave()
		return nil, unix.EXDEV // after "umount -l" the place may be another mount's
	}
	return leave, nil
}

// heldDir returns the attributes that the kernel holds for a directory, or nil if it has none or the path leads to none of this filesystem.
func (fs *filesystem) heldDir(path string) *fuse.Attr {
	var held unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_BASIC_STATS, &held)
	if err != nil || unix.Mkdev(held.Dev_major, held.Dev_minor) != fs.number || held.Size == 0 || held.Mode&unix.S_IFMT != unix.S_IFDIR {
		return nil
	}
	root := &fuse.Attr{Ino: held.Ino, Size: held.Size, Blocks: held.Blocks, Blksize: held.Blksize, Mode: uint32(held.Mode), Nlink: held.Nlink,
		Owner: fuse.Owner{Uid: held.Uid, Gid: held.Gid}}
	when := func(t unix.StatxTimestamp) *time.Time { return new(time.Unix(t.Sec, int64(t.Nsec))) }
	root.SetTimes(when(held.Atime), when(held.Mtime), when(held.Ctime))
	return root
}

func (fs *filesystem) openByHandle(inode paddock.Inode, flags int) (int, error) {
	generation := uint32(fs.generation(inode))
	handle := binary.NativeEndian.AppendUint32(nil, uint32(inode>>32))
	handle = binary.NativeEndian.AppendUint32(handle, uint32(inode))
	handle = binary.NativeEndian.AppendUint32(handle, generation)
	return unix.OpenByHandleAt(unix.AT_FDCWD, unix.NewFileHandle(fuseHandleType, handle), flags|unix.O_CLOEXEC)
}

// byName is a route.
func (fs *filesystem) byName(flags int) (int, error) {
	return unix.Open(filepath.Join(fs.lobby(), strconv.Itoa(unix.Gettid())), flags|unix.O_CLOEXEC, 0)
}

// visitNode runs use on a visitor, with an O_PATH descriptor of any kind of node, for a request whose caller may hold locks.
// It does nothing if there is no way there.
func (fs *filesystem) visitNode(caller proc.Thread, node uint64, v *visit, use func(fd int) error) error {
	err := fs.approach(paddock.Inode(node), v, func(fd int) error {
		if fd < 0 {
			return errNoHandle
		}
		return use(fd)
	})
	if err != errNoHandle {
		return err
	}
	err = fs.attempt(asideLooks, func() error {
		var fd int
		var err error
		if dentry.IsDir(node) {
			fd, err = fs.openInPlace(caller, node)
		}
		self := uint32(unix.Gettid())
		fs.visitors.visits.Store(self, v)
		defer fs.visitors.visits.Delete(self)
		if !dentry.IsDir(node) {
			fd, err = fs.byName(unix.O_PATH | unix.O_NOFOLLOW)
		}
		if err != nil {
			return nil
		}
		defer unix.Close(fd)
		return use(fd)
	})
	if err == errLocked {
		return nil
	}
	return err
}

var errNoHandle = errors.New("the mount cannot open it by its handle")

// openInPlace opens a directory by the names that the kernel has, since a name in the lobby would move it there.
// If the mount is covered, or those names have changed, the caller's working directory may be the one.
func (fs *filesystem) openInPlace(caller proc.Thread, node uint64) (fd int, err error) {
	path, _ := fs.nodes.Path(node)
	err = fs.echoing(func() error {
		for _, way := range []string{fs.wayTo(path), caller.WorkingDir()} {
			if fd, err = unix.Open(way, unix.O_PATH|unix.O_CLOEXEC, 0); err != nil {
				continue
			}
			if held := heldAttr(fd); unix.Mkdev(held.Dev_major, held.Dev_minor) == fs.number && held.Ino == uint64(fs.nodes.Inode(node)) {
				return nil
			}
			unix.Close(fd)
		}
		return errElsewhere
	})()
	return fd, err
}

// wayTo returns a path that leads to one that dentry.Nodes.Path has given. Once the mount point has gone, a bind mount may still do so.
func (fs *filesystem) wayTo(path string) string {
	if !fs.isInPlace() {
		if way, found := fs.submounts.mounts.WayTo(fs.number, filepath.Join("/", path)); found {
			return way
		}
	}
	return filepath.Join(fs.mountpoint, strings.TrimPrefix(path, dentry.TopPath))
}

func (fs *filesystem) lobby() string { return fs.wayTo(dentry.TopPath + "/" + dentry.LobbyName) }

func lobbyAttr() fuse.Attr {
	return fuse.Attr{Ino: dentry.LobbyNode, Mode: unix.S_IFDIR | 0o111, Nlink: 1}
}

// findLobby has the kernel learn the lobby's name, before any program can hold the root's lock.
func (fs *filesystem) findLobby() {
	found := make(chan struct{}) // if it fails, the first visitor that comes by name does it
	go func() {
		defer close(found)
		if fs.probeRaises(); !fs.mapsDirectFiles {
			fs.probeGaps()
		} else {
			fs.probeSplices()
		}
		fs.probeStacks()
	}()
	select {
	case <-found:
	case <-time.After(lobbyPatience):
	}
}
