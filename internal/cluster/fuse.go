package cluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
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
