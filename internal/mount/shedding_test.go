package mount

import (
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

// The kernel's counts are played, since a sync by any process would clean real pages.
func TestEveryCleanPageIsShedAndNoDirtyOne(t *testing.T) {
	page := uint64(os.Getpagesize())
	clean, dirty := []uint64{0, 2, 3, 9, 1 << 30}, []uint64{1, 8, 1<<30 + 1}
	within := func(indices []uint64, offset, length uint64) []uint64 {
		return slices.DeleteFunc(slices.Clone(indices), func(i uint64) bool { return i*page < offset || i*page >= offset+length })
	}
	count := func(offset, length uint64) unix.Cachestat_t {
		n := len(within(dirty, offset, length))
		return unix.Cachestat_t{Cache: uint64(n + len(within(clean, offset, length))), Dirty: uint64(n)}
	}
	var shed []uint64
	cleanRanges(0, 1<<63, count, func(offset, length uint64) {
		shed = append(shed, within(slices.Concat(clean, dirty), offset, length)...)
	})
	if !slices.Equal(shed, clean) {
		t.Errorf("pages %v were shed, want %v", shed, clean)
	}
}
