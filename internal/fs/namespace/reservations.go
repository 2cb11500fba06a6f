package namespace

import (
	"fmt"
	"math"
	"slices"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// A file's reservation is room on the block servers for the first write to each byte that fallocate(2) has named. Its invariants:
//
//   - Its Bytes are the holes in its Spans. A file that has none loses the reservation.
//   - A partition's ReservedBytes add up the costs of its files' reservations.
//   - A reservation is made only while that sum stays within schema.KeptFor, which meta/arena raises once the room is kept.
//   - A file that is only in the trash is listed as Unlinked for as long as it has one, so Free ends it once nobody has the file open.

// maxSpans bounds the Inode record. A file that has so many reserves the bytes between two of them, rather than have another.
const maxSpans = 1024

// A RoomError says that an allocation needs room to be kept for so many of its partition's bytes in all.
type RoomError struct{ Bytes uint64 }

func (e RoomError) Error() string { return fmt.Sprintf("room must be kept for %d bytes", e.Bytes) }

// reserve adds s to the file's spans. If the bytes that the file has there are about to be cut, it needs room for those too.
func (c *Call) reserve(n node, s schema.Span, cuts bool) error {
	var cutBytes uint64
	if cuts {
		cutBytes = n.written(c.Tx, s)
	}
	spans, joined := withSpan(n.Reserved.Within(schema.Span{To: maxFileBytes}), s)
	next := &schema.Reservation{Spans: spans, Bytes: n.Reserved.Unwritten()}
	from := joined.From
	for _, had := range append(n.Reserved.Within(joined), schema.Span{From: joined.To}) {
		next.Bytes += n.unwritten(c.Tx, schema.Span{From: from, To: had.From})
		from = had.To
	}
	if next.Bytes+cutBytes == n.Reserved.Unwritten() {
		return nil
	}
	if err := c.Headroom.admit(next.Bytes - n.Reserved.Unwritten()); err != nil {
		return err
	}
	p := n.id.Partition()
	others := uint64(max(schema.ReservedBytes.Read(c.Tx, p)-int64(n.Reserved.Cost()), 0))
	wanted := next.Cost() + cutBytes
	if wanted > math.MaxInt64-others {
		return syscall.ENOSPC
	}
	if int64(others+wanted) > schema.KeptFor(p).Read(c.Tx, paddock.Control) {
		return RoomError{others + wanted}
	}
	if err := c.countReservation(n, next.Bytes-n.Reserved.Unwritten()); err != nil {
		return err
	}
	n.setReservation(c.Tx, next)
	n.listIfNameless(c.Tx, c.Now)
	return nil
}

// withSpan returns the spans with s among them, and the one that has it.
func withSpan(spans []schema.Span, s schema.Span) (all []schema.Span, joined schema.Span) {
	first := 0
	for first < len(spans) && spans[first].To < s.From {
		first++
	}
	limit := first
	for limit < len(spans) && spans[limit].From <= s.To {
		limit++
	}
	if first == limit && len(spans) >= maxSpans {
		if limit == len(spans) || first > 0 && s.From-spans[first-1].To < spans[limit].From-s.To {
			first--
		} else {
			limit++
		}
	}
	if first < limit {
		s = schema.Span{From: min(s.From, spans[first].From), To: max(s.To, spans[limit-1].To)}
	}
	return slices.Replace(spans, first, limit, s), s
}

// unreserve takes s out of the file's spans.
func (n node) unreserve(tx kv.Tx, s schema.Span) {
	old := n.Reserved
	if old == nil {
		return
	}
	next := &schema.Reservation{Spans: slices.Concat(old.Within(schema.Span{To: s.From}), old.Within(schema.Span{From: s.To, To: maxFileBytes}))}
	if len(next.Spans) > maxSpans {
		return
	}
	if len(next.Spans) > 0 {
		next.Bytes = old.Bytes
		for _, part := range old.Within(s) {
			next.Bytes -= min(n.unwritten(tx, part), next.Bytes)
		}
	}
	if next.Bytes == 0 {
		next = nil
	}
	n.setReservation(tx, next)
}

// noteMapped lowers the reservation for a new extent, and noteUnmapped raises it for bytes that have lost theirs.
func (n node) noteMapped(tx kv.Tx, s schema.Span) {
	if bytes := n.Reserved.Overlap(s); bytes >= n.Reserved.Unwritten() {
		n.setReservation(tx, nil)
	} else if bytes > 0 {
		n.setReservation(tx, &schema.Reservation{Spans: n.Reserved.Spans, Bytes: n.Reserved.Bytes - bytes})
	}
}

func (n node) noteUnmapped(tx kv.Tx, s schema.Span) {
	if bytes := n.Reserved.Overlap(s); bytes > 0 {
		n.setReservation(tx, &schema.Reservation{Spans: n.Reserved.Spans, Bytes: n.Reserved.Bytes + bytes})
	}
}

// setReservation is the only way in which a reservation changes. The caller saves n.
func (n node) setReservation(tx kv.Tx, next *schema.Reservation) {
	if n.Reserved == nil && next == nil {
		return
	}
	tx.Add(schema.ReservedBytes.Key(n.id.Partition()), int64(next.Cost()-n.Reserved.Cost()))
	if n.Reserved = next; next == nil && n.InTrash() {
		tx.Delete(schema.UnlinkedKey(n.id))
	}
}

func (n node) unwritten(tx kv.Tx, s schema.Span) uint64 { return s.Length() - n.written(tx, s) }

// written returns how many bytes of s have extents. It reads those of half the file at most.
func (n node) written(tx kv.Tx, s schema.Span) (bytes uint64) {
	if s.To = min(s.To, n.Size); s.From >= s.To {
		return 0
	}
	if s.Length() > n.Size/2 {
		outside := n.mappedIn(tx, 0, s.From) + n.mappedIn(tx, s.To, n.Size)
		return min(n.Allocated-min(outside, n.Allocated), s.Length())
	}
	return n.mappedIn(tx, s.From, s.To)
}

func (n node) mappedIn(tx kv.Tx, from, to uint64) (bytes uint64) {
	for e := range n.extents(tx, from, to) {
		bytes += min(e.End(), to) - max(e.Start, from)
	}
	return min(bytes, to-from)
}

// Reserved says whether a write may take the room that is kept for its file. It may if it stays
// in one span, but for the rest of that span's first and last pages, and fills some hole there.
func (c *Call) Reserved(r *api.ReservedRequest) (*api.ReservedReply, error) {
	n, err := loadFile(c.Tx, r.Inode)
	if err != nil {
		return nil, err
	}
	if r.From >= r.To || r.To-r.From > schema.MaxPieceBytes || r.To > maxFileBytes {
		return nil, syscall.EINVAL
	}
	reply := &api.ReservedReply{}
	for _, part := range n.Reserved.Within(schema.Span{From: r.From, To: r.To}) {
		if schema.AlignToPage(part.From+1) > schema.AlignToPage(r.From+1) || schema.AlignToPage(part.To) < r.To || n.unwritten(c.Tx, part) == 0 {
			continue
		}
		reply.Through = r.To
		if rest := n.Reserved.Within(schema.Span{From: r.To, To: maxFileBytes}); len(rest) > 0 && rest[0].From == r.To {
			reply.Through = rest[0].To
			for _, next := range n.scanExtents(c.Tx, r.To, reply.Through, 1) {
				reply.Through = max(r.To, next.Record.Start)
			}
		}
	}
	return reply, nil
}
