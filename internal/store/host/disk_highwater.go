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
// Nothing is acknowledged ahead of the note. While its storage hangs or fails, the server is as one whose log's disk has stalled.

// noteRetryPause is how soon a note is written again after a failure.
const noteRetryPause = 100 * time.Millisecond

// notekeeping is what the log's writer shares with the note's.
type notekeeping struct {
	// unnoted is rung when the mark has risen, and noted when the note has followed it to notedMark.
	unnoted, noted wait.Bell
	notedMark      atomic.Uint64
	// awaitsOnlyNote means that the log has synced the present write. The note's time is counted apart.
	awaitsOnlyNote atomic.Bool
}

// outdates reports whether the note shows that the server has run on a later disk than this one.
func (w *HighWater) outdates(found past, founding witness.Founding) bool {
	return !founding.Conflicts(witness.Founding(w.Founding)) &&
		(w.Incarnation > found.incarnation || w.Incarnation == found.incarnation && w.Mark > found.mark)
}

// noteHighWater tries until it succeeds, or the node stops.
func (n *node) noteHighWater() error {
	for n.changeNote(n.fillNote) != nil {
		if !wait.For(n.ctx, noteRetryPause) {
			return n.ctx.Err()
		}
	}
	return nil
}

func (n *node) fillNote(w *HighWater) {
	w.Founding, w.Incarnation, w.Mark = uint64(n.Origin()), n.incarnation.Load(), n.mark.Load()
}

// changeNote keeps a change that it could not write, and the next call writes that too.
func (h *Host) changeNote(change func(*HighWater)) error {
	h.noting.Lock()
	defer h.noting.Unlock()
	now := *h.highWater.Load()
	change(&now)
	hasFailed := h.notingSince.Load() != nil
	if last := h.highWater.Swap(&now); *last == now && !hasFailed || h.NoteHighWater == nil {
		return nil
	}
	h.notingSince.CompareAndSwap(nil, new(time.Now()))
	err := h.NoteHighWater(now)
	if err == nil {
		h.notingSince.Store(nil)
	} else if !hasFailed {
		h.Log.Error("this server confirms nothing until it can write its note", "err", err)
	}
	return err
}

// hasNotedLongerThan reports whether the note has been behind for more than the limit.
func (h *Host) hasNotedLongerThan(limit time.Duration) bool {
	began := h.notingSince.Load()
	return began != nil && time.Since(*began) > limit
}

func (h *Host) isNoteHung() bool { return h.hasNotedLongerThan(hangTime) }

// keepHighWater has the note follow the log.
func (n *node) keepHighWater() {
	defer n.noteHighWater()
	for n.unnoted.Await(n.ctx) {
		if mark := n.mark.Load(); n.noteHighWater() == nil {
			n.notedMark.Store(mark)
			n.noted.Ring()
		}
	}
}

// awaitNote comes between the sync of a write and its acknowledgement, and is false if the node stops first. The note
// cannot be synced beside the log, since a power cut could then leave it ahead, and the right disk would seem old.
func (n *node) awaitNote(ctx context.Context) bool {
	n.unnoted.Ring()
	for mark := n.mark.Load(); n.NoteHighWater != nil && n.notedMark.Load() < mark; {
		if !n.noted.Await(ctx) {
			return false
		}
	}
	return true
}
