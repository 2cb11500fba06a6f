package namespace

import (
	"slices"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// maxLocks bounds the record that holds all of an inode's locks.
const maxLocks = 4096

// TestLock is F_GETLK.
func (c *Call) TestLock(r *api.TestLockRequest) (*api.TestLockReply, error) {
	_, obstacle := clearWay(c.Tx, locksOn(c.Tx, r.Inode), r.Lock)
	return &api.TestLockReply{Obstacle: obstacle}, nil
}

// SetLock is F_SETLK, and flock(2) with LOCK_NB.
func (c *Call) SetLock(r *api.SetLockRequest) (*wire.Empty, error) {
	if r.Lock.Epoch != r.ID.Epoch || r.Lock.First > r.Lock.Last || r.Lock.Last > maxFileBytes {
		return nil, syscall.EINVAL
	}
	held := without(locksOn(c.Tx, r.Inode), r.Lock)
	if !r.Unlock {
		file, err := load(c.Tx, r.Inode)
		if err != nil {
			return nil, err
		}
		var obstacle *schema.Lock
		if held, obstacle = clearWay(c.Tx, held, r.Lock); obstacle != nil {
			return nil, syscall.EAGAIN
		}
		if err := file.admitLock(c.Tx, r.Joins); err != nil {
			return nil, err
		}
		held = with(held, r.Lock)
	}
	// Otherwise an unlock needs no other partition, and so cannot be held up by one.
	if !r.Unlock || len(held) > maxLocks {
		held = withoutVoid(c.Tx, r.Inode.Partition(), held)
	}
	noteHandover(c.Tx, r)
	return &wire.Empty{}, saveLocks(c.Tx, r.Inode, held)
}

func locksOn(tx kv.Tx, id paddock.Inode) []schema.Lock {
	if locks := schema.Get[schema.Locks](tx, schema.LocksKey(id)); locks != nil {
		return locks.Held
	}
	return nil
}

func saveLocks(tx kv.Tx, id paddock.Inode, held []schema.Lock) error {
	switch {
	case len(held) > maxLocks:
		return syscall.ENOLCK
	case len(held) == 0:
		tx.Delete(schema.LocksKey(id))
	default:
		schema.Put(tx, schema.LocksKey(id), &schema.Locks{Held: held})
	}
	return nil
}

// clearWay drops the void locks that conflict with wanted, or returns one that still counts.
func clearWay(tx kv.Tx, held []schema.Lock, wanted schema.Lock) (kept []schema.Lock, obstacle *schema.Lock) {
	for _, lock := range held {
		conflicts := lock.Flock == wanted.Flock && !sameOwner(lock, wanted) && overlap(lock, wanted) && (lock.Exclusive || wanted.Exclusive)
		if !conflicts {
			kept = append(kept, lock)
		} else if !fenceRecorded(tx, lock.Epoch) {
			return nil, &lock
		}
	}
	return kept, nil
}

// withoutVoid drops the locks of fenced epochs, which nobody will ever unlock.
// The file's own partition hears of a fence first, so live epochs cost no look at another.
func withoutVoid(tx kv.Tx, home paddock.Partition, held []schema.Lock) []schema.Lock {
	void := map[paddock.Epoch]bool{}
	return slices.DeleteFunc(held, func(lock schema.Lock) bool {
		if _, known := void[lock.Epoch]; !known {
			void[lock.Epoch] = StandingOf(tx, home, lock.Epoch).Fenced && fenceRecorded(tx, lock.Epoch)
		}
		return void[lock.Epoch]
	})
}

// fenceRecorded asks the control partition. The fence in the file's own partition
// is not enough, because a lock may guard files in any other.
func fenceRecorded(tx kv.Tx, epoch paddock.Epoch) bool {
	record := schema.GetEpoch(tx, epoch)
	return record == nil || record.State == schema.Fenced
}

// without takes gone's bytes out of its owner's locks.
func without(held []schema.Lock, gone schema.Lock) (kept []schema.Lock) {
	for _, lock := range held {
		if !sameOwner(lock, gone) || !overlap(lock, gone) {
			kept = append(kept, lock)
			continue
		}
		if before := lock; lock.First < gone.First {
			before.Last = gone.First - 1
			kept = append(kept, before)
		}
		if after := lock; lock.Last > gone.Last {
			after.First = gone.Last + 1
			kept = append(kept, after)
		}
	}
	return kept
}

// with adds a lock, and joins it to its owner's neighbouring locks of the same kind.
func with(held []schema.Lock, added schema.Lock) (kept []schema.Lock) {
	for _, lock := range held {
		if sameOwner(lock, added) && lock.Exclusive == added.Exclusive && (lock.Last+1 == added.First || added.Last+1 == lock.First) {
			added.First, added.Last = min(added.First, lock.First), max(added.Last, lock.Last)
		} else {
			kept = append(kept, lock)
		}
	}
	return append(kept, added)
}

func sameOwner(a, b schema.Lock) bool {
	return a.Epoch == b.Epoch && a.Owner == b.Owner && a.Flock == b.Flock
}

func overlap(a, b schema.Lock) bool { return a.First <= b.Last && b.First <= a.Last }
