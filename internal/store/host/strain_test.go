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
