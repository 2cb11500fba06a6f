package reclaim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/route"
)

const (
	// splitPause lets an overwrite that is under way finish with a piece, which then needs no reading.
	splitPause     = time.Second
	piecesPerSplit = 16
)

// A split is a row of schema.Thinned, with the piece that was there and the parts that a block server has made of it, if any.
type split struct {
	row   kv.Key
	piece schema.Piece
	parts []schema.Piece
}

func thinnedUnder(tx kv.Tx, row kv.Key) *namespace.Thinned {
	return namespace.ThinnedAt(tx, row.Partition(), schema.Number[paddock.ArenaID](row, 0), schema.Number[uint64](row, 1))
}

// splitThinned gives back the overwritten parts of p's pieces, for as long as this server leads it. It writes no data, so it works on full disks.
func (r *reclaimer) splitThinned(term context.Context, p paddock.Partition) {
	b := r.lookout.follow(term, r.store, p, schema.Thinned)
	b.drain(term, splitPause, func(rows []kv.Key) {
		spread(term, rows, piecesPerSplit, transactionsAtOnce, 0, func(batch []kv.Key) {
			var splits []split
			for _, row := range batch {
				if s, err := r.prepareSplit(term, row); err != nil {
					r.retrySplit(term, b, err, row)
				} else if s != nil {
					splits = append(splits, *s)
				}
			}
			if err := inHalves(splits, func(some []split) error { return r.commitSplits(term, p, some) }); err != nil {
				r.retrySplit(term, b, err, batch...)
			}
		})
	})
}

// retrySplit leaves a piece that no copy has sound for the next scan of the table, since only a mend can help it.
func (r *reclaimer) retrySplit(ctx context.Context, b *backlog, err error, rows ...kv.Key) {
	if paddock.Transient(err) {
		b.add(rows...)
	} else if errors.Is(err, paddock.ErrGone) {
		return // it has died or moved meanwhile
	}
	r.trouble(ctx, "split a partly overwritten piece", err)
}

// prepareSplit returns nil if the row is gone.
func (r *reclaimer) prepareSplit(ctx context.Context, row kv.Key) (*split, error) {
	snapshot, err := r.store.Snapshot(ctx, row.Partition())
	if err != nil {
		return nil, err
	}
	view := snapshot.Tx(row.Partition())
	isListed, thinned := view.Get(row) != nil, thinnedUnder(view, row)
	err = view.Err()
	switch snapshot.Close(); {
	case !isListed:
		return nil, err
	case thinned == nil: // a damaged inode is left for the checker
		return &split{row: row}, nil
	}
	parts, err := r.resum(ctx, &block.ResumRequest{Piece: thinned.Piece, Parts: PartsOf(thinned.Extents)})
	return &split{row, thinned.Piece, parts}, err
}

// PartsOf returns the runs of a piece that its extents use.
func PartsOf(extents []schema.Extent) (parts []block.Range) {
	for _, e := range extents {
		from := e.Piece.Offset + uint64(e.Skip)
		parts = append(parts, block.Range{From: from, To: from + uint64(e.Length)})
	}
	return Joined(parts)
}

// resum asks one copy after another.
func (r *reclaimer) resum(ctx context.Context, request *block.ResumRequest) (_ []schema.Piece, failure error) {
	placement, err := route.Call(ctx, r.store.Router(), paddock.Control, api.Locate, &api.LocateRequest{Arena: request.Piece.Arena})
	if err != nil {
		return nil, err
	}
	for i := range placement.Addrs {
		addr := placement.Addrs[(i+int(request.Piece.Arena%64))%len(placement.Addrs)]
		reply, err := askAt(ctx, r, addr, block.Resum, request)
		if err == nil {
			return reply.Pieces, nil
		}
		if failure == nil || paddock.Transient(err) {
			failure = fmt.Errorf("arena %d on %s: %w", request.Piece.Arena, addr, err)
		}
	}
	return nil, cmp.Or(failure, error(paddock.ErrGone))
}

// commitSplits leaves the row of a piece that has changed since it was read. Whatever changed it has had the row heard of again.
func (r *reclaimer) commitSplits(ctx context.Context, p paddock.Partition, splits []split) error {
	return r.store.Update(ctx, p, func(tx kv.Tx) error {
		for _, s := range splits {
			thinned := thinnedUnder(tx, s.row)
			if thinned != nil && !thinned.Piece.Equal(&s.piece) {
				continue
			}
			if tx.Delete(s.row); thinned != nil {
				thinned.Split(tx, s.parts)
			}
		}
		return nil
	})
}
