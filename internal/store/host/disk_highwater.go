package host

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/paddockfs/paddock/internal/net/witness"
	"github.com/paddockfs/paddock/internal/wait"
)

// If a server's disk is put back together with those of all its witnesses, none of them knows better.
// So the server is one more witness to itself: it notes how far it has got, somewhere other than on that disk.

// notePatience is how long a note may take before its storage counts as failed. That may be shared by every server, so its hang must not stop them.
const notePatience = 250 * time.Millisecond

// notekeeping is what the log's writer shares with the note's.
type notekeeping struct {
	// unnoted is rung when the mark has risen, and noted when the note has followed it to notedMark.
	unnoted, noted wait.Bell
	notedMark      atomic.Uint64
	// awaitsOnlyNote means that the log has synced the present write. The time that its note takes says nothing against the disk.
	awaitsOnlyNote atomic.Bool
	// overdueMark is the last that the log's writer gave up waiting for. It warned of that at warnedAt.
	overdueMark uint64
	warnedAt    time.Time
}

// outdates reports whether the note shows that the server has run on a later disk than this one.
func (w *HighWater) outdates(found past, founding witness.Founding) bool {
	return !founding.Conflicts(witness.Founding(w.Founding)) &&
		(w.Incarnation > found.incarnation || w.Incarnation == found.incarnation && w.Mark > found.mark)
}

func (n *node) noteHighWater() { n.changeNote(n.fillNote) }

func (n *node) fillNote(w *HighWater) {
	w.Founding, w.Incarnation, w.Mark = uint64(n.Origin()), n.incarnation.Load(), n.mark.Load()
}

func (h *Host) changeNote(change func(*HighWater)) {
	h.noting.Lock()
	defer h.noting.Unlock()
	now := *h.highWater.Load()
	change(&now)
	if last := h.highWater.Swap(&now); *last != now && h.NoteHighWater != nil {
		began := time.Now()
		h.notingSince.Store(&began)
		defer h.notingSince.Store(nil)
		h.NoteHighWater(now)
	}
}

func (h *Host) isNoteHung() bool {
	began := h.notingSince.Load()
	return began != nil && time.Since(*began) > hangTime
}

// keepHighWater has the note follow the log.
func (n *node) keepHighWater() {
	defer n.noteHighWater()
	for n.unnoted.Await(n.ctx) {
		mark := n.mark.Load()
		n.noteHighWater()
		n.notedMark.Store(mark)
		n.noted.Ring()
	}
}

// awaitNote comes between the sync of a write and its acknowledgement. The note cannot be synced
// beside the log, since a power cut could then leave it ahead, and the right disk would seem old.
func (n *node) awaitNote(ctx context.Context) {
	n.unnoted.Ring()
	if n.NoteHighWater == nil || n.notedMark.Load() < n.overdueMark {
		return
	}
	impatient := time.After(notePatience)
	for mark := n.mark.Load(); n.notedMark.Load() < mark; {
		select {
		case <-n.noted:
		case <-impatient:
			if n.overdueMark = mark; time.Since(n.warnedAt) > time.Minute {
				n.warnedAt = time.Now()
				n.Log.Warn("the storage of this server's note is slow, so changes are confirmed ahead of the note until it has caught up")
			}
			return
		case <-ctx.Done():
			return
		}
	}
}
