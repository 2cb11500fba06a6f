package reclaim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
)

const (
	// deadPause lets dead pieces gather, since each batch costs every block server a sync.
	deadPause      = 400 * time.Millisecond
	piecesPerBatch = 512
	// The control partition's leader gathers the batches of all partitions for discardPause, up to batchesPerDiscard.
	discardPause      = 100 * time.Millisecond
	batchesPerDiscard = 32
)

// forwardDead has p's dead pieces discarded, for as long as this server leads it.
func (r *reclaimer) forwardDead(term context.Context, p paddock.Partition) {
	b := r.lookout.follow(term, r.store, p, schema.DeadPieces)
	j := b.begin(term, "discard a dead piece", "a piece of arena %d")
	defer j.End()
	b.drain(term, deadPause, func(keys []kv.Key) {
		spread(term, keys, piecesPerBatch, mostFreeing, deadPause/2, func(batch []kv.Key) {
			j.Do(batch, func() ([]kv.Failure[kv.Key], error) {
				left, err := r.forward(term, p, batch)
				b.add(left...)
				return nil, err
			})
		})
	})
}

// forward returns the keys that must wait for a later round.
func (r *reclaimer) forward(ctx context.Context, p paddock.Partition, keys []kv.Key) (left []kv.Key, err error) {
	dead, err := r.readDead(ctx, p, keys)
	if err == nil && len(dead.signed) > 0 {
		_, err = route.Call(ctx, r.store.Router(), paddock.Control, DiscardDead, &dead.request)
	}
	if err != nil {
		return nil, err
	}
	swept, left, err := r.leaveToSweeps(ctx, dead.unsigned)
	if err != nil || len(dead.signed)+len(swept) == 0 {
		return left, err
	}
	// A piece dies once, so nothing can have replaced these rows, and the transaction need compare nothing.
	return left, r.store.Update(striking(ctx, schema.DeadPieces), p, func(tx kv.Tx) error {
		for _, k := range slices.Concat(dead.signed, swept) {
			tx.Delete(k)
		}
		return nil
	})
}

// deadRows are a batch of Dead rows. The request discards the pieces of those that are signed.
type deadRows struct {
	request          DeadRequest
	signed, unsigned []kv.Key
}

// readDead leaves for the checker any row that does not decode, or whose piece is still owned.
func (r *reclaimer) readDead(ctx context.Context, p paddock.Partition, keys []kv.Key) (*deadRows, error) {
	snapshot, err := r.store.SnapshotOf(ctx, p, schema.DeadPieces.In(p), schema.Owners.In(p))
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	dead, view := &deadRows{request: DeadRequest{Partition: p}}, snapshot.Tx(p)
	request := &dead.request
	for _, k := range keys {
		arena, value := schema.Number[paddock.ArenaID](k, 0), view.Get(k)
		piece, ok := RangeOf(k, value)
		if !ok || len(view.Scan(ownersWithin(p, arena, piece), 1)) > 0 {
			continue
		}
		if !isSigned(k, value) {
			dead.unsigned = append(dead.unsigned, k)
			continue
		}
		if n := len(request.Arenas); n == 0 || request.Arenas[n-1].Arena != arena {
			request.Arenas = append(request.Arenas, block.ArenaRanges{Arena: arena})
		}
		last := &request.Arenas[len(request.Arenas)-1]
		last.Ranges, dead.signed = append(last.Ranges, piece), append(dead.signed, k)
	}
	return dead, view.Err()
}

// ownersWithin returns the rows that keep a dead piece. After a split, fsck can give a file any part of one.
func ownersWithin(p paddock.Partition, arena paddock.ArenaID, piece block.Range) kv.Range {
	return kv.Range{From: schema.OwnerKey(p, arena, piece.From), To: schema.OwnerKey(p, arena, piece.To)}
}

// leaveToSweeps asks for sweeps in place of rows whose word cannot be taken, since a sweep gathers
// its own evidence. It passes over what a writer has yet to seal, so those rows are left until then.
func (r *reclaimer) leaveToSweeps(ctx context.Context, keys []kv.Key) (swept, left []kv.Key, err error) {
	if len(keys) == 0 {
		return nil, nil, nil
	}
	var arenas []paddock.ArenaID
	err = r.store.View(ctx, paddock.Control, func(tx kv.Tx) error {
		swept, left, arenas = nil, nil, nil
		for _, k := range keys {
			id := schema.Number[paddock.ArenaID](k, 0)
			switch record := schema.Decoded[schema.Arena](tx.Get(schema.ArenaKey(id))); {
			case record == nil:
				swept = append(swept, k)
			case record.Owner != 0 && schema.Number[uint64](k, 1) >= record.Sealed:
				left = append(left, k)
			default:
				swept, arenas = append(swept, k), append(arenas, id)
			}
		}
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	return swept, left, r.requestSweeps(ctx, slices.Compact(arenas))
}

// discardDead discards pieces on the copies that are up. A copy that is down
// leaves one request to sweep each of its arenas, and not a row for every piece.
func (r *reclaimer) discardDead(ctx context.Context, request *DeadRequest) (*wire.Empty, error) {
	if !r.store.Leads(paddock.Control) {
		return nil, paddock.ErrNotLeader
	}
	return nil, r.discards.Join(ctx, request)
}

// discardTogether reads each arena's record, and calls each block server, once for all the partitions that have asked.
func (r *reclaimer) discardTogether(ctx context.Context, requests []*DeadRequest) error {
	var ids []paddock.ArenaID
	for _, request := range requests {
		for _, in := range request.Arenas {
			ids = append(ids, in.Arena)
		}
	}
	slices.Sort(ids)
	ids = slices.Compact(ids)
	before, err := r.readLayout(ctx, ids...)
	if err != nil {
		return err
	}
	unwanted, err := r.withoutOriginals(ctx, ids, requests)
	if err != nil {
		return err
	}
	outcomes := r.discard(ctx, before, unwanted, r.metrics.deadBytes)
	after, err := r.readLayout(ctx, ids...)
	if err != nil {
		return err
	}
	var unfinished, missed []paddock.ArenaID
	for _, id := range ids {
		was, is, outcome := before.Arenas[id], after.Arenas[id], outcomes[id]
		switch {
		case was == nil || is == nil:
		case !slices.Equal(was.Listed(), is.Listed()) || outcome.confirmed < len(was.Listed())-1:
			unfinished = append(unfinished, id)
		case outcome.confirmed < len(was.Listed()):
			missed = append(missed, id)
		case outcome.left.LiveBytes == 0 && is.Owner == 0:
			unfinished = append(unfinished, id)
		}
	}
	if err := errors.Join(r.requestSweeps(ctx, unfinished), r.requestSweepsForAbsent(ctx, missed)); err != nil {
		return fmt.Errorf("request sweeps: %w", err)
	}
	return nil
}
