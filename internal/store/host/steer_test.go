package host

import (
	"testing"

	"github.com/paddockfs/paddock"
)

func TestEachTermPutsOffAHandOverForItsOwnWait(t *testing.T) {
	n := &node{now: 100 * second}
	n.Host = &Host{}
	n.Busy = func(paddock.Partition) bool { return true }
	g := &group{node: n}
	for term := range 3 {
		if g.isGoodTimeToBalance() {
			t.Fatalf("term %d would hand over at once, though it is busy", term)
		}
		if n.now += longestDeferral; !g.isGoodTimeToBalance() {
			t.Fatalf("term %d puts it off for too long", term)
		}
		g.endTerm()
	}
}
