package arena

import (
	"fmt"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
)

// On a device, every arena that is written leaves its last chunk partly empty, and no reservation has paid for that. So only as many
// mounts write in a server's kept room at once as its slack has chunks for. The others wait for their arenas, and go on where they ended.

const (
	// leastTurn is how long a mount has an arena in kept room before it is asked for it.
	leastTurn = 500 * time.Millisecond
	// longestTurn outlasts any tenure. It forgets those whose end another leader stored.
	longestTurn = 5 * time.Minute
)

var errAwaitsTurn = fmt.Errorf("other mounts are writing in the kept room, and are asked for their arenas: %w", paddock.ErrBusy)

// A turn is a tenure in kept room. The term's lock guards it.
type turn struct {
	tenureID // with no token until it is stored
	servers  []string
	since    time.Time
	isAsked  bool
}

// turnsAtOnce leaves a chunk for a server to take an arena with, and one for a piece that another copy has refused.
func (m member) turnsAtOnce() int { return int(m.keptSlack()/max(m.said.GrainBytes, 1)) - 2 }

// inTurn returns a test of whether the server can lend the epoch its kept room now. The caller holds the lock.
// A mount that has a turn is never refused, since it may need another arena before it can publish what is in the last.
func (t *term) inTurn(e paddock.Epoch) func(member) bool {
	t.turns = slices.DeleteFunc(t.turns, func(held *turn) bool { return time.Since(held.since) > longestTurn })
	writers, hasTurn := map[string]int{}, false
	for _, held := range t.turns {
		hasTurn = hasTurn || held.epoch == e
		for _, name := range held.servers {
			writers[name]++
		}
	}
	return func(m member) bool { return hasTurn || !m.said.LendsChunks() || writers[m.name] < m.turnsAtOnce() }
}

// noteTurn follows the storing of a tenure, or its failure.
func (t *term) noteTurn(o *order) {
	if o.site.turn == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if o.site.turn.token = o.token; o.err != nil {
		t.turns = slices.DeleteFunc(t.turns, func(held *turn) bool { return held == o.site.turn })
	}
}

// endTurn comes once the tenure's arena has been handed on.
func (t *term) endTurn(id tenureID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.turns = slices.DeleteFunc(t.turns, func(held *turn) bool { return held.tenureID == id })
}

// recallTurns asks for the arenas in kept room. Once they are sealed they can be handed on, and what they waste can be compacted.
func (t *term) recallTurns() {
	var wanted []tenureID
	t.mu.Lock()
	for _, held := range t.turns {
		if held.token != 0 && !held.isAsked && time.Since(held.since) >= leastTurn {
			wanted, held.isAsked = append(wanted, held.tenureID), true
		}
	}
	t.mu.Unlock()
	for _, id := range wanted {
		if t.AskToSeal != nil {
			t.AskToSeal(id.epoch, id.token)
		}
	}
}

// keptSlack returns what the server keeps beyond its part of the reservations.
func (m member) keptSlack() uint64 {
	const deviceShare, mostBytes = 32, 1 << 30
	if m.said.LendsChunks() {
		return min(max(m.capacity()/deviceShare/block.MinFreeBytes*block.MinFreeBytes, keptSlackBytes), mostBytes)
	}
	return keptSlackBytes
}
