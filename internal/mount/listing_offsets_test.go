package mount_test

import (
	"encoding/binary"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// listPart reads a few entries through a new descriptor, as an NFS server does.
func listPart(t *testing.T, dir string, offset int64) (names []string, next int64) {
	f := open(t, dir, ".", os.O_RDONLY)
	defer f.Close()
	_, err := f.Seek(offset, io.SeekStart)
	must(t, err)
	part := make([]byte, 200)
	n, err := unix.Getdents(int(f.Fd()), part)
	must(t, err)
	for rest := part[:n]; len(rest) > 0; rest = rest[binary.NativeEndian.Uint16(rest[16:]):] {
		next = int64(binary.NativeEndian.Uint64(rest[8:]))
	}
	_, _, names = unix.ParseDirent(part[:n], -1, nil)
	return names, next
}

func TestAListingGoesOnFromItsNameThroughAnotherOpen(t *testing.T) {
	list := func(t *testing.T, dir string, between func(listed []string) (goOnIn string)) {
		want := strings.Fields(shell(t, `cd "$1"; touch {10..49}; ls`, dir))
		var listed []string
		for names, offset := listPart(t, dir, 0); len(names) > 0; names, offset = listPart(t, between(names), offset) {
			listed = append(listed, names...)
		}
		if !slices.Equal(listed, want) {
			t.Errorf("it listed %v", listed)
		}
	}
	runScenarios(t, map[string]scenario{
		"that has gone": func(t *testing.T, here, there string) {
			list(t, here, func(listed []string) string {
				must(t, os.Remove(filepath.Join(there, listed[len(listed)-1])))
				return here
			})
		},
		"by the 32 bits that telldir may keep": func(t *testing.T, here, _ string) {
			want := strings.Fields(shell(t, `cd "$1"; touch {10..49}; ls`, here))
			var listed []string
			for names, offset := listPart(t, here, 0); len(names) > 0; names, offset = listPart(t, here, int64(int32(offset))) {
				listed = append(listed, names...)
			}
			if !slices.Equal(listed, want) {
				t.Errorf("it listed %v", listed)
			}
		},
		"on another mount": func(t *testing.T, here, there string) {
			shell(t, `cd "$1"; touch {a..z}`, here)
			first, offset := listPart(t, here, 0)
			must(t, os.Remove(filepath.Join(here, "a")))
			if rest, _ := listPart(t, there, offset); len(rest) == 0 || rest[0][0] != first[len(first)-1][0]+1 {
				t.Errorf("%v came after %v", rest, first)
			}
		},
	})
}
