package block

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/cespare/xxhash/v2"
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

// An identifiedDisk is a Disk that can be told from a copy of it.
type identifiedDisk interface {
	// Identity returns what Description has as File.
	Identity() uint64
}

// Identity implements identifiedDisk. An inode's number may be used again, but not with the same time of birth.
func (f *File) Identity() uint64 {
	var stat unix.Statx_t
	if !f.sparse || unix.Statx(int(f.file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &stat) != nil {
		return 0
	}
	return xxhash.Sum64String(fmt.Sprint(stat.Ino, stat.Btime.Sec, stat.Btime.Nsec))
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
