package usage

import (
	"context"
	"slices"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

const (
	// climbPatience is how long a call waits for the partitions of its ancestors. After that it is let through.
	climbPatience = 500 * time.Millisecond
	// A server hurries the totals for so many refusals in a row, and then for one in each secondLookEvery.
	secondLookBurst = 16
	secondLookEvery = 2 * time.Second
	// It does so for less long for a change, which is refused as late and sent again if it waits for 400 ms.
	writePatience  = time.Second
	changePatience = 250 * time.Millisecond
	hurryPause     = 10 * time.Millisecond

	// A move is large from this share of a limit, and a reservation from this share of what is left. Smaller ones are counted as writes are.
	// It takes 4,096 such reservations within the second or two that the totals trail by to use up what is left.
	largeMoveShare        = 1 << 16
	largeReservationShare = 1 << 12
	// Large reservations take turns only from this share, or from one for each partition if that is less. So no more than so many do before the quota is full.
	tightReservationShare = 1 << 8
)

// In each of these methods, home is the partition whose leader has the call.

// statesAbove returns every bit of the states that home has been told of the quotas at and above an inode.
// It reads nothing unless some quota has one of the bits that are wanted.
func (k *Keeper) statesAbove(ctx context.Context, home paddock.Partition, id paddock.Inode, wanted schema.QuotaState) (states schema.QuotaState) {
	t, err := k.termOf(home)
	if err != nil {
		return 0
	}
	if t.told.any()&wanted != 0 {
		for _, above := range t.lineage(ctx, id) {
			states |= t.told.of(above)
		}
	}
	return states
}

// quotasAbove returns those that lie at or above one inode and not at or above another, which may be zero. The nearest is first.
func (k *Keeper) quotasAbove(ctx context.Context, in, outside paddock.Inode) ([]level, error) {
	levels, err := k.climb(ctx, in)
	if err != nil {
		return nil, err
	}
	shared, err := k.climb(ctx, outside)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(levels, func(at level) bool {
		return !at.isLimited() || slices.ContainsFunc(shared, func(other level) bool { return other.id == at.id })
	}), nil
}

// tightest returns the limits that have least left.
func tightest(quotas []level) (least api.LimitsReply) {
	for _, at := range quotas {
		limits := at.limits()
		least.Bytes, least.Files = tighter(least.Bytes, limits.Bytes), tighter(least.Files, limits.Files)
	}
	return least
}

func tighter(a, b api.Limit) api.Limit {
	if a.Max == 0 || b.Max > 0 && b.Left() < a.Left() {
		return b
	}
	return a
}

// A need is what one call would add.
type need struct {
	// It would add to the quotas above in, but for those above outside, which may be zero.
	in, outside paddock.Inode
	// refusedBy has the states that refuse it. So does a limit on bytes that leaves less than bytes.
	refusedBy schema.QuotaState
	bytes     uint64
	patience  time.Duration
}

func (n need) isRefusedBy(at level) bool {
	limit := at.limits().Bytes
	return at.state()&n.refusedBy != 0 || limit.Max > 0 && limit.Left() < n.bytes
}

// weighFor returns the quotas that a call must satisfy. There are none if they cannot be read in time.
//
// A total may have heard of only one half of a move, or have yet to hear of a delete. A program that has just emptied a file to write it again would then lose it.
// So the totals are hurried and read again before a full quota is taken to have room, and before a refusal, unless refusals come too often for that.
func (k *Keeper) weighFor(ctx context.Context, home paddock.Partition, n need) []level {
	read := func() []level {
		ctx, cancel := context.WithTimeout(ctx, climbPatience)
		defer cancel()
		quotas, _ := k.quotasAbove(ctx, n.in, n.outside)
		return quotas
	}
	t, err := k.termOf(home)
	if err != nil {
		return nil
	}
	quotas := read()
	if slices.ContainsFunc(quotas, n.isRefusedBy) {
		if k.secondLooks.Tokens() < 1 {
			return quotas
		}
	} else if !slices.ContainsFunc(quotas, func(at level) bool { return t.told.of(at.id)&n.refusedBy != 0 }) {
		return quotas
	}
	isRefused := true
	for left := n.patience; left > 0 && isRefused; left -= changePatience {
		hasEnded := k.hurryTogether(ctx, changePatience)
		quotas = read()
		if isRefused = slices.ContainsFunc(quotas, n.isRefusedBy); hasEnded {
			break
		}
	}
	if isRefused {
		k.secondLooks.Allow()
	}
	return quotas
}

// headroom is either none or any amount.
func (k *Keeper) headroom(ctx context.Context, home paddock.Partition, n need) namespace.Headroom {
	return namespace.Headroom{IsLimited: slices.ContainsFunc(k.weighFor(ctx, home, n), n.isRefusedBy)}
}

// ForMake returns the headroom for a new inode in dir, and whether a write to it might be refused.
func (k *Keeper) ForMake(ctx context.Context, dir paddock.Inode) (files namespace.Headroom, mayBeFull bool) {
	states := k.statesAbove(ctx, dir.Partition(), dir, schema.Full)
	if states&schema.FilesFull != 0 {
		files = k.headroom(ctx, dir.Partition(), need{in: dir, refusedBy: schema.FilesFull, patience: changePatience})
	}
	return files, states&schema.BytesFull != 0
}

// ForMove returns no headroom if what lies in one inode, or is that inode, would enter a full quota by going into a directory.
func (k *Keeper) ForMove(ctx context.Context, home paddock.Partition, from, to paddock.Inode) namespace.Headroom {
	if from == to || k.statesAbove(ctx, home, to, schema.Full)&schema.Full == 0 {
		return namespace.Headroom{}
	}
	return k.headroom(ctx, home, need{in: to, outside: from, refusedBy: schema.Full, patience: changePatience})
}

// Mover returns a namespace.Call's IsLargeMove, which is nil if there is no quota.
func (k *Keeper) Mover(ctx context.Context, home paddock.Partition) namespace.MoveJudge {
	t, err := k.termOf(home)
	if err != nil || t.told.any() == 0 {
		return nil
	}
	return func(from, to paddock.Inode, amount schema.Usage) (meeting paddock.Inode, isLarge bool) {
		above := t.lineage(ctx, to)
		for _, dir := range slices.Backward(above) {
			quota := t.quotaOf(ctx, dir)
			if (quota.Bytes == 0 || amount.Bytes <= int64(quota.Bytes/largeMoveShare)) && (quota.Files == 0 || amount.Inodes() <= int64(quota.Files/largeMoveShare)) {
				continue
			}
			left := t.lineage(ctx, from)
			if shared := slices.IndexFunc(left, func(id paddock.Inode) bool { return slices.Contains(above, id) }); shared >= 0 {
				return left[shared], slices.Contains(left, dir) && t.isReadable(left[shared]) // or else neither half gets past it
			}
			return dir, above[len(above)-1] == paddock.Root // a partition on the old path is absent, and would keep the subtraction
		}
		return 0, false
	}
}

func (k *Keeper) mayBeFullOfBytes(ctx context.Context, file paddock.Inode) bool {
	return k.statesAbove(ctx, file.Partition(), file, schema.BytesFull)&schema.BytesFull != 0
}

// ForGrowth returns no headroom if a file lies in a quota that is full of bytes.
func (k *Keeper) ForGrowth(ctx context.Context, file paddock.Inode) namespace.Headroom {
	if !k.mayBeFullOfBytes(ctx, file) {
		return namespace.Headroom{}
	}
	return k.headroom(ctx, file.Partition(), need{in: file, refusedBy: schema.BytesFull, patience: changePatience})
}

// ForReservation returns how many bytes are left for a file. One call can reserve any number, so it is weighed even if no quota is full.
func (k *Keeper) ForReservation(ctx context.Context, file paddock.Inode, wanted uint64) namespace.Headroom {
	if k.statesAbove(ctx, file.Partition(), file, schema.HasQuota) == 0 {
		return namespace.Headroom{}
	}
	// An earlier reservation was counted at once, and its delete has yet to climb. That is worth being sent again as late.
	quotas := k.weighFor(ctx, file.Partition(), need{in: file, refusedBy: schema.BytesFull, bytes: wanted, patience: writePatience})
	least := tightest(quotas).Bytes
	headroom := namespace.Headroom{IsLimited: least.Max > 0, Left: least.Left()}
	for _, at := range quotas {
		if limit := at.limits().Bytes; limit.Max > 0 && wanted > limit.Left()/largeReservationShare {
			headroom.CountThrough, headroom.TightShare = at.id, max(tightReservationShare, int64(k.Store.Partitions()))
		}
	}
	return headroom
}

// AdmitWrite answers api.AdmitWrite.
func (k *Keeper) AdmitWrite(ctx context.Context, r *api.AdmitWriteRequest) (*api.AdmitWriteReply, error) {
	if !k.mayBeFullOfBytes(ctx, r.Inode) {
		return &api.AdmitWriteReply{}, nil
	}
	var grows bool
	err := k.Store.View(ctx, r.Inode.Partition(), func(tx kv.Tx) (err error) {
		grows, err = namespace.FillsHoles(tx, r)
		return err
	})
	if err == nil && grows && k.headroom(ctx, r.Inode.Partition(), need{in: r.Inode, refusedBy: schema.BytesFull, patience: writePatience}).IsLimited {
		err = syscall.EDQUOT
	}
	return &api.AdmitWriteReply{MayBeFull: true}, err
}
