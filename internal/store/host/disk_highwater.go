package host

import (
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

// notekeeping is what the log's writer shares with the rest of the node.
type notekeeping struct {
	// unnoted is rung when the note's own mark should catch up with the copied writes.
	unnoted wait.Bell
	// bootID is set before the node's first mark, and isStartNoted once the note has that.
	bootID       uint64
	isStartNoted atomic.Bool
	// awaitsOnlyNote means that the log has synced the present write, and the note follows. The note's time is counted apart.
	awaitsOnlyNote atomic.Bool
	// copyingSince is when the present write began, while it is being copied.
	copyingSince atomic.Pointer[time.Time]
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
	h.noting <- struct{}{}
	defer func() { <-h.noting }()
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

// isNoteHung does not blame the note for a write that the log has not synced either.
func (h *Host) isNoteHung() bool {
	n := h.node.Load()
	began := n.copyingSince.Load()
	return h.hasNotedLongerThan(hangTime) || began != nil && time.Since(*began) > hangTime && !n.disk.SyncedAt().Before(*began)
}

// keepHighWater keeps the note's own mark about a second behind the log at most, in case the copied writes are lost.
func (n *node) keepHighWater() {
	defer n.noteHighWater()
	for n.unnoted.Await(n.ctx) {
		n.noteHighWater()
	}
}
