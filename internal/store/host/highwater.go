package host

import (
	"time"

	"github.com/paddockfs/paddock/internal/net/witness"
	"github.com/paddockfs/paddock/internal/wait"
)

// If a server's disk is put back together with those of all its witnesses, none of them knows better.
// So the server is one more witness to itself: it notes how far it has got, somewhere other than on that disk.

const (
	// The note is written after each write to the log, but only once in highWaterPause. It is synced every highWaterInterval.
	highWaterPause    = 10 * time.Millisecond
	highWaterInterval = 5 * time.Second
)

// outdates reports whether the note shows that the server has run on a later disk than this one.
func (w *HighWater) outdates(found past, founding witness.Founding) bool {
	return !founding.Conflicts(witness.Founding(w.Founding)) &&
		(w.Incarnation > found.incarnation || w.Incarnation == found.incarnation && w.Mark > found.mark)
}

func (n *node) noteHighWater() { n.changeNote(n.fillNote) }

func (n *node) fillNote(w *HighWater) {
	w.Founding, w.Incarnation, w.Mark = uint64(n.Origin()), n.incarnation.Load(), n.mark.Load()
}

func (h *Host) changeNote(change func(*HighWater)) { h.writeNote(change, true) }

func (h *Host) writeNote(change func(*HighWater), durable bool) {
	h.noting.Lock()
	defer h.noting.Unlock()
	now := *h.highWater.Load()
	change(&now)
	if last := h.highWater.Swap(&now); (*last != now || durable && h.noteUnsynced) && h.NoteHighWater != nil {
		h.NoteHighWater(now, durable)
		h.noteUnsynced = !durable
	}
}

// keepHighWater has the note follow the log. No change waits for it, since a note's storage may hang, and be shared by every server.
func (n *node) keepHighWater() {
	defer n.noteHighWater()
	syncs := time.NewTicker(highWaterInterval)
	defer syncs.Stop()
	for wait.For(n.ctx, highWaterPause) {
		select {
		case <-n.unnoted:
			n.writeNote(n.fillNote, false)
		case <-syncs.C:
			n.noteHighWater()
		case <-n.ctx.Done():
		}
	}
}
