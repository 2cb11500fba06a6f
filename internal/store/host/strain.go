package host

import (
	"fmt"
	"os"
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

// A pauseFilter tells a wait for a processor from a pause of the whole process, in which no thread runs or waits to.
// To ask costs something, so it does only for a while after a timer was late. The first passes unasked, and patience leaves one out.
type pauseFilter struct {
	busyTime    func() time.Duration
	lastBusy    time.Duration // zero if it is not known
	samplesLeft int
}

// waited returns as much of a timer's lateness as the load since the last call can explain.
func (f *pauseFilter) waited(late time.Duration) time.Duration {
	if tick(strainFactor*late/tickInterval) > electionTimeout {
		f.samplesLeft = strainSamples
	}
	before := f.lastBusy
	if f.lastBusy = 0; f.samplesLeft > 0 {
		f.lastBusy, f.samplesLeft = f.busyTime(), f.samplesLeft-1
	}
	if before == 0 || f.lastBusy < before { // a thread may have ended
		return late
	}
	return min(late, f.lastBusy-before)
}

// busyTime returns for how long the process's threads have run or waited for a processor, or zero if Linux does not say.
func busyTime() (sum time.Duration) {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		var ran, waited time.Duration
		text, _ := os.ReadFile("/proc/self/task/" + thread.Name() + "/schedstat")
		fmt.Sscan(string(text), &ran, &waited)
		sum += ran + waited
	}
	return sum
}

func (n *node) watchStrain() {
	var waits strain
	pauses := pauseFilter{busyTime: busyTime}
	for began := time.Now(); wait.For(n.ctx, strainPause); began = time.Now() {
		runtime.Gosched() // a goroutine that a timer wakes goes ahead of the queue
		waits = waits.with(pauses.waited(time.Since(began) - strainPause))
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
