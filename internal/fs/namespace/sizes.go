package namespace

import (
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/history"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// Each directory has a total of what lies beneath it. Every transaction keeps these invariants:
//
//   - An inode that has a name is Charged to the directory of its first, for the bytes that stat(2) counts in its blocks.
//     One that has none is charged to nobody. So is one that a format before 6 stored, until it is next saved.
//   - A directory's total, plus what all partitions have pending for it, is the sum of the charges to it and of its subdirectories' totals.
//   - A total is stored under the directory that its own is Charged to. A directory that is charged to nobody has none, unless it is the root.
//
// A change adds to what is pending, blindly and in its inode's partition, so it conflicts with nothing and waits for no other partition.
// Package meta/usage then carries the amounts up, a level at a time. Any amount may be carried, since the sums hold whatever it is.
// A large move or reservation within a quota does that itself (sizes_at_once.go).

// ChargeFor returns what an inode should be Charged.
func ChargeFor(record *schema.Inode) schema.Charge {
	n := node{Inode: record}
	switch {
	case len(n.Links) == 0:
		return schema.Charge{}
	case n.kind() != syscall.S_IFREG:
		return schema.Charge{Dir: n.parent()}
	}
	return schema.Charge{Dir: n.parent(), Bytes: n.visibleAllocation() + n.Reserved.Unwritten(), IsFile: true}
}

// Recharge brings a record's charge up to date, and reports whether it has changed. The caller must then store the record.
func Recharge(tx kv.Tx, id paddock.Inode, record *schema.Inode) (changed bool) {
	was, is, p := record.Charged, ChargeFor(record), id.Partition()
	if was == is {
		return false
	}
	record.Charged = is
	if was.Dir == is.Dir {
		schema.PendingKey(p, is.Dir).Add(tx, is.Usage().Minus(was.Usage()))
		return true
	}
	schema.PendingKey(p, was.Dir).Add(tx, was.Usage().Negated())
	schema.PendingKey(p, is.Dir).Add(tx, is.Usage())
	if record.IsDir() && was.Dir != 0 {
		CarryBack(tx, was.Dir, id)
	}
	return true
}

// CarryBack takes a directory's total from under a parent that it has left, and makes it pending again.
func CarryBack(tx kv.Tx, parent, dir paddock.Inode) {
	carry(tx, parent, dir, schema.TotalKey(parent, dir).Get(tx).Negated())
}

// carry moves an amount from what is pending for a directory into its total, and so into what is pending for its parent.
func carry(tx kv.Tx, parent, dir paddock.Inode, amount schema.Usage) {
	schema.PendingKey(dir.Partition(), dir).Add(tx, amount.Negated())
	schema.TotalKey(parent, dir).Add(tx, amount)
	if parent != 0 {
		schema.PendingKey(parent.Partition(), parent).Add(tx, amount)
	}
}

// handOver moves an amount from what p has pending for a directory to what the directory's own partition has.
func handOver(tx kv.Tx, p paddock.Partition, dir paddock.Inode, amount schema.Usage) {
	if p != dir.Partition() {
		schema.PendingKey(p, dir).Add(tx, amount.Negated())
		schema.PendingKey(dir.Partition(), dir).Add(tx, amount)
	}
}

// NextStop returns the partition to which CarryUp would take what p has pending for dir. It compares nothing.
// What is pending for a directory that has no name stays in its partition, where the amounts cancel since it is empty.
func NextStop(tx kv.Tx, p paddock.Partition, dir paddock.Inode) (_ paddock.Partition, moves bool) {
	if dir.Partition() != p {
		return dir.Partition(), true
	}
	n := node{dir, schema.Decoded[schema.Inode](kv.Peek(tx, schema.InodeKey(dir)))}
	if !n.keepsTotal() {
		return 0, false
	}
	return n.parent().Partition(), true
}

// keepsTotal is false for a record that is damaged, which is for fsck.
func (n node) keepsTotal() bool {
	return n.Inode != nil && n.IsDir() && !n.unlinked() && (n.Charged.Dir == 0 || n.Charged.Dir == n.parent())
}

// CarryUp takes one step with an amount that p has pending for dir. It reports whether it has changed the total of a directory that has a quota.
func CarryUp(tx kv.Tx, p paddock.Partition, dir paddock.Inode, amount schema.Usage) (limited bool) {
	if dir.Partition() != p {
		handOver(tx, p, dir, amount)
		return false
	}
	n := node{dir, schema.Decoded[schema.Inode](tx.Get(schema.InodeKey(dir)))}
	if !n.keepsTotal() {
		return false
	}
	n.chargeIfOld(tx)
	carry(tx, n.Charged.Dir, dir, amount)
	return n.Quota != nil
}

// IsUncharged reports whether a record is as a format before 6 left it.
func IsUncharged(record *schema.Inode) bool { return record.Charged.Dir == 0 && len(record.Links) > 0 }

// ChargeOld charges an inode if it IsUncharged.
func ChargeOld(tx kv.Tx, id paddock.Inode) {
	if n := (node{id, schema.Decoded[schema.Inode](tx.Get(schema.InodeKey(id)))}); n.Inode != nil {
		n.chargeIfOld(tx)
	}
}

// chargeIfOld does not call save, which would hide a damaged size from fsck.
func (n node) chargeIfOld(tx kv.Tx) {
	if IsUncharged(n.Inode) && Recharge(tx, n.id, n.Inode) {
		schema.Put(history.Unseen(tx), schema.InodeKey(n.id), n.Inode)
	}
}
