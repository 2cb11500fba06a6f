package store

import (
	"context"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/store/disk"
)

// A Snapshot is one partition as it stood at one moment. It is for scans too long
// for a transaction. It holds back the freeing of disk space, and the end of
// the store's Run, until it is closed. Goroutines may share it.
type Snapshot struct {
	view *pebble.Snapshot
	disk *disk.Disk

	mu   sync.Mutex
	lent []*pebble.Iterator // to SnapshotTxs
}

// Snapshot returns p as it stood at one moment during the call. Only p's leader can.
func (s *Store) Snapshot(ctx context.Context, p paddock.Partition) (snapshot *Snapshot, err error) {
	l := s.leader(p)
	if l == nil {
		return nil, paddock.ErrNotLeader
	}
	var place ticket
	for attempt := 0; snapshot == nil && err == nil; attempt++ {
		if attempt == patientAttempts {
			place = s.newTicket()
		}
		snapshot, err = l.trySnapshot(ctx, place)
	}
	l.releaseClaims(place)
	if err != nil {
		return nil, err
	}
	if err := l.term.Confirm(ctx); err != nil {
		snapshot.Close()
		return nil, err
	}
	return snapshot, nil
}

// WhileSound returns the context for work that waits for other servers while it holds snapshots of p.
// It ends if the disk fails, which cannot be closed until they are. Only p's leader can.
func (s *Store) WhileSound(ctx context.Context, p paddock.Partition) (context.Context, context.CancelFunc, error) {
	l := s.leader(p)
	if l == nil {
		return nil, nil, paddock.ErrNotLeader
	}
	ctx, cancel := l.term.Disk.WhileHealthy(ctx)
	return ctx, cancel, nil
}

// Agreed returns nil once a majority of p's replicas has been seen to have the state of this server, which leads p.
// ErrCorrupt means that they differ. Call it before taking the absence of a row for a reason to destroy something.
func (s *Store) Agreed(ctx context.Context, p paddock.Partition) error {
	l := s.leader(p)
	if l == nil {
		return paddock.ErrNotLeader
	}
	return l.term.Agreed(ctx)
}

// trySnapshot returns nothing if a change was prepared in the partition, since it may have been committed.
func (l *leader) trySnapshot(ctx context.Context, place ticket) (*Snapshot, error) {
	p := l.term.Partition
	whole := read{From: ownKey(p, 0), To: ownKey(p+1, 0)}
	if err := l.lockToRead(ctx, whole, place); err != nil {
		return nil, err
	}
	prepares, settled := l.prepares, l.locks.blocker(whole, shared, place, false) == nil
	l.mu.RUnlock()
	if !settled {
		return nil, nil
	}
	if err := l.term.CatchUp(ctx); err != nil {
		return nil, err
	}
	if err := l.term.Disk.Hold(); err != nil {
		return nil, err
	}
	snapshot := &Snapshot{view: l.term.Disk.State.NewSnapshot(), disk: l.term.Disk}
	l.mu.Lock()
	settled = l.prepares == prepares
	l.mu.Unlock()
	if !settled {
		return nil, snapshot.Close()
	}
	return snapshot, nil
}

// Get returns k's value, or nil if it is absent.
func (s *Snapshot) Get(k kv.Key) ([]byte, error) { return disk.Get(s.view, []byte(k)) }

// Close releases the snapshot. Its iterators must be closed first.
func (s *Snapshot) Close() error {
	defer s.disk.Release()
	for _, iter := range s.lent {
		iter.Close() // any failure was reported by the read that met it
	}
	return s.view.Close()
}

// Iterate returns an iterator that stands before the first pair of r.
func (s *Snapshot) Iterate(r kv.Range) *Iterator {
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
func (it *Iterator) Seek(k kv.Key) bool {
	it.started = true
	return it.err == nil && it.iter.SeekGE([]byte(k))
}

// Key returns the present key.
func (it *Iterator) Key() kv.Key { return kv.Key(it.iter.Key()) }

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
