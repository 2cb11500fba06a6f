package store

import (
	"context"
	"slices"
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
	view  *pebble.Snapshot
	disk  *disk.Disk
	spans []kv.Range

	mu   sync.Mutex
	lent []*pebble.Iterator // to SnapshotTxs
}

// Snapshot returns p as it stood at one moment during the call. Only p's leader can.
//
// That must be a moment at which no other partition's transaction has a change prepared in p.
// If three tries find none, it holds up all changes to p until there is one. So frequent work uses SnapshotOf.
func (s *Store) Snapshot(ctx context.Context, p paddock.Partition) (*Snapshot, error) {
	return s.SnapshotOf(ctx, p, kv.Range{From: ownKey(p, 0), To: ownKey(p+1, 0)})
}

// SnapshotOf is Snapshot for some ranges of p. It waits for no change to any other key, holds up none, and reads none.
func (s *Store) SnapshotOf(ctx context.Context, p paddock.Partition, spans ...kv.Range) (snapshot *Snapshot, err error) {
	l := s.leader(p)
	if l == nil {
		return nil, paddock.ErrNotLeader
	}
	var place ticket
	for attempt := 0; snapshot == nil && err == nil; attempt++ {
		if attempt == patientAttempts {
			place = s.newTicket()
		}
		snapshot, err = l.trySnapshot(ctx, spans, place)
	}
	if place != (ticket{}) {
		l.releaseClaims(place)
	}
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

// An exposure is one attempt to take a snapshot. The leader's mutex guards it.
type exposure struct {
	spans []kv.Range
	// isSpoilt says that a change to the spans has been prepared meanwhile.
	isSpoilt bool
}

func (e *exposure) notePrepared(p *part) {
	for i := 0; i < len(p.Changes) && !e.isSpoilt; i++ {
		e.isSpoilt = slices.ContainsFunc(e.spans, func(span kv.Range) bool { return span.Contains(p.Changes[i].Key) })
	}
}

// trySnapshot returns nothing if a change to the spans was prepared, since it may have been committed.
func (l *leader) trySnapshot(ctx context.Context, spans []kv.Range, place ticket) (*Snapshot, error) {
	for _, span := range spans {
		if err := l.lockToRead(ctx, read{From: span.From, To: span.To}, place); err != nil {
			return nil, err
		}
		l.mu.Unlock()
	}
	e := l.beginExposure(ctx, spans, place)
	if e == nil {
		return nil, nil
	}
	snapshot, err := l.snapshotOfState(ctx, spans)
	l.steps.do(ctx, func() {
		l.exposures = slices.DeleteFunc(l.exposures, func(other *exposure) bool { return other == e })
	})
	if err == nil && e.isSpoilt {
		return nil, snapshot.Close()
	}
	return snapshot, err
}

// beginExposure returns nil if a change to the spans is prepared already.
func (l *leader) beginExposure(ctx context.Context, spans []kv.Range, place ticket) (e *exposure) {
	isBlocked := func(span kv.Range) bool {
		return l.locks.blocker(read{From: span.From, To: span.To}, shared, place, false) != nil
	}
	l.steps.do(ctx, func() {
		if !slices.ContainsFunc(spans, isBlocked) {
			e = &exposure{spans: spans}
			l.exposures = append(l.exposures, e)
		}
	})
	return e
}

func (l *leader) snapshotOfState(ctx context.Context, spans []kv.Range) (*Snapshot, error) {
	if err := l.term.CatchUp(ctx); err != nil {
		return nil, err
	}
	if err := l.term.Disk.Hold(); err != nil {
		return nil, err
	}
	return &Snapshot{view: l.term.Disk.State.NewSnapshot(), disk: l.term.Disk, spans: spans}, nil
}

// check refuses a range that begins or ends beyond what the snapshot was taken of.
func (s *Snapshot) check(r kv.Range) error {
	if slices.ContainsFunc(s.spans, func(span kv.Range) bool { return span.From <= r.From && r.To <= span.To }) {
		return nil
	}
	return ErrBeyondSnapshot
}

// Get returns k's value, or nil if it is absent.
func (s *Snapshot) Get(k kv.Key) ([]byte, error) {
	if err := s.check(kv.Only(k)); err != nil {
		return nil, err
	}
	return disk.Get(s.view, []byte(k))
}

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
	if err := s.check(r); err != nil {
		return &Iterator{err: err}
	}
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
