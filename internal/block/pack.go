package block

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// packTimeout is how long a source may take to give the pieces of one Pack.
const packTimeout = 10 * time.Second

func pieceAt(arena paddock.ArenaID, r Range) *schema.Piece {
	return &schema.Piece{Arena: arena, Offset: r.From, Length: uint32(r.Length())}
}

// PackedBytes returns the room that Pack gives a piece and its note.
func PackedBytes(piece Range) uint64 { return piece.Length() + uint64(len(pieceAt(0, piece).Note())) }

// pack leaves zeros in the place of a piece that it does not get, so that every copy of the arena has the others at the same offsets.
func (s *server) pack(ctx context.Context, request *PackRequest) (*Pieces, error) {
	originals, total := request.Originals, uint64(0)
	for _, piece := range originals.Ranges {
		if total += PackedBytes(piece); checkPiece(piece) != nil || total > schema.MaxPieceBytes {
			return nil, fmt.Errorf("the pieces do not fit in one write: %w", syscall.EINVAL)
		}
	}
	reply := &Pieces{Pieces: make([]schema.Piece, len(originals.Ranges))}
	fetching, cancel := context.WithTimeout(ctx, packTimeout)
	defer cancel()
	fetched, err := s.pull(fetching, s.peers.To(request.Source), originals)
	if err != nil || len(fetched.Data) == 0 {
		return reply, nil
	}
	packed, at := make([]byte, total, roundUp(total, pageBytes)), uint64(0)
	for i, piece := range originals.Ranges {
		place := packed[at:][:PackedBytes(piece)]
		if data := fetched.bytesOf(piece); data != nil {
			copy(place[copy(place, data):], pieceAt(originals.Arena, piece).Note())
			reply.Pieces[i] = schema.Piece{Arena: request.Arena, Offset: request.Offset + at, Length: uint32(len(place)), Sums: schema.Sums(place)}
		}
		at += uint64(len(place))
	}
	write := &WriteRequest{Arena: request.Arena, Token: request.Token, Offset: request.Offset, Data: packed, Sums: schema.Sums(packed)}
	// Kept room is lent only if the move will give it back here.
	s.volume.inspect(originals.Arena, func(h *holding) { write.InKeptRoom = slices.ContainsFunc(originals.Ranges, h.held.covers) })
	_, err = s.write(ctx, write)
	return reply, err
}

// bytesOf returns nil unless the reply has all of the range.
func (f *FetchReply) bytesOf(wanted Range) []byte {
	at := uint64(0)
	for _, r := range f.Ranges {
		if r.From <= wanted.From && wanted.To <= r.To {
			return f.Data[at+wanted.From-r.From:][:wanted.Length()]
		}
		at += r.Length()
	}
	return nil
}

// resum reads only from the first part to the last, and vouches for no byte that has not matched the writer's checksums.
func (s *server) resum(_ context.Context, request *ResumRequest) (*Pieces, error) {
	piece, parts := &request.Piece, request.Parts
	errOutside := fmt.Errorf("the parts do not lie in the piece, in order: %w", syscall.EINVAL)
	if len(parts) == 0 || checkRanges(parts) != nil || parts[0].From < piece.Offset {
		return nil, errOutside
	}
	needed, ok := piece.Covering(parts[0].From-piece.Offset, parts[len(parts)-1].To-piece.Offset)
	if !ok || slices.ContainsFunc(parts, func(r Range) bool { return r.clip(rangeOf(&needed)) != r }) {
		return nil, errOutside
	}
	data, err := s.readPiece(&needed, nil)
	if err != nil {
		return nil, err
	}
	reply := &Pieces{}
	for _, r := range parts {
		part := pieceAt(piece.Arena, r)
		part.Sums = schema.Sums(data[r.From-needed.Offset:][:r.Length()])
		reply.Pieces = append(reply.Pieces, *part)
	}
	return reply, nil
}
