package cluster

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// CheckFUSE says what to do if this user cannot make mounts here.
func CheckFUSE() error {
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if errors.Is(err, os.ErrPermission) {
		return errors.New("this user may not open /dev/fuse; run as root, or have root run \"chmod 666 /dev/fuse\"")
	}
	if err != nil {
		return fmt.Errorf("FUSE is missing (%w); run \"apt-get install fuse3\" and \"modprobe fuse\", or give the container --device /dev/fuse", err)
	}
	device.Close()
	if _, err := exec.LookPath("fusermount3"); err != nil && os.Geteuid() != 0 {
		return errors.New("fusermount3 is missing; have root run \"apt-get install fuse3\"")
	}
	return nil
}

// ClearMountpoint unmounts what a dead process left at path, and refuses a path that a live one serves.
func ClearMountpoint(path string) error {
	for range fuseMountsAt(path) {
		// Unlike stat, statfs is never answered from the kernel's cache.
		dead := func() bool {
			err := unix.Statfs(path, new(unix.Statfs_t))
			return err == unix.ENOTCONN || err == unix.ECONNABORTED
		}
		if !poll(Handover, dead) {
			return fmt.Errorf("%s is already mounted; unmount it, or choose another mount point", path)
		}
		if err := detach(path); err != nil {
			return err
		}
	}
	return nil
}

// unmountAll takes every FUSE mount off path.
func unmountAll(path string) error {
	for range fuseMountsAt(path) {
		if err := detach(path); err != nil && fuseMountsAt(path) > 0 {
			return err
		}
	}
	return nil
}

// detach unmounts path even if it is in use.
func detach(path string) error {
	if unix.Unmount(path, unix.MNT_DETACH) == nil {
		return nil
	}
	if output, err := exec.Command("fusermount3", "-u", "-z", path).CombinedOutput(); err != nil {
		return fmt.Errorf("cannot unmount %s: %v: %s", path, err, output)
	}
	return nil
}

var escapeMountpoint = strings.NewReplacer(`\`, `\134`, " ", `\040`, "\t", `\011`, "\n", `\012`)

// fuseMountsAt counts the FUSE mounts that are stacked on an absolute path, without touching them.
func fuseMountsAt(path string) int {
	parent, err := filepath.EvalSymlinks(filepath.Dir(path))
	if err != nil {
		return 0
	}
	table, _ := os.ReadFile("/proc/self/mounts")
	return bytes.Count(table, []byte(" "+escapeMountpoint.Replace(filepath.Join(parent, filepath.Base(path)))+" fuse"))
}
