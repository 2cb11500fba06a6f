package check

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/arena"
	"github.com/paddockfs/paddock/internal/meta/reclaim"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store"
)

// A Rescuer proves that an arena's copies are whole, and mends them from each other. Only extents
// have the checksums that tell a sound piece from a rotten one, so the healer cannot do this alone.
type Rescuer struct {
	examiner
	// unsound has the Owner's key of the piece on which each arena's last proof failed.
	unsound *lru.Cache[paddock.ArenaID, kv.Key]
	// calledLost has the files that a proof has said to delete.
	calledLost *lru.Cache[paddock.Inode, struct{}]
}

// NewRescuer returns a rescuer.
func NewRescuer(s *store.Store, pool *wire.Pool) *Rescuer {
	unsound, _ := lru.New[paddock.ArenaID, kv.Key](1 << 16) // fails only for a size below 1
	calledLost, _ := lru.New[paddock.Inode, struct{}](1 << 16)
	return &Rescuer{examiner{store: s, pool: pool}, unsound, calledLost}
}

// compareUnpublished fails if the copies differ where no file has checksums yet, since nobody can say which is right.
func (r *Rescuer) compareUnpublished(ctx context.Context, id paddock.ArenaID, unpublished []block.Range, addrs []string, from string) error {
	ctx, cancel := context.WithTimeout(ctx, blockPatience)
	defer cancel()
	// The pieces that died while the published ones were read are not among those, and need no comparing.
	for i := 0; i < len(addrs) && len(unpublished) > 0; i++ {
		survey, err := block.FullSurvey.Call(ctx, r.pool.To(addrs[i]), &block.SurveyRequest{Arena: id})
		if err != nil {
			return err
		}
		unpublished = reclaim.Without(unpublished, survey.Dead)
	}
	for _, rest := range unpublished {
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
	fetched, err := block.Fetch.Call(ctx, r.pool.To(from), &block.FetchRequest{Arena: id, Ranges: []block.Range{part}})
	if err != nil {
		return err
	}
	if len(fetched.Unreadable) > 0 {
		return arena.ErrUnlike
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
		if len(verdict.Corrupt)+len(verdict.Missing) > 0 {
			return arena.ErrUnlike
		}
	}
	return nil
}

// A batch has piecesPerRescue pieces. Tiny ones cost more in calls than in reading, so
// it takes up to tinyPiecesPerRescue of those for as long as it has less than tinyBatchBytes.
const (
	piecesPerRescue     = 16
	tinyPiecesPerRescue = 256
	tinyBatchBytes      = 64 << 10
)

// longProofPieces are more than an arena has pages, so only packed ones come to so many. Their rows take longer to read than their bytes.
const longProofPieces = block.ArenaBytes/(4<<10) + 1

// ownersIn returns the keys of the arena's pieces, in batches that each lie in one partition.
// A batch is a range, so that it also has the parts of any piece that is split before it is read.
func (r *Rescuer) ownersIn(ctx context.Context, proof arena.Proof) (batches []kv.Range, err error) {
	// A partition may have no leader. One that goes on answering has as long as its rows take.
	scanning, stop := context.WithCancel(ctx)
	defer stop()
	patience := time.AfterFunc(blockPatience, stop)
	defer patience.Stop()
	pieces := 0
	for p := range paddock.Partition(r.store.Partitions()) {
		var own batcher
		err := kv.ViewAll(scanning, r.store, schema.OwnersIn(p, proof.Arena), func(k kv.Key, value []byte) {
			if pieces++; pieces == longProofPieces && proof.AwaitLongTurn != nil {
				if patience.Stop(); proof.AwaitLongTurn() != nil {
					stop()
				}
			}
			patience.Reset(blockPatience)
			own.add(k, value)
		})
		switch {
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case scanning.Err() != nil:
			return nil, fmt.Errorf("partition %d: %w", p, arena.ErrSilentPartition)
		case err != nil:
			return nil, err
		}
		batches = append(batches, own.spans...)
	}
	return batches, nil
}

// A batcher cuts a run of Owners into batches.
type batcher struct {
	batches   [][]kv.Key
	spans     []kv.Range
	lastBytes uint64
}

func (b *batcher) add(k kv.Key, value []byte) {
	last := len(b.batches) - 1
	if last < 0 || len(b.batches[last]) >= tinyPiecesPerRescue || len(b.batches[last]) >= piecesPerRescue && b.lastBytes >= tinyBatchBytes {
		b.batches, b.lastBytes, last = append(b.batches, nil), 0, last+1
		b.spans = append(b.spans, kv.Range{From: k})
	}
	span := &b.spans[last]
	span.To = max(span.To, k+"\x00")
	if piece, ok := reclaim.RangeOf(k, value); ok {
		b.lastBytes, span.To = b.lastBytes+piece.Length(), max(span.To, schema.OwnerKey(k.Partition(), arenaOf(k), piece.To))
	}
	b.batches[last] = append(b.batches[last], k)
}

// A flaw is a part of a piece that no copy could give to one that lacks it.
type flaw struct {
	// owner is the key of the piece's Owner.
	owner kv.Key
	part  schema.Piece
	// held says that the copy has other bytes there, or cannot read them.
	held bool
	// dead says that the copy has discarded the piece, and so will never take it again.
	dead bool
}

// mendAll has each listed copy check the pieces, and take those that are bad or missing from any other copy.
func (r *Rescuer) mendAll(ctx context.Context, proof arena.Proof, holdings []holding) (flaws []flaw, err error) {
	request := &block.VerifyRequest{ByStoredSums: proof.ByStoredSums}
	for _, h := range holdings {
		request.Pieces = append(request.Pieces, *h.piece)
	}
	for _, addr := range proof.Listed {
		verdict, err := block.Verify.Call(ctx, r.pool.To(addr), request)
		if err != nil {
			return nil, err
		}
		sources := slices.DeleteFunc(append(slices.Clone(proof.Listed), proof.Stray), func(source string) bool { return source == addr || source == "" })
		for _, i := range slices.Concat(verdict.Corrupt, verdict.Missing) {
			h := holdings[i]
			parts, err := r.mendPiece(ctx, addr, *h.piece, sources)
			dead := errors.Is(err, paddock.ErrGone)
			if dead {
				parts = []schema.Piece{*h.piece}
			} else if err != nil {
				return nil, err
			}
			for _, part := range parts {
				flaws = append(flaws, flaw{ownerKey(h.owner.Inode, h.piece), part, slices.Contains(verdict.Corrupt, i), dead})
			}
		}
	}
	return flaws, nil
}

// mendPiece returns the parts that no source could give. If none has the whole piece it goes
// a checksum at a time, as a reader would, because copies that are rotten in different places still make a sound one.
func (r *Rescuer) mendPiece(ctx context.Context, addr string, piece schema.Piece, sources []string) (unmended []schema.Piece, _ error) {
	if piece.End() > block.ArenaBytes { // only damaged rows name such a piece, and no copy can have it
		return []schema.Piece{piece}, nil
	}
	_, err := block.Mend.Call(ctx, r.pool.To(addr), &block.MendRequest{Piece: piece, Sources: sources})
	switch {
	case !errors.Is(err, paddock.ErrCorrupt):
		return nil, err
	case len(piece.Sums) <= 1:
		return []schema.Piece{piece}, nil
	}
	for _, part := range partsOf(piece) {
		left, err := r.mendPiece(ctx, addr, part, sources)
		if err != nil {
			return nil, err
		}
		unmended = append(unmended, left...)
	}
	return unmended, nil
}

// hasNothingBetter reports whether the copy at addr has been seen to lack the part, or to have
// other bytes there. A read that fails shows neither: the next one may succeed.
func (r *Rescuer) hasNothingBetter(ctx context.Context, addr string, part schema.Piece) (bool, error) {
	if part.End() > block.ArenaBytes {
		return true, nil
	}
	wanted := []block.Range{{From: part.Offset, To: part.End()}}
	fetched, err := block.Fetch.Call(ctx, r.pool.To(addr), &block.FetchRequest{Arena: part.Arena, Ranges: wanted})
	if err != nil {
		return false, err
	}
	return len(fetched.Unreadable) == 0 && !slices.Equal(schema.Sums(fetched.Data), part.Sums), nil
}

func (r *Rescuer) holdingsUnder(ctx context.Context, owners kv.Range) (holdings []holding, err error) {
	err = r.store.View(ctx, owners.From.Partition(), func(tx kv.Tx) error {
		holdings = nil
		for _, k := range kv.ScanKeys(tx, owners, math.MaxInt32) {
			if h, ok := r.inquire(tx).holdingUnder(k); ok {
				holdings = append(holdings, h)
			}
		}
		return nil
	})
	return holdings, err
}

// noteLost stores whether the piece under k is given up.
func (r *Rescuer) noteLost(ctx context.Context, k kv.Key, isLost bool) error {
	return r.store.Update(ctx, k.Partition(), func(tx kv.Tx) error {
		switch owner := schema.Decoded[schema.Owner](tx.Get(k)); {
		case owner == nil || owner.Lost == isLost:
		case isLost:
			giveUp(tx, k, owner)
		default:
			owner.Lost = false
			schema.Put(tx, k, owner)
		}
		return nil
	})
}
