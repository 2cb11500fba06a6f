package block

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"iter"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// A server keeps one checksum for each piece, in its journal. Each stands for the writer's own, and is stored only once bytes
// that match it are durable here: after a write, or when Verify or Mend has been given the piece. So a piece that fails its
// checksum is damaged, and is no write that a crash cut short. Bytes that a merge has brought have none until they are verified.

// sumSpanBytes of an arena share a list, which bounds what one discard has to shift.
const sumSpanBytes = 8 << 20

// A pieceSum is the checksum of the bytes from one offset to another.
type pieceSum struct{ from, to, sum uint32 }

func (p pieceSum) bytes() Range { return Range{uint64(p.from), uint64(p.to)} }

// sumOfPiece folds a piece's checksums into one, so that its bytes need no second pass.
func sumOfPiece(r Range, sums []uint32) pieceSum {
	encoded, _ := binary.Append(nil, binary.LittleEndian, sums) // fails only for a type of no fixed size
	return pieceSum{uint32(r.From), uint32(r.To), crc32.ChecksumIEEE(encoded)}
}

func (p pieceSum) record() record { return record{recordSum, paddock.ArenaID(p.sum), p.from, p.to} }

// A sumTable has the checksums of one copy. No two overlap, and each covers only bytes that are held.
type sumTable struct {
	spans [][]pieceSum // by where they begin, and in order
	count int
}

// overlapping yields each span that may have a piece which overlaps r, with the bounds of those that do.
func (t *sumTable) overlapping(r Range) iter.Seq2[int, [2]int] {
	return func(yield func(int, [2]int) bool) {
		for i := int((r.From - min(r.From, schema.MaxPieceBytes)) / sumSpanBytes); i < len(t.spans) && uint64(i)*sumSpanBytes < r.To; i++ {
			first, _ := slices.BinarySearchFunc(t.spans[i], r.From+1, func(p pieceSum, at uint64) int { return cmp.Compare(uint64(p.to), at) })
			limit, _ := slices.BinarySearchFunc(t.spans[i], r.To, func(p pieceSum, at uint64) int { return cmp.Compare(uint64(p.from), at) })
			if first < limit && !yield(i, [2]int{first, limit}) {
				return
			}
		}
	}
}

func (t *sumTable) within(r Range) (sums []pieceSum) {
	for i, bounds := range t.overlapping(r) {
		sums = append(sums, t.spans[i][bounds[0]:bounds[1]]...)
	}
	return sums
}

func (t *sumTable) has(p pieceSum) bool { return slices.Contains(t.within(p.bytes()), p) }

// remove forgets every piece that overlaps r.
func (t *sumTable) remove(r Range) {
	for i, bounds := range t.overlapping(r) {
		if t.spans[i] = slices.Delete(t.spans[i], bounds[0], bounds[1]); len(t.spans[i]) == 0 {
			t.spans[i] = nil
		}
		t.count -= bounds[1] - bounds[0]
	}
}

// put replaces whatever the piece overlaps.
func (t *sumTable) put(p pieceSum) {
	i := int(p.from / sumSpanBytes)
	if last := len(t.spans) - 1; i == last && len(t.spans[i]) > 0 && t.spans[i][len(t.spans[i])-1].to <= p.from { // as nearly all are
		t.spans[i], t.count = append(t.spans[i], p), t.count+1
		return
	}
	t.remove(p.bytes())
	t.spans = append(t.spans, make([][]pieceSum, max(0, i+1-len(t.spans)))...)
	at, _ := slices.BinarySearchFunc(t.spans[i], p, func(a, b pieceSum) int { return cmp.Compare(a.from, b.from) })
	t.spans[i], t.count = slices.Insert(t.spans[i], at, p), t.count+1
}

// noteSum has the next sync store a piece's checksum, unless it is a part of a piece that has one.
func (v *volume) noteSum(arena paddock.ArenaID, r Range, sums []uint32) {
	if r.Length() < pageBytes && r.From%pageBytes != 0 {
		return // compaction can pack millions of these into an arena, and their checksums would outweigh them
	}
	p := sumOfPiece(r, sums)
	isKnown := func(known pieceSum) bool { return known == p || known.bytes() != r && r.clip(known.bytes()) == r }
	v.mu.Lock()
	defer v.mu.Unlock()
	if h := v.holdings[arena]; h == nil || !h.held.covers(r) || slices.ContainsFunc(h.sums.within(r), isKnown) {
		return
	}
	v.log(record{kind: recordSumsOf, arena: arena})
	if v.log(p.record()); len(v.open.records) >= rewriteStepBytes {
		v.commitWanted.Ring()
	}
}

// noteWritten is noteSum for a write. A crash has the pieces read whose checksums it loses, so those of a large burst get a sync as it ends.
func (v *volume) noteWritten(arena paddock.ArenaID, r Range, sums []uint32) {
	v.noteSum(arena, r, sums)
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.open.writtenBytes += r.Length(); v.open.writtenBytes >= sampleBytes && v.writingBytes == 0 {
		v.commitWanted.Ring()
	}
}

// storeLastSums asks for a sync once writing has paused, since no write will bring one for the checksums of the last.
func (v *volume) storeLastSums() {
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(v.open.records) > 0 && time.Since(v.writtenAt) >= idleTime {
		v.commitWanted.Ring()
	}
}

// hasSum reports whether the volume holds the piece, and once found it to match these checksums.
func (v *volume) hasSum(piece *schema.Piece) (has bool) {
	if checkPiece(rangeOf(piece)) == nil {
		v.inspect(piece.Arena, func(h *holding) { has = h.sums.has(sumOfPiece(rangeOf(piece), piece.Sums)) })
	}
	return has
}

// isDamaged reads a piece, and reports whether it fails its stored checksum. One that has been discarded does not.
func (v *volume) isDamaged(arena paddock.ArenaID, p pieceSum, buffer []byte) (damaged bool) {
	data := buffer[:p.to-p.from]
	if v.read(arena, uint64(p.from), data) != nil || sumOfPiece(p.bytes(), schema.Sums(data)) != p {
		v.inspect(arena, func(h *holding) { damaged = h.sums.has(p) })
	}
	return damaged
}
