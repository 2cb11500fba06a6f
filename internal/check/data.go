package check

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/schema"
	"github.com/paddockfs/paddock/internal/store"
)

const (
	// Reading bytesPerRow counts as much as one row towards a slice's limit.
	bytesPerRow = 32 << 10
	// rowsPerVerify bounds what a block server reads for one call.
	rowsPerVerify = 2048
)

// data has the block servers read the slice's pieces against their checksums.
func (x *examination) data(ctx context.Context) error {
	snapshot, err := x.store.Snapshot(ctx, x.Partition)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	span := schema.Extents.Between(x.Partition, x.From, x.To)
	if x.Offset > 0 {
		span.From = schema.ExtentKey(paddock.Inode(x.From), x.Offset)
	}
	rows := snapshot.Iterate(span)
	var batch []schema.Piece
	for last, verified := paddock.Inode(x.From), int64(0); err == nil && rows.Next(); x.reply.Examined++ {
		k := rows.Key()
		var e schema.Extent
		decoded := decodeExtent(k, rows.Value(), &e)
		enough := x.reply.Examined >= int64(x.Limit) || len(x.reply.Findings) >= maxSuspects
		if enough && inodeOf(k) > last {
			x.reply.Next = uint64(inodeOf(k))
			break
		}
		// A large file takes longer to read than a slice may last.
		if enough && x.Divisible && decoded && inodeOf(k) == last && last.Partition() == x.Partition {
			x.reply.Next, x.reply.NextOffset = uint64(last), schema.Number[uint64](k, 1)
			break
		}
		last = max(last, inodeOf(k))
		if x.Share > 1 && uint64(last)%x.Share != x.Turn || !decoded || len(batch) > 0 && e.Piece.Equal(&batch[len(batch)-1]) {
			continue
		}
		batch = append(batch, e.Piece)
		if x.reply.Examined += int64(e.Piece.Length / bytesPerRow); x.reply.Examined-verified >= rowsPerVerify {
			err, batch, verified = x.verify(ctx, batch), nil, x.reply.Examined
		}
	}
	if err := errors.Join(err, rows.Close()); err != nil {
		return err
	}
	return x.verify(ctx, batch)
}

func (x *examination) verify(ctx context.Context, pieces []schema.Piece) error {
	if len(pieces) == 0 {
		return nil
	}
	ids := map[paddock.ArenaID]bool{}
	for _, piece := range pieces {
		ids[piece.Arena] = true
	}
	l, err := x.layoutOf(ctx, slices.Collect(maps.Keys(ids))...)
	if err != nil {
		return err
	}
	var suspects []store.Key
	for i, v := range x.verdicts(ctx, l, pieces) {
		if len(v.unsound) > 0 || pieces[i].Arena == schema.LostArena {
			suspects = append(suspects, schema.OwnerKey(x.Partition, pieces[i].Arena, pieces[i].Offset))
		}
	}
	return each(ctx, suspects, x.judgeCopies)
}
