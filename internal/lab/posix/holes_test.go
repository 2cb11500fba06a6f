package posix

import (
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

// dataIn returns where each run of data starts and ends.
func dataIn(t *testing.T, f *os.File) (edges []int64) {
	t.Helper()
	for offset := int64(0); ; {
		start, err := unix.Seek(int(f.Fd()), offset, unix.SEEK_DATA)
		if err == unix.ENXIO {
			return edges
		}
		expect(t, "SEEK_DATA", err, nil)
		offset, err = unix.Seek(int(f.Fd()), start, unix.SEEK_HOLE)
		expect(t, "SEEK_HOLE", err, nil)
		edges = append(edges, start, offset)
	}
}

func holesAreFoundAndPunched(t *testing.T, here, there string) {
	const terabyte, run = 1 << 40, 1500 // more extents than one reply holds
	f := open(t, here, os.O_RDWR)
	write := func(offset int64) {
		_, err := f.WriteAt([]byte{1}, offset)
		expect(t, "write", err, nil)
	}
	var stat unix.Stat_t
	expect(t, "fstat", unix.Fstat(int(f.Fd()), &stat), nil)
	block := int64(stat.Blksize)
	write(terabyte)
	write(2*block - 1)
	write(4 * block)
	for i := range int64(run) {
		write(3*block + 100 + run - 1 - i)
	}
	if got, want := dataIn(t, f), []int64{block, 2 * block, 3 * block, 5 * block, terabyte, terabyte + 1}; !slices.Equal(got, want) {
		t.Errorf("data lies at %v, want %v", got, want)
	}
	expect(t, "punch", unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 3*block+100, run), nil)
	// A zeroed range is reserved, as on a local disk, so it must fit.
	expect(t, "zero too much", unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_ZERO_RANGE, 0, 1<<50), unix.ENOSPC)
	expect(t, "zero", unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_ZERO_RANGE, terabyte, block), nil)
	expect(t, "zero past the end", unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_ZERO_RANGE, 2*terabyte-block, block), nil)
	expect(t, "punch a terabyte", unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, terabyte+block, terabyte), nil)
	other := open(t, there, os.O_RDONLY)
	if got, want := dataIn(t, other), []int64{block, 2 * block, 4 * block, 5 * block}; !slices.Equal(got, want) {
		t.Errorf("data lies at %v, want %v", got, want)
	}
	if info, err := other.Stat(); err != nil || info.Size() != 2*terabyte {
		t.Errorf("the file is %+v, %v", info, err)
	}
	_, err := unix.Seek(int(other.Fd()), 2*terabyte, unix.SEEK_HOLE)
	expect(t, "SEEK_HOLE at the end", err, unix.ENXIO)
}
