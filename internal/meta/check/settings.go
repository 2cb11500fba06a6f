package check

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// A trash policy, a scratch mark and a quota's state are each copied to other partitions, once. A partition that has gone
// back in time may have forgotten the source or the copy. To compare them takes a transaction for each directory,
// so it is done only then, and before the partition is released.

func (c *checker) checkSettings(ctx context.Context, r *round) error {
	if !c.isSalvaged() {
		return nil
	}
	var skipped atomic.Bool
	err := c.examine(ctx, "settings", slice{}, []part{settingsPart}, func(reply *sliceReply) {
		if c.gather(r, reply); !reply.OfSettings {
			skipped.Store(true)
		}
	})
	if err == nil && skipped.Load() {
		return fmt.Errorf("%w: a metadata server has an older program, which cannot check what the salvage forgot; replace it, and run this again", paddock.ErrVersion)
	}
	return err
}

// settings puts to the rules every directory, and every file that has a name in another partition.
func (x *examination) settings(ctx context.Context) error {
	x.reply.OfSettings = true
	snapshot, err := x.store.Snapshot(ctx, x.Partition)
	if err != nil {
		return err
	}
	var suspects []Subject
	isForeign := func(link schema.Link) bool { return link.Dir.Partition() != x.Partition }
	inodes := snapshot.Iterate(schema.Inodes.Between(x.Partition, x.From, x.To))
	for ; inodes.Next(); x.reply.Examined++ {
		k := inodes.Key()
		if id := uint64(inodeOf(k)); id > x.From && (x.reply.Examined >= int64(x.Limit) || len(suspects) >= maxSuspects) {
			x.reply.Next = id
			break
		}
		if record := schema.Decoded[schema.Inode](inodes.Value()); record != nil && (record.IsDir() || slices.ContainsFunc(record.Links, isForeign)) {
			suspects = append(suspects, Subject{inheritanceRule, string(k)})
		}
	}
	quotas := snapshot.Iterate(schema.QuotaStates.Between(x.Partition, x.From, x.reply.Next))
	for quotas.Next() {
		// A copy that has lost its source refuses nothing, and its leader drops it.
		if k := quotas.Key(); inodeOf(k).Partition() == x.Partition {
			suspects = append(suspects, Subject{quotaRule, string(k)})
		}
	}
	if err := errors.Join(inodes.Close(), quotas.Close(), snapshot.Close()); err != nil {
		return err
	}
	return each(ctx, suspects, x.judge)
}

// inheritance is the rule that an inode has the trash policy of the directories above it, and is left out of snapshots only if they are.
func (q *inquiry) inheritance(id paddock.Inode) {
	record := q.inode(id)
	if record == nil {
		return
	}
	for _, link := range record.Links {
		dir := q.inode(link.Dir)
		if dir == nil {
			continue
		}
		source := q.policySource(dir)
		keep := source.TrashState().Keep
		lacksPolicy := namespace.LacksTrashPolicy(link.Dir, keep, id, record)
		isStrayScratch := record.Scratch == schema.InScratch && dir.Scratch == schema.NotScratch
		mend := func() {
			namespace.TakeTrashPolicy(q.tx, link.Dir, source, id, record, time.Now().UnixNano())
			if isStrayScratch {
				namespace.LeaveScratch(q.tx, id, record)
			}
			q.save(id, record)
		}
		if lacksPolicy {
			q.find(StaleSetting, mend, "its trash policy is %v, and the one that it inherits is %v", record.TrashState().Keep, keep).Inode = id
		} else if isStrayScratch {
			q.find(StaleSetting, mend, "it is left out of snapshots, and its directory is not").Inode = id
		}
	}
}

// policySource returns the directory that dir has its trash policy from. The copies between the two may be stale too.
func (q *inquiry) policySource(dir *schema.Inode) *schema.Inode {
	for depth := 0; depth < maxDepth && !dir.TrashState().IsOwn && len(dir.Links) > 0; depth++ {
		parent := q.inode(dir.Links[0].Dir)
		if parent == nil {
			break
		}
		dir = parent
	}
	return dir
}

// quota is the rule that every partition has been told the state of the directory's quota.
func (q *inquiry) quota(dir paddock.Inode) {
	state := q.tx.Get(schema.QuotaStateKey(dir.Partition(), dir))
	var stale []kv.Key
	for p := paddock.Partition(0); int(p) < q.partitions && state != nil; p++ {
		if k := schema.QuotaStateKey(p, dir); !slices.Equal(q.tx.Get(k), state) {
			stale = append(stale, k)
		}
	}
	if len(stale) == 0 {
		return
	}
	q.find(StaleSetting, func() {
		for _, k := range stale {
			q.tx.Put(k, state)
		}
	}, "some partitions have not been told the state of its quota").Inode = dir
}
