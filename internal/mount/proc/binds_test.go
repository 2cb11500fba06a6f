package proc

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestTwoDirectoriesCrossNoMountsOnlyIfOneAloneHasBoth(t *testing.T) {
	const (
		whole = "1 0 0:9 / /mnt rw - fuse x rw\n"
		work  = "2 0 0:9 /work /w rw - fuse x rw\n"
		show  = "3 0 0:9 /my\\040show /s rw - fuse x rw\n"
		other = "4 0 0:8 / /other rw - fuse x rw\n"
	)
	for _, test := range []struct {
		table, a, b string
		want        bool
	}{
		{whole + other, "/work", "/my show", false},
		{whole, "/", "", false},
		{whole + work, "/workshop", "/my show", false},
		{work + show, "/work/a", "/work/b", false},
		{work + show, "/work/a", "/my show", true},
		{whole + work, "/work/a", "/my show", true},
		{work + show, "/work/a", "", true},
		{work + show, "/moved", "/work", true},
		{"", "/work", "/work/a", true},
	} {
		if got := mayCrossMounts(test.table, unix.Mkdev(0, 9), test.a, test.b); got != test.want {
			t.Errorf("%q and %q in %q: %v", test.a, test.b, test.table, got)
		}
	}
}
