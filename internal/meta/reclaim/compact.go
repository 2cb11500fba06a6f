package reclaim

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/client/data"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lease"
	"github.com/paddockfs/paddock/internal/meta/arena"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// An arena is watched for compactPause first, because one that is emptying by itself is cheaper left alone.
	compactPause = 20 * time.Second
	// An arena is not worth compacting for less than minWasteBytes, or for its record unless it has less than remnantBytes.
	minWasteBytes = 1 << 20
	remnantBytes  = block.ArenaBytes / 64
	piecesPerMove = 256
	movePatience  = 30 * time.Second
	maxCandidates = 1 << 16
	// The compactor rests this many times as long as a move took.
	moveRest = 2
	// Less free room than ampleBytes is short however little is used, since dead bytes count as neither.
	ampleBytes = 4 << 30
	// A server is cramped once it has less than one part in crampedShare free, and an
	// arena of its is then worth compacting if it wastes one part in crampedWasteShare.
	crampedShare, crampedWasteShare = 16, 8
	// Where there is no room for a whole arena, it is emptied stretchBytes at a time, so that its first chunks make room for the rest.
	stretchBytes = 4 << 20
)

// WorthCompacting reports whether the arena has no writer, and is mostly dead in a way that discards
// cannot cure: its pieces are scattered over pages that are largely empty, or so
// few remain that they are not worth a record and a file on each server.
func WorthCompacting(record *schema.Arena, held block.Listed) bool {
	wasteful := held.AllocatedBytes >= held.LiveBytes+max(minWasteBytes, held.LiveBytes/2)
	remnant := record.Sealed == block.ArenaBytes && held.LiveBytes < remnantBytes
	return held.LiveBytes > 0 && record.Owner == 0 && (wasteful || remnant)
}

func isCramped(said *block.Description) bool {
	return said.FreeBytes < max(said.UsedBytes/crampedShare, stretchBytes)
}

// worthSqueezing is WorthCompacting for an arena on a cramped server, where writers wait for whatever can be had.
// Those writers may keep taking the arena, so an owner is no bar: only what is sealed moves.
func worthSqueezing(record *schema.Arena, held block.Listed) bool {
	return held.LiveBytes > 0 && record.Sealed > 0 && held.AllocatedBytes >= held.LiveBytes+max(minWasteBytes, held.LiveBytes/crampedWasteShare)
}

// candidates are the arenas that were worth compacting when they last changed, with
// the bytes that they held. They are not stored, since the scrubber finds them again, and sooner searchCrampedServers.
type candidates struct {
	stirred wait.Bell
	// pinned has the arenas that wait for the end of a backup.
	pinned sync.Map

	mu   sync.Mutex
	live map[paddock.ArenaID]uint64
}

func newCandidates() *candidates {
	return &candidates{stirred: wait.NewBell(), live: map[paddock.ArenaID]uint64{}}
}

func (c *candidates) consider(id paddock.ArenaID, record *schema.Arena, held block.Listed, cramped bool) {
	worth := WorthCompacting(record, held) || cramped && worthSqueezing(record, held)
	c.mu.Lock()
	defer c.mu.Unlock()
	if delete(c.live, id); worth && len(c.live) < maxCandidates {
		c.live[id] = held.LiveBytes
		c.stirred.Ring()
	}
}

// ripe waits for candidates, and takes those that then keep most of their bytes for a while.
func (c *candidates) ripe(ctx context.Context) (ripe []paddock.ArenaID) {
	select {
	case <-c.stirred:
	case <-ctx.Done():
	}
	wait.For(ctx, sweepPause) // candidates come in crowds
	c.mu.Lock()
	before := maps.Clone(c.live)
	c.mu.Unlock()
	if !wait.For(ctx, compactPause) {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for id, was := range before {
		if is, still := c.live[id]; still && is >= was-was/8 {
			ripe = append(ripe, id)
			delete(c.live, id)
		}
	}
	slices.Sort(ripe)
	return ripe
}

func (r *reclaimer) compactOnRequest(term context.Context) {
	var searching sync.WaitGroup
	defer searching.Wait()
	searching.Go(func() { r.searchCrampedServers(term) })
	for term.Err() == nil {
		if ripe := r.candidates.ripe(term); len(ripe) > 0 {
			c := &compactor{reclaimer: r}
			if err := c.compact(term, "compaction", ripe); err != nil && !errors.Is(err, paddock.ErrOffline) && !errors.Is(err, paddock.ErrFenced) {
				r.trouble(term, "compact", err)
			}
		}
	}
}

// A compactor moves pieces as a mount writes them: under an epoch, into an arena
// of its own, and then by one transaction. So it is fenced, and its orphans are
// swept, like any other writer's. A reader with the old extent gets the same bytes
// or ErrGone, and a piece that was overwritten meanwhile is simply not moved.
type compactor struct {
	*reclaimer
	// An eager one never rests, and does not wait for a writer to seal what it has published.
	eager bool

	epoch      paddock.Epoch
	writer     *data.Writer
	movedBytes uint64
	// recorded is the key of the last compaction that it has stored.
	recorded kv.Key
}

// compact empties the arenas, under a new epoch that ends any other of the same name.
func (c *compactor) compact(ctx context.Context, name string, arenas []paddock.ArenaID) error {
	held, err := lease.Take(ctx, c.store.Router(), lease.Request{Name: name, Purpose: schema.ForUpkeep})
	if err != nil {
		return err
	}
	defer held.Leave(ctx)
	c.epoch, c.writer = held.Epoch(), data.NewWriter(held, c.store.Router(), c.pool, c.log)
	defer c.writer.Close()
	for _, id := range arenas {
		if err := c.empty(ctx, id); err != nil {
			return fmt.Errorf("arena %d: %w", id, err)
		}
	}
	return nil
}

func (c *compactor) empty(ctx context.Context, id paddock.ArenaID) error {
	l, err := c.readLayout(ctx, id)
	if err != nil || l.Arenas[id] == nil {
		return err
	}
	// To move pieces that overlap would hide from fsck that a file has another's bytes.
	if owned, err := Pieces(ctx, c.store, schema.Owners, id, id+1); err != nil || len(owned[id].Overlaps) > 0 {
		return err
	}
	reach := c.reach(ctx, l, id)
	step := reach
	if c.anyCopy(ctx, l, id, func(said *block.Description) bool { return said.FreeBytes < block.ArenaBytes }) {
		step = stretchBytes
	}
	for from := c.skipPinned(ctx, l, id); err == nil && from < reach; from += step {
		for p := 0; err == nil && p < c.store.Partitions(); p++ {
			err = c.moveShare(ctx, l, id, block.Range{From: from, To: min(from+step, reach)}, paddock.Partition(p))
		}
	}
	return err
}

// anyCopy reports whether one of the arena's servers says that of itself.
func (c *compactor) anyCopy(ctx context.Context, l arena.Layout, id paddock.ArenaID, test func(*block.Description) bool) bool {
	return slices.ContainsFunc(l.Arenas[id].Listed(), func(server string) bool {
		said, err := ask(ctx, c.reclaimer, l, server, block.Describe, &wire.Empty{})
		return err == nil && test(said)
	})
}

// reach returns where the compactor stops in an arena. It must not follow what is written meanwhile, which may be its own output.
func (c *compactor) reach(ctx context.Context, l arena.Layout, id paddock.ArenaID) uint64 {
	record := l.Arenas[id]
	reach := record.Sealed
	if c.eager && record.Owner != 0 && record.Owner != c.epoch {
		for _, server := range record.Listed() {
			if survey, err := ask(ctx, c.reclaimer, l, server, block.FullSurvey, &block.SurveyRequest{Arena: id}); err == nil && len(survey.Held) > 0 {
				reach = max(reach, survey.Held[len(survey.Held)-1].To) // any one copy may lag
			}
		}
	}
	return reach
}

// moveShare moves those of p's pieces that begin in a stretch of the arena.
func (c *compactor) moveShare(ctx context.Context, l arena.Layout, id paddock.ArenaID, stretch block.Range, p paddock.Partition) error {
	rest := kv.Range{From: schema.OwnerKey(p, id, stretch.From), To: schema.OwnerKey(p, id, stretch.To)}
	for {
		c.awaitReplicas(ctx, l, id)
		var rows []kv.Pair
		err := c.store.View(ctx, p, func(tx kv.Tx) error {
			rows = tx.Scan(rest, piecesPerMove)
			return nil
		})
		if err != nil || len(rows) == 0 {
			return err
		}
		pieces, used := oneLoad(rows)
		rest = rest.After(rows[used-1].Key)
		began := time.Now()
		if err := c.moveFromAnyCopy(ctx, l, p, block.ArenaRanges{Arena: id, Ranges: pieces}); err != nil {
			return err
		}
		if !c.eager {
			wait.For(ctx, moveRest*time.Since(began))
		}
	}
}

// awaitReplicas holds up background compaction while a metadata server lacks something that it should hold.
// That server's copy may be all that a salvage has left, and its old files would then need a repair (search.go).
// It does not wait once room is short on a server of the arena, since a server may stay down for long, and writers must not run out.
func (c *compactor) awaitReplicas(ctx context.Context, l arena.Layout, id paddock.ArenaID) {
	isShort := func(said *block.Description) bool { return said.FreeBytes < max(said.UsedBytes, ampleBytes) }
	for !c.eager && !c.store.IsWhole(ctx) && !c.anyCopy(ctx, l, id, isShort) && wait.For(ctx, time.Second) {
	}
}

// oneLoad returns as many of the pieces as fit in one write with their notes, and how many rows that used.
// A piece that is too long for a note goes alone.
func oneLoad(rows []kv.Pair) (pieces []block.Range, used int) {
	var total uint64
	for _, row := range rows {
		if piece, ok := RangeOf(row.Key, row.Value); ok {
			if total += piece.Length() + schema.NoteBytes; total > schema.MaxPieceBytes && len(pieces) > 0 {
				break
			}
			pieces = append(pieces, piece)
		}
		used++
	}
	return pieces, used
}

// moveFromAnyCopy leaves the pieces where they are if no copy has them sound. They are then the scrubber's business.
func (c *compactor) moveFromAnyCopy(ctx context.Context, l arena.Layout, p paddock.Partition, load block.ArenaRanges) error {
	ctx, cancel := context.WithTimeout(ctx, movePatience)
	defer cancel()
	for _, server := range l.Arenas[load.Arena].Listed() {
		fetched, err := ask(ctx, c.reclaimer, l, server, block.Fetch, &load)
		if err != nil || len(fetched.Data) == 0 || len(fetched.Unreadable) > 0 {
			continue
		}
		if err := c.move(ctx, p, load, fetched); errors.Is(err, syscall.EINVAL) {
			continue
		} else if err != nil {
			return err
		}
		// A copy that lags gives only some of the pieces.
		load.Ranges = slices.DeleteFunc(load.Ranges, func(piece block.Range) bool {
			_, moved := positionIn(fetched, piece)
			return moved
		})
		if len(load.Ranges) == 0 {
			break
		}
	}
	return nil
}

// move writes the pieces that are wholly among the fetched bytes end to end, each with its note, and repoints them.
// Relocate compares their checksums with the first writer's, and gives EINVAL if they differ.
func (c *compactor) move(ctx context.Context, p paddock.Partition, load block.ArenaRanges, fetched *block.FetchReply) error {
	var packed []byte
	var moves []move
	var movedBytes uint64
	for _, piece := range load.Ranges {
		if at, ok := positionIn(fetched, piece); ok {
			original, start := schema.Piece{Arena: load.Arena, Offset: piece.From, Length: uint32(piece.Length())}, len(packed)
			packed = append(append(packed, fetched.Data[at:at+piece.Length()]...), original.Note()...)
			copied := schema.Piece{Offset: uint64(start), Length: uint32(len(packed) - start), Sums: schema.Sums(packed[start:])}
			moves, movedBytes = append(moves, move{From: piece.From, To: api.Write{Piece: copied}}), movedBytes+piece.Length()
		}
	}
	if len(moves) == 0 {
		return nil
	}
	written, err := c.write(ctx, packed)
	if err != nil {
		return err
	}
	defer c.writer.Settle(written)
	if err := c.recordCompaction(ctx, load.Arena, written.Piece.Arena); err != nil {
		return err
	}
	for i := range moves {
		to := &moves[i].To
		to.Token, to.Piece.Arena, to.Piece.Offset = written.Token, written.Piece.Arena, written.Piece.Offset+to.Piece.Offset
	}
	if err := inHalves(moves, func(some []move) error { return c.repoint(ctx, p, load.Arena, some) }); err != nil {
		return err
	}
	c.movedBytes += movedBytes
	c.metrics.compactedBytes.Add(float64(movedBytes))
	return nil
}

// write waits for room, since that of what has just moved is on its way back.
func (c *compactor) write(ctx context.Context, bytes []byte) (api.Write, error) {
	for {
		written, err := c.writer.Store(ctx, bytes)
		if !errors.Is(err, syscall.ENOSPC) || !wait.For(ctx, time.Second) {
			return written, err
		}
	}
}

// repoint commits the moves in one transaction.
func (c *compactor) repoint(ctx context.Context, p paddock.Partition, from paddock.ArenaID, moves []move) error {
	_, err := route.Call(ctx, c.store.Router(), p, relocate, &relocateRequest{Partition: p, Epoch: c.epoch, Arena: from, Moves: moves})
	return err
}

// inHalves splits moves that are too much for one transaction. A piece that is in too many extents even by itself stays where it is.
func inHalves(moves []move, commit func([]move) error) error {
	switch err := commit(moves); {
	case !errors.Is(err, syscall.E2BIG):
		return err
	case len(moves) < 2:
		return nil
	}
	if err := inHalves(moves[:len(moves)/2], commit); err != nil {
		return err
	}
	return inHalves(moves[len(moves)/2:], commit)
}

// relocate skips the pieces that have died or moved since they were listed, and so is safe to repeat.
func (r *reclaimer) relocate(ctx context.Context, request *relocateRequest) (*wire.Empty, error) {
	p := request.Partition
	if !r.store.Leads(p) {
		return nil, paddock.ErrNotLeader
	}
	return nil, r.store.Update(ctx, p, func(tx kv.Tx) error {
		for _, m := range request.Moves {
			err := namespace.Relocate(tx, p, request.Arena, m.From, request.Epoch, &m.To)
			if err != nil && !errors.Is(err, syscall.ENOENT) {
				return err
			}
		}
		return nil
	})
}

// positionIn returns where the piece begins in the fetched data.
func positionIn(fetched *block.FetchReply, piece block.Range) (at uint64, ok bool) {
	for _, r := range fetched.Ranges {
		if r.From <= piece.From && piece.To <= r.To {
			return at + piece.From - r.From, at+piece.To-r.From <= uint64(len(fetched.Data))
		}
		at += r.To - r.From
	}
	return 0, false
}
