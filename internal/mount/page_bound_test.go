package mount

import (
	"slices"
	"testing"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/mount/vfs"
)

func TestTheLargestAndOldestFilesAreShedUntilTheRestCanBeDroppedInTime(t *testing.T) {
	const limit, cores = 5 * (fileCost + cleanPageCost), 2
	files := map[paddock.Inode]*guardedFile{}
	add := func(inode paddock.Inode, pages uint64, want ...paddock.Inode) {
		t.Helper()
		files[inode] = &guardedFile{Pages: vfs.Pages{Count: pages}, noted: uint64(inode)}
		if got, needed := excess(files, limit, cores); !slices.Equal(got, want) || needed < fileCost || needed > limit {
			t.Fatalf("for the sake of file %d these were shed: %v, want %v; the rest take %v", inode, got, want, needed)
		}
	}
	add(100, uint64(limit/cleanPageCost), 100)
	for inode := range paddock.Inode(10) {
		add(inode, 1)
	}
	add(10, 1, 0)
	add(11, 2, 11)
}
