package check

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

const (
	// Reading bytesPerRow counts as much as one row towards a slice's limit.
	bytesPerRow = 32 << 10
	// A block server reads between minVerifyRows and maxVerifyRows for one call: as many as take it about verifyTime.
	minVerifyRows, maxVerifyRows = 16, 2048
	verifyTime                   = 2 * time.Second
	// A slice of data ends after dataSliceTime, however few rows that is.
	dataSliceTime = 20 * time.Second
)

// A verifier has pieces verified in batches. Every slice reads from the same disks, which may give only
// 150 reads a second between them all, so it starts small. A disk that is slow must not pass for silent.
type verifier struct {
	*examination
	began time.Time
	batch []schema.Piece
	last  *schema.Piece // that was added
	// rows is what a batch may come to, and verified is what had been examined at the end of the last.
	rows, verified int64
	// late says that the slice has had its time.
	late bool
}

func (v *verifier) add(ctx context.Context, piece schema.Piece) error {
	v.batch, v.last = append(v.batch, piece), &piece
	if v.reply.Examined-v.verified < v.rows {
		return nil
	}
	asked := time.Now()
	err := v.verify(ctx, v.batch)
	fitting := v.rows * int64(verifyTime) / int64(time.Since(asked)+1)
	v.batch, v.verified, v.rows = nil, v.reply.Examined, max(min(fitting, 4*v.rows, maxVerifyRows), minVerifyRows)
	// The next slice would wait for a silent server all over again.
	v.late = time.Since(v.began) > dataSliceTime && !slices.ContainsFunc(v.reply.Silent, v.isSilent)
	return err
}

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
	v := &verifier{examination: x, began: time.Now(), rows: minVerifyRows}
	for last := paddock.Inode(x.From); err == nil && rows.Next(); x.reply.Examined++ {
		k := rows.Key()
		var e schema.Extent
		decoded := decodeExtent(k, rows.Value(), &e)
		enough := x.reply.Examined >= int64(x.Limit) || len(x.reply.Findings)+len(x.reply.Unreadable) >= maxSuspects || v.late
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
		if x.Share > 1 && uint64(last)%x.Share != x.Turn || !decoded || v.last != nil && e.Piece.Equal(v.last) {
			continue
		}
		x.reply.Examined += int64(e.Piece.Length / bytesPerRow)
		err = v.add(ctx, e.Piece)
	}
	if err := errors.Join(err, rows.Close()); err != nil {
		return err
	}
	return x.verify(ctx, v.batch)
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
	var suspects []kv.Key
	for i, v := range x.verdicts(ctx, l, pieces) {
		if len(v.unsound) > 0 || pieces[i].Arena == schema.LostArena {
			suspects = append(suspects, schema.OwnerKey(x.Partition, pieces[i].Arena, pieces[i].Offset))
		}
	}
	return each(ctx, suspects, x.judgeCopies)
}
