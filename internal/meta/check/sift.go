package check

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/store"
)

// maxSuspects ends a slice early, so that its findings fit in a reply.
const maxSuspects = 2048

// Without a tally each entry is looked up, so a slice ends within a directory that has more than Limit, and than entriesPerSlice.
const entriesPerSlice = 256

// A sieve goes through a snapshot and keeps the subjects that it cannot clear.
// It must never clear one that a rule would fault, and may keep any other.
type sieve struct {
	*examination
	snapshot *store.Snapshot
	view     *store.SnapshotTx
	tally    *tally
	sizes    *sizeSums
	suspects []Subject
	// branches are the directories that have subdirectories. No other can be in a cycle.
	branches []paddock.Inode
	holdings []holding
	// cut are the files that have a Cut.
	cut []paddock.Inode
	// epochs have been put to the rule for fences.
	epochs map[paddock.Epoch]bool
}

func (x *examination) sift(ctx context.Context) error {
	snapshot, err := x.store.Snapshot(ctx, x.Partition)
	if err != nil {
		return err
	}
	s := &sieve{examination: x, snapshot: snapshot, view: snapshot.Tx(x.Partition), tally: newTally(x.slice), epochs: map[paddock.Epoch]bool{0: true}}
	switch {
	case x.Part == nodesPart && x.After != "":
		err = s.laterEntries()
	case x.Part == nodesPart:
		if x.Salt != 0 && len(x.Doubted) == 0 {
			s.sizes = x.tallySizes()
		}
		if err = s.nodes(ctx); err == nil {
			err = s.sizes.finish(x, snapshot)
		}
	case x.Part == ownersPart:
		err = s.owners(ctx)
	default:
		err = s.ledger(ctx)
	}
	if err := errors.Join(err, snapshot.Close()); err != nil {
		return err
	}
	x.reply.Tally = s.tally.sums
	var rooted sync.Map
	if err := each(ctx, s.branches, func(ctx context.Context, dir paddock.Inode) error { return x.climb(ctx, dir, &rooted) }); err != nil {
		return err
	}
	if err := each(ctx, s.suspects, x.judge); err != nil || !x.FinishCuts || len(x.reply.Findings) > 0 {
		return err
	}
	each(ctx, s.cut, x.finishCut) // the next pass makes up for a failure
	return nil
}

// finishCut takes the steps that a truncation or a punch has left, which would otherwise wait for the file's next write.
func (x *examination) finishCut(ctx context.Context, id paddock.Inode) (err error) {
	for done := false; !done && err == nil; {
		err = x.store.Update(ctx, x.Partition, func(tx kv.Tx) error {
			if err := mayMend(tx, x.Partition, &mendRequest{}); err != nil {
				return err
			}
			done = namespace.NarrowCut(tx, id)
			return nil
		})
	}
	return err
}

func (s *sieve) suspect(r rule, k kv.Key) { s.suspects = append(s.suspects, Subject{r, string(k)}) }

// try applies a rule to the snapshot. A rule that needs another partition clears nothing.
func (s *sieve) try(r rule, k kv.Key, apply func(*inquiry)) {
	s.view.Reset()
	q := s.inquire(s.view)
	if apply(q); len(q.faults) > 0 || s.view.Err() != nil {
		s.suspect(r, k)
	}
}

// full reports whether the slice should end before the given number, and if so notes where.
func (s *sieve) full(ctx context.Context, next uint64) bool {
	if s.reply.Examined < int64(s.Limit) && len(s.suspects) < maxSuspects && (s.reply.Examined%1024 != 0 || ctx.Err() == nil) {
		return false
	}
	s.reply.Next = next
	return true
}

// A column is one table's rows, in a merge by inode.
type column struct {
	rows *store.Iterator
	key  kv.Key        // empty at the end
	id   paddock.Inode // of key
}

// advance moves to the next well-formed key.
func (s *sieve) advance(c *column) {
	for c.rows.Next() {
		if c.key = c.rows.Key(); wellFormed(c.key) {
			c.id = inodeOf(c.key)
			return
		}
		s.suspect(recordRule, c.key)
	}
	c.key, c.id = "", math.MaxUint64
}

// nodes merges the tables that are keyed by inode, so that it meets each inode once, with all its rows.
func (s *sieve) nodes(ctx context.Context) (err error) {
	tables := append(slices.Clip(nodeTables), schema.History)
	columns := make([]column, len(tables))
	for i, table := range tables {
		columns[i].rows = s.snapshot.Iterate(table.Between(s.Partition, s.From, s.To))
		defer func() { err = errors.Join(err, columns[i].rows.Close()) }()
		s.advance(&columns[i])
	}
	if s.Partition == paddock.Control && s.From <= uint64(paddock.Root) && columns[0].id != paddock.Root {
		s.suspect(contentsRule, schema.InodeKey(paddock.Root))
	}
	for n := new(node); ; s.reply.Examined++ {
		id := paddock.Inode(math.MaxUint64)
		for i := range columns {
			id = min(id, columns[i].id)
		}
		if id == math.MaxUint64 || s.full(ctx, uint64(id)) {
			return ctx.Err()
		}
		n.reset(id)
		share := s.entryShare()
		for i := range columns {
			for c := &columns[i]; c.id == id; s.advance(c) {
				if share.takes(c.key) {
					s.row(n, c.key, c.rows.Value())
				} else {
					n.absorb(c.key, c.rows.Value()) // the counts must be of one snapshot
				}
			}
		}
		if s.node(n); share.isShort {
			s.reply.Next, s.reply.NextAfter = uint64(id), string(share.last)
			s.reply.Examined++
			return ctx.Err()
		}
	}
}

// entryTables are in the order of nodeTables.
var entryTables = []schema.Table{schema.Entries, schema.TrashEntries}

// An entryShare is those of a directory's entries that one slice looks up.
type entryShare struct {
	left    int
	last    kv.Key
	isShort bool // it has left some out
}

func (s *sieve) entryShare() entryShare {
	if s.Salt != 0 {
		return entryShare{left: math.MaxInt}
	}
	return entryShare{left: max(s.Limit, entriesPerSlice)}
}

func (e *entryShare) takes(k kv.Key) bool {
	if !slices.Contains(entryTables, schema.TableOf(k)) {
		return true
	}
	if e.isShort = e.left == 0; !e.isShort {
		e.left, e.last = e.left-1, k
	}
	return !e.isShort
}

// laterEntries looks up the next share of a large directory.
func (s *sieve) laterEntries() error {
	n, share, after := &node{id: paddock.Inode(s.From)}, s.entryShare(), kv.Key(s.After)
	if record := s.view.Get(schema.InodeKey(n.id)); record != nil {
		n.absorb(schema.InodeKey(n.id), record)
	}
	for _, table := range entryTables[max(slices.Index(entryTables, schema.TableOf(after)), 0):] {
		rest := table.Of(n.id)
		if table == schema.TableOf(after) {
			rest = rest.After(after)
		}
		c := &column{rows: s.snapshot.Iterate(rest)}
		for s.advance(c); c.key != "" && share.takes(c.key); s.advance(c) {
			s.row(n, c.key, c.rows.Value())
		}
		if err := c.rows.Close(); err != nil {
			return err
		}
	}
	if s.reply.Next = s.From + 1; share.isShort {
		s.reply.Next, s.reply.NextAfter = s.From, string(share.last)
	}
	return nil
}

func (s *sieve) row(n *node, k kv.Key, value []byte) {
	entry := n.absorb(k, value)
	switch table := schema.TableOf(k); {
	case table == schema.Entries:
		if s.tally.name(forward, schema.Link{Dir: n.id, Name: schema.Name(k)}, entry) || !n.isDir() {
			s.try(entryRule, k, func(q *inquiry) { q.entry(k, value, n.isDir()) })
		}
	case forms[table].decodes != nil:
		s.try(recordRule, k, func(q *inquiry) { q.record(k, value) })
	}
}

func (s *sieve) node(n *node) {
	shape := inquiry{}
	whole := shape.shape(n)
	if len(shape.faults) > 0 {
		s.suspect(contentsRule, schema.InodeKey(n.id))
	}
	if !whole {
		return
	}
	s.sizes.addInode(n.id, &n.record)
	if typeOf(&n.record) == syscall.S_IFREG && len(n.record.Links) > 0 {
		s.reply.Files++
	}
	s.tryEpoch(n.record.Writer)
	if n.record.Cut != nil {
		s.cut = append(s.cut, n.id)
	}
	if n.subdirectories > 0 && len(s.Doubted) == 0 {
		s.branches = append(s.branches, n.id)
	}
	s.holdings = n.holdings(s.holdings[:0])
	s.pieces(n, len(shape.faults) > 0)
	doubted := !n.plainlyNamed()
	for _, link := range n.record.Links {
		doubted = s.tally.name(reverse, link, schema.Entry{Inode: n.id, Type: typeOf(&n.record)}) || doubted
	}
	if doubted {
		s.try(namesRule, schema.InodeKey(n.id), func(q *inquiry) { q.names(n.id, &n.record, n.listed) })
	}
}

func (s *sieve) pieces(n *node, suspected bool) {
	doubted := slices.DeleteFunc(s.holdings, func(h holding) bool {
		return !s.tally.piece(forward, s.Partition, h.piece.Arena, h.piece.Offset, &h.owner)
	})
	if len(doubted) > 0 && !suspected {
		s.try(contentsRule, schema.InodeKey(n.id), func(q *inquiry) {
			for _, h := range doubted {
				q.holding(h)
			}
		})
	}
}

// owners goes through the reverse map. Its slices end only between arenas.
func (s *sieve) owners(ctx context.Context) error {
	rows := s.snapshot.Iterate(schema.Owners.Between(s.Partition, s.From, s.To))
	var owner schema.Owner
	for last := paddock.ArenaID(s.From); rows.Next(); s.reply.Examined++ {
		k, value := rows.Key(), rows.Value()
		if arenaOf(k) > last && s.full(ctx, uint64(arenaOf(k))) {
			break
		}
		last, owner = max(last, arenaOf(k)), schema.Owner{}
		switch {
		case !wellFormed(k):
			s.suspect(recordRule, k)
		case schema.Decode(value, &owner) != nil || s.tally.piece(reverse, s.Partition, arenaOf(k), schema.Number[uint64](k, 1), &owner):
			s.try(ownerRule, k, func(q *inquiry) { q.owner(k, value) })
		}
	}
	return errors.Join(rows.Close(), ctx.Err())
}

// ledger goes through the tables that do not grow with the number of files.
func (s *sieve) ledger(ctx context.Context) error {
	for _, table := range ledgerTables {
		if err := s.tryRows(table.In(s.Partition), recordRule, (*inquiry).record); err != nil {
			return err
		}
	}
	for _, rows := range store.Transactions(s.Partition) {
		if err := s.tryRows(rows, transactionRule, (*inquiry).transaction); err != nil {
			return err
		}
	}
	fenced, err := s.fencedEpochs(ctx)
	for _, epoch := range fenced {
		s.tryEpoch(epoch)
	}
	// The control partition lists a fenced epoch only for a while, and a partition that is salvaged may be older than that.
	for table, field := range epochFields {
		rows := s.snapshot.Iterate(table.In(s.Partition))
		for rows.Next() {
			s.tryEpoch(schema.Number[paddock.Epoch](rows.Key(), field))
		}
		err = errors.Join(err, rows.Close())
	}
	return err
}

// epochFields has the tables whose rows last until their epoch is fenced, and says which number of the key is that epoch.
var epochFields = map[schema.Table]int{schema.Readers: 1, schema.Runners: 1, schema.OpenIntents: 0, schema.Receipts: 0}

// tryEpoch is for an epoch that the partition may have to refuse.
func (s *sieve) tryEpoch(epoch paddock.Epoch) {
	if !s.epochs[epoch] {
		k := schema.StandingKey(s.Partition, epoch)
		s.epochs[epoch] = true
		s.try(fenceRule, k, func(q *inquiry) { q.fence(k) })
	}
}

func (s *sieve) tryRows(in kv.Range, r rule, apply func(*inquiry, kv.Key, []byte)) error {
	rows := s.snapshot.Iterate(in)
	for rows.Next() {
		k, value := rows.Key(), rows.Value()
		s.try(r, k, func(q *inquiry) { apply(q, k, value) })
	}
	return rows.Close()
}

// fencedEpochs reads a page to a transaction, because mounts may be joining all the while.
func (e *examiner) fencedEpochs(ctx context.Context) (fenced []paddock.Epoch, err error) {
	err = kv.ViewAll(ctx, e.store, schema.Epochs.In(paddock.Control), func(k kv.Key, value []byte) {
		if record := schema.Decoded[schema.Epoch](value); record != nil && record.State == schema.Fenced {
			fenced = append(fenced, schema.Number[paddock.Epoch](k, 0))
		}
	})
	return fenced, err
}

// climb follows a directory's parents until they give out or reach one that is known
// to lead somewhere. Only a directory that comes back to itself is put to the ancestry rule.
func (x *examination) climb(ctx context.Context, dir paddock.Inode, rooted *sync.Map) error {
	var trail []paddock.Inode
	for at := dir; at != paddock.Root && at != 0; {
		if _, known := rooted.Load(at); known {
			break
		}
		if slices.Contains(trail, at) {
			return x.judge(ctx, Subject{ancestryRule, string(schema.InodeKey(dir))})
		}
		trail = append(trail, at)
		var err error
		if at, err = x.parent(ctx, at); err != nil {
			return err
		}
	}
	for _, at := range trail {
		rooted.Store(at, true)
	}
	return nil
}

// parent returns zero if the directory has none.
func (e *examiner) parent(ctx context.Context, dir paddock.Inode) (parent paddock.Inode, err error) {
	if int(dir.Partition()) >= e.store.Partitions() {
		return 0, nil
	}
	err = e.store.View(ctx, dir.Partition(), func(tx kv.Tx) error {
		parent = 0
		if record := e.inquire(tx).inode(dir); record != nil && len(record.Links) > 0 {
			parent = record.Links[0].Dir
		}
		return nil
	})
	return parent, err
}
