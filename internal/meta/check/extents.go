package check

import (
	"cmp"
	"slices"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/history"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/reclaim"
)

func (n *node) allocated() (total uint64) {
	for i := range n.extents {
		total += uint64(n.extents[i].Length)
	}
	return total
}

// holes returns the bytes of the file, within r, that no extent maps.
func (n *node) holes(r block.Range) (holes []block.Range, total uint64) {
	mapped := make([]block.Range, len(n.extents))
	for i, e := range n.extents {
		mapped[i] = block.Range{From: e.Start, To: e.End()}
	}
	holes = reclaim.Without([]block.Range{{From: r.From, To: min(r.To, n.record.Size)}}, mapped)
	return holes, block.TotalLength(holes)
}

func (q *inquiry) putExtent(id paddock.Inode, e *schema.Extent) {
	schema.Put(q.tx, schema.ExtentKey(id, e.End()), e)
}

// placement is the rule that a file's extents do not overlap or pass its size, and add up to Allocated.
func (q *inquiry) placement(n *node) {
	for i := range n.extents {
		switch e := &n.extents[i]; {
		case typeOf(&n.record) != syscall.S_IFREG:
			q.find(MisplacedExtent, func() { q.tx.Delete(schema.ExtentKey(n.id, e.End())) }, "a directory has an extent").Inode = n.id
		case i+1 < len(n.extents) && n.extents[i+1].Start < e.End():
			// Nothing says which was written last. The one that reaches further stays whole.
			next := &n.extents[i+1]
			f := q.find(MisplacedExtent, func() {
				q.tx.Delete(schema.ExtentKey(n.id, e.End()))
				if e.Start < next.Start {
					q.putExtent(n.id, &schema.Extent{Start: e.Start, Skip: e.Skip, Length: uint32(next.Start - e.Start), Piece: e.Piece})
				}
			}, "two extents map the bytes at %d", max(e.Start, next.Start))
			f.Inode, f.Loss = n.id, true
		case i+1 == len(n.extents) && e.End() > n.record.Size:
			f := q.find(MisplacedExtent, func() {
				n.record.Size = e.End()
				q.save(n.id, &n.record)
			}, "its extents reach %d, but its size is %d", e.End(), n.record.Size)
			f.Inode, f.risky = n.id, true
		}
	}
	if allocated := n.allocated(); allocated != n.record.Allocated {
		q.wrongAllocation(n, allocated)
	}
}

// wrongAllocation is the last trace of extents that have gone from both maps. If the
// shortfall is exactly the file's holes, they are not holes, and must not read as zeros.
func (q *inquiry) wrongAllocation(n *node, allocated uint64) {
	holes, hollow := n.holes(block.Range{To: n.record.Size})
	lost := typeOf(&n.record) == syscall.S_IFREG && hollow > 0 && allocated < n.record.Allocated
	f := q.find(WrongAllocation, func() {
		if !lost || allocated+hollow != n.record.Allocated {
			n.record.Allocated = allocated
			q.save(n.id, &n.record)
			return
		}
		for _, hole := range holes {
			for start := hole.From; start < hole.To; start += schema.MaxPieceBytes {
				piece := q.lostPiece(n.id.Partition(), uint32(min(hole.To-start, schema.MaxPieceBytes)))
				q.putExtent(n.id, &schema.Extent{Start: start, Length: piece.Length, Piece: piece})
				schema.Put(q.tx, ownerKey(n.id, &piece), &schema.Owner{Inode: n.id, Start: start, Length: piece.Length, Live: piece.Length, Lost: true})
			}
		}
	}, "its extents add up to %d bytes, not %d", allocated, n.record.Allocated)
	f.Inode, f.Loss, f.risky = n.id, lost, allocated > n.record.Allocated
}

func (q *inquiry) lostPiece(p paddock.Partition, length uint32) schema.Piece {
	const mostPieces = 1 << 62 / schema.MaxPieceBytes // a whole serial would overflow the offset
	offset := namespace.ReserveSerials(q.tx, p, 1) % mostPieces * schema.MaxPieceBytes
	return schema.Piece{Arena: schema.LostArena, Offset: offset, Length: length, Sums: make([]uint32, schema.SumCount(int(length)))}
}

func ownerKey(id paddock.Inode, piece *schema.Piece) kv.Key {
	return schema.OwnerKey(id.Partition(), piece.Arena, piece.Offset)
}

// A holding is a file's use of one piece, and so the Owner that the reverse map ought to have.
type holding struct {
	piece *schema.Piece
	owner schema.Owner
}

func (h *holding) has(e *schema.Extent) bool {
	return e.Piece.Arena == h.piece.Arena && e.Piece.Offset == h.piece.Offset && e.Piece.Length == h.owner.Length && e.Start-uint64(e.Skip) == h.owner.Start
}

// holdings appends the node's holdings to into.
func (n *node) holdings(into []holding) []holding {
	for i := range n.extents {
		e := &n.extents[i]
		into = append(into, holding{&e.Piece, schema.Owner{Inode: n.id, Start: e.Start - uint64(e.Skip), Length: e.Piece.Length, Live: e.Length}})
	}
	order := func(a, b holding) int {
		return cmp.Or(cmp.Compare(a.owner.Start, b.owner.Start), cmp.Compare(a.piece.Arena, b.piece.Arena),
			cmp.Compare(a.piece.Offset, b.piece.Offset), cmp.Compare(a.owner.Length, b.owner.Length))
	}
	slices.SortFunc(into, order)
	merged := into[:0]
	for _, h := range into {
		if last := len(merged) - 1; last >= 0 && order(merged[last], h) == 0 {
			merged[last].owner.Live += h.owner.Live
		} else {
			merged = append(merged, h)
		}
	}
	return merged
}

func (q *inquiry) holdings(n *node) {
	for _, h := range n.holdings(nil) {
		q.holding(h)
	}
}

// holding is the rule that the reverse map gives each of a file's pieces to that file.
func (q *inquiry) holding(h holding) {
	k := ownerKey(h.owner.Inode, h.piece)
	found := schema.Decoded[schema.Owner](q.tx.Get(k))
	if found != nil {
		if h.owner.Lost, h.owner.Origins = found.Lost, found.Origins; *found == h.owner {
			return
		}
		another := found.Inode != h.owner.Inode || found.Start != h.owner.Start || found.Length != h.owner.Length
		if another && len(q.extentsOf(k, found)) > 0 {
			f := q.find(DoubleOwned, func() { q.repoint(h) }, "its piece at %d in arena %d is also inode %d's", h.piece.Offset, h.piece.Arena, found.Inode)
			f.Inode, f.Piece, f.risky = h.owner.Inode, *h.piece, true
			return
		}
	}
	f := q.find(WrongOwner, func() { schema.Put(q.tx, k, &h.owner) },
		"the reverse map does not agree that it uses %d bytes of the piece at %d in arena %d", h.owner.Live, h.piece.Offset, h.piece.Arena)
	f.Inode = h.owner.Inode
	// An extent with only part of a piece may be wrong about which part.
	f.risky = found != nil && found.Inode == h.owner.Inode && found.Start != h.owner.Start && h.owner.Live < h.owner.Length
}

// extentsOf returns the extents that bear out what the Owner under k says.
func (q *inquiry) extentsOf(k kv.Key, owner *schema.Owner) (extents []schema.Extent) {
	if owner.Inode.Partition() != k.Partition() || owner.Start+uint64(owner.Length)+1 <= owner.Start {
		return nil
	}
	h := holding{&schema.Piece{Arena: arenaOf(k), Offset: schema.Number[uint64](k, 1)}, *owner}
	within := schema.ExtentsFrom(owner.Inode, owner.Start)
	within.To = schema.ExtentKey(owner.Inode, owner.Start+uint64(owner.Length)+1)
	kv.ScanAll(q.tx, within, func(k kv.Key, value []byte) {
		if e := (schema.Extent{}); decodeExtent(k, value, &e) && h.has(&e) {
			extents = append(extents, e)
		}
	})
	return extents
}

// repoint gives the holding's extents the salvaged copy of their piece, or marks their bytes lost if there is none.
func (q *inquiry) repoint(h holding) {
	id, piece := h.owner.Inode, q.salvage.Piece
	if h.owner.Lost = piece.Length == 0; h.owner.Lost {
		piece = q.lostPiece(id.Partition(), h.piece.Length)
	}
	for _, e := range q.extentsOf(ownerKey(id, h.piece), &h.owner) {
		e.Piece = piece
		if end := e.Skip + e.Length; end > piece.Length {
			h.owner.Live -= q.dropNotes(id, &e, end-piece.Length)
		}
		if e.Length > 0 {
			q.putExtent(id, &e)
		}
	}
	if !q.salvage.IsUnchecked { // or else it may have zeros where only history had bytes, and historyRow reports those
		history.Repoint(q.tx, id.Partition(), h.piece, &piece)
	}
	h.owner.Origins = h.owner.Origins.Before(&piece)
	if note := int64(piece.Length) - int64(h.piece.Length); note != 0 {
		h.owner.Length = piece.Length
		q.tx.Add(schema.OwnedBytes.Key(id.Partition()), note)
	}
	schema.Put(q.tx, ownerKey(id, &piece), &h.owner)
}

// dropNotes shortens an extent by the notes of moves that its new piece lacks, and returns by how much. The caller must store it.
// Only a file that was made for a whole piece, as a snapshot's holder is, maps such notes.
func (q *inquiry) dropNotes(id paddock.Inode, e *schema.Extent, notes uint32) uint32 {
	notes = min(notes, e.Length)
	q.tx.Delete(schema.ExtentKey(id, e.End()))
	if record := q.inode(id); record != nil {
		if record.Allocated -= uint64(notes); record.Size == e.End() {
			record.Size -= uint64(notes)
		}
		q.save(id, record)
	}
	e.Length -= notes
	return notes
}

// owner is the rule that some extent bears out each row of the reverse map.
// If the extents bear out more or less than it says, the holding rule corrects it.
func (q *inquiry) owner(k kv.Key, value []byte) {
	if value == nil {
		return
	}
	owner := schema.Decoded[schema.Owner](value)
	var extents []schema.Extent
	if owner != nil {
		extents = q.extentsOf(k, owner)
		if q.missingExtent(k, owner, extents) || q.disputedExtent(k, owner, extents) {
			return
		}
	}
	if len(extents) == 0 {
		q.strayOwner(k, value)
	}
}

// missingExtent finds that the file has lost extents of the piece, if both the Owner and the inode count bytes that no extent maps.
func (q *inquiry) missingExtent(k kv.Key, owner *schema.Owner, extents []schema.Extent) bool {
	mapped := (&node{extents: extents}).allocated()
	if _, sane := reclaim.RangeOf(k, schema.Encode(owner)); !sane || mapped >= uint64(owner.Live) || owner.Inode.Partition() != k.Partition() {
		return false
	}
	n, missing := q.loadNode(owner.Inode), uint64(owner.Live)-mapped
	holes, hollow := n.holes(block.Range{From: owner.Start, To: owner.Start + uint64(owner.Length)})
	if !n.recorded || hollow != missing || n.record.Allocated < n.allocated()+missing {
		return false
	}
	piece := pieceUnder(k, owner)
	if len(extents) > 0 {
		piece = extents[0].Piece
	}
	var f *fault
	f = q.find(MissingExtent, func() {
		f.risky = q.salvage.Piece.Length == 0
		restored := piece
		restored.Sums = q.salvagedSums(k, owner)
		for _, hole := range holes {
			q.putExtent(n.id, &schema.Extent{Start: hole.From, Skip: uint32(hole.From - owner.Start), Length: uint32(hole.To - hole.From), Piece: restored})
		}
	}, "no extent maps %d bytes of its piece at %d in arena %d", missing, piece.Offset, piece.Arena)
	f.Inode, f.Piece = n.id, piece
	return true
}

// piece makes a fault of a finding about a piece's copies, if its file still uses that piece.
func (q *inquiry) piece(finding *Finding) {
	k := kv.Key(finding.Subject.Key)
	h, ok := q.holdingUnder(k)
	if !ok || !h.piece.Equal(&finding.Piece) {
		return
	}
	q.faults = append(q.faults, &fault{Finding: *finding, risky: len(finding.Rivals) > 0 || q.salvage.IsUnchecked, mend: func() {
		if finding.Kind == LostData {
			giveUp(q.tx, k, &h.owner)
			return
		}
		q.repoint(h)
		q.tx.Delete(k) // and no Dead, because another file may have the same bytes
	}})
}

func (q *inquiry) holdingUnder(k kv.Key) (_ holding, ok bool) {
	if owner := schema.Decoded[schema.Owner](q.tx.Get(k)); owner != nil {
		if extents := q.extentsOf(k, owner); len(extents) > 0 {
			return holding{&extents[0].Piece, *owner}, true
		}
	}
	return holding{}, false
}
