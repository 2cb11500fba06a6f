package client

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestAWriteIsUrgedOnlyWhileARecallWaitsForItsFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c Client
		var urged atomic.Int32
		expect := func(want int32, when string) {
			t.Helper()
			if synctest.Wait(); urged.Load() != want {
				t.Errorf("%s, %d writes had been urged and not %d", when, urged.Load(), want)
			}
		}
		goOn := func() { urged.Add(1) }
		early, other := c.WhenUrged(1, goOn), c.WhenUrged(2, goOn)
		expect(0, "before a recall")
		first, second := c.Urge(1), c.Urge(1)
		expect(1, "once it had begun")
		first()
		during := c.WhenUrged(1, goOn)
		expect(2, "while one of two waited")
		second()
		late := c.WhenUrged(1, goOn)
		expect(2, "after both")
		for _, stop := range []func(){early, other, during, late} {
			stop()
		}
		if len(c.urges.of) > 0 {
			t.Errorf("%d records are left", len(c.urges.of))
		}
	})
}
