package store

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// A Snapshot is one partition as it stood at one moment. It is for scans too long
// for a transaction. It holds back the freeing of disk space until it is closed,
// which must be before the store's Run returns. Goroutines may share it.
type Snapshot struct{ view *pebble.Snapshot }

// Get returns k's value, or nil if it is absent.
func (s *Snapshot) Get(k Key) ([]byte, error) {
	value, closer, err := s.view.Get([]byte(k))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer closer.Close()
	return bytes.Clone(value), nil
}

// Close releases the snapshot. Its iterators must be closed first.
func (s *Snapshot) Close() error { return s.view.Close() }

// Iterate returns an iterator that stands before the first pair of r.
func (s *Snapshot) Iterate(r Range) *Iterator {
	iter, err := s.view.NewIter(&pebble.IterOptions{LowerBound: []byte(r.From), UpperBound: []byte(r.To)})
	return &Iterator{iter: iter, err: err}
}

// An Iterator walks a range in order. A failure looks like the end of the
// range, so a scan is complete only if Close returns nil.
type Iterator struct {
	iter    *pebble.Iterator
	started bool
	err     error
}

// Next moves to the next pair, and reports whether there is one.
func (it *Iterator) Next() bool {
	switch {
	case it.err != nil:
		return false
	case it.started:
		return it.iter.Next()
	}
	it.started = true
	return it.iter.First()
}

// Seek moves to the first pair at or after k, and reports whether there is one.
func (it *Iterator) Seek(k Key) bool {
	it.started = true
	return it.err == nil && it.iter.SeekGE([]byte(k))
}

// Key returns the present key.
func (it *Iterator) Key() Key { return Key(it.iter.Key()) }

// Value returns the present value, which lasts until the iterator moves.
func (it *Iterator) Value() []byte { return it.iter.Value() }

// Close releases the iterator, and returns what stopped it early, if anything did.
func (it *Iterator) Close() error {
	if it.iter != nil {
		it.err = it.iter.Close()
		it.iter = nil
	}
	return it.err
}
