package usage

import (
	"math"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/job"
	"github.com/paddockfs/paddock/internal/wait"
)

// inodesPerPage is how many are looked at in one snapshot.
const inodesPerPage = 8192

// chargeOldInodes goes once through the partition, beside the mounts. Whatever they save meanwhile is charged by that.
// It goes on past an inode that fails, and returns to it at the end. ChargedBelow stays below it until then.
func (t *term) chargeOldInodes() {
	counting := t.begin("count the files of an earlier release", nil)
	defer counting.End()
	var failed []paddock.Inode
	for from := int64(0); from != schema.AllCharged; {
		var old []paddock.Inode
		var isDone bool
		first := paddock.MakeInode(t.partition, 0) // stands for the page, and is no inode's number
		ok := counting.Insist(first, func() (err error) {
			old, from, isDone, err = t.findUncharged(from)
			return err
		})
		if !ok || isDone {
			return
		}
		for failed = t.charge(counting, append(failed, old...)); len(failed) > 0 && (from == schema.AllCharged || len(failed) >= inodesPerPage); failed = t.charge(counting, failed) {
			if !wait.For(t.ctx, roundPause) {
				return
			}
		}
		if len(failed) == 0 && !counting.Insist(first, func() error { return t.markCharged(from) }) {
			return
		}
	}
}

// charge returns the inodes that are set aside.
func (t *term) charge(counting *job.Job[paddock.Inode], old []paddock.Inode) (failed []paddock.Inode) {
	var due []paddock.Inode
	for _, id := range old {
		if counting.IsAside(id) {
			failed = append(failed, id)
		} else {
			due = append(due, id)
		}
	}
	if err := t.Store.Room(t.partition); err != nil {
		counting.Note(err, due...)
		return old
	}
	return append(failed, counting.Update(t.ctx, t.Store, due, kv.Weighed(func(tx kv.Tx, id paddock.Inode) bool {
		namespace.ChargeOld(tx, id)
		return true
	}))...)
}

func (t *term) markCharged(below int64) error {
	return t.Store.Update(t.ctx, t.partition, func(tx kv.Tx) error {
		schema.ChargedBelow.Set(tx, t.partition, below)
		return nil
	})
}

// findUncharged returns those of the page that begins at from, or at ChargedBelow if that is later, and where the next begins.
func (t *term) findUncharged(from int64) (old []paddock.Inode, next int64, isDone bool, _ error) {
	snapshot, err := t.Store.SnapshotNow(t.ctx, t.partition)
	if err != nil {
		return nil, from, false, err
	}
	defer snapshot.Close()
	stored, err := snapshot.Get(schema.ChargedBelow.Key(t.partition))
	if isDone = kv.Counter(stored) == schema.AllCharged; err != nil || isDone {
		return nil, from, isDone, err
	}
	next = schema.AllCharged
	rows := snapshot.Iterate(schema.Inodes.Between(t.partition, uint64(max(from, kv.Counter(stored))), math.MaxUint64))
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
	if err := rows.Close(); err != nil {
		return nil, from, false, err
	}
	return old, next, false, nil
}
