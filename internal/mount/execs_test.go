package mount

import (
	"testing"
	"testing/synctest"
)

func TestAWriterThatIsStuckInExecveHoldsUpNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		executed, readings, probes := make(chan struct{}), make(chan struct{}, 10), 0
		returned := unlessStuck(func() bool {
			readings <- struct{}{}
			<-executed
			return true
		}, func() { probes++ })
		for range 3 {
			if returned() {
				t.Error("silence was taken for the end of the call")
			}
		}
		if len(readings) != 1 || probes != 3 {
			t.Errorf("%d threads wait for /proc, after %d probes; want 1 and 3", len(readings), probes)
		}
		close(executed)
		if !returned() {
			t.Error("the answer was lost")
		}
	})
}
