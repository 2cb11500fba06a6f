package posix

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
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

// An open file pins the kernel's old name for every directory above it.
func aDirectoryMovedElsewhereWithAFileOpenBeneathItCanBeMovedAgain(t *testing.T, here, there string) {
	for _, dir := range []string{"a/d/inner", "b", "c"} {
		expect(t, "mkdir", os.MkdirAll(filepath.Join(here, dir), 0o755), nil)
	}
	held, err := os.Create(filepath.Join(here, "a/d/inner/log"))
	expect(t, "create", err, nil)
	defer held.Close()
	expect(t, "rename there", unix.Rename(filepath.Join(there, "a/d/inner"), filepath.Join(there, "b/inner")), nil)
	expect(t, "rename there", unix.Rename(filepath.Join(there, "a"), filepath.Join(there, "b/inner/a")), nil)
	expect(t, "rename here", unix.Rename(filepath.Join(here, "b/inner/a/d"), filepath.Join(here, "c/d")), nil)
	expect(t, "rename here", unix.Rename(filepath.Join(here, "b/inner"), filepath.Join(here, "c/d/inner")), nil)
	_, err = held.WriteString("still open")
	expect(t, "write", err, nil)
	expect(t, "look-up", unix.Access(filepath.Join(here, "c/d/inner/log"), unix.F_OK), nil)
}

// Each of the kernel's own tries to move its name fails while a rename between other directories holds its lock.
func aDirectoryMovedElsewhereIsFoundWhileOthersRename(t *testing.T, here, there string) {
	for _, dir := range []string{"0/d", "1", "x", "y"} {
		expect(t, "mkdir", os.MkdirAll(filepath.Join(here, dir), 0o755), nil)
	}
	held, err := os.Create(filepath.Join(here, "0/d/log"))
	expect(t, "create", err, nil)
	defer held.Close()
	var done atomic.Bool
	var mover sync.WaitGroup
	defer mover.Wait()
	defer done.Store(true)
	mover.Go(func() {
		unix.Mknod(filepath.Join(here, "x/f"), unix.S_IFREG, 0)
		for from, to := "x/f", "y/f"; !done.Load(); from, to = to, from {
			unix.Rename(filepath.Join(here, from), filepath.Join(here, to))
		}
	})
	for round := range 10 {
		from, to := fmt.Sprint(round%2, "/d"), fmt.Sprint(1-round%2, "/d")
		expect(t, "rename there", unix.Rename(filepath.Join(there, from), filepath.Join(there, to)), nil)
		expect(t, "look-up", unix.Access(filepath.Join(here, to, "log"), unix.F_OK), nil)
	}
}
