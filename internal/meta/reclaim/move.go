package reclaim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// A move is one transaction. Its bytes fit in any arena that is lent.
	piecesPerMove = 256
	bytesPerMove  = 6 << 20
	loadsAtOnce   = 2
	movePatience  = 30 * time.Second
	// packPatience outlasts the time that a block server gives its source.
	packPatience = 20 * time.Second
	roomPatience = 5 * time.Second
	// Background compaction leaves a partition alone for this many times as long as its last transaction there took.
	moveRest   = 2
	retryPause = 100 * time.Millisecond
)

// sources shares out the reading among the block servers, by address.
type sources struct {
	mu sync.Mutex
	// arenas counts those that are being emptied from each, and turns admit one move.
	arenas map[string]int
	turns  map[string]chan struct{}
}

// prefer puts the least busy of an arena's servers first, and counts the arena against it until done.
func (s *sources) prefer(addrs []string) (done func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	slices.SortStableFunc(addrs, func(a, b string) int { return s.arenas[a] - s.arenas[b] })
	s.arenas[addrs[0]]++
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.arenas[addrs[0]]--
	}
}

func (s *sources) turnAt(addr string) chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.turns[addr] == nil {
		s.turns[addr] = make(chan struct{}, 1)
	}
	return s.turns[addr]
}

// A destination is a tenure of the compactor's, with Start where the next piece goes.
type destination = api.TakeArenaReply

// destinations has the tenures that no move is using. One that is full or has failed is simply left until the round ends.
type destinations struct {
	mu sync.Mutex
	// idle goes by the servers that were to be kept away from.
	idle map[string][]*destination
	// avoid has the servers that have failed in this round.
	avoid []string
}

func (r *round) takeDestination(ctx context.Context, s *source, bytes uint64) (*destination, error) {
	d, kind := &r.destinations, strings.Join(s.strangers, " ")
	d.mu.Lock()
	for idle := d.idle[kind]; len(idle) > 0; idle = d.idle[kind] {
		last := idle[len(idle)-1]
		if d.idle[kind] = idle[:len(idle)-1]; last.Start+bytes <= last.End {
			d.mu.Unlock()
			return last, nil
		}
	}
	request := &api.TakeArenaRequest{Epoch: r.epoch, Avoid: slices.Concat(d.avoid, s.strangers)}
	d.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, movePatience)
	defer cancel()
	to, err := route.Call(ctx, r.store.Router(), paddock.Control, api.TakeArena, request)
	if err == nil {
		to.Start = schema.AlignToPage(to.Start)
	}
	return to, err
}

func (d *destinations) giveBack(s *source, to *destination) {
	d.mu.Lock()
	defer d.mu.Unlock()
	kind := strings.Join(s.strangers, " ")
	d.idle[kind] = append(d.idle[kind], to)
}

func (d *destinations) blame(addr string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !slices.Contains(d.avoid, addr) {
		d.avoid = append(d.avoid, addr)
	}
}

// move takes each piece from the first copy that has it sound. One that is sound nowhere stays, and is the scrubber's business.
func (r *round) move(ctx context.Context, s *source, p paddock.Partition, pieces []block.Range) error {
	for i := 0; i < len(s.addrs) && len(pieces) > 0; i++ {
		moves, err := r.copyPatiently(ctx, s, s.addrs[i], pieces)
		if err != nil {
			return err
		}
		if len(moves) == 0 {
			continue
		}
		done, err := r.commit(ctx, p, s.id, moves)
		if err != nil {
			return err
		}
		movedBytes := block.TotalLength(pieces)
		pieces = slices.DeleteFunc(pieces, func(piece block.Range) bool { return done[piece.From] })
		movedBytes -= block.TotalLength(pieces)
		r.movedBytes.Add(movedBytes)
		r.metrics.compactedBytes.Add(float64(movedBytes))
		s.hasBegun = s.hasBegun || movedBytes > 0
	}
	return nil
}

// commit returns the offsets of the pieces that need no other try.
func (r *round) commit(ctx context.Context, p paddock.Partition, from paddock.ArenaID, moves []move) (done map[uint64]bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, movePatience)
	defer cancel()
	if err := r.recordCompaction(ctx, from, moves[0].To.Piece.Arena); err != nil {
		return nil, err
	}
	done = map[uint64]bool{}
	return done, inHalves(moves, func(some []move) error { return r.repoint(ctx, p, from, some, done) })
}

// copyPatiently tries other destinations until one takes the pieces. If none does, it would be the same for every arena.
func (r *round) copyPatiently(ctx context.Context, s *source, addr string, pieces []block.Range) ([]move, error) {
	// A source keeps to its rate. If more waited there, they would time out, and their tries would use up that rate.
	turn := r.sources.turnAt(addr)
	turn <- struct{}{}
	defer func() { <-turn }()
	loads, bytes := loadsOf(pieces)
	giveUpAt := time.Now().Add(movePatience)
	for pause := retryPause; ; pause = min(2*pause, time.Second) {
		to, err := r.takeDestination(ctx, s, bytes)
		if err == nil && s.borrows && !r.awaitRoom(ctx, s, to, bytes) {
			r.destinations.giveBack(s, to)
			return nil, errNoRoomToMove
		}
		if err == nil {
			var moves []move
			if moves, err = r.copyTo(ctx, to, addr, s.id, loads); err == nil {
				r.destinations.giveBack(s, to)
				return moves, nil
			}
		}
		if errors.Is(err, paddock.ErrFenced) || r.isStuck.Load() || time.Now().After(giveUpAt) || !wait.For(ctx, pause) {
			r.isStuck.Store(true)
			return nil, err
		}
	}
}

// awaitRoom reports whether every copy of the destination can take the bytes. If only some did, their orphans would hold kept room.
func (r *round) awaitRoom(ctx context.Context, s *source, to *destination, bytes uint64) bool {
	lacksRoom := func(addr string) bool {
		asking, cancel := context.WithTimeout(ctx, roomPatience)
		defer cancel()
		said, err := block.Describe.Call(asking, r.pool.To(addr), &wire.Empty{})
		if err != nil {
			return false // the move will find that out, and go elsewhere
		}
		if slices.Contains(s.strangers, addr) && said.Kept.WantedBytes > 0 {
			return !said.Fits(block.ForWrites, bytes)
		}
		return !said.Fits(block.ForCompaction, bytes)
	}
	for giveUpAt := time.Now().Add(roomPatience); slices.ContainsFunc(to.Addrs, lacksRoom); {
		if time.Now().After(giveUpAt) || !wait.For(ctx, deadPause) {
			return false
		}
	}
	return true
}

// A load is the pieces of one block.Pack, and where they begin among those of their move.
type load struct {
	pieces []block.Range
	at     uint64
}

// loadsOf also returns the room that the loads take together.
func loadsOf(pieces []block.Range) (loads []load, end uint64) {
	for _, piece := range pieces {
		if len(loads) == 0 || end+block.PackedBytes(piece) > loads[len(loads)-1].at+schema.MaxPieceBytes {
			end = schema.AlignToPage(end)
			loads = append(loads, load{at: end})
		}
		last := &loads[len(loads)-1]
		last.pieces, end = append(last.pieces, piece), end+block.PackedBytes(piece)
	}
	return loads, schema.AlignToPage(end)
}

// copyTo has every copy of the destination fetch the loads. It returns the pieces that they all got alike.
func (r *round) copyTo(ctx context.Context, to *destination, source string, from paddock.ArenaID, loads []load) (moves []move, _ error) {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(loadsAtOnce * len(to.Addrs))
	replies := make([][]*block.Pieces, len(loads))
	for i, l := range loads {
		request := &block.PackRequest{Arena: to.Arena, Token: to.Token, Offset: to.Start + l.at, Source: source, Originals: block.ArenaRanges{Arena: from, Ranges: l.pieces}}
		replies[i] = make([]*block.Pieces, len(to.Addrs))
		for j, addr := range to.Addrs {
			calls.Go(func() (err error) {
				if replies[i][j], err = r.pack(ctx, addr, request); err == nil && len(replies[i][j].Pieces) != len(l.pieces) {
					err = paddock.ErrCorrupt
				}
				if err != nil && ctx.Err() == nil && !errors.Is(err, paddock.ErrBadToken) { // that one is well, and has restarted
					r.destinations.blame(addr)
				}
				return err
			})
		}
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	for _, ofLoad := range replies {
		gotAny := func(reply *block.Pieces) bool {
			return slices.ContainsFunc(reply.Pieces, func(copied schema.Piece) bool { return copied.Length > 0 })
		}
		for j, reply := range ofLoad {
			if !gotAny(reply) && slices.ContainsFunc(ofLoad, gotAny) {
				r.destinations.blame(to.Addrs[j])
				return nil, fmt.Errorf("%s cannot fetch from %s: %w", to.Addrs[j], source, paddock.ErrUnavailable)
			}
		}
	}
	for i, l := range loads {
		for n, copied := range replies[i][0].Pieces {
			if copied.Length > 0 && !slices.ContainsFunc(replies[i], func(other *block.Pieces) bool { return !other.Pieces[n].Equal(&copied) }) {
				moves = append(moves, move{From: l.pieces[n].From, To: api.Write{Token: to.Token, Piece: copied}})
			}
		}
	}
	last := loads[len(loads)-1]
	_, bytes := loadsOf(last.pieces)
	to.Start += last.at + bytes
	return moves, nil
}

// pack waits a little for room, since that of what has just moved is on its way back. To
// go elsewhere at once would leave what the other calls have written as orphans, in that room.
func (r *round) pack(ctx context.Context, addr string, request *block.PackRequest) (*block.Pieces, error) {
	ctx, cancel := context.WithTimeout(ctx, packPatience)
	defer cancel()
	for giveUpAt := time.Now().Add(roomPatience); ; {
		reply, err := block.Pack.Call(ctx, r.pool.To(addr), request)
		if !errors.Is(err, syscall.ENOSPC) || time.Now().After(giveUpAt) || !wait.For(ctx, deadPause) {
			return reply, err
		}
	}
}

// repoint commits the moves in one transaction, and notes in done those that need no other try.
func (r *round) repoint(ctx context.Context, p paddock.Partition, from paddock.ArenaID, moves []move, done map[uint64]bool) error {
	if !r.eager {
		r.relocating[p] <- struct{}{}
		defer func(began time.Time) { time.AfterFunc(moveRest*time.Since(began), func() { <-r.relocating[p] }) }(time.Now())
	}
	reply, err := route.Call(ctx, r.store.Router(), p, relocate, &relocateRequest{Partition: p, Epoch: r.epoch, Arena: from, Moves: moves})
	if err != nil {
		return err
	}
	for _, m := range moves {
		done[m.From] = !slices.Contains(reply.Unlike, m.From)
	}
	return nil
}

// inHalves splits work that is too much for one transaction, or of which a damaged row makes some invalid. What fails even by itself is left undone.
func inHalves[T any](work []T, commit func([]T) error) error {
	if len(work) == 0 {
		return nil
	}
	switch err := commit(work); {
	case !errors.Is(err, syscall.E2BIG) && !errors.Is(err, paddock.ErrCorrupt):
		return err
	case len(work) < 2:
		return nil
	}
	if err := inHalves(work[:len(work)/2], commit); err != nil {
		return err
	}
	return inHalves(work[len(work)/2:], commit)
}

// relocate skips the pieces that have died or moved since they were listed, and so is safe to repeat.
func (r *reclaimer) relocate(ctx context.Context, request *relocateRequest) (*relocateReply, error) {
	p, reply := request.Partition, &relocateReply{}
	if !r.store.Leads(p) {
		return nil, paddock.ErrNotLeader
	}
	return reply, r.store.Update(ctx, p, func(tx kv.Tx) error {
		reply.Unlike = nil
		for _, m := range request.Moves {
			switch err := namespace.Relocate(tx, p, request.Arena, m.From, request.Epoch, &m.To); {
			case errors.Is(err, namespace.ErrUnlike), errors.Is(err, namespace.ErrThinned):
				reply.Unlike = append(reply.Unlike, m.From)
			case errors.Is(err, syscall.EINVAL):
				return fmt.Errorf("arena %d at %d: %v: %w", request.Arena, m.From, err, paddock.ErrCorrupt)
			case err != nil && !errors.Is(err, syscall.ENOENT):
				return err
			}
		}
		return nil
	})
}
