package mount

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAStatWaitsOnlyForAnotherThreadsResizeOfItsFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const file, otherFile, resizer, bystander = 7, 8, 100, 101
		var r resizes
		began := time.Now()
		time.AfterFunc(time.Second, r.begin(file, resizer))
		if r.outwait(t.Context(), otherFile, bystander) || r.outwait(t.Context(), file, resizer) {
			t.Error("a stat waited for nothing")
		}
		if !r.outwait(t.Context(), file, bystander) || time.Since(began) != time.Second+resizeGrace {
			t.Errorf("the stat went ahead after %v", time.Since(began))
		}
		if r.outwait(t.Context(), file, bystander) {
			t.Error("the resize is still remembered")
		}
	})
}
