package wait

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAnOperationThatHangsShowsThoughOthersEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var u UnderWay
		endHung := u.Begin()
		for range 3 {
			end := u.Begin()
			time.Sleep(time.Second)
			end()
		}
		during := u.Longest()
		endHung()
		if after := u.Longest(); during != 3*time.Second || after != 0 {
			t.Errorf("%v during the hang, and %v after it", during, after)
		}
	})
}
