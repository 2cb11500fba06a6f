package reclaim

import (
	"context"
	"slices"
	"sort"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// A Search looks among the orphans for pieces that compaction moved in a history that a salvage has lost.
//
// Most are known by the note that follows them (schema/moved.go), and are then checked against their checksums.
// One checksum alone would too often match the wrong bytes. A piece that is too long for
// a note has sixteen, and was written by itself, so it is known by those at the start of a page.
//
// Matches can overlap: a run of zeros matches at every page, whoever's it was. No byte is given to two pieces.
type Search struct {
	noted map[place]*schema.Piece
	long  map[fingerprint][]*content
	// found has the copies that pieces may keep, and taken has their bytes, in order.
	found map[place]schema.Piece
	taken map[paddock.ArenaID][]block.Range
	// shared has the copies of noted pieces that overlap what is taken.
	shared map[place]schema.Piece
	// parts has, for each part of a piece that may have been split off, the places that a note says it was moved to.
	parts map[part][]place
}

// A place is where a piece begins.
type place struct {
	arena  paddock.ArenaID
	offset uint64
}

type part struct {
	place
	length uint32
}

func placeOf(p *schema.Piece) place { return place{p.Arena, p.Offset} }

// A fingerprint is all but the last of a long piece's checksums.
type fingerprint [schema.MaxPieceBytes/schema.SumBytes - 1]uint32

// A content is the bytes of a long piece, which several may have in common.
type content struct {
	length, lastSum uint32
	// unfound are the pieces that have yet to be given a copy of their own.
	unfound []place
	// sample is any match, whether or not its bytes are taken.
	sample *schema.Piece
}

// NewSearch returns a search for the pieces.
func NewSearch(lost []schema.Piece) *Search {
	s := &Search{
		noted: map[place]*schema.Piece{}, long: map[fingerprint][]*content{},
		found: map[place]schema.Piece{}, taken: map[paddock.ArenaID][]block.Range{}, shared: map[place]schema.Piece{},
		parts: map[part][]place{},
	}
	for i := range lost {
		piece := &lost[i]
		if piece.Note() != nil || len(piece.Sums) != len(fingerprint{})+1 {
			s.noted[placeOf(piece)] = piece
			continue
		}
		c := s.contentOf(piece)
		if c == nil {
			c = &content{length: piece.Length, lastSum: piece.Sums[len(fingerprint{})]}
			s.long[fingerprint(piece.Sums)] = append(s.long[fingerprint(piece.Sums)], c)
		}
		c.unfound = append(c.unfound, placeOf(piece))
	}
	return s
}

func (s *Search) contentOf(piece *schema.Piece) *content {
	if len(piece.Sums) != len(fingerprint{})+1 {
		return nil
	}
	for _, c := range s.long[fingerprint(piece.Sums)] {
		if c.length == piece.Length && c.lastSum == piece.Sums[len(fingerprint{})] {
			return c
		}
	}
	return nil
}

// CopyOf returns a copy of the piece, if one was found. If it is shared, another piece has been given some of its bytes.
func (s *Search) CopyOf(piece *schema.Piece) (found *schema.Piece, shared bool) {
	if own, ok := s.found[placeOf(piece)]; ok {
		return &own, false
	}
	if other, ok := s.shared[placeOf(piece)]; ok {
		return &other, true
	}
	if c := s.contentOf(piece); c != nil && c.sample != nil {
		return new(*c.sample), true
	}
	return nil, false
}

// WantParts has the search also look for these parts of a piece. They have no checksums, so only their notes can tell.
func (s *Search) WantParts(id paddock.ArenaID, parts []block.Range) {
	for _, r := range parts {
		s.parts[part{place{id, r.From}, uint32(r.Length())}] = nil
	}
}

// CopiesOfPart returns whatever a note calls a copy of one of those, without checksums.
func (s *Search) CopiesOfPart(wanted *schema.Piece) (copies []schema.Piece) {
	for _, at := range s.parts[part{placeOf(wanted), wanted.Length}] {
		copies = append(copies, schema.Piece{Arena: at.arena, Offset: at.offset, Length: wanted.Length})
	}
	return copies
}

// Visit reads all that one block server holds and no file has.
func (s *Search) Visit(ctx context.Context, router *route.Router, partitions int, pool *wire.Pool, addr string) error {
	for request, more := (block.ListRequest{}), true; more; {
		page, err := callPatiently(ctx, pool, addr, block.List, &request)
		if err != nil {
			return err
		}
		for _, listed := range page.Copies {
			patient, cancel := context.WithTimeout(ctx, sweepPatience)
			owned, err := gatherPieces(patient, router, partitions, schema.Owners, listed.Arena, listed.Arena+1, piecesRequest{})
			cancel()
			if err == nil {
				err = s.visitArena(ctx, pool, addr, listed.Arena, owned[listed.Arena].Ranges)
			}
			if err != nil {
				return err
			}
			request.After = listed.Arena
		}
		more = page.More && len(page.Copies) > 0
	}
	return nil
}

func (s *Search) visitArena(ctx context.Context, pool *wire.Pool, addr string, id paddock.ArenaID, owned []block.Range) error {
	survey, err := callPatiently(ctx, pool, addr, block.FullSurvey, &block.SurveyRequest{Arena: id})
	if err != nil {
		return err
	}
	for _, rest := range Without(survey.Held, owned) {
		start, run := rest.From, make([]byte, 0, rest.Length())
		for rest.From < rest.To {
			request := &block.ReadRequest{Arena: id, Offset: rest.From, Length: uint32(min(rest.Length(), block.MaxReadBytes))}
			rest.From += uint64(request.Length)
			reply, err := callPatiently(ctx, pool, addr, block.Read, request)
			switch {
			case err == nil:
				run = append(run, reply.Data...)
			case paddock.Transient(err) || ctx.Err() != nil:
				return err
			default: // another server may be able to read it
				s.examine(place{id, start}, run)
				start, run = rest.From, run[:0]
			}
		}
		s.examine(place{id, start}, run)
	}
	return nil
}

// examine finds the copies that lie wholly in a run of orphans.
func (s *Search) examine(start place, run []byte) {
	for at, original := range schema.Notes(run) {
		if places, isWanted := s.parts[part{placeOf(&original), original.Length}]; isWanted {
			s.parts[part{placeOf(&original), original.Length}] = append(places, place{start.arena, start.offset + uint64(at)})
		}
		piece := s.noted[placeOf(&original)]
		if piece != nil && piece.Length == original.Length && slices.Equal(piece.Sums, schema.Sums(run[at:][:piece.Length])) {
			moved := withLaterNotes(piece.MovedTo(start.arena, start.offset+uint64(at)), run[at:])
			if !s.give(placeOf(piece), moved) {
				s.shared[placeOf(piece)] = moved
			}
		}
	}
	if len(s.long) > 0 {
		s.examinePages(start, run)
	}
}

// withLaterNotes lengthens a copy, which begins the run, by the notes of its later moves. A newer backup would need those.
func withLaterNotes(moved schema.Piece, run []byte) schema.Piece {
	for int(moved.Length)+schema.NoteBytes <= min(len(run), schema.MaxPieceBytes) {
		place, isNote := schema.NoteAt(run[moved.Length:])
		if !isNote || place.Length != moved.Length {
			break
		}
		place.Sums = moved.Sums
		moved = place.MovedTo(moved.Arena, moved.Offset)
	}
	return moved
}

func (s *Search) examinePages(start place, run []byte) {
	sums := map[int]uint32{}
	sumAt := func(at int) uint32 {
		if _, known := sums[at]; !known {
			sums[at] = schema.Sums(run[at:][:schema.SumBytes])[0]
		}
		return sums[at]
	}
	const lastPart = len(fingerprint{}) * schema.SumBytes
	for offset := schema.AlignToPage(start.offset); int(offset-start.offset)+lastPart < len(run); offset = schema.AlignToPage(offset + 1) {
		at := int(offset - start.offset)
		var first fingerprint
		for i := range first {
			first[i] = sumAt(at + i*schema.SumBytes)
		}
		for _, c := range s.long[first] {
			if end := at + int(c.length); end <= len(run) && schema.Sums(run[at+lastPart : end])[0] == c.lastSum {
				s.offer(c, schema.Piece{Arena: start.arena, Offset: offset, Length: c.length, Sums: append(first[:], c.lastSum)})
			}
		}
	}
}

// offer gives the copy, if it can, to a piece of the content that has none.
func (s *Search) offer(c *content, found schema.Piece) {
	if c.sample == nil {
		c.sample = &found
	}
	if len(c.unfound) > 0 && s.give(c.unfound[0], found) {
		c.unfound = c.unfound[1:]
	}
}

// give lets a lost piece keep the copy, unless any of its bytes are taken.
func (s *Search) give(lost place, found schema.Piece) bool {
	taken := s.taken[found.Arena]
	next := sort.Search(len(taken), func(i int) bool { return taken[i].To > found.Offset })
	if next < len(taken) && taken[next].From < found.End() {
		return false
	}
	s.found[lost] = found
	s.taken[found.Arena] = slices.Insert(taken, next, block.Range{From: found.Offset, To: found.End()})
	return true
}

func callPatiently[Request, Reply any](ctx context.Context, pool *wire.Pool, addr string, method wire.Caller[Request, Reply], request *Request) (*Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, sweepPatience)
	defer cancel()
	return method.Call(ctx, pool.To(addr), request)
}
