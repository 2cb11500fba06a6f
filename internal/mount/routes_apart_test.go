package mount_test

import (
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// Only a visitor that gets to its file can tell the kernel a size, write pages back or take the file's lock. The mount logs each that does not.
func TestAMountReachesItsFilesOnceItsMountPointHasGone(t *testing.T) {
	if ranApart(t) {
		return
	}
	c := smallCluster(t)
	must(t, os.Mkdir(c.Mount(1, "show"), 0o755))
	put(t, c.Mount(1), "show/f", []byte("old"))
	volume := t.TempDir()
	must(t, unix.Mount(c.Mount(1, "show"), volume, "", unix.MS_BIND, ""))
	defer unix.Unmount(volume, unix.MNT_DETACH)
	must(t, unix.Unmount(c.Mount(1), 0))
	f := open(t, volume, "f", os.O_RDWR)
	pages, unmap := mapShared(t, f)
	defer unmap()
	for _, way := range []struct {
		name  string
		reach func() error
	}{
		{"a bind of a directory", func() error { return nil }},
		{"a descriptor", func() error { return unix.Unmount(volume, unix.MNT_DETACH) }},
		{"a map", f.Close},
	} {
		must(t, way.reach())
		copy(pages, way.name[2:5])
		expectMapped := func(want string) {
			if got := string(pages[:3]); got != want {
				t.Errorf("with only %s left, the map shows %q, want %q", way.name, got, want)
			}
		}
		expectMapped(way.name[2:5])
		putAt(t, c.Mount(2), "show/f", 0, "new")
		expectMapped("new")
		if strings.Contains(c.Log("mount1"), "could not be opened through the mount point") {
			t.Fatalf("with only %s left, the mount does not reach the file", way.name)
		}
	}
}
