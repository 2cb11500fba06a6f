package data

import (
	"slices"
	"time"

	"github.com/paddockfs/paddock/internal/fs/schema"
)

// arenaTimeout is how long after an arena was asked for Reserve stops waiting for it, unless space is low.
const arenaTimeout = 500 * time.Millisecond

// A Reservation is some of a tenure's credit, kept for bytes that have been accepted and are not yet stored.
// It keeps that tenure from being sealed, so it must go to StoreReserved or Release. The zero value has nothing.
type Reservation struct {
	tenure *tenure
	bytes  uint64
	kept   bool // see KeptRoom
}

// Split takes the room for a piece out of r, or as much as r has.
func (r *Reservation) Split(length int) Reservation {
	part := Reservation{r.tenure, min(r.bytes, schema.AlignToPage(uint64(length))), r.kept}
	r.bytes -= part.bytes
	return part
}

// Reserve sets aside room for a run of bytes, and reports whether they may be accepted before they are stored.
// If they may not, only storing them tells whether there is room.
//
// While the servers give no arena, and last said that they had room, bytes are accepted with no reservation. An outage
// then delays a close, and not every write. While space is low no credit is trusted, since a restart may have ended it.
func (w *Writer) Reserve(length int) (r Reservation, mayBuffer bool) {
	for !w.lease.IsSpaceLow() {
		w.mu.Lock()
		r = w.reserve(length)
		awaited := w.awaitedArena()
		w.mu.Unlock()
		if awaited == nil {
			return r, r.tenure != nil
		}
		select {
		case <-awaited.done:
			if awaited.err != nil {
				return r, false
			}
		case <-time.After(time.Until(awaited.wantedAt.Add(arenaTimeout))):
			return r, !w.lease.IsSpaceLow()
		}
	}
	return r, false
}

func (w *Writer) reserve(length int) Reservation {
	for _, t := range w.tenures {
		if bytes := schema.AlignToPage(uint64(length)); !t.retired && t.credit() >= bytes {
			t.reserved += bytes
			t.usedAt = time.Now()
			return Reservation{tenure: t, bytes: bytes}
		}
	}
	return Reservation{}
}

// awaitedArena asks for an arena if the writer has none open, and otherwise returns nil.
func (w *Writer) awaitedArena() *taking {
	if slices.ContainsFunc(w.tenures, func(t *tenure) bool { return !t.retired && !t.kept }) {
		return nil
	}
	if w.next.wantedAt.IsZero() {
		w.next.wantedAt = time.Now()
	}
	w.wantRoom.Ring()
	return w.next
}

// Release gives back a reservation that will not be used.
func (w *Writer) Release(r Reservation) {
	if r.bytes > 0 {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.release(r)
		w.waiveCredit(r.tenure)
	}
}

func (w *Writer) release(r Reservation) {
	if r.bytes == 0 {
		return
	}
	r.tenure.reserved -= r.bytes
	if r.tenure.sealable() {
		w.maySeal.Ring()
	}
}

// redeem ends a reservation, and returns the tenure for its piece, or nil. That is the
// usual choice if its credit pays for the piece, and otherwise the one that has kept room for it.
func (w *Writer) redeem(r Reservation, length int, kept bool) *tenure {
	w.release(r)
	t := w.choose(length, kept)
	if (t == nil || t.credit() < uint64(length)) && r.bytes >= uint64(length) && !r.tenure.failed {
		return r.tenure
	}
	return t
}
