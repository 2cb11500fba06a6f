package host

import (
	"sync/atomic"
	"time"
)

// A round of proposals costs two packets for each follower and a sync on each server, however little it holds.
// Syncs alone set too quick a pace where the network is slower than the disks. So while a server's last
// round is on its way, the next waits for a share of the time that one takes. A lone writer never waits.
const (
	roundsInFlight = 2
	minRoundGap    = 500 * time.Microsecond
	maxRoundGap    = 2 * time.Millisecond
	// This many rounds in a row may follow each other by the least gap, so that a server with little to do holds little back.
	roundsInABurst = 8
)

// pacing belongs to the loop, but for held.
type pacing struct {
	// lastRound is an entry of the last round, in whichever partition, and timed is one whose commit is being timed.
	lastRound, timed *Entry
	usualRound       time.Duration
	nextRoundAt      time.Time
	// held means that roundTimer will wake the loop for the next round, so a writer need not.
	held       atomic.Bool
	roundTimer *time.Timer
}

func (e *Entry) isSettled() bool {
	select {
	case <-e.done:
		return true
	default:
		return false
	}
}

// isRoundDue runs at each turn in which the log is free. If it reports false, the loop will be woken in time.
func (n *node) isRoundDue() bool {
	if n.timed != nil && n.timed.isSettled() {
		n.usualRound += (min(max(n.timed.ends[stageAttestation].Sub(n.timed.ends[stageProposal]), 0), roundsInFlight*maxRoundGap) - n.usualRound) / 8
		n.timed = nil
	}
	var left time.Duration
	if last := n.lastRound; last != nil && !last.isSettled() {
		left = max(time.Until(n.nextRoundAt), minRoundGap-time.Since(last.ends[stageProposal]))
	}
	if left <= 0 {
		if n.held.Swap(false) {
			n.roundTimer.Stop()
		}
		return true
	}
	if !n.held.Swap(true) {
		n.roundTimer.Reset(left)
	}
	return false
}

func (n *node) noteRound(e *Entry) {
	now, gap := e.ends[stageProposal], n.usualRound/roundsInFlight
	if n.lastRound = e; n.timed == nil {
		n.timed = e
	}
	credit := min(max(now.Sub(n.nextRoundAt), 0), roundsInABurst*gap)
	n.nextRoundAt = now.Add(gap - credit)
}
