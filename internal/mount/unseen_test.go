package mount_test

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAnUnseenRenameIsKnownByItsLock(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	place := mountThrough(t, c, inOwnPIDNamespace)
	noReplace := func(from, to string) error {
		return unix.Renameat2(unix.AT_FDCWD, from, unix.AT_FDCWD, to, unix.RENAME_NOREPLACE)
	}
	// These take turns, since a directory's rename is known only on a quiet mount.
	for name, run := range map[string]scenario{
		"a file replaces nothing": func(t *testing.T, here, there string) { raceRenames(t, here, there, noReplace) },
		"a directory replaces nothing": func(t *testing.T, here, there string) {
			raceRenamesOf(t, here, there, noReplace, func(from, _ string) { must(t, os.Mkdir(filepath.Join(here, from), 0o755)) })
		},
		"the new name has just been opened": func(t *testing.T, here, there string) {
			raceRenamesOf(t, here, there, unix.Rename, func(from, to string) {
				put(t, here, from, nil)
				openBesideItsOldName(t, here, there, to, os.O_RDONLY).Close()
			})
		},
		"a FIFO that is in use still connects": func(t *testing.T, here, there string) {
			must(t, unix.Mkfifo(filepath.Join(here, "old"), 0o644))
			open(t, there, "old", os.O_RDWR)
			must(t, os.Rename(filepath.Join(here, "old"), filepath.Join(here, "new")))
			open(t, there, "new", os.O_WRONLY|unix.O_NONBLOCK) // which needs a reader
		},
		"a file that is in use can be bound": func(t *testing.T, here, there string) {
			bound := openBesideItsOldName(t, here, there, "config", unix.O_PATH)
			must(t, unix.Fchownat(int(bound.Fd()), "", -1, -1, unix.AT_EMPTY_PATH))
		},
	} {
		t.Run(name, func(t *testing.T) {
			must(t, os.Mkdir(c.Mount(1, name), 0o755))
			run(t, c.Mount(1, name), filepath.Join(place, name))
		})
	}
}

// openBesideItsOldName opens a file there that has just been renamed here, and is still open under its first name.
func openBesideItsOldName(t *testing.T, here, there, name string, flags int) *os.File {
	must(t, unix.Mknod(filepath.Join(here, "draft"), unix.S_IFREG|0o644, 0))
	defer open(t, there, "draft", os.O_RDONLY).Close()
	must(t, os.Rename(filepath.Join(here, "draft"), filepath.Join(here, name)))
	return open(t, there, name, flags)
}
