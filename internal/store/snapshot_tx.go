package store

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
)

// ErrBeyondSnapshot means that a snapshot was asked for a key that it was not taken of, or to change something.
var ErrBeyondSnapshot = errors.New("a snapshot can only read what it was taken of")

// A SnapshotTx lets a function that was written for View read a snapshot instead.
// It compares nothing, so nothing that happens later can make it run again.
//
// It keeps an iterator for each three-byte prefix, so a read near the last one of
// its kind costs far less than a Get. Make one for a whole scan, and not one for each read.
type SnapshotTx struct {
	snapshot  *Snapshot
	partition paddock.Partition
	iterators map[kv.Key]*pebble.Iterator
	bounds    []byte
	err       error
}

// Tx returns a transaction on the snapshot, which must be of p. What it reads counts only if Err is then nil.
func (s *Snapshot) Tx(p paddock.Partition) *SnapshotTx {
	return &SnapshotTx{snapshot: s, partition: p, iterators: map[kv.Key]*pebble.Iterator{}}
}

// Err returns what doomed the transaction, if anything did.
func (t *SnapshotTx) Err() error { return t.err }

// Reset forgets any failure, so that the next function can use the transaction.
func (t *SnapshotTx) Reset() { t.err = nil }

// Get implements Tx.
func (t *SnapshotTx) Get(k kv.Key) (value []byte) {
	t.walk(kv.Only(k), 1, func(iter *pebble.Iterator) { value = bytes.Clone(iter.Value()) })
	return value
}

// Scan implements Tx.
func (t *SnapshotTx) Scan(r kv.Range, limit int) (pairs []kv.Pair) {
	t.walk(r, limit, func(iter *pebble.Iterator) {
		pairs = append(pairs, kv.Pair{Key: kv.Key(iter.Key()), Value: bytes.Clone(iter.Value())})
	})
	return pairs
}

func (t *SnapshotTx) walk(r kv.Range, limit int, visit func(*pebble.Iterator)) {
	iter := t.iteratorFor(r.From)
	if iter == nil || limit <= 0 || r.From >= r.To {
		return
	}
	if t.Fail(t.snapshot.check(r)); t.err != nil {
		return
	}
	t.bounds = append(append(t.bounds[:0], r.From...), r.To...)
	from, to := t.bounds[:len(r.From)], t.bounds[len(r.From):]
	// The limit keeps the iterator out of the tombstones beyond r, but it may still stop on a key there.
	for state := iter.SeekGEWithLimit(from, to); state == pebble.IterValid && bytes.Compare(iter.Key(), to) < 0; state = iter.NextWithLimit(to) {
		if visit(iter); limit == 1 {
			break
		}
		limit--
	}
	t.Fail(iter.Error())
}

func (t *SnapshotTx) iteratorFor(k kv.Key) *pebble.Iterator {
	if k.Partition() != t.partition {
		t.Fail(ErrBeyondSnapshot)
	}
	if t.err != nil {
		return nil
	}
	prefix := k[:min(len(k), 3)]
	if t.iterators[prefix] == nil {
		iter, err := t.snapshot.view.NewIter(nil)
		if t.Fail(err); err != nil {
			return nil
		}
		t.iterators[prefix] = iter
		t.snapshot.mu.Lock()
		defer t.snapshot.mu.Unlock()
		t.snapshot.lent = append(t.snapshot.lent, iter)
	}
	return t.iterators[prefix]
}

// Put dooms the transaction.
func (t *SnapshotTx) Put(kv.Key, []byte) { t.Fail(ErrBeyondSnapshot) }

// Delete dooms the transaction.
func (t *SnapshotTx) Delete(kv.Key) { t.Fail(ErrBeyondSnapshot) }

// Add dooms the transaction.
func (t *SnapshotTx) Add(kv.Key, int64) { t.Fail(ErrBeyondSnapshot) }

// Max dooms the transaction.
func (t *SnapshotTx) Max(kv.Key, int64) { t.Fail(ErrBeyondSnapshot) }

// MaxTime dooms the transaction.
func (t *SnapshotTx) MaxTime(kv.Key, int64) { t.Fail(ErrBeyondSnapshot) }

// Fail implements Tx.
func (t *SnapshotTx) Fail(err error) {
	if t.err == nil {
		t.err = err
	}
}
