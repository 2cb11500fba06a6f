package proc

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
)

func TestFilesShareOneSearchForTheirReaders(t *testing.T) {
	const files = 200
	file, err := os.Create(filepath.Join(t.TempDir(), "input"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	device, inode, err := Identify(file.Name())
	if err != nil {
		t.Fatal(err)
	}
	reader := exec.Command("sh", "-c", "while :; do :; done")
	if reader.Stdin = file; reader.Start() != nil {
		t.Fatal("no shell could be started")
	}
	defer reader.Wait()
	defer reader.Process.Kill()
	var all sync.WaitGroup
	before := Looks()
	PossibleReaders(File{device, inode})
	alone := Looks() - before
	for other := range uint64(files) {
		all.Go(func() {
			if found := slices.Contains(PossibleReaders(File{device, inode + other<<40}), Thread(reader.Process.Pid)); found != (other == 0) {
				t.Errorf("the reader of file 0 is among those of file %d: %v", other, found)
			}
		})
	}
	if all.Wait(); Looks()-before > files/4*alone {
		t.Errorf("%d files took %d looks, and one took %d", files, Looks()-before-alone, alone)
	}
}

func TestOnlyAnotherFilesystemsFramesExcuseAStarvedReader(t *testing.T) {
	const taking = "[<0>] filemap_read+0x1f0/0x440\n"
	for callers, want := range map[string]bool{
		"[<0>] ext4_file_read_iter+0x5e/0x1a0\n[<0>] vfs_read+0x24c/0x380\n":            true,
		"[<0>] xfs_file_buffered_read+0x4f/0xc0\n":                                      true,
		"[<0>] vfs_read+0x24c/0x380\n":                                                  false,
		"[<0>] ovl_read_iter+0x9d/0xe0\n":                                               false,
		"[<0>] fuse_file_read_iter+0xd4/0x170\n[<0>] ext4_file_write_iter+0x5e/0x1a0\n": false,
	} {
		if got := Stack(taking + callers).readsLocalFile(); got != want {
			t.Errorf("%q was taken for a local read: %v", callers, got)
		}
	}
	if Stack("[<0>] ext4_page_mkwrite+0x7c/0x650\n[<0>] _copy_to_iter+0x7e/0x750\n" + taking + "[<0>] vfs_read+0x24c/0x380\n").readsLocalFile() {
		t.Error("a read into a map of a local file was taken for a read of one")
	}
}
