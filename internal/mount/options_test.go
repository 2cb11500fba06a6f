package mount

import (
	"slices"
	"testing"
)

func TestSetuidAndDevicesCountOnlyIfAskedFor(t *testing.T) {
	for _, c := range []struct{ asked, want []string }{
		{nil, []string{"default_permissions", "noatime", "nosuid", "nodev"}},
		{[]string{"suid", "ro"}, []string{"default_permissions", "noatime", "nodev", "suid", "ro"}},
		{[]string{"dev", "nodev"}, []string{"default_permissions", "noatime", "nosuid", "nodev"}},
	} {
		if got := kernelOptions(c.asked); !slices.Equal(got, c.want) {
			t.Errorf("%v gave %v", c.asked, got)
		}
	}
}
