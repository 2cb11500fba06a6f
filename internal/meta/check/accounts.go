package check

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/store"
)

// A discrepancy is a counter that differed, in one snapshot, from what it counts.
type discrepancy struct {
	counter      schema.Counter
	stored, want int64
}

// recount is the rule that a partition's counters are right. Those that hand out numbers need only be high enough.
func (e *examiner) recount(ctx context.Context, p paddock.Partition) (wrong []discrepancy, err error) {
	// This is read before the counter, so an epoch that joins meanwhile is no finding.
	lastEpoch, err := e.lastEpochInUse(ctx, p)
	if err != nil {
		return nil, err
	}
	snapshot, err := e.store.Snapshot(ctx, p)
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	var record schema.Inode
	var reserved uint64
	firstHolder := uint64(paddock.MakeInode(p, schema.FirstHolderSerial))
	holders, _, holdersErr := total(snapshot, schema.Inodes.Between(p, firstHolder, math.MaxUint64), func([]byte) int64 { return 1 })
	inodes, lastInode, inodesErr := total(snapshot, schema.Inodes.Between(p, 0, firstHolder), func(value []byte) int64 {
		if record = (schema.Inode{Links: record.Links[:0]}); schema.Decode(value, &record) == nil {
			reserved += record.Reserved.Cost()
		}
		return 1
	})
	var lastToken paddock.Token
	_, lastArena, arenasErr := total(snapshot, schema.Arenas.In(p), func(value []byte) int64 {
		if record := schema.Decoded[schema.Arena](value); record != nil && record.Token < schema.MaxNumber {
			lastToken = max(lastToken, record.Token)
		}
		return 0
	})
	var owner schema.Owner
	bytes, _, ownersErr := total(snapshot, schema.Owners.In(p), func(value []byte) int64 {
		if schema.Decode(value, &owner) != nil {
			return 0
		}
		return int64(owner.Length)
	})
	tx := snapshot.Tx(p)
	compare := func(counter schema.Counter, want int64, atLeast bool) {
		if stored := counter.Read(tx, p); stored < want || stored > want && !atLeast {
			wrong = append(wrong, discrepancy{counter, stored, want})
		}
	}
	compare(schema.InodeCount, inodes+holders, false)
	compare(schema.OwnedBytes, bytes, false)
	compare(schema.ReservedBytes, int64(reserved), false)
	compare(schema.LastArena, int64(lastArena), true)
	compare(schema.LastEpoch, int64(lastEpoch), true)
	compare(schema.LastToken, int64(lastToken), true)
	if last := paddock.Inode(lastInode); last != paddock.Root && last.Partition() == p {
		compare(schema.LastSerial, int64(last.Serial()), true)
	}
	return wrong, errors.Join(holdersErr, inodesErr, arenasErr, ownersErr, tx.Err())
}

// lastEpochInUse returns the greatest epoch beyond the counter of which any partition has a row.
// It returns zero if there is none, or if p is not the partition that has the counter.
func (e *examiner) lastEpochInUse(ctx context.Context, p paddock.Partition) (last paddock.Epoch, _ error) {
	if p != paddock.Control {
		return 0, nil
	}
	var counted uint64
	err := e.store.View(ctx, p, func(tx kv.Tx) error {
		counted = uint64(max(schema.LastEpoch.Read(tx, p), 0))
		return nil
	})
	for other := range paddock.Partition(e.store.Partitions()) {
		for _, table := range []schema.Table{schema.Standings, schema.Receipts} {
			if err != nil {
				return 0, err
			}
			err = kv.ViewAll(ctx, e.store, table.Between(other, counted+1, schema.MaxNumber), func(k kv.Key, _ []byte) {
				last = max(last, schema.Number[paddock.Epoch](k, 0))
			})
		}
	}
	return last, err
}

// total sums the weights of the rows in r, and returns the number in the last key.
func total(snapshot *store.Snapshot, r kv.Range, weigh func([]byte) int64) (sum int64, last uint64, err error) {
	rows := snapshot.Iterate(r)
	for rows.Next() {
		sum, last = sum+weigh(rows.Value()), schema.Number[uint64](rows.Key(), 0)
	}
	return sum, last, rows.Close()
}

func (x *examination) accounts(ctx context.Context) error {
	wrong, err := x.recount(ctx, x.Partition)
	for _, d := range wrong {
		x.report(Finding{Kind: WrongAccount, Subject: Subject{accountRule, string(d.counter.Key(x.Partition))},
			Detail: fmt.Sprintf("partition %d's counter %q is %d, and should be %d", x.Partition, d.counter, d.stored, d.want)})
	}
	return err
}

// account makes a fault of the discrepancy in the counter under k, if the counter has not moved since.
func (q *inquiry) account(k kv.Key, wrong []discrepancy) {
	for _, d := range wrong {
		if d.counter.Key(k.Partition()) == k && kv.Counter(q.tx.Get(k)) == d.stored {
			q.find(WrongAccount, func() { q.tx.Put(k, kv.CounterValue(d.want)) }, "")
		}
	}
}
