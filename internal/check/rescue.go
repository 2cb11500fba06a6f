package check

import (
	"context"
	"errors"
	"slices"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/schema"
	"github.com/paddockfs/paddock/internal/store"
	"github.com/paddockfs/paddock/internal/wire"
)

// A Rescuer sees that nothing sound is lost with a copy that is about to be given up. Only extents
// have the checksums that tell a sound piece from a rotten one, so the healer cannot do this alone.
type Rescuer struct{ examiner }

// NewRescuer returns a rescuer.
func NewRescuer(s *store.Store, pool *wire.Pool) *Rescuer {
	return &Rescuer{examiner{store: s, pool: pool}}
}

// Rescue has the block servers at addrs check every piece of the arena, and take those that are bad from the one at from.
func (r *Rescuer) Rescue(ctx context.Context, id paddock.ArenaID, addrs []string, from string) error {
	batches, err := r.ownersIn(ctx, id)
	if err != nil {
		return err
	}
	return each(ctx, batches, func(ctx context.Context, owners []store.Key) error {
		return r.rescuePieces(ctx, owners, addrs, from)
	})
}

const piecesPerRescue = 16

// ownersIn returns the keys of the arena's pieces, in batches that each lie in one partition.
func (r *Rescuer) ownersIn(ctx context.Context, id paddock.ArenaID) (batches [][]store.Key, err error) {
	for p := range paddock.Partition(r.store.Partitions()) {
		var owners []store.Key
		if err := r.scanPages(ctx, schema.OwnersIn(p, id), func(k store.Key, _ []byte) { owners = append(owners, k) }); err != nil {
			return nil, err
		}
		batches = slices.AppendSeq(batches, slices.Chunk(owners, piecesPerRescue))
	}
	return batches, nil
}

func (r *Rescuer) rescuePieces(ctx context.Context, owners []store.Key, addrs []string, from string) error {
	ctx, cancel := context.WithTimeout(ctx, blockPatience)
	defer cancel()
	pieces, err := r.piecesUnder(ctx, owners)
	if err != nil {
		return err
	}
	for _, addr := range addrs {
		verdict, err := block.Verify.Call(ctx, r.pool.To(addr), &block.VerifyRequest{Pieces: pieces})
		if err != nil {
			return err
		}
		for _, i := range verdict.Corrupt {
			// A piece that has died meanwhile, or is no better there, needs nothing.
			_, err := block.Mend.Call(ctx, r.pool.To(addr), &block.MendRequest{Piece: pieces[i], Sources: []string{from}})
			if err != nil && !errors.Is(err, paddock.ErrGone) && !errors.Is(err, paddock.ErrCorrupt) {
				return err
			}
		}
	}
	return nil
}

func (r *Rescuer) piecesUnder(ctx context.Context, owners []store.Key) (pieces []schema.Piece, err error) {
	err = r.store.View(ctx, owners[0].Partition(), func(tx store.Tx) error {
		pieces = nil
		for _, k := range owners {
			if h, ok := r.inquire(tx).holdingUnder(k); ok {
				pieces = append(pieces, *h.piece)
			}
		}
		return nil
	})
	return pieces, err
}
