package reclaim

import (
	"context"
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
	// inodesPerTransaction are freed together.
	inodesPerTransaction = 128
	// So many transactions may overlap. Freeing begins them on a schedule, so it reaches mostFreeing only if commits are slow.
	// That keeps up with 10,000 deletes a second while each takes 200 ms, as it does on a leader that has too much to do.
	transactionsAtOnce, mostFreeing = 4, 16
)

// An unlinked is a row of the list, as it was read before the census.
type unlinked struct {
	inode paddock.Inode
	time  int64
}

// freeUnlinked frees p's unlinked inodes for as long as this server leads it.
// A round spends most of its time waiting, so the next ones begin meanwhile.
func (r *reclaimer) freeUnlinked(term context.Context, p paddock.Partition) {
	b := r.lookout.follow(term, r.store, p, schema.UnlinkedInodes)
	var rounds errgroup.Group
	rounds.SetLimit(roundsAtOnce)
	defer rounds.Wait()
	turn, lastBegan := make(chan struct{}, 1), time.Now()
	b.drain(term, roundPause, func(keys []kv.Key) {
		over := min(time.Since(lastBegan)/2, maxSpread)
		lastBegan = time.Now()
		rounds.Go(func() error {
			unheld := r.awaitUnheld(term, p, b, keys)
			turn <- struct{}{}
			defer func() { <-turn }()
			spread(term, unheld, inodesPerTransaction, mostFreeing, over, func(batch []unlinked) { b.add(r.free(term, p, batch)...) })
			return nil
		})
	})
}

// awaitUnheld returns the inodes that nobody has open, or ever will. It puts the others back for a later round.
func (r *reclaimer) awaitUnheld(ctx context.Context, p paddock.Partition, b *backlog, keys []kv.Key) []unlinked {
	// On an overloaded server, an Open that came within the grace may still be waiting for its turn.
	if !wait.For(ctx, openGrace-roundPause) || !r.server.AwaitQueued(ctx) {
		return nil
	}
	listed, open, err := r.closeAndCount(ctx, p, keys)
	if err != nil {
		r.trouble(ctx, "list unlinked inodes", err)
		b.add(keys...)
		return nil
	}
	return slices.DeleteFunc(listed, func(u unlinked) bool {
		held := open[u.inode]
		if held {
			b.add(schema.UnlinkedKey(u.inode))
		}
		return held
	})
}

// closeAndCount finds out which of the inodes are still open. The order is what
// makes the answer final: an inode is seen to be unlinked, then closed to new
// opens, and only then is every mount asked. Times only name what was seen.
func (r *reclaimer) closeAndCount(ctx context.Context, p paddock.Partition, keys []kv.Key) (listed []unlinked, open map[paddock.Inode]bool, err error) {
	if listed, err = r.readUnlinked(ctx, p, keys); err != nil || len(listed) == 0 {
		return nil, nil, err
	}
	var latest int64
	question := &api.CensusRequest{Partition: p}
	for _, u := range listed {
		latest, question.Among = max(latest, u.time), append(question.Among, u.inode)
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
	open = make(map[paddock.Inode]bool, len(census.Open))
	for _, inode := range census.Open {
		open[inode] = true
	}
	return listed, open, nil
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

func (r *reclaimer) readUnlinked(ctx context.Context, p paddock.Partition, keys []kv.Key) (listed []unlinked, err error) {
	snapshot, err := r.store.SnapshotOf(ctx, p, schema.UnlinkedInodes.In(p))
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	view := snapshot.Tx(p)
	for _, k := range keys {
		// A row that does not decode is left for the checker.
		if row := schema.Decoded[schema.Unlinked](view.Get(k)); row != nil {
			listed = append(listed, unlinked{schema.Number[paddock.Inode](k, 0), row.Time})
		}
	}
	return listed, view.Err()
}

// free frees the inodes in one transaction, and returns the keys of those that need another round.
func (r *reclaimer) free(ctx context.Context, p paddock.Partition, batch []unlinked) (left []kv.Key) {
	for len(batch) > 0 {
		var unfinished []unlinked
		err := r.store.Update(striking(ctx, schema.UnlinkedInodes), p, func(tx kv.Tx) error {
			unfinished = freeSome(tx, batch)
			return nil
		})
		switch {
		case err == nil:
			r.metrics.freedInodes.Add(float64(len(batch) - len(unfinished)))
			batch = unfinished
		case len(batch) > 1 && !paddock.Transient(err):
			// One damaged inode must not keep the others.
			half := len(batch) / 2
			return append(r.free(ctx, p, batch[:half]), r.free(ctx, p, batch[half:])...)
		case !paddock.Transient(err):
			r.trouble(ctx, "free an unlinked inode", err)
			return nil
		default:
			for _, u := range batch {
				left = append(left, schema.UnlinkedKey(u.inode))
			}
			return left
		}
	}
	return nil
}

// freeSome stops at the first inode that is too big for one step, and returns it and those after it.
func freeSome(tx kv.Tx, batch []unlinked) (unfinished []unlinked) {
	for i, u := range batch {
		// A row with another time was listed after the census began.
		if row := schema.Get[schema.Unlinked](tx, schema.UnlinkedKey(u.inode)); row == nil || row.Time != u.time {
			continue
		}
		if !namespace.Free(tx, u.inode) {
			return batch[i:]
		}
	}
	return nil
}

// spread calls do with batches of the items, at an even pace over the given time, and waits for it.
func spread[T any](ctx context.Context, items []T, size, atOnce int, over time.Duration, do func([]T)) {
	var running errgroup.Group
	running.SetLimit(atOnce)
	start := time.Now()
	for i := 0; i < len(items); i += size {
		due := start.Add(over * time.Duration(i) / time.Duration(len(items)))
		if !wait.Until(ctx, due) {
			break
		}
		running.Go(func() error {
			do(items[i:min(i+size, len(items))])
			return nil
		})
	}
	running.Wait()
}
