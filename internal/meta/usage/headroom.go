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
)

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

// headroom returns what a measure makes of the tightest limits. It is unlimited if those cannot be read in time.
//
// If that is less than is wanted, the totals may only have yet to hear of a delete. A program that has just emptied a file
// to write it again would then lose it. So they are hurried and read again, unless refusals come too often for that.
func (k *Keeper) headroom(ctx context.Context, in, outside paddock.Inode, wanted uint64, patience time.Duration, measure measure) namespace.Headroom {
	read := func() namespace.Headroom {
		ctx, cancel := context.WithTimeout(ctx, climbPatience)
		defer cancel()
		least, err := k.tightest(ctx, in, outside)
		if err != nil {
			return namespace.Headroom{}
		}
		return measure(least)
	}
	found := read()
	if found.IsLimited && found.Left < wanted && k.secondLooks.Allow() {
		k.hurry(ctx, patience)
		return read()
	}
	return found
}

func isFull(l api.Limit) bool { return l.Max > 0 && l.Left() == 0 }

// A measure turns limits into the headroom for one kind of call. The three below leave either none or any amount.
type measure func(api.LimitsReply) namespace.Headroom

func ofFiles(l api.LimitsReply) namespace.Headroom {
	return namespace.Headroom{IsLimited: isFull(l.Files)}
}
func ofBytes(l api.LimitsReply) namespace.Headroom {
	return namespace.Headroom{IsLimited: isFull(l.Bytes)}
}
func ofBoth(l api.LimitsReply) namespace.Headroom {
	return namespace.Headroom{IsLimited: isFull(l.Bytes) || isFull(l.Files)}
}

// ForMake returns the headroom for a new inode in dir, and whether a write to it might be refused.
func (k *Keeper) ForMake(ctx context.Context, dir paddock.Inode) (files namespace.Headroom, mayBeFull bool) {
	states := k.statesAbove(ctx, dir.Partition(), dir, schema.Full)
	if states&schema.FilesFull != 0 {
		files = k.headroom(ctx, dir, 0, 1, changePatience, ofFiles)
	}
	return files, states&schema.BytesFull != 0
}

// ForMove returns no headroom if what lies in one inode, or is that inode, would enter a full quota by going into a directory.
func (k *Keeper) ForMove(ctx context.Context, home paddock.Partition, from, to paddock.Inode) namespace.Headroom {
	if from == to || k.statesAbove(ctx, home, to, schema.Full)&schema.Full == 0 {
		return namespace.Headroom{}
	}
	return k.headroom(ctx, to, from, 1, changePatience, ofBoth)
}

func (k *Keeper) mayBeFullOfBytes(ctx context.Context, file paddock.Inode) bool {
	return k.statesAbove(ctx, file.Partition(), file, schema.BytesFull)&schema.BytesFull != 0
}

// ForGrowth returns no headroom if a file lies in a quota that is full of bytes.
func (k *Keeper) ForGrowth(ctx context.Context, file paddock.Inode) namespace.Headroom {
	if !k.mayBeFullOfBytes(ctx, file) {
		return namespace.Headroom{}
	}
	return k.headroom(ctx, file, 0, 1, changePatience, ofBytes)
}

// ForReservation returns how many bytes are left for a file. One call can reserve any number, so it is weighed even if no quota is full.
func (k *Keeper) ForReservation(ctx context.Context, file paddock.Inode, wanted uint64) namespace.Headroom {
	if k.statesAbove(ctx, file.Partition(), file, schema.HasQuota) == 0 {
		return namespace.Headroom{}
	}
	return k.headroom(ctx, file, 0, wanted, changePatience, func(l api.LimitsReply) namespace.Headroom {
		return namespace.Headroom{IsLimited: l.Bytes.Max > 0, Left: l.Bytes.Left()}
	})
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
	if err == nil && grows && k.headroom(ctx, r.Inode, 0, 1, writePatience, ofBytes).IsLimited {
		err = syscall.EDQUOT
	}
	return &api.AdmitWriteReply{MayBeFull: true}, err
}
