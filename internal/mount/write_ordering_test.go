package mount_test

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestANewNameDoesNotOvertakeWrites(t *testing.T) {
	content := []byte("unclosed")
	// Each writes old/deep/f, names it anew, and reads it on the other mount under that name.
	after := func(name string, change func(here string) error) scenario {
		return func(t *testing.T, here, there string) {
			must(t, os.MkdirAll(here+"/old/deep", 0o755))
			put(t, here, "taken", nil)
			write(t, open(t, here, "old/deep/f", os.O_CREATE|os.O_WRONLY), content)
			must(t, change(here))
			expectContent(t, there, name, content)
		}
	}
	runScenarios(t, map[string]scenario{
		"rename":    after("taken", func(here string) error { return os.Rename(here+"/old/deep/f", here+"/taken") }),
		"link":      after("new", func(here string) error { return os.Link(here+"/old/deep/f", here+"/new") }),
		"directory": after("new/deep/f", func(here string) error { return os.Rename(here+"/old", here+"/new") }),
		"exchange": after("taken/deep/f", func(here string) error {
			return unix.Renameat2(unix.AT_FDCWD, here+"/taken", unix.AT_FDCWD, here+"/old", unix.RENAME_EXCHANGE)
		}),
		"map": func(t *testing.T, here, there string) {
			f := open(t, here, "old", os.O_CREATE|os.O_RDWR)
			must(t, f.Truncate(int64(len(content))))
			mapped, err := unix.Mmap(int(f.Fd()), 0, len(content), unix.PROT_WRITE, unix.MAP_SHARED)
			must(t, err)
			defer unix.Munmap(mapped)
			copy(mapped, content)
			must(t, os.Rename(here+"/old", here+"/new"))
			expectContent(t, there, "new", content)
		},
	})
}
