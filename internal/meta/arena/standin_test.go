package arena

import (
	"testing"

	"github.com/paddockfs/paddock/internal/fs/schema"
)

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

func TestACopyOnTheBareMountPointIsNotTheDiskComingBack(t *testing.T) {
	var m member
	m.record = schema.BlockServer{StandIn: true, Disk: 2, FormerDisk: 1, File: 10, MountPoint: "/disk"}
	m.said.Disk, m.said.Path = 1, "/disk/data"
	if m.said.File, m.said.MountPoint = 10, "/disk"; !m.hasDiskBack() {
		t.Error("the original is doubted")
	}
	if m.said.File, m.said.MountPoint = 11, "/"; m.hasDiskBack() {
		t.Error("the copy passes for the original")
	}
}
