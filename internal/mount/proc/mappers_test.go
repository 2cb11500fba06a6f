package proc

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

func TestStorersAreThoseWithAWritableSharedMap(t *testing.T) {
	var storers Storers
	for name, c := range map[string]struct {
		protection, flags int
		want              bool
	}{
		"writable":  {unix.PROT_READ | unix.PROT_WRITE, unix.MAP_SHARED, true},
		"read-only": {unix.PROT_READ, unix.MAP_SHARED, false},
		"private":   {unix.PROT_READ | unix.PROT_WRITE, unix.MAP_PRIVATE, false},
	} {
		f, err := os.Create(filepath.Join(t.TempDir(), name))
		if err != nil {
			t.Fatal(err)
		}
		defer f.Close()
		mapped, err := unix.Mmap(int(f.Fd()), 0, 4096, c.protection, c.flags)
		if err != nil {
			t.Fatal(err)
		}
		defer unix.Munmap(mapped)
		device, inode, _ := Identify(f.Name())
		self := Thread(os.Getpid())
		maps, _ := self.writableMaps()
		if has := slices.ContainsFunc(maps, func(m sharedMap) bool { return m.Inode == inode }); has != c.want {
			t.Errorf("%s: listed is %v", name, has)
		}
		if c.want && !slices.Contains(storers.Of(File{device, inode}), self) {
			t.Errorf("%s: the search missed it", name)
		}
	}
}
