package namespace

import (
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// Totals that trail by a second suit writes, which take time. But one call can move or reserve much of a quota.
// Such a call carries its own amount up, in its own transaction, and so needs the partitions of the directories on the way.

// A MoveJudge says whether an amount is large beside a quota that it moves within. If so, it names the directory at which the two paths probably meet.
type MoveJudge func(from, to paddock.Inode, amount schema.Usage) (meeting paddock.Inode, isLarge bool)

// carryMove follows a Recharge. Neither half of a large move then reaches a total above both directories.
func (c *Call) carryMove(n node, was schema.Charge) {
	from, to := was.Dir, n.Charged.Dir
	if from == to || from == 0 || to == 0 {
		return
	}
	var beneath schema.Usage
	if n.IsDir() { // its own total is never out of sight, since its quota goes with it
		beneath = schema.TotalKey(from, n.id).Get(c.Tx)
		carry(c.Tx, to, n.id, beneath)
	}
	if c.IsLargeMove == nil {
		return
	}
	amount := was.Usage().Plus(beneath)
	meeting, isLarge := c.IsLargeMove(from, to, amount)
	if !isLarge {
		return
	}
	left, entered := pathUp(c.Tx, from, meeting), pathUp(c.Tx, to, meeting)
	if len(left) == 0 || len(entered) == 0 {
		return
	}
	for len(left) > 0 && len(entered) > 0 && left[len(left)-1].id == entered[len(entered)-1].id {
		left, entered = left[:len(left)-1], entered[:len(entered)-1]
	}
	handOver(c.Tx, n.id.Partition(), from, was.Usage().Negated())
	handOver(c.Tx, n.id.Partition(), to, was.Usage())
	carryAlong(c.Tx, left, amount.Negated())
	carryAlong(c.Tx, entered, amount)
}

// countReservation has the bytes in the quotas' totals as the call commits.
//
// The caller has compared its partition's ReservedBytes. So the totals that are read here lack one reservation of each other partition at most,
// however many calls are under way. Only where so many might not fit are the totals compared, so that the first call spoils the others.
func (c *Call) countReservation(n node, bytes uint64) error {
	if c.Headroom.CountThrough == 0 || n.unlinked() {
		return nil
	}
	path := pathUp(c.Tx, n.parent(), c.Headroom.CountThrough)
	if len(path) == 0 {
		return nil
	}
	amount := schema.Usage{Bytes: int64(bytes)}
	for _, dir := range path {
		if dir.Quota == nil || dir.Quota.Bytes == 0 {
			continue
		}
		total := schema.TotalKey(dir.Charged.Dir, dir.id).Bytes()
		left := func(used []byte) int64 { return int64(dir.Quota.Bytes) - max(kv.Counter(used), 0) }
		if amount.Bytes > left(kv.Peek(c.Tx, total))/c.Headroom.TightShare && amount.Bytes > left(c.Tx.Get(total)) {
			return syscall.EDQUOT
		}
	}
	handOver(c.Tx, n.id.Partition(), n.parent(), amount)
	carryAlong(c.Tx, path, amount)
	return nil
}

// pathUp returns a directory and those above it, through top or else the root. It is empty if one of them is damaged, or has yet to be charged.
func pathUp(tx kv.Tx, dir, top paddock.Inode) (path []node) {
	for seen := map[paddock.Inode]bool{}; !seen[dir]; {
		n := node{dir, schema.Decoded[schema.Inode](tx.Get(schema.InodeKey(dir)))}
		if !n.keepsTotal() || IsUncharged(n.Inode) {
			return nil
		}
		if path = append(path, n); dir == top || dir == paddock.Root {
			return path
		}
		seen[dir], dir = true, n.Charged.Dir
	}
	return nil
}

func carryAlong(tx kv.Tx, path []node, amount schema.Usage) {
	for _, dir := range path {
		carry(tx, dir.Charged.Dir, dir.id, amount)
	}
}
