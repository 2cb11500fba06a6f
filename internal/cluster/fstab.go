package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

const fstabPath = "/etc/fstab"

var fstabEscapes = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)

// refuseBareMountPoint fails if a server would begin to store data where the table mounts a disk that is not there.
// That disk would later hide the data. At its first start a server has nothing else to tell it that a disk is missing.
func refuseBareMountPoint(path, fstab string) error {
	if entries, err := os.ReadDir(path); len(entries) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	data, err := filepath.Abs(path)
	if err != nil {
		return err
	}
	for line := range strings.Lines(fstab) {
		fields := strings.Fields(line)
		if len(fields) < 2 || strings.HasPrefix(fields[0], "#") || !filepath.IsAbs(fields[1]) {
			continue
		}
		point := resolve(filepath.Clean(fstabEscapes.Replace(fields[1])))
		if strings.HasPrefix(resolve(data)+"/", point+"/") && isUnmounted(point) {
			return fmt.Errorf("%s is empty, and the disk that %s lists for %s is not mounted; mount it, or remove that line", path, fstabPath, point)
		}
	}
	return nil
}

// isUnmounted is false if the kernel does not say.
func isUnmounted(point string) bool {
	var stat unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, point, 0, 0, &stat); err != nil {
		return errors.Is(err, fs.ErrNotExist)
	}
	return stat.Attributes_mask&^stat.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
}
