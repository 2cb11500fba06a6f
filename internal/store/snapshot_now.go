package store

import (
	"context"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
)

// SnapshotNow is SnapshotAfter for no range, so no absent partition holds it up. It may lack a commit that another partition has decided and p has yet to hear of.
func (s *Store) SnapshotNow(ctx context.Context, p paddock.Partition) (*Snapshot, error) {
	return s.snapshot(ctx, p, []kv.Range{wholeOf(p)}, nil)
}

// Undecided returns those of p's keys to which a change is prepared. A later SnapshotNow has every earlier commit to the others. Only p's leader knows of any.
func (s *Store) Undecided(p paddock.Partition, keys []kv.Key) (undecided []kv.Key) {
	l := s.leader(p)
	if l == nil {
		return nil
	}
	for _, k := range keys {
		if span := (read{From: k}); !l.preparations.areWithin(span, unfinished-1) && l.isPrepared(span) {
			undecided = append(undecided, k)
		}
	}
	return undecided
}

func (l *leader) isPrepared(span read) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for lock := range l.locks.over(span) {
		if lock.blocks(shared, ticket{}, false) {
			return true
		}
	}
	return false
}

// AwaitDecided returns once the changes that are now prepared to r have been committed or aborted. Only its partition's leader can.
func (s *Store) AwaitDecided(ctx context.Context, r kv.Range) error {
	l := s.leader(r.From.Partition())
	if l == nil {
		return paddock.ErrNotLeader
	}
	return l.awaitReadable(ctx, read{From: r.From, To: r.To}, ticket{})
}
