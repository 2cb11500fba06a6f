package usage

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// A round takes a transaction for each partition that it carries something to, however many files have changed.
	// So a partition that stays busy has a round only every roundEvery, or every quotaRoundEvery if the filesystem has a quota.
	// One that has been quiet may have burstRounds of them a roundPause apart, which is enough for most trees.
	roundEvery      = 2 * time.Second
	quotaRoundEvery = 250 * time.Millisecond
	roundPause      = 100 * time.Millisecond
	burstRounds     = 16

	directoriesPerStep = 512
	stepsAtOnce        = 16
	// stepTimeout bounds how long a partition that is down holds up the others.
	stepTimeout = 2 * time.Second
	troubleRest = 500 * time.Millisecond
	// maxScanned bounds the rows that a call of rollUp looks for.
	maxScanned = 1 << 16
)

// rollAlways carries up whatever becomes pending.
func (t *term) rollAlways() {
	pace := rate.NewLimiter(rate.Every(roundEvery), burstRounds)
	for wait.For(t.ctx, roundPause) {
		end, err := take(t.ctx, t.rolling)
		if err != nil {
			return
		}
		before := t.carried
		keys, scanning := t.pending.Take(t.ctx)
		err = t.round(keys)
		hasCarried := t.carried != before
		end()
		switch {
		case err != nil:
			t.trouble("carry usage up", err)
		case hasCarried:
			every := roundEvery
			if t.told.Load().any != 0 {
				every = quotaRoundEvery
			}
			pace.SetLimit(rate.Every(every))
			wait.For(t.ctx, pace.Reserve().Delay()-roundPause)
		case !scanning:
			t.pending.Await(t.ctx)
		}
	}
}

// An amount is what the partition had pending for a directory a moment ago.
type amount struct {
	dir paddock.Inode
	schema.Usage
}

// round takes one step with what is pending under the keys, and gives them back to the backlog if it fails. It needs rolling.
func (t *term) round(keys []kv.Key) (err error) {
	defer func() {
		if err != nil {
			t.pending.Add(keys...)
		}
	}()
	dirs := make([]paddock.Inode, len(keys))
	for i, k := range keys {
		dirs[i] = inodeOf(k)
	}
	byStop := map[paddock.Partition][]amount{}
	for some := range slices.Chunk(slices.Compact(dirs), directoriesPerStep) {
		if err := t.plan(some, byStop); err != nil {
			return err
		}
	}
	if len(byStop) > 0 {
		t.carried++
	}
	var stops errgroup.Group
	stops.SetLimit(stepsAtOnce)
	for _, stop := range slices.Sorted(maps.Keys(byStop)) {
		stops.Go(func() error {
			for some := range slices.Chunk(byStop[stop], directoriesPerStep) {
				if err := t.carry(some); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return stops.Wait()
}

// plan reads the amounts apart from the transactions that carry them. One of those that lost
// a conflict would otherwise claim the pending counters, and hold up the creates that add to them.
func (t *term) plan(dirs []paddock.Inode, byStop map[paddock.Partition][]amount) error {
	ctx, cancel := context.WithTimeout(t.ctx, stepTimeout)
	defer cancel()
	var found map[paddock.Partition][]amount
	err := t.view(ctx, t.partition, func(tx kv.Tx) {
		found = map[paddock.Partition][]amount{}
		for _, dir := range dirs {
			if pending := schema.PendingKey(t.partition, dir).Peek(tx); pending != (schema.Usage{}) {
				if stop, moves := namespace.NextStop(tx, t.partition, dir); moves && int(stop) < len(t.terms) {
					found[stop] = append(found[stop], amount{dir, pending})
				}
			}
		}
	})
	for stop, amounts := range found {
		byStop[stop] = append(byStop[stop], amounts...)
	}
	return err
}

func (t *term) carry(amounts []amount) error {
	ctx, cancel := context.WithTimeout(t.ctx, stepTimeout)
	defer cancel()
	var limited []paddock.Inode
	err := t.Store.Update(ctx, t.partition, func(tx kv.Tx) error {
		limited = nil
		for _, a := range amounts {
			if namespace.CarryUp(tx, t.partition, a.dir, a.Usage) {
				limited = append(limited, a.dir)
			}
		}
		return nil
	})
	t.transactions.Inc()
	t.makeDue(false, limited...) // even after a failure, whose outcome may be unknown
	return err
}

func (k *Keeper) rollUp(ctx context.Context, request *rollRequest) (*rollReply, error) {
	t, err := k.termOf(request.Partition)
	if err != nil {
		return nil, err
	}
	end, err := take(ctx, t.rolling)
	if err != nil {
		return nil, err
	}
	defer end()
	before, reply := t.carried, &rollReply{}
	keys, _ := t.pending.Take(t.ctx)
	if err = t.round(keys); err == nil && t.carried == before {
		// The backlog is only a hint. It lacks, for one, the rows of a directory that fsck has since repaired.
		if keys, err = t.scanPending(ctx); err == nil {
			err = t.round(keys)
		}
	}
	if err != nil {
		return nil, err
	}
	reply.Carried = t.carried
	return reply, k.view(ctx, t.partition, func(tx kv.Tx) {
		reply.Counting = kv.Counter(kv.Peek(tx, schema.ChargedBelow.Key(t.partition))) != schema.AllCharged
		reply.Salvaged = kv.Peek(tx, schema.Salvaged.Key(t.partition)) != nil
	})
}

func (t *term) scanPending(ctx context.Context) (keys []kv.Key, _ error) {
	snapshot, err := t.Store.Snapshot(ctx, t.partition)
	if err != nil {
		return nil, err
	}
	rows := snapshot.Iterate(schema.PendingUsage.In(t.partition))
	for len(keys) < maxScanned && rows.Next() {
		keys = append(keys, rows.Key())
	}
	return keys, errors.Join(rows.Close(), snapshot.Close())
}

// Progress says how far the totals can be trusted.
type Progress struct {
	// Settled says that nothing which was pending at the start still is.
	Settled bool
	// Counting says that some partition has inodes of a format before 6 left to charge.
	Counting bool
	// Salvaged says that some partition has gone back in time, and fsck has yet to repair it.
	Salvaged bool
}

// Settle has every partition carry its amounts up, pass after pass, until none is left, or the passes run out, or ctx ends.
// Each pass takes every amount one step at least, so a filesystem that never settles still has its earlier changes counted.
func Settle(ctx context.Context, router *route.Router, partitions, passes int) (progress Progress, _ error) {
	carried := make([]uint64, partitions)
	for pass := 0; pass < passes && !progress.Settled; pass++ {
		var moved, counting, salvaged atomic.Bool
		var all errgroup.Group
		for p := range paddock.Partition(partitions) {
			all.Go(func() error {
				reply, err := route.Call(ctx, router, p, rollUp, &rollRequest{Partition: p})
				if err == nil {
					moved.CompareAndSwap(false, reply.Carried != carried[p])
					counting.CompareAndSwap(false, reply.Counting)
					salvaged.CompareAndSwap(false, reply.Salvaged)
					carried[p] = reply.Carried
				}
				return err
			})
		}
		if err := all.Wait(); err != nil {
			return progress, err
		}
		progress = Progress{Settled: pass > 0 && !moved.Load(), Counting: counting.Load(), Salvaged: salvaged.Load()}
	}
	return progress, nil
}

// hurry is Settle for a caller that will use the totals however far they have come.
func (k *Keeper) hurry(ctx context.Context, patience time.Duration) Progress {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	progress, _ := Settle(ctx, k.Store.Router(), len(k.terms), 2*burstRounds) // a failure leaves it unsettled
	return progress
}
