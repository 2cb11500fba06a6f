package mount

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestALookAtPagesLeavesARequestItsTimeWithoutSignals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		interrupted := make(chan struct{})
		w := &signalWatch{interrupted: interrupted, began: time.Now()}
		defer w.stop()
		w.uncounted(func() { time.Sleep(time.Minute) })
		w.Done()
		heeds := func() bool {
			synctest.Wait()
			select {
			case interrupted <- struct{}{}:
				return true
			default:
				return false
			}
		}
		if time.Sleep(uninterruptibleFor - time.Millisecond); heeds() {
			t.Fatal("the request heeds signals before it has waited for long")
		}
		if time.Sleep(time.Millisecond); !heeds() {
			t.Error("the request heeds no signals")
		}
		w.stop()
		time.Sleep(2 * signalPollInterval) // for the watch to end
	})
}
