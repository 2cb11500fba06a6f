package arena

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/route"
)

// A doubtedEnd is that of a tenure which is over.
type doubtedEnd struct {
	End
	isPassed bool
}

func (t *term) judgeDoubted(ctx context.Context, doubted []*doubtedEnd) error {
	ends := make([]End, len(doubted))
	for i, d := range doubted {
		ends[i] = d.End
	}
	passed, err := t.claimedBeyond(ctx, ends...)
	for _, d := range doubted {
		d.isPassed = slices.Contains(passed, d.End)
	}
	return err
}

// claimedBeyond returns those of the ends past which a piece reaches that was published, and is not yet discarded.
//
// A publication is not checked with the block servers, so a hostile mount can publish what it never
// wrote. If the next epoch wrote there, it could not publish, or would lose its bytes when that piece died.
func (t *term) claimedBeyond(ctx context.Context, ends ...End) ([]End, error) {
	if len(ends) == 0 {
		return nil, nil
	}
	passed := make([][]End, t.Store.Partitions())
	errs := inParallel(passed, func(i int, _ []End) error {
		p := paddock.Partition(i)
		claims, err := route.Call(ctx, t.Store.Router(), p, findClaims, &ClaimsRequest{p, ends})
		if err != nil {
			return fmt.Errorf("partition %d: %w", p, err)
		}
		passed[p] = claims.Passed
		return nil
	})
	return slices.Concat(passed...), cmp.Or(errs...)
}

func (m *Manager) findClaims(ctx context.Context, request *ClaimsRequest) (*Claims, error) {
	p, claims := request.Partition, &Claims{}
	if !m.Store.Leads(p) {
		return nil, paddock.ErrNotLeader
	}
	return claims, m.Store.View(ctx, p, func(tx kv.Tx) error {
		claims.Passed = slices.DeleteFunc(slices.Clone(request.Ends), func(end End) bool { return !isPassed(tx, p, end) })
		return nil
	})
}

func isPassed(tx kv.Tx, p paddock.Partition, end End) bool {
	from := end.Offset - min(end.Offset, schema.MaxPieceBytes)
	owners := kv.Range{From: schema.OwnerKey(p, end.Arena, from), To: schema.OwnerKey(p, end.Arena, block.ArenaBytes)}
	deaths := kv.Range{From: schema.DeadKey(p, end.Arena, from), To: schema.DeadKey(p, end.Arena, block.ArenaBytes)}
	var owner schema.Owner
	var dead schema.Dead
	return anyReaches(tx, owners, end.Offset, &owner, &owner.Length) || anyReaches(tx, deaths, end.Offset, &dead, &dead.Length)
}

// anyReaches decodes each row into record, of which length is a field. A damaged row might reach anywhere.
func anyReaches(tx kv.Tx, rows kv.Range, end uint64, record schema.Record, length *uint32) bool {
	return slices.ContainsFunc(tx.Scan(rows, math.MaxInt32), func(row kv.Pair) bool {
		return schema.Decode(row.Value, record) != nil || schema.Number[uint64](row.Key, 1)+uint64(*length) > end
	})
}
