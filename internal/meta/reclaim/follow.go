package reclaim

import (
	"context"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/job"
	"github.com/paddockfs/paddock/internal/store"
)

// A Backlog lets a duty of another package take its work from the Lookout.
type Backlog struct{ b *backlog }

// Follow returns the backlog of a table that Enter listens for, for one term of leadership.
func (l *Lookout) Follow(term context.Context, s *store.Store, p paddock.Partition, table schema.Table) Backlog {
	return Backlog{l.follow(term, s, p, table)}
}

// Begin gives the backlog a job, whose items come back to it. The format names an item by the first number in its key. The caller must End the job.
func (b Backlog) Begin(term context.Context, doing, format string) *job.Job[kv.Key] {
	return b.b.begin(term, doing, format)
}

// Take empties the backlog, and reports whether a scan of the table has more to add. One call may be under way at a time.
func (b Backlog) Take(ctx context.Context) (keys []kv.Key, scanning bool) { return b.b.take(ctx) }

// TakeApart is Take, for a caller to whom it matters whether a row has changed or has only been scanned.
func (b Backlog) TakeApart(ctx context.Context) (heard, scanned []kv.Key, scanning bool) {
	return b.b.takeApart(ctx)
}

// Add gives back keys whose work is not done.
func (b Backlog) Add(keys ...kv.Key) { b.b.add(keys...) }

// Await returns when Take may have something new, and reports false if ctx ends first.
func (b Backlog) Await(ctx context.Context) bool { return b.b.await(ctx) }
