package reclaim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/arena"
	"github.com/paddockfs/paddock/internal/net/wire"
)

const (
	sweepPause   = 500 * time.Millisecond
	sweepsAtOnce = 8
	// sweepPatience bounds each step of a sweep, which needs every partition.
	sweepPatience = 30 * time.Second
	// crowdedPieces is one for each page of an arena. Only packing, as by compaction, makes more.
	crowdedPieces = block.ArenaBytes / 4096
)

var (
	// errCopyAway is the outcome of a sweep that some copy has missed. With errOneCopyAway, all the others are done.
	errCopyAway    = fmt.Errorf("a copy is away: %w", paddock.ErrUnavailable)
	errOneCopyAway = fmt.Errorf("%w", errCopyAway)
)

// admitSweep comes before each sweep. Whoever it admits must take from r.sweeping afterwards.
func (r *reclaimer) admitSweep(ctx context.Context) error {
	select {
	case r.sweeping <- struct{}{}:
		return nil
	case <-ctx.Done():
		return paddock.Interrupted(ctx)
	}
}

// sweepNow is a sweep for a caller that may not wait for all of it. A stored request then stands in.
func (r *reclaimer) sweepNow(ctx context.Context, request *SweepRequest) (reply *SweepReply, err error) {
	if err = r.admitSweep(ctx); err == nil {
		reply, err = r.sweep(ctx, request)
		<-r.sweeping
	}
	if err != nil && ctx.Err() != nil {
		ctx, cancel := context.WithTimeout(wire.Lasting(ctx), blockPatience)
		defer cancel()
		err = errors.Join(err, r.requestSweeps(ctx, []paddock.ArenaID{request.Arena}))
	}
	return reply, err
}

// sweep discards whatever lies below the arena's seal and has no Owner, once confirmOrphans agrees.
//
// The order of the two reads is the whole argument. Sealed is read first, and it
// was raised only after every partition had begun to refuse what lies below it. So
// a piece that the reverse maps then fail to name can never be named by them.
//
// A salvage breaks that argument, so no arena that has a record is swept until fsck has followed it. Not even a range
// that every listed copy lacks may be discarded: the bytes may be on an unlisted one, and a discard wins in a merge.
// An arena with no record is dropped only if it was deleted before the history that is lost.
func (r *reclaimer) sweep(ctx context.Context, request *SweepRequest) (*SweepReply, error) {
	reading, cancel := context.WithTimeout(ctx, sweepPatience)
	defer cancel()
	id, reply := request.Arena, &SweepReply{}
	l, err := r.readLayout(reading, id)
	if err == nil && l.Arenas[id] != nil {
		err = r.askOfRollback(reading, l, l.Arenas[id].Listed())
	}
	if err == nil {
		err = r.confirmMoves(reading, id) // before the reverse maps are read, since fsck may give files their originals
	}
	if err != nil {
		return nil, err
	}
	owned, err := gatherPieces(reading, r.store.Router(), r.store.Partitions(), schema.Owners, id, id+1, piecesRequest{ToFree: l.Arenas[id] != nil})
	if errors.Is(err, paddock.ErrCorrupt) && l.Arenas[id] != nil {
		// A discard of nothing still tells the compactor of the arena, and that frees only what it has copied.
		r.discard(ctx, l, []block.ArenaRanges{{Arena: id}}, r.metrics.orphanBytes)
	}
	if err != nil {
		return nil, err
	}
	// Of two pieces that overlap, one may really be among the bytes that look like orphans.
	if owned[id].Unreadable || len(owned[id].Overlaps) > 0 {
		return nil, fmt.Errorf("arena %d: its reverse map needs fsck: %w", id, paddock.ErrCorrupt)
	}
	if l.Arenas[id] != nil {
		reply.FreedBytes, err = r.discardOrphans(ctx, l, id, owned[id].Ranges)
		err = errors.Join(err, r.retireIfCrowded(ctx, l.Arenas[id], owned[id]))
	}
	if err == nil && len(owned[id].Ranges) == 0 {
		ctx, cancel := context.WithTimeout(ctx, sweepPatience)
		defer cancel()
		reply.Dropped, err = r.drop(ctx, l, id)
	}
	return reply, err
}

// retireIfCrowded keeps an arena with very many pieces from being lent again, since the end of each tenure has all their rows read.
// It leaves one that would then be a remnant, which compaction would move to another just as crowded.
func (r *reclaimer) retireIfCrowded(ctx context.Context, record *schema.Arena, owned ArenaPieces) error {
	if owned.Rows <= crowdedPieces || record.Owner != 0 || record.Sealed == block.ArenaBytes || block.TotalLength(owned.Ranges) < remnantBytes {
		return nil
	}
	return r.store.Update(ctx, paddock.Control, func(tx kv.Tx) error {
		if retired := *record; isUnchanged(tx, owned.Arena, record) {
			arena.Retire(tx, owned.Arena, &retired)
			schema.PutArena(tx, owned.Arena, &retired)
		}
		return nil
	})
}

// askOfRollback comes before the reverse maps are read, since an answer may make the filesystem count as salvaged.
// A server that gives none is taken out of the layout, and so stays away for the rest of the sweep.
func (r *reclaimer) askOfRollback(ctx context.Context, l arena.Layout, servers []string) error {
	answers := askEach(slices.Values(servers), func(server string) (*block.Description, error) {
		return ask(ctx, r, l, server, block.Describe, &wire.Empty{})
	})
	for _, server := range servers {
		if said := answers[server]; said == nil {
			delete(l.Addrs, server)
		} else if err := arena.NoteRollback(ctx, r.store, said, r.log); err != nil {
			return err
		}
	}
	return nil
}

func (r *reclaimer) discardOrphans(ctx context.Context, l arena.Layout, id paddock.ArenaID, owned []block.Range) (freed uint64, err error) {
	record := l.Arenas[id]
	held, dead, err := r.survey(ctx, l, id)
	settled := []block.Range{{To: record.Sealed}}
	if record.Owner != 0 {
		// Beyond the seal, one copy may have missed what another was told to discard.
		settled = Joined(append(settled, dead...))
	}
	gaps := Without(settled, owned)
	if err != nil {
		// Nothing is confirmed of what only a silent copy holds.
		gaps = within(gaps, Joined(slices.Concat(held, dead)))
	}
	// That some copy has discarded the bytes is evidence enough, beside the reverse map's.
	if err := r.confirmOrphans(ctx, id, record, Without(within(gaps, held), dead)); err != nil {
		return 0, err
	}
	mostMissing := 0
	for first := true; first || len(gaps) > 0; first = false {
		n := min(len(gaps), piecesPerPage)
		outcome := r.discard(ctx, l, []block.ArenaRanges{{Arena: id, Ranges: gaps[:n]}}, r.metrics.orphanBytes)[id]
		freed, gaps, mostMissing = freed+outcome.freed, gaps[n:], max(mostMissing, len(record.Listed())-outcome.confirmed)
	}
	switch {
	case mostMissing > 1:
		err = errCopyAway
	case mostMissing == 1:
		err = errOneCopyAway
	}
	return freed, err
}

// survey returns what any copy of the arena holds, and what any has discarded. With an error, it is of those that answered.
func (r *reclaimer) survey(ctx context.Context, l arena.Layout, id paddock.ArenaID) (held, dead []block.Range, err error) {
	for _, server := range l.Arenas[id].Listed() {
		reply, failure := ask(ctx, r, l, server, block.FullSurvey, &block.SurveyRequest{Arena: id})
		if failure != nil {
			err = failure
			continue
		}
		held, dead = append(held, reply.Held...), append(dead, reply.Dead...)
	}
	return Joined(held), Joined(dead), err
}

// drop removes an arena that no piece is in, unless somebody may still write in it.
// The record goes first, so that nobody can be lent the arena. The request to
// sweep outlives it, and brings a new leader back here to drop the copies.
func (r *reclaimer) drop(ctx context.Context, l arena.Layout, id paddock.ArenaID) (gone bool, err error) {
	swept, holders := l.Arenas[id], slices.Collect(maps.Keys(l.Addrs))
	if swept != nil {
		holders = swept.Listed()
	}
	err = r.store.Update(ctx, paddock.Control, func(tx kv.Tx) error {
		if swept == nil {
			gone = wasDeleted(tx, id)
		} else if gone = swept.Owner == 0 && isUnchanged(tx, id, swept); gone {
			arena.Delete(tx, id)
			if swept.Version > 1 { // a copy that has moved may be on a server that the record no longer lists
				tx.Add(schema.SweepKey(id), 1)
			}
		}
		return nil
	})
	if err != nil || !gone {
		return false, err
	}
	if swept != nil {
		r.metrics.droppedArenas.Inc()
	}
	for _, server := range holders {
		_, failure := ask(ctx, r, l, server, block.Drop, &block.DropRequest{Arena: id})
		if err = errors.Join(err, failure); paddock.Transient(failure) {
			err = errors.Join(err, errCopyAway)
		}
	}
	return true, err
}

// isUnchanged does not compare the stored bytes, which lack any field that was added since they were written.
func isUnchanged(tx kv.Tx, id paddock.ArenaID, record *schema.Arena) bool {
	now := schema.Get[schema.Arena](tx, schema.ArenaKey(id))
	return now != nil && bytes.Equal(schema.Encode(now), schema.Encode(record))
}

// wasDeleted tells an arena that was deleted from one whose record is merely lost.
func wasDeleted(tx kv.Tx, id paddock.ArenaID) bool {
	if tx.Get(schema.ArenaKey(id)) != nil || !arena.WasMade(tx, id) {
		return false
	}
	tenures := schema.Scan[schema.Tenure](tx, schema.Tenures.In(paddock.Control), math.MaxInt32)
	return !slices.ContainsFunc(tenures, func(t schema.Row[schema.Tenure]) bool { return t.Record.Arena == id })
}
