package check

import (
	"context"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/usage"
	"github.com/paddockfs/paddock/internal/store"
)

// These are the rules for fs/namespace/sizes.go. The leaders go on carrying amounts up while fsck runs.
// That keeps every sum, so it can only make a sound directory a suspect, and fsck first lets it finish.

const (
	firstSettlePatience = 5 * time.Second
	firstSettlePasses   = 32
	settlePatience      = 10 * time.Minute
	maxSizeShares       = 1 << 17
	suspectsPerSlice    = 1024
	settlePassesAtAll   = 2 * maxDepth
)

// recharge is namespace.Recharge for a record that may be damaged.
func (q *inquiry) recharge(id paddock.Inode, record *schema.Inode) {
	if !q.exists(record.Charged.Dir) {
		record.Charged = schema.Charge{}
	}
	namespace.Recharge(q.tx, id, record)
}

// charge is the rule that an inode is charged to its first directory, for what it holds.
func (q *inquiry) charge(id paddock.Inode, record *schema.Inode) {
	if record != nil && record.Charged != namespace.ChargeFor(record) {
		q.find(WrongAccount, func() { q.save(id, record) }, "it is charged as %+v, and should be as %+v", record.Charged, namespace.ChargeFor(record)).Inode = id
	}
}

// total is the rule that what is stored for a directory is what it holds, and that it keeps totals only of its own subdirectories.
func (q *inquiry) total(dir paddock.Inode) {
	var held, stored schema.Usage
	subdirectories := map[paddock.Inode]bool{}
	kv.ScanAll(q.tx, schema.Entries.Of(dir), func(k kv.Key, value []byte) {
		id := decodeEntry(value).Inode
		if child := q.inode(id); child != nil && child.Charged.Dir == dir && len(child.Links) > 0 && child.Links[0] == (schema.Link{Dir: dir, Name: schema.Name(k)}) {
			if held = held.Plus(child.Charged.Usage()); child.IsDir() {
				subdirectories[id] = true
			}
		}
	})
	var malformed []kv.Key
	strays := map[paddock.Inode]schema.Usage{}
	kv.ScanAll(q.tx, schema.TotalUsage.Of(dir), func(k kv.Key, value []byte) {
		child := schema.Number[paddock.Inode](k, 1)
		switch {
		case !wellFormed(k) || !kv.IsCounter(value) || !q.exists(child):
			malformed = append(malformed, k)
		case !subdirectories[child] && (dir != 0 || child != paddock.Root):
			strays[child] = strays[child].Plus(schema.UsageIn(k, value))
		default:
			held = held.Plus(schema.UsageIn(k, value))
		}
	})
	if len(malformed) > 0 || len(strays) > 0 {
		q.find(WrongAccount, func() {
			for _, k := range malformed {
				q.tx.Delete(k)
			}
			for child := range strays {
				namespace.CarryBack(q.tx, dir, child)
			}
		}, "directory %d has %d totals that are damaged, or are of no subdirectory of its", dir, len(malformed)+len(strays))
		return
	}
	if dir == 0 { // which only keeps the root's total
		return
	}
	record := q.inode(dir)
	if record != nil && record.IsDir() && (record.Charged.Dir != 0 || dir == paddock.Root) && q.exists(record.Charged.Dir) {
		stored = schema.TotalKey(record.Charged.Dir, dir).Get(q.tx)
	}
	for p := range paddock.Partition(q.partitions) {
		stored = stored.Plus(schema.PendingKey(p, dir).Get(q.tx))
	}
	if stored != held {
		f := q.find(WrongAccount, func() { schema.PendingKey(dir.Partition(), dir).Add(q.tx, held.Minus(stored)) },
			"the usage of directory %d is %+v, and should be %+v", dir, stored, held)
		if record != nil {
			f.Inode = dir
		}
	}
}

// settleSizes makes it likely that no amount moves while the tree is read. If one does, checkSizes only takes longer.
func (c *checker) settleSizes(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, firstSettlePatience)
	defer cancel()
	_, _ = usage.Settle(ctx, c.router, c.partitions, firstSettlePasses)
}

// checkSizes reads nothing if the tally that came with the tree was even, and nothing has been found since.
// Otherwise it adds up every slice's shares, and has the directories that do not come out even put to the rule.
// It passes over a filesystem whose inodes are still being charged after an upgrade.
func (c *checker) checkSizes(ctx context.Context, r *round) error {
	if c.sizesAreEven && c.report.Problems == 0 {
		return nil
	}
	settling, cancel := context.WithTimeout(ctx, settlePatience)
	defer cancel()
	passes := settlePassesAtAll
	if c.report.Remaining > 0 {
		passes = 1 // a cycle of directories would never settle
	}
	if progress, err := usage.Settle(settling, c.router, c.partitions, passes); err != nil {
		return err
	} else if progress.Counting {
		c.Log.Info("the totals of directories are not checked, since the files of an earlier release are still being counted")
		return nil
	}
	for turns, turn := uint64(1), uint64(0); turn < turns; {
		switch err := c.checkSomeSizes(ctx, r, turns, turn); err {
		case nil:
			turn++
		case errTooManyShares:
			turns, turn = 4*turns+1, 0
		default:
			return err
		}
	}
	return nil
}

var errTooManyShares = errors.New("a slice has more shares than fit in a reply")

// checkSomeSizes covers the directories whose numbers leave turn when they are divided by turns.
func (c *checker) checkSomeSizes(ctx context.Context, r *round, turns, turn uint64) error {
	sums, overflows, isMischarged := shares{}, false, false
	err := c.examine(ctx, "sizes", slice{Share: turns, Turn: turn}, []part{sizesPart}, func(reply *sliceReply) {
		c.gather(r, reply)
		overflows, isMischarged = overflows || len(reply.Shares) > maxSizeShares, isMischarged || len(reply.Findings) > 0
		for _, s := range reply.Shares {
			sums.add(s)
		}
	})
	switch {
	case err != nil || isMischarged: // the sums mean nothing until the charges are right
		return err
	case overflows:
		return errTooManyShares
	}
	for p, suspects := range sums.suspects(c.partitions) {
		for some := range slices.Chunk(suspects, suspectsPerSlice) {
			reply, err := c.examineOne(ctx, &slice{Partition: p, Part: sizesPart, To: math.MaxUint64, Limit: len(some), Suspects: some}, slicePatience)
			if err != nil {
				return err
			}
			c.gather(r, reply)
		}
	}
	return nil
}

type shares map[paddock.Inode]share

func (all shares) add(s share) {
	sum := all[s.Dir]
	sum.Dir, sum.Excess, sum.Parent = s.Dir, sum.Excess.Plus(s.Excess), max(sum.Parent, s.Parent)
	for _, keeper := range s.Keepers {
		if !slices.Contains(sum.Keepers, keeper) {
			sum.Keepers = append(sum.Keepers, keeper)
		}
	}
	all[s.Dir] = sum
}

func (all shares) suspects(partitions int) map[paddock.Partition][]paddock.Inode {
	suspected := map[paddock.Inode]bool{}
	for dir, sum := range all {
		if sum.Excess != (schema.Usage{}) && dir != 0 {
			suspected[dir] = true
		}
		for _, keeper := range sum.Keepers {
			if keeper != sum.Parent || keeper == 0 && dir != paddock.Root {
				suspected[keeper] = true
			}
		}
	}
	byPartition := map[paddock.Partition][]paddock.Inode{}
	for dir := range suspected {
		if p := dir.Partition(); int(p) < partitions {
			byPartition[p] = append(byPartition[p], dir)
		}
	}
	return byPartition
}

func (x *examination) sizes(ctx context.Context) error {
	var suspects []Subject
	for _, dir := range x.Suspects {
		suspects = append(suspects, Subject{totalRule, string(schema.InodeKey(dir))})
	}
	if suspects == nil {
		snapshot, err := x.store.Snapshot(ctx, x.Partition)
		if err != nil {
			return err
		}
		suspects, err = x.siftSizes(snapshot)
		if err := errors.Join(err, snapshot.Close()); err != nil {
			return err
		}
	}
	return each(ctx, suspects, x.judge)
}

func (x *examination) siftSizes(snapshot *store.Snapshot) ([]Subject, error) {
	seen := shares{}
	sums := &sizeSums{add: func(s share) {
		if _, known := seen[s.Dir]; known || len(seen) <= maxSizeShares && uint64(s.Dir)%max(x.Share, 1) == x.Turn {
			seen.add(s)
		}
	}}
	var record schema.Inode
	inodes := snapshot.Iterate(schema.Inodes.Between(x.Partition, x.From, x.To))
	for ; inodes.Next(); x.reply.Examined++ {
		id := inodeOf(inodes.Key())
		if uint64(id) > x.From && (x.reply.Examined >= int64(x.Limit) || len(sums.suspects) >= maxSuspects) {
			x.reply.Next = uint64(id)
			break
		}
		if record = (schema.Inode{Links: record.Links[:0], Serials: record.Serials[:0]}); schema.Decode(inodes.Value(), &record) == nil {
			sums.addInode(id, &record)
		}
	}
	err := sums.finish(x, snapshot)
	x.reply.Shares = slices.Collect(maps.Values(seen))
	return sums.suspects, errors.Join(err, inodes.Close())
}

// sizeSums finds one slice's shares. A nil one finds nothing.
type sizeSums struct {
	add      func(share)
	suspects []Subject
}

// tallySizes returns sizeSums that fold the shares into the reply's SizesTally. That gives each field
// of each directory a weight of its own, so the slices' tallies cancel only if every directory is even.
func (x *examination) tallySizes() *sizeSums {
	return &sizeSums{add: func(s share) {
		for field, excess := range [...]int64{s.Excess.Bytes, s.Excess.Files, s.Excess.Others} {
			if excess != 0 && s.Dir != 0 {
				x.reply.SizesTally += uint64(excess) * (rand.NewPCG(x.Salt+uint64(field), uint64(s.Dir)).Uint64() | 1)
			}
		}
	}}
}

func (s *sizeSums) addInode(id paddock.Inode, record *schema.Inode) {
	if s == nil {
		return
	}
	if record.Charged != namespace.ChargeFor(record) && len(s.suspects) < maxSuspects {
		s.suspects = append(s.suspects, Subject{chargeRule, string(schema.InodeKey(id))})
	}
	if s.add(share{Dir: record.Charged.Dir, Excess: record.Charged.Usage().Negated()}); record.IsDir() {
		s.add(share{Dir: id, Parent: record.Charged.Dir})
	}
}

// finish adds the counters of the numbers that the slice has covered.
func (s *sizeSums) finish(x *examination, snapshot *store.Snapshot) error {
	if s == nil {
		return nil
	}
	pending := snapshot.Iterate(schema.PendingUsage.Between(x.Partition, x.From, x.reply.Next))
	for pending.Next() {
		s.add(share{Dir: inodeOf(pending.Key()), Excess: schema.UsageIn(pending.Key(), pending.Value())})
	}
	totals := snapshot.Iterate(schema.TotalUsage.Between(x.Partition, x.From, x.reply.Next))
	for totals.Next() {
		k := totals.Key()
		parent, amount := inodeOf(k), schema.UsageIn(k, totals.Value())
		if parent.Partition() != x.Partition || !wellFormed(k) || !kv.IsCounter(totals.Value()) {
			s.suspects = append(s.suspects, Subject{recordRule, string(k)})
			continue
		}
		s.add(share{Dir: parent, Excess: amount.Negated()})
		s.add(share{Dir: schema.Number[paddock.Inode](k, 1), Excess: amount, Keepers: []paddock.Inode{parent}})
	}
	x.reply.DoubtsSizes = len(s.suspects) > 0
	return errors.Join(pending.Close(), totals.Close())
}
