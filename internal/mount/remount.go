package mount

import (
	"fmt"
	"slices"

	"github.com/paddockfs/paddock/internal/mount/fusedev"
)

// Remount gives a running mount other options for the kernel, as if it had been started with them.
func Remount(mountpoint string, options []string) error {
	if !mounted(mountpoint) {
		return fmt.Errorf("%s is not a mount of Paddock", mountpoint)
	}
	if mountedAs(mountpoint) == "fuse."+subtype && !slices.Contains(options, "ro") {
		return fmt.Errorf("%s has no loop device, which a writable mount needs: unmount it, and mount it again", mountpoint)
	}
	if err := fusedev.Remount(mountpoint, kernelOptions(options)); err != nil {
		return fmt.Errorf("remounting %s: %w", mountpoint, err)
	}
	return nil
}
