package usage

import (
	"cmp"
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
	"github.com/paddockfs/paddock/internal/meta/job"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// A round takes a transaction for each partition that it carries something to, however many files have changed.
	// So a partition that stays busy has a round only every roundEvery, and one for its urgent amounts every quotaRoundEvery if the filesystem has a quota.
	// One that has been quiet may have burstRounds of them a roundPause apart, which is enough for most trees.
	roundEvery      = 2 * time.Second
	quotaRoundEvery = 250 * time.Millisecond
	roundPause      = 100 * time.Millisecond
	burstRounds     = 16

	// A directory's amount goes in a batch of directoriesPerStep, and in one that is eight times smaller after each setback.
	// So one that another transaction holds up is soon alone.
	directoriesPerStep = 512
	mostSetbacks       = 3
	// A round waits for its transactions for so long. The next ones then go on without those directories.
	roundPatience = 250 * time.Millisecond
	// maxScanned bounds the rows that a call of rollUp looks for.
	maxScanned = 1 << 16
)

// rollAlways carries up whatever becomes pending.
func (t *term) rollAlways() {
	pace, usual := rate.NewLimiter(rate.Every(roundEvery), burstRounds), rate.NewLimiter(rate.Every(roundEvery), burstRounds)
	for wait.For(t.ctx, roundPause) {
		end, err := take(t.ctx, t.rolling)
		if err != nil {
			return
		}
		hasQuotas := t.told.any() != 0
		isQuick := hasQuotas && usual.Tokens() < 1
		keys, scanning := t.pending.Take(t.ctx)
		flights, isAnyLeft, _ := t.round(slices.DeleteFunc(dirsOf(keys), t.carrying.IsResting), isQuick) // its job has the failures
		end()
		switch {
		case len(flights) > 0 || isAnyLeft:
			ctx, cancel := context.WithTimeout(t.ctx, roundPatience)
			awaitLanding(ctx, flights)
			cancel()
			if !isQuick {
				usual.Allow()
			}
			every := roundEvery
			if hasQuotas {
				every = quotaRoundEvery
			}
			pace.SetLimit(rate.Every(every))
			wait.For(t.ctx, pace.Reserve().Delay()-roundPause)
		case !scanning:
			t.pending.Await(t.ctx)
		}
	}
}

func dirsOf(keys []kv.Key) []paddock.Inode {
	dirs := make([]paddock.Inode, len(keys))
	for i, k := range keys {
		dirs[i] = inodeOf(k)
	}
	return slices.Compact(dirs)
}

func (t *term) carryAgain(dirs ...paddock.Inode) {
	for _, dir := range dirs {
		t.pending.Add(kv.Key(schema.PendingKey(t.partition, dir)))
	}
}

// A course is where some amounts go, and how many setbacks their directories have had.
type course struct {
	stop     paddock.Partition
	setbacks int
}

// A flight carries the amounts of one round that have one course.
type flight struct {
	course
	dirs []paddock.Inode
	// amounts are what the partition had pending for each a moment ago.
	amounts map[paddock.Inode]schema.Usage
	// missed has those that a later round has passed over. It needs the term's mu.
	missed []paddock.Inode
	landed chan struct{}
	err    error
}

func awaitLanding(ctx context.Context, flights []*flight) (err error) {
	for _, f := range flights {
		select {
		case <-f.landed:
			err = cmp.Or(err, f.err)
		case <-ctx.Done():
			return paddock.Interrupted(ctx)
		}
	}
	return err
}

// round starts one step with what is pending for each directory that has none under way. It needs rolling.
// A quick one leaves in the backlog what is not urgent.
func (t *term) round(dirs []paddock.Inode, isQuick bool) (started []*flight, isAnyLeft bool, _ error) {
	t.mu.Lock()
	dirs = slices.DeleteFunc(dirs, func(dir paddock.Inode) bool {
		f := t.flights[dir]
		if f != nil {
			f.missed = append(f.missed, dir)
		}
		return f != nil
	})
	t.mu.Unlock()
	if len(dirs) == 0 {
		return nil, false, nil
	}
	steps, err := t.plan(dirs)
	if err != nil {
		t.carrying.Note(err, dirs...)
		return nil, false, err
	}
	var idle []paddock.Inode
	flights := map[course]*flight{}
	t.mu.Lock()
	if t.ctx.Err() != nil {
		t.mu.Unlock()
		return nil, false, paddock.ErrNotLeader
	}
	for _, dir := range dirs {
		step, moves := steps[dir]
		if !moves {
			delete(t.setbacks, dir)
			idle = append(idle, dir)
			continue
		}
		if isQuick && !t.isUrgent(dir, step.amount) {
			t.carryAgain(dir)
			isAnyLeft = true
			continue
		}
		c := course{step.stop, t.setbacks[dir]}
		if flights[c] == nil {
			flights[c] = &flight{course: c, amounts: map[paddock.Inode]schema.Usage{}, landed: make(chan struct{})}
			started = append(started, flights[c])
		}
		f := flights[c]
		f.dirs, f.amounts[dir], t.flights[dir] = append(f.dirs, dir), step.amount, f
	}
	if len(started) > 0 {
		t.carried++
		for _, f := range started {
			t.duties.Go(func() { t.fly(f) })
		}
	}
	t.mu.Unlock()
	t.carrying.Note(nil, idle...)
	// A call may have carried its own amount through a quota's directory.
	t.due.add(slices.DeleteFunc(idle, func(dir paddock.Inode) bool { return dir.Partition() != t.partition || t.told.of(dir) == 0 })...)
	return started, isAnyLeft, nil
}

type plannedStep struct {
	stop   paddock.Partition
	amount schema.Usage
}

// plan reads the amounts apart from the transactions that carry them, which then compare no counter that creates add to.
// It waits for no prepared change, since that may be an absent partition's. Any amount may be carried, and the Lookout hears of the rest.
func (t *term) plan(dirs []paddock.Inode) (map[paddock.Inode]plannedStep, error) {
	snapshot, err := t.Store.SnapshotNow(t.ctx, t.partition)
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	steps, view := map[paddock.Inode]plannedStep{}, snapshot.Tx(t.partition)
	for _, dir := range dirs {
		if pending := schema.PendingKey(t.partition, dir).Get(view); pending != (schema.Usage{}) {
			if stop, moves := namespace.NextStop(view, t.partition, dir); moves && int(stop) < len(t.terms) {
				steps[dir] = plannedStep{stop, pending}
			}
		}
	}
	return steps, view.Err()
}

// fly never repeats a transaction that has failed, which may have been committed. Its amounts are read afresh.
func (t *term) fly(f *flight) {
	defer close(f.landed)
	for some := range slices.Chunk(f.dirs, directoriesPerStep>>(3*f.setbacks)) {
		err := t.step(func(ctx context.Context) error {
			return t.reach(f.stop, func() error { return t.carry(ctx, some, f.amounts) })
		})
		_, isAway := errors.AsType[*job.Away](err)
		t.mu.Lock()
		for _, dir := range some {
			if delete(t.flights, dir); err == nil {
				delete(t.setbacks, dir)
			} else if !isAway {
				t.setbacks[dir] = min(f.setbacks+1, mostSetbacks)
			}
		}
		t.mu.Unlock()
		t.carrying.Note(err, some...)
		f.err = cmp.Or(f.err, err)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.carryAgain(f.missed...)
}

func (t *term) carry(ctx context.Context, dirs []paddock.Inode, amounts map[paddock.Inode]schema.Usage) error {
	var limited []paddock.Inode
	err := t.Store.Update(ctx, t.partition, func(tx kv.Tx) error {
		limited = nil
		for _, dir := range dirs {
			if namespace.CarryUp(tx, t.partition, dir, amounts[dir]) {
				limited = append(limited, dir)
			}
		}
		return nil
	})
	t.transactions.Inc()
	t.due.add(limited...) // even after a failure, whose outcome may be unknown
	return err
}

func (k *Keeper) rollUp(ctx context.Context, request *rollRequest) (*rollReply, error) {
	t, err := k.termOf(request.Partition)
	if err != nil {
		return nil, err
	}
	reply := &rollReply{}
	hasCarried, err := t.rollNow(ctx, nil, &reply.Carried)
	if err == nil && !hasCarried {
		// The backlog is only a hint. It lacks, for one, the rows of a directory that fsck has since repaired.
		var keys []kv.Key
		if keys, err = t.scanPending(ctx); err == nil {
			_, err = t.rollNow(ctx, keys, &reply.Carried)
		}
	}
	if err != nil {
		return nil, err
	}
	return reply, k.view(ctx, t.partition, func(tx kv.Tx) {
		reply.Counting = kv.Counter(kv.Peek(tx, schema.ChargedBelow.Key(t.partition))) != schema.AllCharged
		reply.Salvaged = kv.Peek(tx, schema.Salvaged.Key(t.partition)) != nil
	})
}

// rollNow has a round with the backlog and some more keys, and waits for all that is then under way.
func (t *term) rollNow(ctx context.Context, more []kv.Key, carried *uint64) (hasCarried bool, _ error) {
	end, err := take(ctx, t.rolling)
	if err != nil {
		return false, err
	}
	keys, _ := t.pending.Take(t.ctx)
	t.mu.Lock()
	earlier := slices.Collect(maps.Values(t.flights))
	t.mu.Unlock()
	started, _, err := t.round(dirsOf(slices.Sorted(slices.Values(append(keys, more...)))), false)
	if len(earlier) > 0 {
		t.carried++ // since the round may have passed over something
	}
	*carried = t.carried
	end()
	return len(started)+len(earlier) > 0, cmp.Or(err, awaitLanding(ctx, append(started, earlier...)))
}

// scanPending waits for the changes that are prepared, since an amount may be in one.
func (t *term) scanPending(ctx context.Context) (keys []kv.Key, _ error) {
	snapshot, err := t.Store.SnapshotOf(ctx, t.partition, schema.PendingUsage.In(t.partition))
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

// hurryTogether is hurry for calls, of which there may be thousands at once. It reports false if the time ran out.
func (k *Keeper) hurryTogether(ctx context.Context, patience time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return k.hurries.Join(ctx, struct{}{}) == nil
}
