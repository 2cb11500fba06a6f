package fusedev

import (
	"slices"
	"testing"
	"time"

	"github.com/paddockfs/paddock/internal/wait"
)

func TestOnlyTheSlowestOfEachRecentMinuteAreKept(t *testing.T) {
	var l SlowLog
	start := time.Unix(600, 0)
	if l.Wants(start, SlowFloor-1) {
		t.Error("a quick call is wanted")
	}
	for ms := range 2 * SlowKept {
		l.Add(start, SlowCall{Took: float64(100 + ms)})
	}
	if l.Wants(start, (100+SlowKept)*time.Millisecond) || !l.Wants(start, time.Second) {
		t.Error("the bar is not the quickest call that is kept")
	}
	later := start.Add(time.Minute)
	if !l.Wants(later, SlowFloor) {
		t.Error("the bar outlasts its minute")
	}
	l.Add(later, SlowCall{Took: 1})
	if calls := Longest(l.Recent(later)); len(calls) != SlowKept || calls[0].Took != 99+2*SlowKept || calls[SlowKept-1].Took != 100+SlowKept {
		t.Errorf("the slowest are %v", calls)
	}
	if calls := l.Recent(start.Add(SlowMinutes * time.Minute)); len(calls) != 1 || calls[0].Took != 1 {
		t.Errorf("once the first minute is old, the log has %v", calls)
	}
}

func TestTheRestOfACallsTimeIsTheMounts(t *testing.T) {
	got := Divide(10*time.Millisecond, []wait.Entry{{For: "a", Times: 2, Took: time.Millisecond}, {For: "b", Times: 1, Took: 6 * time.Millisecond}})
	if want := []Wait{{"b", 1, 6}, {"mount", 1, 3}, {"a", 2, 1}}; !slices.Equal(got, want) {
		t.Errorf("the waits are %v, and should be %v", got, want)
	}
}
