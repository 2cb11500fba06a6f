package mountpoint

import (
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/mount/proc"
)

// moveMountBeneath is MOVE_MOUNT_BENEATH, which came with Linux 6.5.
const moveMountBeneath = 0x200

// Attach puts a mount that fsmount(2) has made in the place of the one that Trim has left. It reaches the namespaces that a mount on the bare
// directory would, and no bind of the old one: it would cover such a bind's own options, as "ro".
func Attach(mount int, mountpoint string) error {
	stack := stackAt(mountpoint)
	switch {
	case len(stack) == 0:
		return move(mount, unix.AT_FDCWD, mountpoint, 0)
	case move(mount, unix.AT_FDCWD, mountpoint, moveMountBeneath) == nil:
	case canTuck(stack[0], mountpoint):
		if err := tuck(mount, Resolve(mountpoint)); err != nil {
			return err
		}
	default: // nothing can go beneath, so the old one stays there
		if err := unix.Mount("", mountpoint, "", unix.MS_PRIVATE, ""); err != nil {
			return err
		}
		return move(mount, unix.AT_FDCWD, mountpoint, 0)
	}
	return DetachTop(mountpoint)
}

func move(mount, dir int, path string, flags int) error {
	return unix.MoveMount(mount, "", dir, path, unix.MOVE_MOUNT_F_EMPTY_PATH|unix.MOVE_MOUNT_T_SYMLINKS|flags)
}

// tuck goes beneath by propagation. It mounts on the bare directory in a bind of its parent, and the kernel puts the copy under what it finds.
func tuck(mount int, mountpoint string) error {
	parent, err := unix.OpenTree(unix.AT_FDCWD, filepath.Dir(mountpoint), unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	if err != nil {
		return err
	}
	defer unix.Close(parent)
	return proc.OnDisposableThread(func() error {
		if err := AttachAside(parent); err != nil {
			return err
		}
		return move(mount, parent, filepath.Base(mountpoint), 0)
	})
}

// AttachAside is for a mount that is attached nowhere, of which older kernels allow little use. The calling thread takes a namespace
// of its own, and covers a mount that is always there. It must end afterwards.
func AttachAside(mount int) error {
	const spot = "/proc"
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return err
	}
	if err := unix.Mount("", spot, "", unix.MS_PRIVATE, ""); err != nil {
		return err
	}
	return move(mount, unix.AT_FDCWD, spot, 0)
}

// canTuck reports whether the mount is on a directory of a shared one, and not on the root of one such as autofs.
func canTuck(old entry, mountpoint string) bool {
	return slices.ContainsFunc(table(), func(e entry) bool { return e.id == old.parent && e.isShared && e.where != escaped(mountpoint) })
}
