package check

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/arena"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/reclaim"
	"github.com/paddockfs/paddock/internal/schema"
	"github.com/paddockfs/paddock/internal/store"
	"github.com/paddockfs/paddock/internal/wire"
)

// A Rescuer sees that nothing sound is lost with a copy that is about to be given up. Only extents
// have the checksums that tell a sound piece from a rotten one, so the healer cannot do this alone.
type Rescuer struct {
	examiner
	// unsound has the Owner's key of the piece on which each arena's last proof failed.
	unsound *lru.Cache[paddock.ArenaID, store.Key]
}

// NewRescuer returns a rescuer.
func NewRescuer(s *store.Store, pool *wire.Pool) *Rescuer {
	unsound, _ := lru.New[paddock.ArenaID, store.Key](1 << 16) // fails only for a size below 1
	return &Rescuer{examiner{store: s, pool: pool}, unsound}
}

// Rescue has the block servers at addrs check every piece of the arena, and take those that are bad from the one at from.
// It fails if that one may yet be needed for a piece that is not published.
func (r *Rescuer) Rescue(ctx context.Context, id paddock.ArenaID, record *schema.Arena, addrs []string, from string) error {
	batches, err := r.ownersIn(ctx, id)
	if err != nil {
		return err
	}
	var mu sync.Mutex
	var published []block.Range
	err = each(ctx, batches, func(ctx context.Context, owners []store.Key) error {
		pieces, err := r.rescuePieces(ctx, owners, addrs, from)
		mu.Lock()
		defer mu.Unlock()
		published = appendRanges(published, pieces)
		return err
	})
	if err != nil || record.Owner == 0 || len(addrs) == 0 {
		return err
	}
	return r.compareUnpublished(ctx, id, reclaim.Joined(published), addrs, from)
}

func appendRanges(ranges []block.Range, pieces []schema.Piece) []block.Range {
	for _, piece := range pieces {
		ranges = append(ranges, block.Range{From: piece.Offset, To: piece.End()})
	}
	return ranges
}

// compareUnpublished fails if the copies differ where no file has checksums yet, since nobody can say which is right.
func (r *Rescuer) compareUnpublished(ctx context.Context, id paddock.ArenaID, published []block.Range, addrs []string, from string) error {
	ctx, cancel := context.WithTimeout(ctx, blockPatience)
	defer cancel()
	survey, err := block.Survey.Call(ctx, r.pool.To(addrs[0]), &block.SurveyRequest{Arena: id})
	if err != nil {
		return err
	}
	for _, rest := range reclaim.Without(survey.Held, published) {
		for ; rest.From < rest.To; rest.From += schema.MaxPieceBytes {
			part := block.Range{From: rest.From, To: min(rest.To, rest.From+schema.MaxPieceBytes)}
			if err := r.compare(ctx, id, part, addrs, from); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *Rescuer) compare(ctx context.Context, id paddock.ArenaID, part block.Range, addrs []string, from string) error {
	fetched, err := block.Fetch.Call(ctx, r.pool.To(from), &block.ArenaRanges{Arena: id, Ranges: []block.Range{part}})
	if err != nil {
		return err
	}
	request, data := &block.VerifyRequest{}, bytes.NewBuffer(fetched.Data)
	for _, held := range fetched.Ranges {
		request.Pieces = append(request.Pieces, schema.Piece{Arena: id, Offset: held.From, Length: uint32(held.Length()), Sums: schema.Sums(data.Next(int(held.Length())))})
	}
	for _, addr := range addrs {
		verdict, err := block.Verify.Call(ctx, r.pool.To(addr), request)
		if err != nil {
			return err
		}
		if len(verdict.Corrupt) > 0 {
			return arena.ErrUnsealed
		}
	}
	return nil
}

const piecesPerRescue = 16

// ownersIn returns the keys of the arena's pieces, in batches that each lie in one partition.
func (r *Rescuer) ownersIn(ctx context.Context, id paddock.ArenaID) (batches [][]store.Key, err error) {
	ctx, cancel := context.WithTimeout(ctx, blockPatience) // a partition may have no leader
	defer cancel()
	for p := range paddock.Partition(r.store.Partitions()) {
		var owners []store.Key
		err := store.ViewAll(ctx, r.store, schema.OwnersIn(p, id), func(k store.Key, _ []byte) { owners = append(owners, k) })
		if ctx.Err() != nil {
			return nil, fmt.Errorf("partition %d: %w", p, arena.ErrSilentPartition)
		} else if err != nil {
			return nil, err
		}
		batches = slices.AppendSeq(batches, slices.Chunk(owners, piecesPerRescue))
	}
	return batches, nil
}

// rescuePieces returns the pieces that it checked.
func (r *Rescuer) rescuePieces(ctx context.Context, owners []store.Key, addrs []string, from string) ([]schema.Piece, error) {
	ctx, cancel := context.WithTimeout(ctx, blockPatience)
	defer cancel()
	pieces, err := r.piecesUnder(ctx, owners)
	if err != nil {
		return nil, err
	}
	for _, addr := range addrs {
		verdict, err := block.Verify.Call(ctx, r.pool.To(addr), &block.VerifyRequest{Pieces: pieces})
		if err != nil {
			return nil, err
		}
		for _, i := range verdict.Corrupt {
			// A piece that has died meanwhile, or is no better there, needs nothing.
			_, err := block.Mend.Call(ctx, r.pool.To(addr), &block.MendRequest{Piece: pieces[i], Sources: []string{from}})
			if err != nil && !errors.Is(err, paddock.ErrGone) && !errors.Is(err, paddock.ErrCorrupt) {
				return nil, err
			}
		}
	}
	return pieces, nil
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
