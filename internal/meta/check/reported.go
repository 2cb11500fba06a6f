package check

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// errFound ends a search, so that it does not wait for a partition that is down.
var errFound = errors.New("found")

// Published implements arena.Pieces.
func (r *Rescuer) Published(ctx context.Context, part schema.Piece) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, blockPatience)
	defer cancel()
	partitions := make([]paddock.Partition, r.store.Partitions())
	for p := range partitions {
		partitions[p] = paddock.Partition(p)
	}
	var found atomic.Bool
	err := each(ctx, partitions, func(ctx context.Context, p paddock.Partition) error {
		var here bool
		err := r.store.View(ctx, p, func(tx kv.Tx) error {
			here = r.inquire(tx).published(p, &part)
			return nil
		})
		if err == nil && here {
			found.Store(true)
			return errFound
		}
		return err
	})
	if found.Load() {
		return true, nil
	}
	return false, err
}

// published reports whether a file in p has a piece of which part is a run of whole checksummed blocks, with the same checksums.
func (q *inquiry) published(p paddock.Partition, part *schema.Piece) bool {
	for skipped := uint64(0); skipped < schema.MaxPieceBytes && skipped <= part.Offset; skipped += schema.SumBytes {
		if h, ok := q.holdingUnder(schema.OwnerKey(p, part.Arena, part.Offset-skipped)); ok {
			own, ok := h.piece.Covering(skipped, skipped+uint64(part.Length))
			return ok && own.Equal(part)
		}
	}
	return false
}
