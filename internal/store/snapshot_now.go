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
