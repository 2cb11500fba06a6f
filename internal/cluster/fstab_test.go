package cluster

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAnEmptyDirectoryIsRefusedOnlyBeneathAListedDiskThatIsNotMounted(t *testing.T) {
	dir := t.TempDir()
	in := func(name string) string { return filepath.Join(dir, name) }
	if err := errors.Join(os.MkdirAll(in("a disk/used/store"), 0o755), os.Mkdir(in("a disk/empty"), 0o755), os.Symlink("a disk", in("link"))); err != nil {
		t.Fatal(err)
	}
	fstab := "# /dev/sdc " + in("plain") + " xfs\n\n/dev/sda / ext4 defaults\n/dev/sdd none swap\nproc /proc proc\n" +
		"/dev/sdb " + in(`a\040disk/`) + " xfs nofail 0 0\n/dev/sde " + in("gone") + " xfs\n"
	for path, isRefused := range map[string]bool{
		in("a disk/empty"): true, in("a disk/new/block1"): true, in("link/new"): true, in("gone"): true,
		in("a disk/used"): false, in("a disk2"): false, in("plain"): false, "/proc/new": false,
	} {
		if err := refuseBareMountPoint(path, fstab); (err != nil) != isRefused {
			t.Errorf("%s gave %v", path, err)
		}
	}
}
