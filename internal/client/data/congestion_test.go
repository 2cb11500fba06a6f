package data

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestPatienceEndsWithTheSlowSpellThatRaisedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCongestion()
		c.noteSlow("block1", minPatience)
		c.noteSlow("block2", minPatience)
		for _, want := range []time.Duration{backoffFactor * minPatience, 0} {
			c.admit(t.Context(), 1000)
			if got := c.leastPatience(); got != want {
				t.Errorf("the least patience is %v, want %v", got, want)
			}
			c.release(1000)
			time.Sleep(2 * calmTime)
		}
	})
}
