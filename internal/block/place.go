package block

import (
	"path/filepath"

	"golang.org/x/sys/unix"
)

// A placedDisk is a Disk that is a file in some filesystem.
type placedDisk interface {
	// Place returns the file's path, and where its filesystem is mounted. Both are empty if they are unknown.
	Place() (path, mountPoint string)
}

// Place implements placedDisk. A device has none, since nothing takes its place while it is missing.
func (f *File) Place() (path, mountPoint string) {
	path, err := filepath.Abs(f.file.Name())
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	if err != nil || !f.sparse {
		return "", ""
	}
	for mountPoint = path; mountPoint != "/"; mountPoint = filepath.Dir(mountPoint) {
		var stat unix.Statx_t
		if unix.Statx(unix.AT_FDCWD, mountPoint, 0, 0, &stat) != nil {
			return "", ""
		}
		if stat.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0 {
			break
		}
	}
	return path, mountPoint
}
