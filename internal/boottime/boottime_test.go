package boottime

import (
	"testing"
	"time"
)

func TestASuspensionCountsAndANewDateDoesNot(t *testing.T) {
	slept, asked := time.Hour, 0
	c := newClock(func() time.Duration { asked++; return slept })
	for _, step := range []struct {
		what              string
		date, slept, want time.Duration
		asked             int
	}{
		{"at the start", time.Microsecond, 0, 0, 1},
		{"after the date is set back", -time.Minute, time.Microsecond, 0, 2},
		{"after a suspension", 0, time.Minute, time.Minute, 3},
		{"later", time.Microsecond, time.Minute, time.Minute, 3},
	} {
		slept = time.Hour + step.slept
		if got := c.ahead(step.date); got != step.want || asked != step.asked {
			t.Errorf("%s the clock is %v ahead, and the kernel has been asked %d times", step.what, got, asked)
		}
	}
}
