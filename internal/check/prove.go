package check

import (
	"context"
	"fmt"
	"slices"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/arena"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/reclaim"
	"github.com/paddockfs/paddock/internal/schema"
	"github.com/paddockfs/paddock/internal/store"
)

// Prove fails unless each piece that files have, or may yet be given, is sound at one of the addresses.
// It reads one batch at a time, because it follows every rebuild and is in no hurry.
func (r *Rescuer) Prove(ctx context.Context, id paddock.ArenaID, record *schema.Arena, addrs []string) error {
	// A proof that fails is tried again every few seconds until an operator acts, so it begins where it failed.
	if k, failed := r.unsound.Get(id); failed {
		if _, err := r.provePieces(ctx, []store.Key{k}, addrs); err != nil {
			return err
		}
		r.unsound.Remove(id)
	}
	// There is no need to wait for a seal if all that the writer wrote is published.
	written, err := r.writtenUnderTenure(ctx, id, record, addrs)
	if err != nil {
		return err
	}
	batches, err := r.ownersIn(ctx, id)
	if err != nil {
		return err
	}
	var published []block.Range
	for _, owners := range batches {
		pieces, err := r.provePieces(ctx, owners, addrs)
		if err != nil {
			return err
		}
		published = appendRanges(published, pieces)
	}
	if len(reclaim.Without(written, reclaim.Joined(published))) > 0 {
		return arena.ErrUnsealed
	}
	return nil
}

// writtenUnderTenure returns ranges that include all that the arena's owner, if it has one, could publish.
// Only a server that has not restarted since the tenure began can say.
func (r *Rescuer) writtenUnderTenure(ctx context.Context, id paddock.ArenaID, record *schema.Arena, addrs []string) ([]block.Range, error) {
	if record.Owner == 0 {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, blockPatience)
	defer cancel()
	for _, addr := range addrs {
		// The tenure ended before the rebuild. To ask in this order shows that the survey came from the same run.
		survey, err := block.Survey.Call(ctx, r.pool.To(addr), &block.SurveyRequest{Arena: id})
		if err != nil {
			return nil, err
		}
		closed, err := block.Close.Call(ctx, r.pool.To(addr), &block.CloseRequest{Arena: id, Token: record.Token})
		if err != nil || closed.Uninterrupted {
			return survey.Held, err
		}
	}
	return nil, arena.ErrUnsealed
}

// provePieces returns the pieces under the keys, if each is sound somewhere, has died meanwhile, or is already given up for lost.
func (r *Rescuer) provePieces(ctx context.Context, owners []store.Key, addrs []string) ([]schema.Piece, error) {
	ctx, cancel := context.WithTimeout(ctx, blockPatience)
	defer cancel()
	pieces, err := r.piecesUnder(ctx, owners)
	if err != nil {
		return nil, err
	}
	unsound, err := r.soundNowhere(ctx, pieces, addrs)
	if err != nil {
		return nil, err
	}
	for _, piece := range unsound {
		k := schema.OwnerKey(owners[0].Partition(), piece.Arena, piece.Offset)
		s, err := r.sight(ctx, k)
		if err != nil {
			return nil, err
		}
		if s != nil && !s.owner.Lost {
			r.unsound.Add(piece.Arena, k)
			return nil, fmt.Errorf("%q: %w", s.path, paddock.ErrCorrupt)
		}
	}
	return pieces, nil
}

func (r *Rescuer) soundNowhere(ctx context.Context, pieces []schema.Piece, addrs []string) ([]schema.Piece, error) {
	for _, addr := range addrs {
		if len(pieces) == 0 {
			break
		}
		verdict, err := block.Verify.Call(ctx, r.pool.To(addr), &block.VerifyRequest{Pieces: pieces})
		if err != nil {
			return nil, err
		}
		var unsound []schema.Piece
		for _, i := range slices.Concat(verdict.Missing, verdict.Corrupt) {
			unsound = append(unsound, pieces[i])
		}
		pieces = unsound
	}
	return pieces, nil
}
