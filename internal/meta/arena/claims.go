package arena

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// claimedBeyond reports whether a piece that was published, and is not yet discarded, reaches past end.
//
// A publication is not checked with the block servers, so a hostile mount can publish what it never
// wrote. If the next epoch wrote there, it could not publish, or would lose its bytes when that piece died.
func (t *term) claimedBeyond(ctx context.Context, id paddock.ArenaID, end uint64) (bool, error) {
	from := end - min(end, schema.MaxPieceBytes)
	claimed := make([]bool, t.Store.Partitions())
	err := errors.Join(inParallel(claimed, func(i int, _ bool) error {
		p := paddock.Partition(i)
		owners := kv.Range{From: schema.OwnerKey(p, id, from), To: schema.OwnerKey(p, id, block.ArenaBytes)}
		deaths := kv.Range{From: schema.DeadKey(p, id, from), To: schema.DeadKey(p, id, block.ArenaBytes)}
		return t.Store.View(ctx, p, func(tx kv.Tx) error {
			var owner schema.Owner
			var dead schema.Dead
			claimed[p] = anyReaches(tx, owners, end, &owner, &owner.Length) || anyReaches(tx, deaths, end, &dead, &dead.Length)
			return nil
		})
	})...)
	return slices.Contains(claimed, true), err
}

// anyReaches decodes each row into record, of which length is a field. A damaged row might reach anywhere.
func anyReaches(tx kv.Tx, rows kv.Range, end uint64, record schema.Record, length *uint32) bool {
	return slices.ContainsFunc(tx.Scan(rows, math.MaxInt32), func(row kv.Pair) bool {
		return schema.Decode(row.Value, record) != nil || schema.Number[uint64](row.Key, 1)+uint64(*length) > end
	})
}
