package usage

import (
	"context"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// climbPatience is how long a call waits for the partitions of its ancestors. After that it is let through.
const climbPatience = 500 * time.Millisecond

// In each of these methods, home is the partition whose leader has the call.

// statesAbove returns every bit of the states that home has been told of the quotas at and above an inode.
// It reads nothing unless some quota has one of the bits that are wanted.
func (k *Keeper) statesAbove(ctx context.Context, home paddock.Partition, id paddock.Inode, wanted schema.QuotaState) (states schema.QuotaState) {
	t, err := k.termOf(home)
	if err != nil {
		return 0
	}
	if told := t.told.Load(); told.any&wanted != 0 {
		for above := range t.lineage(ctx, id) {
			states |= told.states[above]
		}
	}
	return states
}

// tightest returns the limits that have least left, of the quotas that lie at or above one inode and not at or above another, which may be zero.
func (k *Keeper) tightest(ctx context.Context, in, outside paddock.Inode) (least api.LimitsReply, _ error) {
	levels, err := k.climb(ctx, in)
	if err != nil {
		return least, err
	}
	shared, err := k.climb(ctx, outside)
	if err != nil {
		return least, err
	}
	for _, at := range levels {
		if at.isLimited() && !slices.ContainsFunc(shared, func(other level) bool { return other.id == at.id }) {
			limits := at.limits()
			least.Bytes, least.Files = tighter(least.Bytes, limits.Bytes), tighter(least.Files, limits.Files)
		}
	}
	return least, nil
}

func tighter(a, b api.Limit) api.Limit {
	if a.Max == 0 || b.Max > 0 && b.Left() < a.Left() {
		return b
	}
	return a
}

// headroom is unlimited if the quotas cannot be read in time.
func (k *Keeper) headroom(ctx context.Context, in, outside paddock.Inode) (bytes, files namespace.Headroom) {
	ctx, cancel := context.WithTimeout(ctx, climbPatience)
	defer cancel()
	least, err := k.tightest(ctx, in, outside)
	if err != nil {
		return namespace.Headroom{}, namespace.Headroom{}
	}
	return namespace.Headroom{IsLimited: least.Bytes.Max > 0, Left: least.Bytes.Left()}, namespace.Headroom{IsLimited: least.Files.Max > 0, Left: least.Files.Left()}
}

func isNone(h namespace.Headroom) bool { return h.IsLimited && h.Left == 0 }

// ForMake returns the headroom for a new inode in dir, and whether a write to it might be refused.
func (k *Keeper) ForMake(ctx context.Context, dir paddock.Inode) (files namespace.Headroom, mayBeFull bool) {
	states := k.statesAbove(ctx, dir.Partition(), dir, schema.Full)
	if states&schema.FilesFull != 0 {
		_, files = k.headroom(ctx, dir, 0)
	}
	return files, states&schema.BytesFull != 0
}

// ForMove returns no headroom if what lies in one inode, or is that inode, would enter a full quota by going into a directory.
func (k *Keeper) ForMove(ctx context.Context, home paddock.Partition, from, to paddock.Inode) namespace.Headroom {
	if from == to || k.statesAbove(ctx, home, to, schema.Full)&schema.Full == 0 {
		return namespace.Headroom{}
	}
	bytes, files := k.headroom(ctx, to, from)
	return namespace.Headroom{IsLimited: isNone(bytes) || isNone(files)}
}

// ForGrowth returns no headroom if a file lies in a quota that is full of bytes, and whether that may be so a moment later.
func (k *Keeper) ForGrowth(ctx context.Context, file paddock.Inode) (_ namespace.Headroom, mayBeFull bool) {
	if k.statesAbove(ctx, file.Partition(), file, schema.BytesFull)&schema.BytesFull == 0 {
		return namespace.Headroom{}, false
	}
	bytes, _ := k.headroom(ctx, file, 0)
	return namespace.Headroom{IsLimited: isNone(bytes)}, true
}

// ForReservation returns how many bytes are left for a file. One call can reserve any number, so it is weighed even if no quota is full.
func (k *Keeper) ForReservation(ctx context.Context, file paddock.Inode) (bytes namespace.Headroom) {
	if k.statesAbove(ctx, file.Partition(), file, schema.HasQuota) != 0 {
		bytes, _ = k.headroom(ctx, file, 0)
	}
	return bytes
}
