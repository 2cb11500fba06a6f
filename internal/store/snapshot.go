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

// A Snapshot is one partition as one entry of its log left it. It is for scans too long
// for a transaction. It holds back the freeing of disk space, and the end of
// the store's Run, until it is closed. Goroutines may share it.
type Snapshot struct {
	view  *pebble.Snapshot
	disk  *disk.Disk
	spans []kv.Range

	mu   sync.Mutex
	lent []*pebble.Iterator // to SnapshotTxs
}

// Snapshot returns a state of p that has every transaction that was committed before the call. Only p's leader can. It holds up no change.
//
// Of a transaction that is committed during the call, it has all the changes to p or none. It may lack one from another home and yet have
// a later one, unless that has read or put a key that the first changes in p. So what must be known to have happened must precede the call.
func (s *Store) Snapshot(ctx context.Context, p paddock.Partition) (*Snapshot, error) {
	return s.SnapshotOf(ctx, p, wholeOf(p))
}

func wholeOf(p paddock.Partition) kv.Range { return kv.Range{From: ownKey(p, 0), To: ownKey(p+1, 0)} }

// SnapshotOf is Snapshot for some ranges of p. It reads no other key, and so does not wait for the outcome of a change that is prepared to one.
func (s *Store) SnapshotOf(ctx context.Context, p paddock.Partition, spans ...kv.Range) (*Snapshot, error) {
	return s.snapshot(ctx, p, spans, spans)
}

// SnapshotAfter is Snapshot for a reader that is content with any state that has the earlier commits to one range. It waits for the outcome of no other.
func (s *Store) SnapshotAfter(ctx context.Context, fresh kv.Range) (*Snapshot, error) {
	p := fresh.From.Partition()
	return s.snapshot(ctx, p, []kv.Range{wholeOf(p)}, []kv.Range{fresh})
}

func (s *Store) snapshot(ctx context.Context, p paddock.Partition, spans, fresh []kv.Range) (*Snapshot, error) {
	l := s.leader(p)
	if l == nil {
		return nil, paddock.ErrNotLeader
	}
	for _, span := range fresh {
		if err := l.awaitReadable(ctx, read{From: span.From, To: span.To}, ticket{}); err != nil {
			return nil, err
		}
	}
	snapshot, err := l.snapshotOfState(ctx, spans)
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
