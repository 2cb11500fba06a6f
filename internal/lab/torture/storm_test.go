package torture

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/paddockfs/paddock/internal/cluster"
)

func TestARunGoesOnUntilAFaultHasStruck(t *testing.T) {
	t.Parallel()
	run := &torture{Config: Config{Cluster: &cluster.Config{}}, report: Report{Faults: map[string]int{}}}
	tries := 0
	trap := kind{name: "trap", inject: func(f *fault) {
		if tries++; tries > 1 {
			f.report.Faults[f.kind]++
		}
	}}
	run.deck.cards = []card{{trap, 1}, {trap, 1}, {trap, 1}}
	run.Cluster.Lease.Duration = time.Second
	run.storms(t.Context(), nil, rand.New(rand.NewPCG(1, 0)), 100*time.Millisecond)
	if tries != 2 {
		t.Errorf("the trap, which misses once, was set %d times", tries)
	}
}
