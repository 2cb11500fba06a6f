package host

import (
	"testing"
	"time"
)

func TestAStartAfterARestoreIsPastTheMarksOfACrashLoop(t *testing.T) {
	now := time.Unix(1<<30, 0)
	backedUp := startingMark(0, 0, now)
	lost := backedUp
	for range 1000 {
		now = now.Add(100 * time.Millisecond)
		lost = startingMark(lost, 0, now)
	}
	if restored := startingMark(backedUp, 0, now.Add(time.Second)); restored <= lost {
		t.Errorf("the lost history is %v ahead", time.Duration(lost-restored))
	}
}
