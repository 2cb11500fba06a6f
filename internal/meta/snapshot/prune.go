package snapshot

import (
	"context"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// marksPerStep are pruned in one transaction, and one transaction is under way at a time.
const marksPerStep = 256

// pruneOnRequest prunes the history of deleted snapshots for as long as this server leads p.
func (k *keeper) pruneOnRequest(term context.Context, p paddock.Partition) {
	requests := k.Lookout.Follow(term, k.Store, p, schema.Prunes)
	for term.Err() == nil {
		keys, scanning := requests.Take(term)
		for _, request := range keys {
			if err := k.prune(term, request); err != nil {
				requests.Add(request)
				k.trouble(term, "prune a deleted snapshot", err)
			}
		}
		if scanning && len(keys) == 0 {
			k.trouble(term, "list the deleted snapshots", paddock.ErrUnavailable)
		} else if !scanning {
			requests.Await(term)
		}
	}
}

// prune needs only one pass, since nothing adds to the index of a snapshot that is not listed.
func (k *keeper) prune(ctx context.Context, request kv.Key) error {
	p, deleted := request.Partition(), schema.SnapshotIn(request)
	for index, done := schema.HistoryIndexOf(p, deleted, deleted), false; !done; {
		var marks []kv.Key
		err := k.Store.Update(ctx, p, func(tx kv.Tx) error {
			if marks = nil; tx.Get(request) == nil {
				return nil
			}
			if tx.Get(schema.SnapshotKey(p, deleted)) == nil { // or else the request is damage
				marks = kv.ScanKeys(tx, index, marksPerStep)
			}
			if len(marks) > 0 {
				marks = marks[:namespace.Prune(tx, marks)]
			} else {
				tx.Delete(request)
			}
			return nil
		})
		if err != nil {
			return err
		}
		if done = len(marks) == 0; !done {
			index = index.After(marks[len(marks)-1])
		}
	}
	return nil
}
