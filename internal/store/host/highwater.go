package host

import (
	"time"

	"github.com/paddockfs/paddock/internal/net/witness"
	"github.com/paddockfs/paddock/internal/wait"
)

// If a server's disk is put back together with those of all its witnesses, none of them knows better.
// So the server is one more witness to itself: it notes how far it has got, somewhere other than on that disk.

const highWaterInterval = 5 * time.Second

// outdates reports whether the note shows that the server has run on a later disk than this one.
func (w *HighWater) outdates(found past, founding witness.Founding) bool {
	return !founding.Conflicts(witness.Founding(w.Founding)) &&
		(w.Incarnation > found.incarnation || w.Incarnation == found.incarnation && w.Mark > found.mark)
}

func (n *node) noteHighWater() {
	n.changeNote(func(w *HighWater) {
		w.Founding, w.Incarnation, w.Mark = uint64(n.Origin()), n.incarnation.Load(), n.mark.Load()
	})
}

func (h *Host) changeNote(change func(*HighWater)) {
	h.noting.Lock()
	defer h.noting.Unlock()
	now := *h.highWater.Load()
	change(&now)
	if last := h.highWater.Swap(&now); *last != now && h.NoteHighWater != nil {
		h.NoteHighWater(now)
	}
}

// keepHighWater renews the note from time to time, and once more when the node stops.
func (n *node) keepHighWater() {
	for running := true; running; n.noteHighWater() {
		running = wait.For(n.ctx, highWaterInterval)
	}
}
