package namespace

import (
	"errors"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/history"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// A piece keeps all its room while any byte of it is in use. So one that is partly overwritten is listed as Thinned, and is
// later split where it lies: each run that is in use becomes a piece with checksums of its own, and the rest is dead.

// putOwner stores a row of the reverse map.
func putOwner(tx kv.Tx, p paddock.Partition, piece *schema.Piece, owner *schema.Owner) {
	schema.Put(tx, schema.OwnerKey(p, piece.Arena, piece.Offset), owner)
	if owner.IsWorthSplitting() {
		tx.Put(schema.ThinnedKey(p, piece.Arena, piece.Offset), kv.CounterValue(1))
	}
}

// A Thinned is a piece that is worth splitting, as one transaction saw it.
type Thinned struct {
	Piece schema.Piece
	// Extents are all those that have it, in order.
	Extents []schema.Extent

	file  node
	owner *schema.Owner
}

// ThinnedAt returns nil if p has no such piece at that place, if a snapshot uses it, or if its Owner and its extents do not agree on how much is in use.
func ThinnedAt(tx kv.Tx, p paddock.Partition, arena paddock.ArenaID, offset uint64) *Thinned {
	owner := schema.Decoded[schema.Owner](tx.Get(schema.OwnerKey(p, arena, offset)))
	if owner == nil || !owner.IsWorthSplitting() || owner.Inode.Partition() != p || history.Holds(tx, p, arena, offset) {
		return nil
	}
	file, err := loadFile(tx, owner.Inode)
	if err != nil {
		return nil
	}
	t, mapped, budget := &Thinned{file: file, owner: owner}, uint32(0), extentsPerPublication
	for e := range file.extents(tx, owner.Start, owner.Start+uint64(owner.Length)) {
		if budget--; budget < 0 {
			return nil
		}
		if e.Piece.Arena != arena || e.Piece.Offset != offset {
			continue
		}
		if len(t.Extents) == 0 {
			t.Piece = e.Piece
		}
		if !e.Piece.Equal(&t.Piece) || e.Piece.Length != owner.Length || e.Start-uint64(e.Skip) != owner.Start || uint64(e.Skip)+uint64(e.Length) > uint64(owner.Length) {
			return nil
		}
		t.Extents, mapped = append(t.Extents, *e), mapped+e.Length
	}
	if mapped == 0 || mapped != owner.Live {
		return nil
	}
	return t
}

// Split replaces the piece by parts of it, which are in order, and marks the rest dead. The file does not change.
// Extents only shrink, so parts that were worked out earlier still cover them. If they do not, it changes nothing and reports false.
func (t *Thinned) Split(tx kv.Tx, parts []schema.Piece) bool {
	shares, placed, end := make([][]schema.Extent, len(parts)), 0, t.Piece.Offset
	for i, part := range parts {
		if part.Arena != t.Piece.Arena || part.Offset < end || part.End() > t.Piece.End() || len(part.Sums) != schema.SumCount(int(part.Length)) {
			return false
		}
		end = part.End()
		for _, e := range t.Extents[placed:] {
			if at := t.Piece.Offset + uint64(e.Skip); at < part.Offset || at+uint64(e.Length) > end {
				break
			}
			shares[i], placed = append(shares[i], e), placed+1
		}
	}
	if placed < len(t.Extents) {
		return false
	}
	p := t.file.id.Partition()
	tx.Delete(schema.OwnerKey(p, t.Piece.Arena, t.Piece.Offset))
	schema.CountMapped(tx, p, &t.Piece, -int64(t.owner.Live))
	end = t.Piece.Offset
	for i, share := range shares {
		if len(share) > 0 {
			t.buryStretch(tx, end, parts[i].Offset)
			t.keepPart(tx, &parts[i], share)
			end = parts[i].End()
		}
	}
	t.buryStretch(tx, end, t.Piece.End())
	if history.Holds(tx, p, t.Piece.Arena, t.Piece.Offset) {
		tx.Fail(errors.New("a split has put its piece in history"))
	}
	return true
}

func (t *Thinned) keepPart(tx kv.Tx, part *schema.Piece, extents []schema.Extent) {
	p, skipped := t.file.id.Partition(), uint32(part.Offset-t.Piece.Offset)
	owner := &schema.Owner{Inode: t.file.id, Start: t.owner.Start + uint64(skipped), Length: part.Length, Origins: t.owner.Origins.OfPart(skipped, part.Length)}
	for _, e := range extents {
		t.file.putExtent(history.Unseen(tx), &schema.Extent{Start: e.Start, Skip: e.Skip - skipped, Length: e.Length, Piece: *part})
		owner.Live += e.Length
	}
	putOwner(tx, p, part, owner)
	schema.CountMapped(tx, p, part, int64(owner.Live))
}

func (t *Thinned) buryStretch(tx kv.Tx, from, to uint64) {
	if from < to {
		p := t.file.id.Partition()
		key := schema.DeadKey(p, t.Piece.Arena, from)
		schema.Put(tx, key, schema.SignedDead(key, uint32(to-from)))
		tx.Add(schema.OwnedBytes.Key(p), -int64(to-from))
	}
}
