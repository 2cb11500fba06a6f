package mount

import (
	"slices"
	"testing"
)

func TestSetuidAndDevicesCountOnlyIfAskedFor(t *testing.T) {
	for _, c := range []struct{ asked, want []string }{
		{nil, []string{"default_permissions", "nosuid", "nodev"}},
		{[]string{"suid", "ro"}, []string{"default_permissions", "nodev", "suid", "ro"}},
		{[]string{"dev", "nodev"}, []string{"default_permissions", "nosuid", "nodev"}},
	} {
		if got := kernelOptions(c.asked); !slices.Equal(got, c.want) {
			t.Errorf("%v gave %v", c.asked, got)
		}
	}
}
