package namespace

import (
	"iter"

	"github.com/paddockfs/paddock/internal/fs/history"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// extentsPerStep bounds the extents that one transaction drops to shorten a file or punch a hole.
const extentsPerStep = 512

// scanExtents returns the first extents that hold bytes between from and to, limit at most.
func (n node) scanExtents(tx kv.Tx, from, to uint64, limit int) []schema.Row[schema.Extent] {
	if to = min(to, n.Size); n.Allocated == 0 || from >= to {
		return nil
	}
	// Most files are one piece, and to get a key costs far less than to scan for it. Extents do not overlap, so there is then no other.
	if n.Allocated == n.Size && n.Size <= schema.MaxPieceBytes {
		key := schema.ExtentKey(n.id, n.Size)
		if last := schema.Get[schema.Extent](tx, key); last != nil && last.Start <= from && limit > 0 {
			return []schema.Row[schema.Extent]{{Key: key, Record: last}}
		}
	}
	// The upper bound keeps the scan out of the tombstones that a truncation leaves.
	r := schema.ExtentsFrom(n.id, from)
	r.To = schema.ExtentKey(n.id, min(to+schema.MaxPieceBytes, n.Size)+1)
	rows := schema.Scan[schema.Extent](tx, r, limit)
	for len(rows) > 0 && rows[len(rows)-1].Record.Start >= to {
		rows = rows[:len(rows)-1]
	}
	return rows
}

// extents yields every extent that holds bytes between from and to. The loop may change those that it has been given.
func (n node) extents(tx kv.Tx, from, to uint64) iter.Seq[*schema.Extent] {
	return func(yield func(*schema.Extent) bool) {
		for page := 2; ; page = min(4*page, extentsPerStep) {
			rows := n.scanExtents(tx, from, to, page)
			for _, row := range rows {
				if from = schema.Number[uint64](row.Key, 1); !yield(row.Record) {
					return
				}
			}
			if len(rows) < page {
				return
			}
		}
	}
}

func (n node) putExtent(tx kv.Tx, e *schema.Extent) {
	schema.Put(tx, schema.ExtentKey(n.id, e.End()), e)
}

// insert maps the first bytes of a piece into a hole in the file, and makes the file its owner.
func (n node) insert(tx kv.Tx, start uint64, piece *schema.Piece, length uint32) {
	p := n.id.Partition()
	n.putExtent(tx, &schema.Extent{Start: start, Length: length, Piece: *piece})
	putOwner(tx, p, piece, &schema.Owner{Inode: n.id, Start: start, Length: piece.Length, Live: length})
	tx.Add(schema.OwnedBytes.Key(p), int64(piece.Length))
	schema.CountMapped(tx, p, piece, int64(length))
	n.Allocated += uint64(length)
	n.noteMapped(tx, schema.Span{From: start, To: start + uint64(length)})
	n.Size = max(n.Size, start+uint64(length))
}

// punch makes a hole that starts at from, and returns where it ends: at to, unless
// the budget runs out first. Each extent that it cuts takes one from the budget.
func (n node) punch(tx kv.Tx, from, to uint64, budget *int) uint64 {
	digests := schema.DigestChanges{Tx: tx, Partition: n.id.Partition()}
	defer digests.Flush()
	for e := range n.extents(tx, from, to) {
		if *budget == 0 {
			return max(from, e.Start)
		}
		*budget--
		n.cut(tx, e, from, to, &digests)
	}
	return to
}

// cut takes the bytes between from and to out of e, which holds some of them.
func (n node) cut(tx kv.Tx, e *schema.Extent, from, to uint64, digests *schema.DigestChanges) {
	from, to = max(from, e.Start), min(to, e.End())
	if e.Start < from {
		n.putExtent(tx, &schema.Extent{Start: e.Start, Skip: e.Skip, Length: uint32(from - e.Start), Piece: e.Piece})
	}
	if passed := uint32(to - e.Start); to < e.End() {
		n.putExtent(tx, &schema.Extent{Start: to, Skip: e.Skip + passed, Length: e.Length - passed, Piece: e.Piece})
	} else {
		tx.Delete(schema.ExtentKey(n.id, e.End()))
	}
	digests.Count(&e.Piece, -int64(to-from))
	n.Allocated -= min(to-from, n.Allocated)
	n.noteUnmapped(tx, schema.Span{From: from, To: to})
	n.release(tx, e, uint32(to-from))
}

// release notes that length fewer bytes of e's piece are in use. A piece that the reverse
// map does not give to this place in this file is damage, and not this file's to discard.
func (n node) release(tx kv.Tx, e *schema.Extent, length uint32) {
	piece := &e.Piece
	key := schema.OwnerKey(n.id.Partition(), piece.Arena, piece.Offset)
	owner := schema.Get[schema.Owner](tx, key)
	if owner == nil || owner.Inode != n.id || owner.Start != e.Start-uint64(e.Skip) || owner.Length != piece.Length {
		return
	}
	certain := true
	if owner.Live -= min(length, owner.Live); owner.Live == 0 && length < piece.Length {
		// The count alone must not condemn a piece that other extents could be using.
		owner.Live, certain = n.used(tx, owner.Start, piece)
	}
	if owner.Live > 0 {
		putOwner(tx, n.id.Partition(), piece, owner)
		return
	}
	if history.Needs(tx, n.id.Partition(), piece) {
		passToHolder(tx, n.id.Partition(), piece, owner)
		return
	}
	n.bury(tx, piece, certain)
	tx.Add(schema.OwnedBytes.Key(n.id.Partition()), -int64(piece.Length))
}

// used returns how much of the piece that was put at start the file still has, and whether it looked at every extent there.
func (n node) used(tx kv.Tx, start uint64, piece *schema.Piece) (length uint32, all bool) {
	budget := extentsPerStep
	for e := range n.extents(tx, start, start+uint64(piece.Length)) {
		if budget--; budget < 0 {
			return 0, false
		}
		if e.Piece.Arena == piece.Arena && e.Piece.Offset == piece.Offset {
			length += e.Length
		}
	}
	return length, true
}

// bury replaces the piece's Owner with a Dead. Unless it is certain that no extent has the piece, a sweep will find out.
func (n node) bury(tx kv.Tx, piece *schema.Piece, certain bool) {
	p := n.id.Partition()
	key, dead := schema.DeadKey(p, piece.Arena, piece.Offset), &schema.Dead{Length: piece.Length}
	if certain {
		dead = schema.SignedDead(key, piece.Length)
	}
	tx.Delete(schema.OwnerKey(p, piece.Arena, piece.Offset))
	schema.Put(tx, key, dead)
}

// resize takes one step towards the size, and reports whether it got there. A
// step drops extents from the end, so the file is always a prefix of what it was.
func (n node) resize(tx kv.Tx, size uint64) bool {
	end := size
	rows := n.scanExtents(tx, end, n.Size, extentsPerStep+1)
	for len(rows) > extentsPerStep {
		// The store scans only forwards, so find a short enough tail by halving.
		end += max((n.Size-end)/2, 1)
		rows = n.scanExtents(tx, end, n.Size, extentsPerStep+1)
	}
	digests := schema.DigestChanges{Tx: tx, Partition: n.id.Partition()}
	for _, row := range rows {
		n.cut(tx, row.Record, end, n.Size, &digests)
	}
	digests.Flush()
	n.Size = end
	return end == size
}
