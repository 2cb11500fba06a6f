package arena

import "testing"

func TestABoundDirectoryIsBareUnlessItIsADiskOrAVolume(t *testing.T) {
	for _, test := range []struct {
		was, now string
		isBare   bool
	}{
		{"/", "/srv", true},
		{"/blocks", "/srv/block1", true},
		{"/paddock/blocks", "/data", true},
		{"/var/old/block1", "/var/lib/block1", true},
		{"/blocks", "/", false},
		{"/blocks", "/blocks", false},
		{"/var/volumes/first/data", "/var/volumes/second/data", false},
		{"", "/srv/block1", false},
	} {
		var m member
		m.record.MountPoint, m.record.MountRoot = "/var/lib/block1", test.was
		m.said.MountPoint, m.said.MountRoot = "/var/lib/block1", test.now
		if m.isBare() != test.isBare {
			t.Errorf("%+v does not hold", test)
		}
	}
}
