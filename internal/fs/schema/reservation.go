package schema

import (
	"slices"
	"strconv"

	"github.com/paddockfs/paddock"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536
//msgp:vartuple Reservation
//msgp:tuple Span

const (
	// ReservedBytes, in every partition, adds up the Cost of its files' reservations.
	ReservedBytes Counter = "reserved"
	// LastReserver, in the control partition, counts the times that a leader has taken charge of the kept room.
	LastReserver Counter = "reserver"
)

// KeptFor is the counter of the control partition that says how many bytes the block servers keep room for on behalf of p.
// A file gets a reservation only while p's ReservedBytes stay within it.
func KeptFor(p paddock.Partition) Counter { return Counter("kept " + strconv.Itoa(int(p))) }

// A Span is the bytes of a file from From up to, but not including, To.
type Span struct{ From, To uint64 }

// Length returns how many bytes s has.
func (s Span) Length() uint64 { return s.To - s.From }

// A Reservation is the room that fallocate(2) has set aside for a file.
type Reservation struct {
	// Spans were allocated. They are in order, and no two touch. Writes leave them whole, so that the list stays short.
	Spans []Span
	// Bytes is how much of them no extent maps.
	Bytes uint64
}

// Unwritten returns Bytes, or zero if r is nil.
func (r *Reservation) Unwritten() uint64 {
	if r == nil {
		return 0
	}
	return r.Bytes
}

// Cost returns the room that the writes may take, since a piece fills whole pages. It is zero if r is nil.
func (r *Reservation) Cost() uint64 {
	if r == nil {
		return 0
	}
	return r.Bytes + pageBytes*uint64(len(r.Spans))
}

// Within returns the parts of s that were allocated. R may be nil.
func (r *Reservation) Within(s Span) (parts []Span) {
	if r == nil {
		return nil
	}
	first, _ := slices.BinarySearchFunc(r.Spans, s.From, func(member Span, from uint64) int {
		if member.To <= from {
			return -1
		}
		return 1
	})
	for _, member := range r.Spans[first:] {
		if member.From >= s.To {
			break
		}
		parts = append(parts, Span{max(member.From, s.From), min(member.To, s.To)})
	}
	return parts
}

// Overlap returns how many bytes of s were allocated.
func (r *Reservation) Overlap(s Span) (bytes uint64) {
	for _, part := range r.Within(s) {
		bytes += part.Length()
	}
	return bytes
}
