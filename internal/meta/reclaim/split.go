package reclaim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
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

// A split is the piece that was under a row of schema.Thinned, and the parts that a block server has made of it, if any.
type split struct {
	piece schema.Piece
	parts []schema.Piece
}

func thinnedUnder(tx kv.Tx, row kv.Key) *namespace.Thinned {
	return namespace.ThinnedAt(tx, row.Partition(), schema.Number[paddock.ArenaID](row, 0), schema.Number[uint64](row, 1))
}

// splitThinned gives back the overwritten parts of p's pieces, for as long as this server leads it. It writes no data, so it works on full disks.
func (r *reclaimer) splitThinned(term context.Context, p paddock.Partition) {
	b := r.lookout.follow(term, r.store, p, schema.Thinned)
	j := b.begin(term, "split a partly overwritten piece", "a piece of arena %d")
	defer j.End()
	b.drain(term, splitPause, func(rows []kv.Key) {
		spread(term, rows, piecesPerSplit, transactionsAtOnce, 0, func(batch []kv.Key) {
			j.Do(batch, func() ([]kv.Failure[kv.Key], error) { return r.split(term, p, batch) })
		})
	})
}

func (r *reclaimer) split(ctx context.Context, p paddock.Partition, rows []kv.Key) (failures []kv.Failure[kv.Key], _ error) {
	found, err := r.readThinned(ctx, p, rows)
	if err != nil {
		return nil, err
	}
	splits := map[kv.Key]split{}
	for row, thinned := range found {
		if thinned == nil { // a damaged inode is left for the checker
			splits[row] = split{}
			continue
		}
		switch parts, err := r.resum(ctx, &block.ResumRequest{Piece: thinned.Piece, Parts: PartsOf(thinned.Extents)}); {
		case err == nil:
			splits[row] = split{thinned.Piece, parts}
		case !errors.Is(err, paddock.ErrGone): // or else it has died or moved meanwhile
			failures = append(failures, kv.Failure[kv.Key]{Item: row, Err: err})
		}
	}
	setAside, err := kv.UpdateEach(ctx, r.store, p, slices.Sorted(maps.Keys(splits)), kv.Weighed(func(tx kv.Tx, row kv.Key) bool {
		splits[row].commit(tx, row)
		return true
	}))
	return append(failures, setAside...), err
}

// readThinned leaves out the rows that are gone.
func (r *reclaimer) readThinned(ctx context.Context, p paddock.Partition, rows []kv.Key) (map[kv.Key]*namespace.Thinned, error) {
	snapshot, err := r.store.SnapshotAfter(ctx, schema.Thinned.In(p))
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	found, view := map[kv.Key]*namespace.Thinned{}, snapshot.Tx(p)
	for _, row := range rows {
		if view.Reset(); view.Get(row) != nil {
			found[row] = thinnedUnder(view, row)
		} else if view.Err() != nil {
			return nil, view.Err()
		}
	}
	return found, nil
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

// commit leaves the row of a piece that has changed since it was read. Whatever changed it has had the row heard of again.
func (s split) commit(tx kv.Tx, row kv.Key) {
	thinned := thinnedUnder(tx, row)
	if thinned != nil && !thinned.Piece.Equal(&s.piece) {
		return
	}
	if tx.Delete(row); thinned != nil {
		thinned.Split(tx, s.parts)
	}
}
