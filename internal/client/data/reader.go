package data

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// readPatience is how long one copy gets before the next is asked. It doubles with each round.
	readPatience = 300 * time.Millisecond
	// A copy gets its patience again, maxExtensions times at most, if its server has sent minProgressBytes meanwhile.
	maxExtensions    = 8
	minProgressBytes = 16 << 10
	placementsCached = 1 << 14
	roundsRemembered = 1 << 10
)

// A Reader reads extents. It trusts no block server and no placement: bytes
// count only if they match the checksums that their writer published.
type Reader struct {
	router     *route.Router
	pool       *wire.Pool
	placements *lru.Cache[paddock.ArenaID, []string]
	// rounds has the pieces that one copy lacked while another was silent, and how far each has got. Their
	// readers look up the extent and come back, and a slow copy must then be given longer than the last time.
	rounds *lru.Cache[position, int]

	mu       sync.Mutex
	suspects suspects
	hedges   readHedges
}

type position struct {
	arena  paddock.ArenaID
	offset uint64
}

// NewReader returns a reader.
func NewReader(router *route.Router, pool *wire.Pool) *Reader {
	placements, _ := lru.New[paddock.ArenaID, []string](placementsCached) // fails only for a size below 1
	rounds, _ := lru.New[position, int](roundsRemembered)
	return &Reader{router: router, pool: pool, placements: placements, rounds: rounds, suspects: suspects{}}
}

// Learn takes hints of where arenas are. It keeps what it already knows, which may be fresher.
func (r *Reader) Learn(hints []api.Placement) {
	for _, hint := range hints {
		r.placements.ContainsOrAdd(hint.Arena, hint.Addrs)
	}
}

// Read fills into with the file's bytes from the offset from, which must all lie in the extent.
//
// ErrGone and ErrCorrupt mean that the extent may be stale: look it up again. If
// the error is ErrUnavailable too, a copy that did not answer may yet have the bytes.
func (r *Reader) Read(ctx context.Context, extent schema.Extent, from uint64, into []byte) error {
	bytes, err := r.Bytes(ctx, extent, from, len(into))
	if err == nil {
		copy(into, bytes.Data)
		bytes.Free()
	}
	return err
}

// Bytes is Read without the copy. What it returns keeps up to schema.SumBytes more on each side in memory, and should be freed.
func (r *Reader) Bytes(ctx context.Context, extent schema.Extent, from uint64, length int) (*block.ReadReply, error) {
	start := uint64(extent.Skip) + from - extent.Start
	part, ok := extent.Piece.Covering(start, start+uint64(length))
	if !ok || from < extent.Start {
		return nil, fmt.Errorf("extent at %d passes its piece: %w", extent.Start, paddock.ErrCorrupt)
	}
	if extent.Piece.Offset >= block.ArenaBytes || part.End() > block.ArenaBytes {
		return nil, fmt.Errorf("extent at %d passes its arena: %w", extent.Start, paddock.ErrCorrupt)
	}
	bytes, err := r.fetch(ctx, part)
	if err != nil {
		return nil, err
	}
	bytes.Data = bytes.Data[extent.Piece.Offset+start-part.Offset:][:length]
	return bytes, nil
}

// fetch tries the copies that it knows of, and then those that the control partition names.
func (r *Reader) fetch(ctx context.Context, part schema.Piece) (*block.ReadReply, error) {
	if addrs, ok := r.placements.Get(part.Arena); ok {
		if bytes, err := r.fetchFromAny(ctx, addrs, part, readPatience); err == nil {
			return bytes, nil
		}
	}
	at := position{part.Arena, part.Offset}
	earlier, _ := r.rounds.Peek(at)
	for round := earlier + 1; ; round++ {
		placement, err := route.Call(ctx, r.router, paddock.Control, api.Locate, &api.LocateRequest{Arena: part.Arena})
		if err != nil {
			return nil, err
		}
		r.placements.Add(part.Arena, placement.Addrs)
		bytes, err := r.fetchFromAny(ctx, placement.Addrs, part, readPatience<<min(round, 5))
		if errors.Is(err, paddock.ErrCorrupt) && len(part.Sums) > 1 && len(placement.Addrs) > 1 {
			bytes, err = r.fetchInParts(ctx, placement.Addrs, part, readPatience<<min(round, 5))
		}
		if errors.Is(err, paddock.ErrUnavailable) {
			r.rounds.Add(at, round)
		} else {
			r.rounds.Remove(at)
		}
		if (errors.Is(err, paddock.ErrGone) || errors.Is(err, paddock.ErrCorrupt)) && placement.Unsettled {
			return nil, errors.Join(err, paddock.ErrUnavailable)
		}
		if isAnswer(err) {
			return bytes, err
		}
		wait.For(ctx, retryPause)
	}
}

func (r *Reader) fetchFromAny(ctx context.Context, addrs []string, part schema.Piece, patience time.Duration) (*block.ReadReply, error) {
	var errs []error
	addrs = r.order(addrs, part)
	for i, addr := range addrs {
		bytes, err := r.fetchHedged(ctx, addrs[i:], part, patience)
		switch {
		case err == nil:
			if errors.Is(errors.Join(errs...), paddock.ErrCorrupt) {
				r.report(ctx, part)
			}
			return bytes, nil
		case !isAnswer(err):
			err = fmt.Errorf("%w: %v", paddock.ErrUnavailable, err)
			r.suspect(ctx, addr)
		}
		errs = append(errs, fmt.Errorf("arena %d on %s: %w", part.Arena, addr, err))
	}
	if len(errs) == 0 {
		return nil, fmt.Errorf("arena %d has no copy to read: %w", part.Arena, paddock.ErrUnavailable)
	}
	err := errors.Join(errs...)
	if errors.Is(err, paddock.ErrCorrupt) && errors.Is(err, paddock.ErrUnavailable) {
		r.report(ctx, part)
	}
	return nil, err
}

// fetchInParts goes a checksum at a time, since copies that are rotten in different places still make a sound one.
func (r *Reader) fetchInParts(ctx context.Context, addrs []string, whole schema.Piece, patience time.Duration) (*block.ReadReply, error) {
	joined := &block.ReadReply{Data: make([]byte, 0, whole.Length)}
	for at, end := uint64(0), uint64(whole.Length); at < end; at += schema.SumBytes {
		part, _ := whole.Covering(at, min(at+schema.SumBytes, end))
		bytes, err := r.fetchFromAny(ctx, addrs, part, patience)
		if err != nil {
			return nil, err
		}
		joined.Data = append(joined.Data, bytes.Data...)
		bytes.Free()
	}
	r.report(ctx, whole) // that has mended only the copy which was asked first
	return joined, nil
}

// report has the bad copy of a piece mended, now or when a sound one is back. If the report is lost, the next reader or the scrubber makes another.
func (r *Reader) report(ctx context.Context, part schema.Piece) {
	ctx, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	route.Call(ctx, r.router, paddock.Control, api.ReportDamage, &api.DamageReport{Piece: part})
}

func (r *Reader) fetchFrom(ctx context.Context, addr string, part schema.Piece, patience time.Duration) (*block.ReadReply, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	server := r.pool.To(addr)
	received := server.Received()
	defer time.AfterFunc(patience, func() {
		r.waitWhileSending(ctx, addr, received, patience)
		cancel()
	}).Stop()
	reply, err := block.Read.Call(ctx, server, &block.ReadRequest{Arena: part.Arena, Offset: part.Offset, Length: part.Length})
	if err != nil {
		return nil, err
	}
	if len(reply.Data) != int(part.Length) || !slices.Equal(schema.Sums(reply.Data), part.Sums) {
		return nil, paddock.ErrCorrupt
	}
	return reply, nil
}

// waitWhileSending lets a late read go on while replies are coming in, since it is probably queued behind them on a slow link.
// To ask again would put the same bytes on that link twice. Later reads try the other copies first, in case those are quicker.
func (r *Reader) waitWhileSending(ctx context.Context, addr string, received int64, patience time.Duration) {
	for range maxExtensions {
		before := received
		if received = r.pool.To(addr).Received(); received-before < minProgressBytes {
			return
		}
		r.suspect(ctx, addr)
		if !wait.For(ctx, patience) {
			return
		}
	}
}

// order spreads reads over the copies, a few megabytes at a time, and puts suspects last.
// A suspect stays one until it answers a probe. Otherwise a dead server would cost a read its patience every few seconds.
func (r *Reader) order(addrs []string, part schema.Piece) []string {
	if len(addrs) < 2 {
		return addrs
	}
	first := (uint64(part.Arena) + part.Offset>>22) % uint64(len(addrs))
	addrs = slices.Concat(addrs[first:], addrs[:first])
	r.mu.Lock()
	defer r.mu.Unlock()
	trusted, suspected := addrs[:0], []string(nil)
	for _, addr := range addrs {
		failed, isSuspect := r.suspects[addr]
		if !isSuspect {
			trusted = append(trusted, addr)
			continue
		}
		if suspected = append(suspected, addr); time.Since(failed) > suspicionLasts {
			r.suspects.add(addr)
			go r.probe(addr, part)
		}
	}
	return append(trusted, suspected...)
}

// probe finds out whether a suspect is back, with a read that nobody waits for.
func (r *Reader) probe(addr string, part schema.Piece) {
	part.Length = min(part.Length, schema.SumBytes)
	part.Sums = part.Sums[:min(len(part.Sums), 1)]
	bytes, err := r.fetchFrom(context.Background(), addr, part, readPatience)
	if err == nil {
		bytes.Free()
	}
	if isAnswer(err) {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.suspects, addr)
	}
}

// isAnswer tells what a server said of a piece from its failing to say anything.
func isAnswer(err error) bool {
	return err == nil || errors.Is(err, paddock.ErrGone) || errors.Is(err, paddock.ErrCorrupt)
}

func (r *Reader) suspect(ctx context.Context, addr string) {
	if ctx.Err() == nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.suspects.add(addr)
	}
}
