package mount

import (
	"fmt"
	"slices"

	"github.com/paddockfs/paddock/internal/mount/fusedev"
	"github.com/paddockfs/paddock/internal/mount/mountpoint"
)

// Remount gives a running mount other options for the kernel, as if it had been started with them.
func Remount(point string, options []string) error {
	if !mountpoint.IsMounted(point) {
		return fmt.Errorf("%s is not a mount of Paddock", point)
	}
	if mountpoint.Type(point) == "fuse."+mountpoint.Subtype && !slices.Contains(options, "ro") {
		return fmt.Errorf("%s has no loop device, which a writable mount needs: unmount it, and mount it again", point)
	}
	if err := fusedev.Remount(point, kernelOptions(options)); err != nil {
		return fmt.Errorf("remounting %s: %w", point, err)
	}
	return nil
}
