package store

import (
	"bytes"
	"errors"

	"github.com/paddockfs/paddock"
)

// ErrBeyondSnapshot means that a SnapshotTx was asked for another partition's key, or to change something.
var ErrBeyondSnapshot = errors.New("a snapshot can only read its own partition")

// A SnapshotTx lets a function that was written for View read a snapshot instead.
// It compares nothing, so nothing that happens later can make it run again.
type SnapshotTx struct {
	snapshot  *Snapshot
	partition paddock.Partition
	err       error
}

// Tx returns a transaction on the snapshot, which must be of p. What it reads counts only if Err is then nil.
func (s *Snapshot) Tx(p paddock.Partition) *SnapshotTx { return &SnapshotTx{snapshot: s, partition: p} }

// Err returns what doomed the transaction, if anything did.
func (t *SnapshotTx) Err() error { return t.err }

// Get implements Tx.
func (t *SnapshotTx) Get(k Key) []byte {
	if !t.holds(k) {
		return nil
	}
	value, err := t.snapshot.Get(k)
	t.Fail(err)
	return value
}

// Scan implements Tx.
func (t *SnapshotTx) Scan(r Range, limit int) (pairs []Pair) {
	if !t.holds(r.From) {
		return nil
	}
	rows := t.snapshot.Iterate(r)
	for len(pairs) < limit && rows.Next() {
		pairs = append(pairs, Pair{rows.Key(), bytes.Clone(rows.Value())})
	}
	t.Fail(rows.Close())
	return pairs
}

func (t *SnapshotTx) holds(k Key) bool {
	if k.Partition() != t.partition {
		t.Fail(ErrBeyondSnapshot)
	}
	return t.err == nil
}

// Put dooms the transaction.
func (t *SnapshotTx) Put(Key, []byte) { t.Fail(ErrBeyondSnapshot) }

// Delete dooms the transaction.
func (t *SnapshotTx) Delete(Key) { t.Fail(ErrBeyondSnapshot) }

// Add dooms the transaction.
func (t *SnapshotTx) Add(Key, int64) { t.Fail(ErrBeyondSnapshot) }

// Max dooms the transaction.
func (t *SnapshotTx) Max(Key, int64) { t.Fail(ErrBeyondSnapshot) }

// Fail implements Tx.
func (t *SnapshotTx) Fail(err error) {
	if t.err == nil {
		t.err = err
	}
}
