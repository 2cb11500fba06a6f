package reclaim

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// openGrace is how long an inode can still be opened after its last name goes,
	// so that whoever looked the name up just before a rename replaced it does not fail.
	openGrace = time.Second
	// Each round has the inodes that were unlinked in one roundPause, or more if the rounds before it are held up.
	roundPause   = 500 * time.Millisecond
	roundsAtOnce = 6
	// Rounds are freed in turn, each over half as long as it took to gather, up to maxSpread, because a burst would delay the foreground.
	maxSpread = 3 * time.Second
	// inodesPerTransaction are freed together, unless they are large.
	inodesPerTransaction = 128
	// So many transactions may overlap. Freeing begins them on a schedule, so it reaches mostFreeing only if commits are slow.
	// That keeps up with 10,000 deletes a second while each takes 200 ms, as it does on a leader that has too much to do.
	transactionsAtOnce, mostFreeing = 4, 16
)

// unlinked has rows of the list, each with the time that it had before the census.
type unlinked map[kv.Key]int64

// freeUnlinked frees p's unlinked inodes for as long as this server leads it.
// A round spends most of its time waiting, so the next ones begin meanwhile. None waits for another's slowest batch.
func (r *reclaimer) freeUnlinked(term context.Context, p paddock.Partition) {
	b := r.lookout.follow(term, r.store, p, schema.UnlinkedInodes)
	j := b.begin(term, "free a deleted file", "inode %d")
	defer j.End()
	var rounds, freeing errgroup.Group
	rounds.SetLimit(roundsAtOnce)
	freeing.SetLimit(mostFreeing)
	defer freeing.Wait()
	defer rounds.Wait()
	turn, lastBegan := make(chan struct{}, 1), time.Now()
	b.drain(term, roundPause, func(keys []kv.Key) {
		over := min(time.Since(lastBegan)/2, maxSpread)
		lastBegan = time.Now()
		rounds.Go(func() error {
			unheld := r.awaitUnheld(term, p, b, keys)
			turn <- struct{}{}
			defer func() { <-turn }()
			pace(term, &freeing, slices.Sorted(maps.Keys(unheld)), inodesPerTransaction, over, func(batch []kv.Key) {
				left := j.Update(striking(term, schema.UnlinkedInodes), r.store, batch, kv.Weighed(unheld.free))
				r.metrics.freedInodes.Add(float64(len(batch) - len(left)))
			})
			return nil
		})
	})
}

// awaitUnheld returns the inodes that nobody has open, or ever will. It puts the others back for a later round.
func (r *reclaimer) awaitUnheld(ctx context.Context, p paddock.Partition, b *backlog, keys []kv.Key) unlinked {
	// On an overloaded server, an Open that came within the grace may still be waiting for its turn.
	if !wait.For(ctx, openGrace-roundPause) || !r.server.AwaitQueued(ctx) {
		return nil
	}
	end := b.job.Watch(keys...)
	listed, open, err := r.closeAndCount(ctx, p, keys)
	if end(); err != nil {
		b.job.Note(fmt.Errorf("the mounts must first say what they have open: %w", err), keys...)
		return nil
	}
	for _, inode := range open {
		k := schema.UnlinkedKey(inode)
		if _, isHeld := listed[k]; isHeld {
			delete(listed, k)
			b.add(k)
		}
	}
	b.job.Note(nil, slices.DeleteFunc(keys, func(k kv.Key) bool {
		_, isToFree := listed[k]
		return isToFree
	})...)
	return listed
}

// closeAndCount finds out which of the inodes are still open. The order is what
// makes the answer final: an inode is seen to be unlinked, then closed to new
// opens, and only then is every mount asked. Times only name what was seen.
func (r *reclaimer) closeAndCount(ctx context.Context, p paddock.Partition, keys []kv.Key) (listed unlinked, open []paddock.Inode, err error) {
	if listed, err = r.readUnlinked(ctx, p, keys); err != nil || len(listed) == 0 {
		return nil, nil, err
	}
	var latest int64
	question := &api.CensusRequest{Partition: p}
	for k, unlinkedAt := range listed {
		latest, question.Among = max(latest, unlinkedAt), append(question.Among, schema.Number[paddock.Inode](k, 0))
	}
	err = r.store.Update(ctx, p, func(tx kv.Tx) error {
		closeThrough(tx, p, latest, time.Now().UnixNano())
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	census, err := route.Call(ctx, r.store.Router(), paddock.Control, api.Census, question)
	if err != nil {
		return nil, nil, err
	}
	return listed, census.Open, nil
}

// closeThrough never reopens an inode, since another round may be about to free it. If the
// clock has gone back, later unlinks are dated ahead instead, or they would have no grace.
func closeThrough(tx kv.Tx, p paddock.Partition, through, now int64) {
	through = max(through, schema.ClosedThrough.Read(tx, p))
	tx.Max(schema.ClosedThrough.Key(p), through)
	if ahead := through - now; ahead > schema.ClosedAhead.Read(tx, p) {
		schema.ClosedAhead.Set(tx, p, ahead)
	}
}

func (r *reclaimer) readUnlinked(ctx context.Context, p paddock.Partition, keys []kv.Key) (listed unlinked, err error) {
	snapshot, err := r.store.SnapshotNow(ctx, p) // the backlog offers a row again if it was only prepared
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	listed, view := make(unlinked, len(keys)), snapshot.Tx(p)
	for _, k := range keys {
		// A row that does not decode is left for the checker.
		if row := schema.Decoded[schema.Unlinked](view.Get(k)); row != nil {
			listed[k] = row.Time
		}
	}
	return listed, view.Err()
}

// free takes one step with an inode. It passes over a row with another time, which was listed after the census began.
func (u unlinked) free(tx kv.Tx, k kv.Key) (isFinished bool) {
	inode := schema.Number[paddock.Inode](k, 0)
	row := schema.Get[schema.Unlinked](tx, schema.UnlinkedKey(inode))
	return row == nil || row.Time != u[k] || namespace.Free(tx, inode)
}

// spread calls do with batches of the items, at an even pace over the given time, and waits for it.
func spread[T any](ctx context.Context, items []T, size, atOnce int, over time.Duration, do func([]T)) {
	var running errgroup.Group
	running.SetLimit(atOnce)
	pace(ctx, &running, items, size, over, do)
	running.Wait()
}

// pace returns once the last batch has begun.
func pace[T any](ctx context.Context, running *errgroup.Group, items []T, size int, over time.Duration, do func([]T)) {
	start := time.Now()
	for i := 0; i < len(items) && wait.Until(ctx, start.Add(over*time.Duration(i)/time.Duration(len(items)))); i += size {
		running.Go(func() error {
			do(items[i:min(i+size, len(items))])
			return nil
		})
	}
}
