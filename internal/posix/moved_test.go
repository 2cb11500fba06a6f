package posix

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// The kernel here knows the directory by a name in "a", which each rename here may or may not have locked.
func aDirectoryMovedElsewhereCanBeMovedAgain(t *testing.T, here, there string) {
	rename := func(root, from, to string) {
		t.Helper()
		expect(t, "rename to "+to, unix.Rename(filepath.Join(root, from), filepath.Join(root, to)), nil)
	}
	for _, dir := range []string{"a/d/inner", "b", "c"} {
		expect(t, "mkdir", os.MkdirAll(filepath.Join(here, dir), 0o755), nil)
	}
	rename(there, "a/d", "b/d")
	rename(here, "b/d", "a/d")
	rename(there, "a/d", "b/d")
	rename(here, "b/d", "c/d")

	// A file that is renamed from one of the directory's old names is not the directory.
	rename(there, "c/d", "b/d")
	expect(t, "look-up", unix.Access(filepath.Join(here, "b/d"), unix.F_OK), nil)
	expect(t, "mknod", unix.Mknod(filepath.Join(here, "c/d"), unix.S_IFREG, 0), nil)
	rename(here, "c/d", "c/f")
	rename(there, "b/d", "a/d")
	rename(here, "a/d", "c/d")
}
