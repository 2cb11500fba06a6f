// Package history keeps the old values of the keys that make up the tree, so that the tree can be read as it stood at a snapshot.
// It wraps a transaction, so the rules of package namespace write and read as they always do. The invariants:
//
//   - One transaction rewrites the head in every partition, and every change to a kept key compares the head in that key's partition.
//     So each change falls wholly before a snapshot or wholly after it.
//   - At a listed snapshot that sees its inode, a key had the value of its first history row whose number is no lower, or else has the same value still.
//   - A row is numbered by the newest snapshot that reads it. When that is deleted, Prune hands the row to the next, or drops it if there is none.
//   - Each row has a mark in the index, so that pruning and comparing cost what has changed.
//   - Each row that has an extent also has a mark under that extent's piece. Package namespace keeps a piece for as long as it has one.
package history

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// A Number names a snapshot.
type Number = schema.SnapshotNumber

// IsKept reports whether snapshots show the key.
func IsKept(k kv.Key) bool {
	switch schema.TableOf(k) {
	case schema.Inodes, schema.Entries, schema.Extents, schema.Xattrs, schema.ChangeTimes, schema.Subdirectories:
		return inodeOf(k) != 0 && inodeOf(k).Partition() == k.Partition() && !schema.IsPieceHolder(inodeOf(k))
	}
	return false
}

func inodeOf(k kv.Key) paddock.Inode { return schema.Number[paddock.Inode](k, 0) }

// Head returns p's, which is zero until the first snapshot.
func Head(tx kv.Tx, p paddock.Partition) schema.SnapshotHead {
	if t, ok := tx.(*keeper); ok {
		return t.headOf(p)
	}
	if head := schema.Get[schema.SnapshotHead](tx, schema.SnapshotHeadKey(p)); head != nil {
		return *head
	}
	return schema.SnapshotHead{}
}

// NewestBefore returns the latest snapshot below a number that p lists, or zero.
func NewestBefore(tx kv.Tx, p paddock.Partition, before Number) Number {
	for _, k := range kv.ScanKeys(tx, schema.SnapshotsBefore(p, before), 1) {
		return schema.SnapshotIn(k)
	}
	return 0
}

// Take lists a new snapshot, whose instant is the transaction's. It writes two keys in each partition, however much they hold.
// Its number is above floor, which must be no less than the Last of any partition that the control partition may have forgotten.
func Take(tx kv.Tx, partitions int, floor Number, record *schema.Snapshot) Number {
	n := max(Head(tx, paddock.Control).Last, floor) + 1
	for p := range paddock.Partition(partitions) {
		schema.Put(tx, schema.SnapshotHeadKey(p), &schema.SnapshotHead{Last: n, Newest: n})
		schema.Put(tx, schema.SnapshotKey(p, n), record)
	}
	return n
}

// Delete takes a snapshot off the list, and asks each partition to Prune it. Floor is as for Take.
func Delete(tx kv.Tx, partitions int, floor, n Number) {
	last := max(Head(tx, paddock.Control).Last, floor)
	for p := range paddock.Partition(partitions) {
		tx.Delete(schema.SnapshotKey(p, n))
		// After a salvage the partitions' lists may differ, and each must keep the pieces of its own history.
		schema.Put(tx, schema.SnapshotHeadKey(p), &schema.SnapshotHead{Last: last, Newest: NewestBefore(tx, p, schema.MaxSnapshotNumber)})
		tx.Put(schema.PruneKey(p, n), kv.CounterValue(1))
	}
}
