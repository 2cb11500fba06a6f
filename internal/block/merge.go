package block

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// merge is how a server catches up after a restart, and how a new copy is filled.
// It takes what its peers hold, not what files refer to, because bytes that were
// confirmed may be published later. Discards can go on meanwhile: see holding.
func (s *server) merge(ctx context.Context, request *MergeRequest) (*MergeReply, error) {
	s.volume.enlist(request.Arena, request.Version)
	if err := s.endMissedTenure(ctx, request); err != nil {
		return nil, err
	}
	reply := &MergeReply{}
	free := s.volume.unkeptBytes
	if request.InKeptRoom {
		free = s.volume.freeBytes
	}
	var unreadable []Range
	// A source whose disk is slow is put off, once, until the others have given what they can.
	for i, turns := 0, slices.Clone(request.Sources); i < len(turns); i++ {
		from := &source{peer: s.peers.To(turns[i]), arena: request.Arena, version: request.Version, free: free, mayBePutOff: i < len(request.Sources)-1}
		for !from.isPutOff {
			copied, err := s.mergeFrom(ctx, from)
			if err != nil {
				return nil, fmt.Errorf("arena %d from %s: %w", request.Arena, turns[i], err)
			}
			if copied == 0 {
				break
			}
			reply.CopiedBytes += copied
		}
		if from.isPutOff {
			turns = append(turns, turns[i])
		}
		unreadable = append(unreadable, from.unreadable...)
		reply.Unburied = reply.Unburied || from.unburied
	}
	if err := s.volume.syncLog(); err != nil {
		return nil, err
	}
	if lacking := s.missing(request.Arena, unreadable); len(lacking) > 0 {
		return nil, fmt.Errorf("no source can read arena %d at %d: %w", request.Arena, lacking[0].From, paddock.ErrCorrupt)
	}
	return reply, nil
}

// A source is another server's copy, for the length of one merge.
type source struct {
	peer    *wire.Client
	arena   paddock.ArenaID
	version uint64
	// free is as in restoreWithin.
	free func(reserve uint64) uint64
	// unreadable is not asked for again, so that a bad sector keeps back nothing but itself.
	unreadable rangeSet
	unburied   bool // as in the reply
	// It may be put off if another source has yet to be tried.
	mayBePutOff, isPutOff bool
}

// slowFetch is how long a source's disk must take over one fetch to be put off. The wait for its rate does not count.
const slowFetch = time.Second

// noteDead buries nothing. A source that was left out of a restore has discarded bytes that files own again, or holds another arena of the same number.
func (s *server) noteDead(from *source, dead []Range) {
	s.volume.inspect(from.arena, func(h *holding) {
		from.unburied = from.unburied || slices.ContainsFunc(dead, func(r Range) bool { return len(h.dead.gaps(r)) > 0 })
	})
}

// missing returns the parts of the ranges that are neither held nor dead here.
func (s *server) missing(arena paddock.ArenaID, ranges []Range) (parts []Range) {
	s.volume.inspect(arena, func(h *holding) {
		for _, r := range ranges {
			parts = append(parts, h.missing(r)...)
		}
	})
	return parts
}

// endMissedTenure stops the other copies from growing under a token that is not open
// here. A write that reached them after the merge could otherwise still be confirmed
// on every copy that its writer knows of, and be published without being here.
func (s *server) endMissedTenure(ctx context.Context, request *MergeRequest) error {
	if open, _ := s.gate.tenure(request.Arena); open >= request.Token {
		return nil
	}
	missed := &CloseRequest{Arena: request.Arena, Token: request.Token}
	_, err := s.close(ctx, missed)
	for _, addr := range request.Sources {
		if err == nil {
			_, err = Close.Call(ctx, s.peers.To(addr), missed)
		}
	}
	return err
}

// mergeFrom returns 0 once the source can give nothing that is missing here.
func (s *server) mergeFrom(ctx context.Context, from *source) (wantedBytes uint64, err error) {
	theirs, err := FullSurvey.Call(ctx, from.peer, &SurveyRequest{Arena: from.arena})
	if err != nil {
		return 0, err
	}
	if err := errors.Join(checkRanges(theirs.Held), checkRanges(theirs.Dead)); err != nil {
		return 0, err
	}
	s.noteDead(from, theirs.Dead)

	_, tenureStart := s.gate.tenure(from.arena) // from there on, the writer itself brings the bytes
	var offered []Range
	for _, r := range rangeSet(theirs.Held).within(Range{0, tenureStart}) {
		offered = append(offered, from.unreadable.gaps(r)...)
	}
	for missing := s.missing(from.arena, offered); len(missing) > 0 && !from.isPutOff; {
		var portion []Range
		portion, missing = splitAfter(missing, MaxReadBytes)
		if err := s.copyFrom(ctx, from, portion); err != nil {
			return 0, err
		}
		wantedBytes += TotalLength(portion)
	}
	return wantedBytes, nil
}

// pull fetches bytes from a peer, within the rates of both servers.
func (s *server) pull(ctx context.Context, peer *wire.Client, wanted ArenaRanges) (*FetchReply, error) {
	if err := s.receiving.WaitN(ctx, int(TotalLength(wanted.Ranges))); err != nil {
		return nil, err
	}
	fetched, err := Fetch.Call(ctx, peer, &FetchRequest{Arena: wanted.Arena, Ranges: wanted.Ranges, Paced: true})
	if err == nil && !fetched.intact() {
		return nil, fmt.Errorf("on the way here: %w", paddock.ErrCorrupt)
	}
	return fetched, err
}

func (s *server) copyFrom(ctx context.Context, from *source, wanted []Range) error {
	fetched, err := s.pull(ctx, from.peer, ArenaRanges{from.arena, wanted})
	if err != nil {
		return err
	}
	from.isPutOff = from.mayBePutOff && fetched.ReadTime > slowFetch
	for _, r := range fetched.Unreadable {
		from.unreadable.add(r)
	}
	if len(fetched.Ranges) == 0 {
		return nil
	}
	s.metrics.mergedBytes.Add(float64(len(fetched.Data)))
	return s.volume.restoreWithin(from.free, from.arena, from.version, fetched.Ranges, fetched.Data)
}

func (f *FetchReply) intact() bool {
	return errors.Join(checkRanges(f.Ranges), checkRanges(f.Unreadable)) == nil &&
		TotalLength(f.Ranges) == uint64(len(f.Data)) && slices.Equal(f.Sums, schema.Sums(f.Data))
}

func (s *server) fetch(ctx context.Context, request *FetchRequest) (*FetchReply, error) {
	total := TotalLength(request.Ranges)
	if checkRanges(request.Ranges) != nil || total > MaxReadBytes {
		return nil, syscall.EINVAL
	}
	if request.Paced && s.sending.WaitN(ctx, int(total)) != nil {
		return nil, fmt.Errorf("too many are copying from %s: %w", s.name, paddock.ErrBusy)
	}
	var held []Range
	s.volume.inspect(request.Arena, func(h *holding) {
		for _, r := range request.Ranges {
			held = append(held, h.held.within(r)...)
		}
	})
	reply, began := &FetchReply{Data: make([]byte, 0, total)}, time.Now()
	for _, r := range held {
		s.fetchInto(reply, request.Arena, r)
	}
	reply.ReadTime, reply.Sums = time.Since(began), schema.Sums(reply.Data)
	return reply, nil
}

// fetchInto tries a range that cannot be read again, a page at a time.
func (s *server) fetchInto(reply *FetchReply, arena paddock.ArenaID, r Range) {
	longer := reply.Data[:len(reply.Data)+int(r.Length())]
	switch err := s.volume.read(arena, r.From, longer[len(reply.Data):]); {
	case err == nil:
		reply.Ranges, reply.Data = append(reply.Ranges, r), longer
	case errors.Is(err, paddock.ErrGone):
	case r.From/pageBytes == (r.To-1)/pageBytes:
		reply.Unreadable = append(reply.Unreadable, r)
	default:
		for page := r.From / pageBytes * pageBytes; page < r.To; page += pageBytes {
			s.fetchInto(reply, arena, r.clip(rangeAt(page, pageBytes)))
		}
	}
}

// splitAfter cuts ranges after limit bytes. It uses their memory for rest.
func splitAfter(ranges []Range, limit uint64) (first, rest []Range) {
	for len(ranges) > 0 && limit > 0 {
		part := rangeAt(ranges[0].From, int(min(limit, ranges[0].Length())))
		first, limit = append(first, part), limit-part.Length()
		if ranges[0].From = part.To; ranges[0].Length() == 0 {
			ranges = ranges[1:]
		}
	}
	return first, ranges
}
