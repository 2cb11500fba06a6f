package reclaim

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store"
)

// errSalvaged keeps the bytes that a salvaged partition does not know, since they may be its own files', moved.
var errSalvaged = fmt.Errorf(`after a salvage, space that no file has is freed only once "paddock fsck --repair" has run: %w`, paddock.ErrCorrupt)

func refuseIfSalvaged(snapshot *store.Snapshot, p paddock.Partition) error {
	if view := snapshot.Tx(p); schema.Salvaged.Read(view, p) != 0 || view.Err() != nil {
		return cmp.Or(view.Err(), errSalvaged)
	}
	return nil
}

// confirmOrphans fails unless something other than the reverse map says that the ranges belong to no file, since
// one row of that may be missing or short. A signed Dead will do. Failing that, the digests of the extents must.
func (r *reclaimer) confirmOrphans(ctx context.Context, id paddock.ArenaID, record *schema.Arena, ranges []block.Range) error {
	if len(ranges) == 0 {
		return nil
	}
	patient, cancel := context.WithTimeout(ctx, sweepPatience)
	defer cancel()
	if err := r.confirmSeal(patient, id, record); err != nil {
		return err
	}
	dead, err := gatherPieces(patient, r.store.Router(), r.store.Partitions(), schema.DeadPieces, id, id+1, piecesRequest{SignedOnly: true})
	if err != nil {
		return err
	}
	if ranges = Without(ranges, dead[id].Ranges); len(ranges) == 0 {
		return nil
	}
	return r.confirmUnused(patient, id, ranges)
}

// confirmUnused fails if an extent refers to any of the ranges.
func (r *reclaimer) confirmUnused(ctx context.Context, id paddock.ArenaID, ranges []block.Range) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(partitionsAtOnce)
	for p := range paddock.Partition(r.store.Partitions()) {
		group.Go(func() error {
			used, err := askUsed(ctx, r.store.Router(), p, id)
			if err != nil {
				return err
			}
			if both := within(used.Ranges, ranges); len(both) > 0 {
				return fmt.Errorf("arena %d: a file of partition %d has been given back the bytes at %d: %w", id, p, both[0].From, paddock.ErrBusy)
			}
			return nil
		})
	}
	return group.Wait()
}

// askUsed fails with the partition's own excuse, if that has answered and was not ready in time.
func askUsed(ctx context.Context, router *route.Router, p paddock.Partition, id paddock.ArenaID) (used *block.ArenaRanges, err error) {
	var excuse error
	err = router.Do(ctx, p, func(ctx context.Context, leader *wire.Client) (err error) {
		if used, err = listUsed.Call(ctx, leader, &usedRequest{Partition: p, Arena: id}); errors.Is(err, paddock.ErrBusy) {
			excuse = err
		}
		return err
	})
	if excuse != nil && paddock.Transient(err) {
		return nil, excuse
	}
	return used, err
}

// confirmSeal fails if the seal has passed the start of the tenure that is under way, whose writer may yet publish there.
func (r *reclaimer) confirmSeal(ctx context.Context, id paddock.ArenaID, record *schema.Arena) error {
	if record.Owner == 0 {
		return nil
	}
	return r.store.View(ctx, paddock.Control, func(tx kv.Tx) error {
		tenure := schema.Decoded[schema.Tenure](tx.Get(schema.TenureKey(record.Owner, record.Token)))
		if tenure != nil && tenure.Start < record.Sealed {
			return fmt.Errorf("arena %d is sealed beyond where its writer began: %w", id, paddock.ErrCorrupt)
		}
		return nil
	})
}
