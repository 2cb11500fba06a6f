package schema

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
)

const (
	// MaxPieceBytes is the longest piece.
	MaxPieceBytes = 1 << 20
	// SumBytes is how much of a piece one checksum covers, and so the least that a read fetches.
	SumBytes = 64 << 10
	// pageBytes is what a block server can give back to its disk.
	pageBytes = 4 << 10
)

// LostArena is the arena of bytes that are gone. It never exists, so reading them fails.
const LostArena paddock.ArenaID = 0

// AlignToPage returns where the piece that follows offset begins, so that each can be discarded without its neighbours.
func AlignToPage(offset uint64) uint64 { return (offset + pageBytes - 1) &^ (pageBytes - 1) }

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Sums returns the checksums of a piece's bytes, or of a part that starts at a multiple of SumBytes.
func Sums(data []byte) []uint32 {
	sums := make([]uint32, 0, SumCount(len(data)))
	for chunk := range slices.Chunk(data, SumBytes) {
		sums = append(sums, crc32.Checksum(chunk, castagnoli))
	}
	return sums
}

// SumCount returns how many checksums cover length bytes.
func SumCount(length int) int { return (length + SumBytes - 1) / SumBytes }

// End returns the arena offset that follows the piece.
func (p *Piece) End() uint64 { return p.Offset + uint64(p.Length) }

// Equal reports whether p and q are the same bytes in the same place.
func (p *Piece) Equal(q *Piece) bool {
	return p.Arena == q.Arena && p.Offset == q.Offset && p.Length == q.Length && slices.Equal(p.Sums, q.Sums)
}

// Covering returns the least part of the piece that has checksums of its own and holds the bytes from start to end.
func (p *Piece) Covering(start, end uint64) (part Piece, ok bool) {
	first, last := int(start/SumBytes), SumCount(int(end))
	if start > end || end > uint64(p.Length) || last > len(p.Sums) {
		return part, false
	}
	skipped := uint32(first * SumBytes)
	return Piece{
		Arena:  p.Arena,
		Offset: p.Offset + uint64(skipped),
		Length: min(p.Length, uint32(last*SumBytes)) - skipped,
		Sums:   p.Sums[first:last],
	}, true
}

// IsWorthSplitting reports whether the piece wastes a page, and more than a sixteenth of what is in use.
func (o *Owner) IsWorthSplitting() bool {
	const wasteShare = 16
	return !o.Lost && o.Live < o.Length && o.Length-o.Live >= max(pageBytes, o.Live/wasteShare)
}

// SignedDead returns the record to store under k for a piece that is known to be unused.
func SignedDead(k kv.Key, length uint32) *Dead {
	return &Dead{Length: length, Signature: 1<<31 | crc32.Checksum(binary.BigEndian.AppendUint32([]byte(k), length), castagnoli)}
}

// IsSigned reports whether SignedDead made the record, for that key.
func (d *Dead) IsSigned(k kv.Key) bool { return *d == *SignedDead(k, d.Length) }
