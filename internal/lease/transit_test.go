package lease

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAnAllowanceOutlastsTheRefusalsOfEarlierCallsAndThenLapses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ts transits
		expect := func(want time.Duration) {
			t.Helper()
			if _, got := ts.stamp(nil, time.Now()); time.Duration(got) != want {
				t.Errorf("%v is allowed, and not %v", time.Duration(got), want)
			}
		}
		ts.allow(nil, 8*usualTransit)
		ts.allow(nil, 2*usualTransit)
		expect(8 * usualTransit)
		time.Sleep(slowFor + time.Second)
		expect(usualTransit)
	})
}
