package mountpoint

import (
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// notesDirs are where a mount leaves notes for the next at its place. The first that can be used is.
var notesDirs = []string{"/run/paddock-locks", "/tmp/paddock-locks.0"}

// NotesDir returns a directory that only root can change, or nothing, and whether it had to be made.
func NotesDir() (_ string, isNew bool) {
	for _, dir := range notesDirs {
		isNew = os.Mkdir(dir, 0o700) == nil // what counts is what is there afterwards
		if isOurs(dir) {
			return dir, isNew
		}
	}
	return "", false
}

func isOurs(dir string) bool {
	var stat syscall.Stat_t
	return syscall.Lstat(dir, &stat) == nil && stat.Mode == syscall.S_IFDIR|0o700 && stat.Uid == 0 && unix.Access(dir, unix.W_OK) == nil
}
