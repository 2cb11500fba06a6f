package mount

import "testing"

func TestAGroupThatTheKernelHasKeptProvesNoMembership(t *testing.T) {
	var told toldGroups
	kept := uint32(77)
	keeps := func(_ uint64, gid uint32) bool { return gid == kept }
	for _, gid := range []uint32{77, 78, 79} {
		told.note(7, gid, false)
	}
	for try := range 2 {
		if _, held := told.judge(7, 77, keeps); !held {
			t.Errorf("at try %d the kernel is taken to have checked the caller's groups", try+1)
		}
	}
	kept = 79
	if holds, held := told.judge(7, 77, keeps); holds || held {
		t.Error("a member is refused, though the kernel has taken in the new group")
	}
}
