package host

import "testing"

func TestAnOlderFormatsDiskMayBeACopyUnlessItsNoteHasAMark(t *testing.T) {
	for mark, want := range map[uint64]bool{0: false, 1: false, 7: true} {
		if got := (&HighWater{Mark: mark}).hasFollowed(0, 0); got != want {
			t.Errorf("a note with mark %d has followed the disk: %t", mark, got)
		}
	}
}
