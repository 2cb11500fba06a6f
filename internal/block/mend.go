package block

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// mendTimeout is how long one source may take to give a piece.
const mendTimeout = 5 * time.Second

func rangeOf(p *schema.Piece) Range { return Range{p.Offset, p.End()} }

// An arenaReader is volume.read, or its like.
type arenaReader func(arena paddock.ArenaID, offset uint64, into []byte) error

func (s *server) readPiece(p *schema.Piece, buffer []byte) ([]byte, error) {
	return readChecked(s.volume.read, p, buffer)
}

// readChecked returns the piece's bytes, even if they then fail with ErrCorrupt.
func readChecked(read arenaReader, p *schema.Piece, buffer []byte) ([]byte, error) {
	if err := checkPiece(rangeOf(p)); err != nil {
		return nil, err
	}
	data := slices.Grow(buffer[:0], int(p.Length))[:p.Length]
	if err := read(p.Arena, p.Offset, data); err != nil {
		return data, err
	}
	if !slices.Equal(p.Sums, schema.Sums(data)) {
		return data, paddock.ErrCorrupt
	}
	return data, nil
}

func (s *server) verify(ctx context.Context, request *VerifyRequest) (*VerifyReply, error) {
	return verifyPieces(ctx, request.Pieces, func(piece *schema.Piece, buffer []byte) error {
		if request.ByStoredSums && s.volume.hasSum(piece) {
			return nil
		}
		_, err := s.readPiece(piece, buffer)
		if err == nil {
			s.volume.noteSum(piece.Arena, rangeOf(piece), piece.Sums)
		}
		return err
	})
}

func verifyPieces(ctx context.Context, pieces []schema.Piece, check func(piece *schema.Piece, buffer []byte) error) (*VerifyReply, error) {
	reply := &VerifyReply{}
	longest := 0
	for _, piece := range pieces {
		longest = max(longest, min(int(piece.Length), schema.MaxPieceBytes))
	}
	var spare wire.Buffer
	defer spare.Free()
	buffer := spare.Take(longest)
	for i := range pieces {
		switch err := check(&pieces[i], buffer); {
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case errors.Is(err, paddock.ErrCorrupt):
			reply.Corrupt = append(reply.Corrupt, i)
		case err != nil:
			reply.Missing = append(reply.Missing, i)
		}
	}
	return reply, nil
}

// mend only ever writes bytes that a peer holds at the same place, so false checksums can plant nothing.
func (s *server) mend(ctx context.Context, request *MendRequest) (*MendReply, error) {
	piece := &request.Piece
	_, err := s.readPiece(piece, nil)
	if !errors.Is(err, paddock.ErrCorrupt) && !errors.Is(err, paddock.ErrGone) {
		return &MendReply{}, err
	}
	dead, rotten := false, errors.Is(err, paddock.ErrCorrupt)
	s.volume.inspect(piece.Arena, func(h *holding) { dead = h.dead.overlaps(rangeOf(piece)) })
	if dead {
		return nil, fmt.Errorf("the piece is discarded: %w", paddock.ErrGone)
	}
	data, err := s.findPiece(ctx, piece, request.Sources)
	if rotten && paddock.Transient(err) {
		s.damaged.add(piece.Arena) // or nothing would read it again when the source is back
	}
	if err != nil {
		return nil, err
	}
	if err := s.renewEdges(ctx, request, data); err != nil {
		return nil, err
	}
	if err := s.volume.restore(piece.Arena, 0, []Range{rangeOf(piece)}, data); err != nil {
		return nil, err
	}
	s.volume.noteSum(piece.Arena, rangeOf(piece), piece.Sums)
	s.metrics.mendedPieces.Inc()
	s.log.Warn("mended a piece from another copy", "arena", piece.Arena, "offset", piece.Offset, "bytes", piece.Length)
	return &MendReply{Mended: true}, s.volume.syncLog()
}

// renewEdges writes the first and the last page of a piece whole, if they cannot be read. To write part
// of a page the kernel must read the rest, and its failure would stop the server with the sector uncured.
func (s *server) renewEdges(ctx context.Context, request *MendRequest, data []byte) error {
	arena, piece := request.Piece.Arena, rangeOf(&request.Piece)
	for _, edge := range []uint64{piece.From, piece.To - 1} {
		page := rangeAt(edge/pageBytes*pageBytes, pageBytes)
		own := piece.clip(page)
		if own == page || s.volume.canRead(arena, page) {
			continue
		}
		contents, known := make([]byte, pageBytes), rangeSet{own}
		for _, addr := range request.Sources {
			s.fetchNeighbours(ctx, addr, ArenaRanges{arena, known.gaps(page)}, contents, &known)
		}
		copy(contents[own.From-page.From:], data[own.From-piece.From:own.To-piece.From])
		if err := s.volume.renewPage(arena, page, contents, known); err != nil {
			return err
		}
	}
	return nil
}

// fetchNeighbours puts what a source has of some parts of one page into its contents, and adds those to known.
func (s *server) fetchNeighbours(ctx context.Context, addr string, wanted ArenaRanges, contents []byte, known *rangeSet) {
	ctx, cancel := context.WithTimeout(ctx, mendTimeout)
	defer cancel()
	fetched, err := Fetch.Call(ctx, s.peers.To(addr), &FetchRequest{Arena: wanted.Arena, Ranges: wanted.Ranges})
	if err != nil || !fetched.intact() {
		return // renewPage notices whatever is lacking
	}
	data := fetched.Data
	for _, r := range fetched.Ranges {
		copy(contents[r.From%pageBytes:], data[:r.Length()])
		data = data[r.Length():]
		known.add(r)
	}
}

// findPiece fails with ErrCorrupt only if every source answered.
func (s *server) findPiece(ctx context.Context, piece *schema.Piece, sources []string) ([]byte, error) {
	whyNot := fmt.Errorf("no copy of arena %d has the piece at %d: %w", piece.Arena, piece.Offset, paddock.ErrCorrupt)
	for _, addr := range sources {
		ctx, cancel := context.WithTimeout(ctx, mendTimeout)
		reply, err := Read.Call(ctx, s.peers.To(addr), &ReadRequest{Arena: piece.Arena, Offset: piece.Offset, Length: piece.Length})
		cancel()
		if err == nil && len(reply.Data) == int(piece.Length) && slices.Equal(piece.Sums, schema.Sums(reply.Data)) {
			return reply.Data, nil
		}
		if paddock.Transient(err) {
			whyNot = err
		}
	}
	return nil, whyNot
}
