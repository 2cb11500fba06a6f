package block

import "testing"

func TestABoundDirectoryIsToldFromAWholeFilesystem(t *testing.T) {
	const table = `21 1 8:17 / /data rw shared:1 - ext4 /dev/sdb1 rw
22 1 8:1 /srv/paddock /data rw - ext4 /dev/sda1 rw,errors=remount-ro
23 1 0:40 /@blocks /data rw - btrfs /dev/sdc rw,subvolid=257,subvol=/@blocks
24 1 0:41 /@/srv/paddock /data rw - btrfs /dev/sda2 rw,subvolid=256,subvol=/@
25 1 0:42 /srv/paddock /data rw - btrfs /dev/sda3 rw,subvolid=5,subvol=/
`
	for id, want := range map[uint64]string{2: "", 21: "/", 22: "/srv/paddock", 23: "/", 24: "/srv/paddock", 25: "/srv/paddock"} {
		if got := rootOfMount(table, id); got != want {
			t.Errorf("mount %d shows %q, and not %q", id, got, want)
		}
	}
}
