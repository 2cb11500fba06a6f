package snapshot

import (
	"cmp"
	"context"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/history"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/job"
	"github.com/paddockfs/paddock/internal/store"
	"github.com/paddockfs/paddock/internal/wait"
)

// pruneOnRequest prunes the history of deleted snapshots for as long as this server leads p.
func (k *keeper) pruneOnRequest(term context.Context, p paddock.Partition) {
	requests := k.Lookout.Follow(term, k.Store, p, schema.Prunes)
	j := job.Begin(term, k.Lookout.Jobs, job.Config[kv.Key]{Doing: "prune a deleted snapshot", Partition: p, Again: requests.Add,
		Name: func(request kv.Key) string { return numbered(schema.SnapshotIn(request)) }})
	defer j.End()
	for term.Err() == nil {
		keys, scanning := requests.Take(term)
		for _, request := range keys {
			if !j.IsAside(request) {
				j.Note(k.prune(term, j, request), request)
			}
		}
		if scanning && len(keys) == 0 {
			wait.For(term, troubleRest)
		} else if !scanning {
			requests.Await(term)
		}
	}
}

// prune needs only one pass, since nothing adds to the index of a snapshot that is not listed.
// A mark that fails keeps no other. It keeps the request, and its error is the result.
func (k *keeper) prune(ctx context.Context, j *job.Job[kv.Key], request kv.Key) (failure error) {
	p, deleted := request.Partition(), schema.SnapshotIn(request)
	for index, hasTurn := schema.HistoryIndexOf(p, deleted, deleted), false; ; {
		// A table that has the deletes of several partitions is compacted with all of them at once, which a nearly full disk has no room for.
		if !hasTurn && k.Store.Room(p) != nil {
			select {
			case k.pruning <- struct{}{}:
				hasTurn = true
				k.Log.Info("a deleted snapshot is pruned slowly, since a disk is nearly full", "partition", p)
				defer func() { <-k.pruning }()
			case <-ctx.Done():
				return paddock.Interrupted(ctx)
			}
		}
		end := j.Watch(request)
		marks, failures, err := k.prunePage(ctx, request, index, failure == nil)
		end()
		if len(failures) > 0 {
			failure = failures[0].Err
		}
		if err != nil || len(marks) == 0 {
			return cmp.Or(err, failure)
		}
		index = index.After(marks[len(marks)-1])
	}
}

// prunePage strikes the request out if it may, in the transaction that finds no more marks.
func (k *keeper) prunePage(ctx context.Context, request kv.Key, index kv.Range, mayStrike bool) (marks []kv.Key, _ []kv.Failure[kv.Key], err error) {
	p, deleted := request.Partition(), schema.SnapshotIn(request)
	err = k.Store.Update(ctx, p, func(tx kv.Tx) error {
		if marks = nil; tx.Get(request) == nil {
			return nil
		}
		if tx.Get(schema.SnapshotKey(p, deleted)) == nil { // or else the request is damage
			marks = kv.ScanKeys(tx, index, marksPerPage)
		}
		if len(marks) == 0 && mayStrike {
			tx.Delete(request)
		}
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	failures, err := kv.UpdateEach(ctx, paced{k.Store}, p, marks, func(tx kv.Tx) kv.Step[kv.Key] {
		previous := history.NewestBefore(tx, p, deleted)
		return kv.Weighed(func(tx kv.Tx, mark kv.Key) bool {
			namespace.Prune(tx, mark, previous)
			return true
		})(tx)
	})
	return marks, failures, err
}

// paced keeps the deletes of pruning from taking the last of a disk.
type paced struct{ *store.Store }

func (db paced) Update(ctx context.Context, home paddock.Partition, fn func(kv.Tx) error) error {
	weight := 0
	err := db.Store.Update(ctx, home, func(tx kv.Tx) error {
		defer func() { weight = kv.Weight(tx) }()
		return fn(tx)
	})
	db.Pace(ctx, home, weight)
	return err
}
