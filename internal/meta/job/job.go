// Package job is the one rule that every background job of a metadata server follows:
//
//   - Its transactions are sized by bytes, one that fails is halved, and what has been committed stays so (kv.UpdateEach).
//   - An item that fails is set aside, so that new work never queues behind it.
//   - An item that needs an absent server waits for that server, and is not tried meanwhile (away.go).
//   - Any other is tried again after as long as it has been failing, up to a bound, or as soon as fsck has made repairs.
//   - Until an item succeeds or its term of leadership ends, "paddock status" can name it and its error (board.go).
package job

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// These bound the rest after an outage, and after an error that is the item's own.
	leastRest, mostRest               = 100 * time.Millisecond, 8 * time.Second
	leastLastingRest, mostLastingRest = time.Second, time.Minute
	// StuckAfter is how long an item may meet outages, or one attempt at it may last, before it counts as stuck. With an error of its own it is stuck once a second attempt has failed.
	StuckAfter = 30 * time.Second
	// mostAside bounds the items that a job remembers. Any more are handed back at once.
	mostAside = 1 << 18
)

// Config describes a job.
type Config[Item comparable] struct {
	// Doing completes "could not", as in "free a deleted file".
	Doing     string
	Partition paddock.Partition
	// Name says what an item is, as in "inode 7".
	Name func(Item) string
	// Again gives back items whose turn has come, and must not block. The job then owes each an outcome.
	// It is nil for a job that finds its items again by itself, and asks IsAside.
	Again func(...Item)
}

// A Job keeps the items of one duty that have failed, for one term of leadership.
type Job[Item comparable] struct {
	Config[Item]
	board *Board
	ctx   context.Context
	stop  context.CancelFunc

	mu       sync.Mutex
	failing  map[Item]failure
	attempts map[*attempt[Item]]struct{}
	// holds has the items that wait for each absent server, and for each moment.
	holds   map[string]map[Item]struct{}
	holding sync.WaitGroup
}

type failure struct {
	err   error
	since time.Time
	// isRepeat says that it has failed before.
	isRepeat bool
	// hold is the name of the hold that it is in, or empty once it has been given back.
	hold string
}

type attempt[Item any] struct {
	first Item
	items int
	since time.Time
}

// Begin starts a job, which lasts until End. The board may be nil.
func Begin[Item comparable](term context.Context, board *Board, config Config[Item]) *Job[Item] {
	j := &Job[Item]{Config: config, board: board, failing: map[Item]failure{}, attempts: map[*attempt[Item]]struct{}{}, holds: map[string]map[Item]struct{}{}}
	j.ctx, j.stop = context.WithCancel(term)
	board.add(j)
	return j
}

// End forgets the items. They are stored, so the next leader finds them.
func (j *Job[Item]) End() {
	j.board.remove(j)
	j.mu.Lock()
	j.stop()
	j.mu.Unlock()
	j.holding.Wait()
}

// Do makes one attempt at some items, and notes the outcome of each. Work returns what kv.UpdateEach does: its error is that of all the items that it does not list.
// Do reports whether every item succeeded.
func (j *Job[Item]) Do(items []Item, work func() ([]kv.Failure[Item], error)) bool {
	if len(items) == 0 {
		return true
	}
	end := j.Watch(items...)
	failures, err := work()
	end()
	j.noteEach(items, failures, err)
	return err == nil && len(failures) == 0
}

func (j *Job[Item]) noteEach(items []Item, failures []kv.Failure[Item], ofTheRest error) {
	own := make(map[Item]bool, len(failures))
	for _, f := range failures {
		own[f.Item] = true
		j.Note(f.Err, f.Item)
	}
	if len(own) > 0 {
		items = slices.DeleteFunc(slices.Clone(items), func(item Item) bool { return own[item] })
	}
	j.Note(ofTheRest, items...)
}

// Update is Do with kv.UpdateEach in the job's partition, which is not stuck while its transactions succeed. It returns the items that it has set aside.
func (j *Job[Item]) Update(ctx context.Context, db kv.DB, items []Item, begin func(kv.Tx) kv.Step[Item]) (left []Item) {
	failures, err := kv.UpdateEach(ctx, watched[Item]{db, j, items}, j.Partition, items, begin)
	if j.noteEach(items, failures, err); err != nil {
		return items
	}
	for _, f := range failures {
		left = append(left, f.Item)
	}
	return left
}

// watched makes an attempt of each transaction.
type watched[Item comparable] struct {
	kv.DB
	job   *Job[Item]
	items []Item
}

func (w watched[Item]) Update(ctx context.Context, home paddock.Partition, fn func(kv.Tx) error) error {
	defer w.job.Watch(w.items...)()
	return w.DB.Update(ctx, home, fn)
}

// Try is Do for one item.
func (j *Job[Item]) Try(item Item, work func() error) bool {
	return j.Do([]Item{item}, func() ([]kv.Failure[Item], error) { return nil, work() })
}

// Insist is for a job that is one line of steps. It tries a step until it succeeds, and reports false if the job ends first.
func (j *Job[Item]) Insist(item Item, work func() error) bool {
	for !j.Try(item, work) {
		for j.IsAside(item) && wait.For(j.ctx, leastRest) {
		}
		if j.ctx.Err() != nil {
			return false
		}
	}
	return true
}

// Watch counts the items as stuck if end is not called within StuckAfter. Do calls it.
func (j *Job[Item]) Watch(items ...Item) (end func()) {
	if len(items) == 0 {
		return func() {}
	}
	a := &attempt[Item]{items[0], len(items), time.Now()}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.attempts[a] = struct{}{}
	return func() {
		j.mu.Lock()
		defer j.mu.Unlock()
		delete(j.attempts, a)
	}
}

// Note takes the outcome of an attempt at some items. With a nil error they are done, or need no work any more. Otherwise they are set aside.
func (j *Job[Item]) Note(err error, items ...Item) {
	var surplus []Item
	isNews, now := false, time.Now()
	j.mu.Lock()
	for _, item := range items {
		f, known := j.failing[item]
		if known && f.hold != "" {
			delete(j.holds[f.hold], item)
		}
		switch {
		case err == nil || j.ctx.Err() != nil:
			delete(j.failing, item)
		case !known && len(j.failing) == mostAside:
			surplus = append(surplus, item)
		default:
			if !known {
				f.since = now
			}
			isNews = isNews || !known || paddock.Transient(f.err) != paddock.Transient(err)
			f.err, f.isRepeat, f.hold = err, known, j.holdFor(err, now.Sub(f.since))
			j.failing[item], j.holds[f.hold][item] = f, struct{}{}
		}
	}
	j.mu.Unlock()
	if isNews {
		level := slog.LevelWarn
		if paddock.Transient(err) {
			level = slog.LevelDebug
		}
		j.board.logger().Log(j.ctx, level, "could not "+j.Doing, "partition", j.Partition, "item", j.Name(items[0]), "error", err)
	}
	j.giveBack(surplus)
}

// IsAside reports whether an item has failed, and its next turn has yet to come.
func (j *Job[Item]) IsAside(item Item) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.failing[item].hold != ""
}

// IsResting is IsAside for an item that waits for no server, and so would probably fail again.
func (j *Job[Item]) IsResting(item Item) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	_, isAway := errors.AsType[*Away](j.failing[item].err)
	return j.failing[item].hold != "" && !isAway
}

// Retain forgets the items that are gone. It is for a job without Again, after a pass that has looked at all that there are.
func (j *Job[Item]) Retain(exists func(Item) bool) {
	j.mu.Lock()
	var gone []Item
	for item := range j.failing {
		if !exists(item) {
			gone = append(gone, item)
		}
	}
	j.mu.Unlock()
	j.Note(nil, gone...)
}

// holdFor returns the name of the hold for an item that has been failing for so long. It needs mu.
func (j *Job[Item]) holdFor(err error, failedFor time.Duration) string {
	if away, ok := errors.AsType[*Away](err); ok {
		return j.open(away.Who, away.await)
	}
	rest, most := leastLastingRest, mostLastingRest
	if paddock.Transient(err) {
		rest, most = leastRest, mostRest
	}
	for rest < failedFor && rest < most {
		rest *= 2
	}
	rest = min(rest, most)
	// Items that fail at about one time come back together, and so are batched again.
	due := time.Now().Add(rest).Truncate(rest / 4).Add(rest / 4)
	return j.open(due.Format(time.RFC3339Nano), func(ctx context.Context) bool {
		wait.Until(ctx, due)
		return false
	})
}

// open starts the hold unless it is there already. It needs mu. Await reports whether whatever made the items fail is over.
func (j *Job[Item]) open(name string, await func(context.Context) (isMended bool)) string {
	if j.holds[name] == nil {
		j.holds[name] = map[Item]struct{}{}
		j.holding.Go(func() {
			if isMended := await(j.ctx); j.ctx.Err() == nil {
				j.giveBack(j.release(name, isMended))
			}
		})
	}
	return name
}

func (j *Job[Item]) release(name string, isMended bool) (items []Item) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for item := range j.holds[name] {
		if f := j.failing[item]; isMended {
			delete(j.failing, item)
		} else {
			f.hold = ""
			j.failing[item] = f
		}
		items = append(items, item)
	}
	delete(j.holds, name)
	return items
}

// tryAgain forgets the errors that were the items' own, and gives those items back.
func (j *Job[Item]) tryAgain(p paddock.Partition) {
	var items []Item
	j.mu.Lock()
	for item, f := range j.failing {
		if p == j.Partition && !paddock.Transient(f.err) {
			items = append(items, item)
		}
	}
	j.mu.Unlock()
	j.Note(nil, items...)
	j.giveBack(items)
}

func (j *Job[Item]) giveBack(items []Item) {
	if j.Again != nil && len(items) > 0 {
		j.Again(items...)
	}
}

// stuck names the item that has been stuck longest, and prefers one with an error of its own.
func (j *Job[Item]) stuck() Stuck {
	j.mu.Lock()
	defer j.mu.Unlock()
	s := Stuck{Doing: j.Doing, Partition: j.Partition}
	var named Item
	var worst failure
	consider := func(item Item, items int, f failure) {
		if isOutage := paddock.Transient(f.err); !isOutage && f.isRepeat || time.Since(f.since) >= StuckAfter {
			if s.Items += items; worst.err == nil || paddock.Transient(worst.err) && !isOutage || paddock.Transient(worst.err) == isOutage && f.since.Before(worst.since) {
				named, worst = item, f
			}
		}
	}
	for item, f := range j.failing {
		consider(item, 1, f)
	}
	for a := range j.attempts {
		if j.failing[a.first].err == nil {
			consider(a.first, a.items, failure{err: errUnfinished, since: a.since})
		}
	}
	if s.Items > 0 {
		s.Item, s.Error, s.For = j.Name(named), worst.err.Error(), time.Since(worst.since)
	}
	return s
}
