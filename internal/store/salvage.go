package store

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/store/disk"
)

const (
	// floorShift makes a salvage's term into a floor that rises by a million a second. It stays
	// below 1<<53, so that scripts which read such numbers from JSON get them exactly.
	floorShift = 10
	// leastLeap is all that a counter gains if the clock of the salvaging server is far behind.
	leastLeap = 1 << 24
)

// salvaged lets Config.Salvaged add to the batch that makes a partition's copy the only one.
func (s *Store) salvaged(p paddock.Partition, batch *pebble.Batch, term uint64, uneven bool) error {
	if s.config.Salvaged == nil {
		return nil
	}
	tx := &batchTx{batch: batch}
	s.config.Salvaged(tx, p, func(counter int64) int64 { return max(counter+leastLeap, int64(term>>floorShift)) }, uneven)
	return tx.err
}

// IsWhole reports whether every replica is up and keeping up, as far as this server has heard. It is a hint.
func (s *Store) IsWhole(ctx context.Context) bool {
	status, err := s.host.Status(ctx)
	return err == nil && !slices.ContainsFunc(status.Members, func(m MemberStatus) bool { return m.CatchingUp })
}

// A batchTx is a Tx on a partition that nothing else is using, so it compares nothing.
type batchTx struct {
	batch *pebble.Batch
	err   error
}

func (t *batchTx) Get(k kv.Key) []byte {
	value, err := disk.Get(t.batch, []byte(k))
	t.Fail(err)
	return value
}

func (t *batchTx) Scan(r kv.Range, limit int) (pairs []kv.Pair) {
	iter, err := t.batch.NewIter(&pebble.IterOptions{LowerBound: []byte(r.From), UpperBound: []byte(r.To)})
	if err != nil {
		t.Fail(err)
		return nil
	}
	for iter.First(); iter.Valid() && len(pairs) < limit; iter.Next() {
		pairs = append(pairs, kv.Pair{Key: kv.Key(iter.Key()), Value: bytes.Clone(iter.Value())})
	}
	t.Fail(iter.Close())
	return pairs
}

func (t *batchTx) Put(k kv.Key, value []byte)  { t.Fail(t.batch.Set([]byte(k), value, nil)) }
func (t *batchTx) Delete(k kv.Key)             { t.Fail(t.batch.Delete([]byte(k), nil)) }
func (t *batchTx) Add(k kv.Key, delta int64)   { t.count(change{Key: k, Op: opAdd, Number: delta}) }
func (t *batchTx) Max(k kv.Key, value int64)   { t.count(change{Key: k, Op: opMax, Number: value}) }
func (t *batchTx) MaxTime(k kv.Key, now int64) { t.count(maxTime(k, now)) }
func (t *batchTx) Fail(err error)              { t.err = cmp.Or(t.err, err) }

func (t *batchTx) count(c change) {
	if value := c.applyTo(t.Get(c.Key)); value != nil {
		t.Put(c.Key, value)
	} else {
		t.Delete(c.Key)
	}
}
