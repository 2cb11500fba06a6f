package host

import (
	"runtime"
	"slices"
	"time"

	"github.com/paddockfs/paddock/internal/wait"
)

// A server with more work than processors makes every goroutine wait its turn, those that send and receive reports too.
// An election then helps nobody: the work follows the lead, and is joined by its retries. So each server measures that wait,
// and tells the others how long a silence it could explain. They all bear the longest that any who is up has asked for.

const (
	strainPause = 100 * time.Millisecond
	// strainSamples are remembered, which is five seconds or more.
	strainSamples = 50
	// A report waits for its turn several times on its way, and a load that is rising makes the next wait longer than the last.
	strainFactor = 16
	maxPatience  = 4 * second
)

// strain has the latest waits for a processor.
type strain []time.Duration

func (s strain) with(waited time.Duration) strain {
	return append(s[max(len(s)+1-strainSamples, 0):], waited)
}

// patience leaves out the longest wait, since a process that was paused once is not overloaded.
func (s strain) patience() tick {
	if len(s) < 2 {
		return 0
	}
	return tick(strainFactor * slices.Sorted(slices.Values(s))[len(s)-2] / tickInterval)
}

func (n *node) watchStrain() {
	var waits strain
	for began := time.Now(); wait.For(n.ctx, strainPause); began = time.Now() {
		runtime.Gosched() // a goroutine that a timer wakes goes ahead of the queue
		waits = waits.with(time.Since(began) - strainPause)
		n.wantedPatience.Store(int64(waits.patience()))
	}
}

// choosePatience runs at each tick.
func (n *node) choosePatience() {
	wanted := n.wantedPatience.Load()
	for _, peer := range *n.peers.Load() {
		if peer != nil && peer.up {
			wanted = max(wanted, peer.report.WantedPatience)
		}
	}
	n.patience = min(max(tick(wanted), electionTimeout), maxPatience)
}
