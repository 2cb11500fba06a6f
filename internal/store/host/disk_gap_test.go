package host

import "testing"

func TestAnOlderFormatsDiskWithoutANoteMayBeACopy(t *testing.T) {
	for _, unwritable := range []bool{false, true} {
		if (&HighWater{Unwritable: unwritable}).hasFollowed(0, 0) {
			t.Errorf("unwritable %t: a missing note was taken to have followed the disk", unwritable)
		}
		if !(&HighWater{Mark: 7, Unwritable: unwritable}).hasFollowed(0, 0) {
			t.Errorf("unwritable %t: an upgrade with its note waits for the authority", unwritable)
		}
	}
}
