package namespace

import (
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// A piece keeps all its room while any byte of it is in use. A *sliver* is so little of one that it is worth writing again.
const (
	sliversPerPiece = 16
	minSliverWaste  = 32 << 10
	// maxBorders bounds the work that slivers add to a publication.
	maxBorders = 8
)

// IsSliver reports whether length bytes of the piece are one.
func IsSliver(length uint64, piece *schema.Piece) bool {
	return max(length*sliversPerPiece, length+minSliverWaste) <= uint64(piece.Length)
}

// A Border is the byte just before a run of overwrites, or just after it.
type Border struct {
	Offset   uint64
	IsBefore bool
}

// BordersOf returns the first few.
func BordersOf(writes []api.Write) (borders []Border) {
	for _, w := range writes {
		switch last := len(borders) - 1; {
		case w.Append:
			continue
		case last >= 0 && borders[last].Offset == w.Start:
			borders = borders[:last]
		case w.Start > 0:
			borders = append(borders, Border{w.Start - 1, true})
		}
		borders = append(borders, Border{Offset: w.Start + uint64(w.Piece.Length-w.Unused)})
	}
	return borders[:min(len(borders), maxBorders)]
}

// hasSliverBeside is called once the writes are in the file.
func (n node) hasSliverBeside(tx kv.Tx, writes []api.Write) bool {
	for _, border := range BordersOf(writes) {
		for e := range n.extents(tx, border.Offset, border.Offset+1) {
			if !IsSliver(uint64(e.Length), &e.Piece) {
				continue
			}
			owner := schema.Decoded[schema.Owner](tx.Get(schema.OwnerKey(n.id.Partition(), e.Piece.Arena, e.Piece.Offset)))
			if owner != nil && IsSliver(uint64(owner.Live), &e.Piece) {
				return true
			}
		}
	}
	return false
}
