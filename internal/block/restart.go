package block

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// The leader reads none of a restarted server's copies if its disk is as the server left it. The tally shows an older
// disk. It does not show a copy of the disk that was cut short, or made while it changed, and whose journal is whole.
// The first lacks the piece that lies furthest in, and the second is likeliest to lack the last that were written. So each start reads a few pieces.
const (
	// sampleBytes bounds the last pieces that were written, of which none counts for less than leastReadBytes.
	sampleBytes = 4 << 20
	// The disk is also cut into so many stretches, of at least minStretchChunks, and the last piece of each is read.
	sampleStretches  = 32
	minStretchChunks = 64
)

// A summedPiece is a piece of some arena, with its checksum.
type summedPiece struct {
	arena paddock.ArenaID
	pieceSum
}

// noteReplayed keeps the last pieces whose checksums the journal has.
func (v *volume) noteReplayed(r record) {
	if r.kind == recordSum {
		v.lastPieces = append(v.lastPieces, summedPiece{v.sumsOf, pieceSum{r.a, r.b, uint32(r.arena)}})
		v.lastPieces = v.lastPieces[max(0, len(v.lastPieces)-sampleBytes/leastReadBytes):]
	}
}

// failsSample reports whether any of those few pieces is damaged.
func (v *volume) failsSample() bool {
	sample, total := v.furthestPieces(), uint32(0)
	for _, p := range slices.Backward(v.lastPieces) {
		if total += p.to - p.from; total <= sampleBytes && !slices.Contains(sample, p) {
			sample = append(sample, p)
		}
	}
	buffer := make([]byte, schema.MaxPieceBytes)
	return slices.ContainsFunc(sample, func(p summedPiece) bool { return v.isDamaged(p.arena, p.pieceSum, buffer) })
}

// furthestPieces returns the piece that reaches furthest into each stretch of the disk.
func (v *volume) furthestPieces() []summedPiece {
	v.mu.Lock()
	defer v.mu.Unlock()
	var last chunk
	for _, h := range v.holdings {
		for _, k := range h.chunks {
			last = max(last, k)
		}
	}
	stretchBytes := max(last/sampleStretches+1, minStretchChunks).offset()
	var ends [sampleStretches]int64
	var pieces [sampleStretches]summedPiece
	for arena, h := range v.holdings {
		for c, k := range slices.Backward(h.chunks) {
			i, bytes := k.offset()/stretchBytes, cell(c).bytes()
			if k == 0 || k.offset() < ends[i] {
				continue
			}
			if sums := h.sums.within(bytes); len(sums) > 0 {
				ends[i], pieces[i] = k.offset(), summedPiece{arena, sums[len(sums)-1]}
			}
		}
	}
	return slices.DeleteFunc(pieces[:], func(p summedPiece) bool { return p.to == 0 })
}

func (s *server) digest(_ context.Context, request *Arenas) (*DigestReply, error) {
	reply := &DigestReply{Digests: make([]uint64, len(request.IDs))}
	var encoded []byte
	for i, arena := range request.IDs {
		encoded = encoded[:0]
		s.volume.inspect(arena, func(h *holding) {
			for r := range h.held.parts(wholeArena) {
				encoded = binary.LittleEndian.AppendUint64(encoded, r.From<<32|r.To)
			}
		})
		if len(encoded) > 0 {
			reply.Digests[i] = xxhash.Sum64(encoded)
		}
	}
	return reply, nil
}
