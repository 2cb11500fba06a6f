package reclaim

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/arena"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

// Block servers that come back on a backup which is older than the metadata lack the copies that compaction made in
// between. They have the originals, which look like any orphans, and which fsck can give back to their files.
//
// So the compactor records which arena it moves pieces into, before any file refers to them. Nothing
// in the arena that they left is freed while a piece that was moved there, or on from there, is on no server.

const (
	// compactionMemory is how much older than the metadata such a backup may be.
	compactionMemory = 30 * 24 * time.Hour
	forgetPause      = 6 * time.Hour
	rowsPerForget    = 512
)

func (r *round) recordCompaction(ctx context.Context, from, to paddock.ArenaID) error {
	k := schema.CompactionKey(from, to)
	if _, done := r.recorded.Load(k); done {
		return nil
	}
	err := r.store.Update(ctx, paddock.Control, func(tx kv.Tx) error {
		tx.Max(k, time.Now().UnixNano())
		return nil
	})
	if err == nil {
		r.recorded.Store(k, nil)
	}
	return err
}

func (r *reclaimer) forgetOldCompactions(term context.Context) {
	isOld := func(value []byte) bool { return time.Since(time.Unix(0, kv.Counter(value))) > compactionMemory }
	for wait.For(term, forgetPause) {
		var old []kv.Key
		err := kv.ViewAll(term, r.store, schema.Compactions(), func(k kv.Key, value []byte) {
			if isOld(value) {
				old = append(old, k)
			}
		})
		for ; err == nil && len(old) > 0; old = old[min(len(old), rowsPerForget):] {
			err = r.store.Update(term, paddock.Control, func(tx kv.Tx) error {
				for _, k := range old[:min(len(old), rowsPerForget)] {
					if isOld(tx.Get(k)) {
						tx.Delete(k)
					}
				}
				return nil
			})
		}
		if err != nil {
			r.trouble(term, "forget old compactions", err)
		}
	}
}

// withoutOriginals leaves out the arenas whose dead pieces may be all that is left of a file. Those are then left to sweeps.
func (r *reclaimer) withoutOriginals(ctx context.Context, ids []paddock.ArenaID, requests []*DeadRequest) ([]block.ArenaRanges, error) {
	destinations, err := r.readDestinations(ctx, ids...)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, blockPatience)
	defer cancel()
	var mu sync.Mutex
	var checks sync.WaitGroup
	ranges, kept := map[paddock.ArenaID][]block.Range{}, map[paddock.ArenaID]bool{}
	for _, dead := range requests {
		checks.Go(func() {
			for _, in := range dead.Arenas {
				// In this order, since a copy also stops being missed when fsck gives its file the original.
				reached, wasCompacted := destinations[in.Arena]
				mustKeep := wasCompacted && (r.confirmAllWhole(ctx, reached) != nil || !r.areStillDead(ctx, dead.Partition, in))
				mu.Lock()
				ranges[in.Arena], kept[in.Arena] = append(ranges[in.Arena], in.Ranges...), kept[in.Arena] || mustKeep
				mu.Unlock()
			}
		})
	}
	checks.Wait()
	var unwanted []block.ArenaRanges
	for _, id := range ids {
		if !kept[id] {
			unwanted = append(unwanted, block.ArenaRanges{Arena: id, Ranges: Joined(ranges[id])})
		}
	}
	return unwanted, nil
}

func (r *reclaimer) areStillDead(ctx context.Context, p paddock.Partition, in block.ArenaRanges) bool {
	if len(in.Ranges) == 0 {
		return true
	}
	span := in.Ranges[0]
	for _, piece := range in.Ranges {
		span.From, span.To = min(span.From, piece.From), max(span.To, piece.To)
	}
	anyIsOwned := false
	err := kv.ViewAll(ctx, r.store, ownersWithin(p, in.Arena, span), func(k kv.Key, _ []byte) {
		offset := schema.Number[uint64](k, 1)
		anyIsOwned = anyIsOwned || slices.ContainsFunc(in.Ranges, func(piece block.Range) bool { return piece.From <= offset && offset < piece.To })
	})
	return err == nil && !anyIsOwned
}

// confirmMoves fails unless some server has each piece that may have been moved out of the arena.
func (r *reclaimer) confirmMoves(ctx context.Context, id paddock.ArenaID) error {
	destinations, err := r.readDestinations(ctx, id)
	if err != nil {
		return err
	}
	if err := r.confirmAllWhole(ctx, destinations[id]); err != nil {
		return fmt.Errorf("arena %d is kept for what compaction moved from it: %w", id, err)
	}
	return nil
}

// readDestinations returns, for each of the arenas that has been compacted, the layout of those that its pieces may have reached.
func (r *reclaimer) readDestinations(ctx context.Context, ids ...paddock.ArenaID) (map[paddock.ArenaID]arena.Layout, error) {
	snapshot, err := r.store.SnapshotOf(ctx, paddock.Control, append(arena.LayoutKeys(), schema.Compactions())...)
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	view, layouts := snapshot.Tx(paddock.Control), map[paddock.ArenaID]arena.Layout{}
	for _, id := range ids {
		if reached := reachedFrom(view, id); len(reached) > 0 {
			layouts[id] = arena.ReadLayout(view, reached...)
		}
	}
	return layouts, view.Err()
}

// reachedFrom follows any number of moves.
func reachedFrom(view kv.Tx, id paddock.ArenaID) []paddock.ArenaID {
	reached := map[paddock.ArenaID]bool{}
	for next := []paddock.ArenaID{id}; len(next) > 0; next = next[1:] {
		kv.ScanAll(view, schema.CompactionsFrom(next[0]), func(k kv.Key, _ []byte) {
			if to := schema.CompactedTo(k); !reached[to] {
				reached[to], next = true, append(next, to)
			}
		})
	}
	return slices.Collect(maps.Keys(reached))
}

func (r *reclaimer) confirmAllWhole(ctx context.Context, l arena.Layout) error {
	for _, id := range slices.Sorted(maps.Keys(l.Arenas)) {
		if err := r.confirmWhole(ctx, l, id); err != nil {
			return err
		}
	}
	return nil
}

// confirmWhole fails if no copy of the arena has heard of a piece that was moved into it.
// A disk goes back only with a restart, so the answer stands for as long as the same runs of its servers do.
func (r *reclaimer) confirmWhole(ctx context.Context, l arena.Layout, id paddock.ArenaID) error {
	boots := map[string]uint64{}
	for server, said := range askEach(slices.Values(l.Arenas[id].Listed()), func(server string) (*block.Description, error) {
		return ask(ctx, r, l, server, block.Describe, &wire.Empty{})
	}) {
		boots[server] = said.Boot
	}
	if then, seen := r.whole.Get(id); seen && len(boots) > 0 && maps.Equal(then, boots) {
		return nil
	}
	moved, err := gatherPieces(ctx, r.store.Router(), r.store.Partitions(), schema.Owners, id, id+1, piecesRequest{MovedOnly: true})
	if err != nil {
		return err
	}
	held, dead, silence := r.survey(ctx, l, id)
	switch missing := Without(Without(moved[id].Ranges, held), dead); {
	case len(missing) == 0:
		r.whole.Add(id, boots)
		return nil
	case silence != nil:
		return silence
	}
	return fmt.Errorf(`no copy of arena %d has all of it; if that lasts, run "paddock fsck --repair": %w`, id, paddock.ErrCorrupt)
}
