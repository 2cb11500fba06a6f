// Package mountpoint finds Paddock's mounts in the kernel's table, and clears what an earlier one has left.
package mountpoint

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/mount/proc"
)

// Subtype follows "fuse." or "fuseblk." in the type of a Paddock mount.
const Subtype = "paddock"

// Prepare clears what a killed mount has left at the mount point, and checks that it is free to use.
func Prepare(mountpoint string) error {
	if !proc.IsOwn() {
		return errors.New("the mount needs the /proc of its own PID namespace, to see its callers: mount that first, as unshare --mount-proc does")
	}
	for IsMounted(mountpoint) {
		err := unix.Statfs(mountpoint, new(unix.Statfs_t))
		if !errors.Is(err, unix.ENOTCONN) && !errors.Is(err, unix.ECONNABORTED) {
			return fmt.Errorf("%s is in use by a running mount: stop that first", mountpoint)
		}
		if err := Detach(mountpoint); err != nil {
			return err
		}
	}
	info, err := os.Stat(mountpoint)
	if err != nil {
		return fmt.Errorf("the mount point must be a directory that exists: %w", err)
	}
	if !info.IsDir() {
		return fmt.Errorf("the mount point %s must be a directory", mountpoint)
	}
	return nil
}

// Detach unmounts Paddock from the mount point, if it is there, however busy it is.
func Detach(mountpoint string) error {
	if !IsMounted(mountpoint) {
		return nil
	}
	if err := unix.Unmount(mountpoint, unix.MNT_FORCE|unix.MNT_DETACH); err != nil && IsMounted(mountpoint) {
		return fmt.Errorf("unmounting %s: %w", mountpoint, err)
	}
	return nil
}

// IsMounted asks the kernel's table, since a mount that is dead or paused cannot answer for itself.
func IsMounted(mountpoint string) bool { return Type(mountpoint) != "" }

// Type returns the type of the topmost mount of ours there, if there is one.
func Type(mountpoint string) (fsType string) {
	const where, kind = 1, 2
	table, _ := os.ReadFile("/proc/self/mounts") // without /proc there is nothing that we could clear
	escaped := strings.NewReplacer(" ", `\040`, "\t", `\011`, "\n", `\012`, `\`, `\134`).Replace(Resolve(mountpoint))
	for line := range strings.Lines(string(table)) {
		fields := strings.Split(line, " ")
		if len(fields) > kind && fields[where] == escaped && (fields[kind] == "fuse."+Subtype || fields[kind] == "fuseblk."+Subtype) {
			fsType = fields[kind]
		}
	}
	return fsType
}

// Resolve follows symbolic links as far as it can without touching the mount point itself.
func Resolve(path string) string {
	const maxLinks = 40
	path, _ = filepath.Abs(path)
	for range maxLinks {
		if parent, err := filepath.EvalSymlinks(filepath.Dir(path)); err == nil {
			path = filepath.Join(parent, filepath.Base(path))
		}
		target, err := os.Readlink(path)
		if err != nil {
			break
		}
		if !filepath.IsAbs(target) {
			target = filepath.Join(filepath.Dir(path), target)
		}
		path = filepath.Clean(target)
	}
	return path
}
