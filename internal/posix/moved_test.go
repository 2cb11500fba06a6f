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
}
