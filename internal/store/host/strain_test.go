package host

import (
	"testing"
	"time"
)

func TestOnlyRepeatedWaitsAskForPatienceAndOnlyForAWhile(t *testing.T) {
	waits := strain{0, 0}.with(time.Minute)
	if waits.patience() != 0 {
		t.Errorf("one pause asks for %d ticks", waits.patience())
	}
	if waits = waits.with(100 * time.Millisecond); waits.patience() <= electionTimeout {
		t.Errorf("a second wait asks for only %d ticks", waits.patience())
	}
	for range strainSamples {
		waits = waits.with(0)
	}
	if waits.patience() != 0 {
		t.Errorf("a server that has calmed down asks for %d ticks", waits.patience())
	}
}

func TestPausesAskForNoPatienceThoughWaitsAsLongDo(t *testing.T) {
	const late = 300 * time.Millisecond
	for busy, wanted := range map[time.Duration]bool{time.Millisecond: false, late: true} {
		var waits strain
		var sum time.Duration
		pauses := pauseFilter{busyTime: func() time.Duration { sum += busy; return sum }}
		for range 5 {
			waits = waits.with(pauses.waited(late)).with(pauses.waited(0))
		}
		if got := waits.patience(); got > electionTimeout != wanted {
			t.Errorf("busy for %v of each %v, it asks for %d ticks", busy, late, got)
		}
	}
}
