package usage

import (
	"math"
	"slices"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

const (
	// inodesPerPage is how many are looked at in one snapshot, and inodesPerStep how many one transaction charges.
	inodesPerPage = 8192
	inodesPerStep = 512
)

// chargeOldInodes goes once through the partition, beside the mounts. Whatever they save meanwhile is charged by that.
func (t *term) chargeOldInodes() {
	for done := false; !done && t.ctx.Err() == nil; {
		var err error
		if done, err = t.chargePage(); err != nil {
			t.trouble("count the files of an earlier release", err)
		}
	}
}

func (t *term) chargePage() (done bool, _ error) {
	old, from, next, err := t.findUncharged()
	if err != nil || from == schema.AllCharged {
		return err == nil, err
	}
	for some := range slices.Chunk(old, inodesPerStep) {
		err := t.Store.Update(t.ctx, t.partition, func(tx kv.Tx) error {
			for _, id := range some {
				namespace.ChargeOld(tx, id)
			}
			return t.Store.Room(t.partition)
		})
		if err != nil {
			return false, err
		}
	}
	err = t.Store.Update(t.ctx, t.partition, func(tx kv.Tx) error {
		schema.ChargedBelow.Set(tx, t.partition, next)
		return nil
	})
	return err == nil && next == schema.AllCharged, err
}

// findUncharged returns those of the next page, and the values of ChargedBelow before and after it.
func (t *term) findUncharged() (old []paddock.Inode, from, next int64, _ error) {
	snapshot, err := t.Store.Snapshot(t.ctx, t.partition)
	if err != nil {
		return nil, 0, 0, err
	}
	defer snapshot.Close()
	stored, err := snapshot.Get(schema.ChargedBelow.Key(t.partition))
	if from, next = kv.Counter(stored), schema.AllCharged; err != nil || from == schema.AllCharged {
		return nil, from, next, err
	}
	rows := snapshot.Iterate(schema.Inodes.Between(t.partition, uint64(max(from, 0)), math.MaxUint64))
	for seen := 0; rows.Next(); seen++ {
		id := inodeOf(rows.Key())
		if id.Partition() != t.partition {
			continue // the key is damaged
		}
		if seen >= inodesPerPage {
			next = int64(id)
			break
		}
		if record := schema.Decoded[schema.Inode](rows.Value()); record != nil && namespace.IsUncharged(record) {
			old = append(old, id)
		}
	}
	return old, from, next, rows.Close()
}
