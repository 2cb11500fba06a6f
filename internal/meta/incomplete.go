package meta

import (
	"context"
	"log/slog"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/grant"
	"github.com/paddockfs/paddock/internal/store"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// epochsPerPartition is how many have their files listed at once, so that a mass death leaves the servers to the living.
	epochsPerPartition = 4
	// tidyEvery is how often a partition's leader goes through the lists of its directories.
	tidyEvery = time.Hour
)

// incompleteLists keeps each directory's list of the incomplete files beneath it.
type incompleteLists struct {
	db    kv.DB
	log   *slog.Logger
	turns []*semaphore.Weighted // by partition
}

func newIncompleteLists(db kv.DB, log *slog.Logger) *incompleteLists {
	l := &incompleteLists{db: db, log: log}
	for range db.Partitions() {
		l.turns = append(l.turns, semaphore.NewWeighted(epochsPerPartition))
	}
	return l
}

// breakIntents makes each file incomplete that an epoch was writing when p began to refuse it.
func (l *incompleteLists) breakIntents(ctx context.Context, p paddock.Partition, e paddock.Epoch) (setAside []kv.Failure[paddock.Inode], _ error) {
	if err := l.turns[p].Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer l.turns[p].Release(1)
	ctx = store.WithOrigin(ctx, grant.Unseen) // or this would wait for the epoch's own mount to give back its directories
	failures, err := kv.UpdateEachKey(ctx, l.db, schema.IntentsOf(p, e), namespace.BreakIntents)
	for _, failure := range failures {
		setAside = append(setAside, kv.Failure[paddock.Inode]{Item: schema.Number[paddock.Inode](failure.Item, 1), Err: failure.Err})
	}
	return setAside, err
}

// tidy drops the rows of files that have since been removed, mended or refused. Nothing waits for that.
func (l *incompleteLists) tidy(term context.Context, p paddock.Partition) {
	for wait.For(term, tidyEvery) {
		failures, _ := kv.UpdateEachKey(term, l.db, schema.IncompleteFiles.In(p), namespace.ForgetComplete) // an outage leaves the rest for next time
		if len(failures) > 0 {
			l.log.Warn("could not tidy a list of incomplete files", "rows", len(failures), "first", failures[0].Item, "error", failures[0].Err)
		}
	}
}
