package block

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// A placedDisk is a Disk that is a file in some filesystem.
type placedDisk interface {
	// Place returns what Description has under these names. Each is empty if it is unknown.
	Place() (path, mountPoint, mountRoot string)
}

// Place implements placedDisk. A device has none, since nothing takes its place while it is missing.
func (f *File) Place() (path, mountPoint, mountRoot string) {
	path, err := filepath.Abs(f.file.Name())
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	if err != nil || !f.sparse {
		return "", "", ""
	}
	for mountPoint = path; ; mountPoint = filepath.Dir(mountPoint) {
		var stat unix.Statx_t
		if unix.Statx(unix.AT_FDCWD, mountPoint, 0, unix.STATX_MNT_ID, &stat) != nil {
			return "", "", ""
		}
		if stat.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0 || mountPoint == "/" {
			table, _ := os.ReadFile("/proc/self/mountinfo")
			return path, mountPoint, rootOfMount(string(table), stat.Mnt_id)
		}
	}
}

// rootOfMount returns the directory of its filesystem that a mount shows. A subvolume of Btrfs counts as a filesystem.
func rootOfMount(mountinfo string, id uint64) string {
	for line := range strings.Lines(mountinfo) {
		fields := strings.Fields(line)
		if len(fields) < 4 || fields[0] != fmt.Sprint(id) {
			continue
		}
		_, subvolume, _ := strings.Cut(fields[len(fields)-1], ",subvol=")
		subvolume, _, _ = strings.Cut(subvolume, ",")
		return filepath.Join("/", strings.TrimPrefix(fields[3], subvolume))
	}
	return ""
}
