package reclaim

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/job"
	"github.com/paddockfs/paddock/internal/store"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// maxBacklog bounds the keys that one backlog remembers. The rest wait in the store.
	maxBacklog = 1 << 18
	// rescanEvery bounds how long a row can go unnoticed, whatever the Lookout missed.
	rescanEvery      = 5 * time.Minute
	preparedPatience = time.Second
)

// A Lookout tells a leader of new work as it is stored.
//
// The lists of work are tables whose rows live for a second or two. Each row
// leaves a tombstone that lives far longer, so to poll such a table is to step
// over millions of them to find a few rows. Instead the leader scans it once when
// its term begins, and from then on overhears the keys that pass the store's Gate.
// What it overhears is a hint: the row is read before anything is done about it.
type Lookout struct {
	// Jobs is the server's board.
	Jobs *job.Board
	next kv.Gate
	// backlogs has a *backlog for each list.
	backlogs sync.Map
}

type listID struct {
	partition paddock.Partition
	table     schema.Table
}

// NewLookout returns a Gate for the store, which passes every change on to next, if there is one.
func NewLookout(next kv.Gate, jobs *job.Board) *Lookout { return &Lookout{Jobs: jobs, next: next} }

// striking labels transactions that only remove rows from the table, which is no news. No epoch has such a number.
func striking(ctx context.Context, table schema.Table) context.Context {
	return store.WithOrigin(ctx, ^uint64(table))
}

// Enter implements kv.Gate.
func (l *Lookout) Enter(ctx context.Context, term <-chan struct{}, p paddock.Partition, keys []kv.Key, origin uint64) (leave func(), err error) {
	leave = func() {}
	if l.next != nil {
		if leave, err = l.next.Enter(ctx, term, p, keys, origin); err != nil {
			return nil, err
		}
	}
	var news []kv.Key
	for _, k := range keys {
		switch table := schema.TableOf(k); table {
		case schema.TrashEntries:
			k = table.In(p).From // all that matters is that there is one
			fallthrough
		case schema.UnlinkedInodes, schema.DeadPieces, schema.Thinned, schema.Sweeps, schema.TrashPolicies, schema.PendingUsage, schema.QuotaStates, schema.Prunes:
			if origin != ^uint64(table) {
				news = append(news, k)
			}
		}
	}
	if news == nil {
		return leave, nil
	}
	leaveNext := leave
	return func() {
		leaveNext()
		l.note(p, news)
	}, nil
}

func (l *Lookout) note(p paddock.Partition, keys []kv.Key) {
	for _, k := range keys {
		if b, ok := l.backlogs.Load(listID{p, schema.TableOf(k)}); ok {
			b.(*backlog).add(k)
		}
	}
}

// follow returns the backlog of a table, for one term of leadership.
func (l *Lookout) follow(term context.Context, s *store.Store, p paddock.Partition, table schema.Table) *backlog {
	b := &backlog{store: s, board: l.Jobs, rows: table.In(p), keys: map[kv.Key]struct{}{}, stirred: wait.NewBell(), unheard: true}
	l.backlogs.Store(listID{p, table}, b)
	context.AfterFunc(term, func() { l.backlogs.CompareAndDelete(listID{p, table}, b) })
	return b
}

// A backlog is the keys of one table that may have work waiting under them.
type backlog struct {
	store   *store.Store
	board   *job.Board
	rows    kv.Range
	stirred wait.Bell
	// undecided has the ranges whose prepared changes are being waited for.
	undecided sync.Map

	// Only the taker uses these.
	unscanned kv.Range // what is left of the scan under way
	scannedAt time.Time
	// job is nil until begin.
	job *job.Job[kv.Key]

	mu      sync.Mutex
	keys    map[kv.Key]struct{}
	unheard bool // the table may have rows that are not in keys
}

// begin gives the backlog a job, whose items come back to it. A scan passes over those that are set aside, but news of one does not wait.
// The format names an item by the first number in its key. The caller must End the job.
func (b *backlog) begin(term context.Context, doing, format string) *job.Job[kv.Key] {
	b.job = job.Begin(term, b.board, job.Config[kv.Key]{Doing: doing, Partition: b.rows.From.Partition(), Name: namer(format), Again: b.add})
	return b.job
}

func namer(format string) func(kv.Key) string {
	return func(k kv.Key) string { return fmt.Sprintf(format, schema.Number[uint64](k, 0)) }
}

func (b *backlog) add(keys ...kv.Key) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, k := range keys {
		if len(b.keys) < maxBacklog {
			b.keys[k] = struct{}{}
		} else {
			b.unheard = true
		}
		b.stirred.Ring()
	}
}

// drain hands the backlog to work, a round at a time, until ctx ends. Every key
// of a round was heard of at least a pause ago. Work adds back those that it leaves.
func (b *backlog) drain(ctx context.Context, pause time.Duration, work func([]kv.Key)) {
	for ctx.Err() == nil {
		keys, more := b.take(ctx)
		if len(keys) > 0 || more {
			if wait.For(ctx, pause) && len(keys) > 0 {
				work(keys)
			}
			continue
		}
		b.await(ctx)
	}
}

// await returns when there is news or a scan is due, and reports whether ctx is still alive.
func (b *backlog) await(ctx context.Context) bool {
	select {
	case <-b.stirred:
	case <-time.After(rescanEvery):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// take empties the backlog, and adds a page of the scan if one is under way or due.
func (b *backlog) take(ctx context.Context) (keys []kv.Key, scanning bool) {
	heard, scanned, scanning := b.takeApart(ctx)
	if len(scanned) == 0 {
		return heard, scanning
	}
	keys = append(heard, scanned...)
	slices.Sort(keys)
	return slices.Compact(keys), scanning
}

func (b *backlog) takeApart(ctx context.Context) (heard, scanned []kv.Key, scanning bool) {
	b.mu.Lock()
	taken := b.keys
	b.keys = map[kv.Key]struct{}{}
	if b.unscanned.From == "" && (b.unheard || time.Since(b.scannedAt) >= rescanEvery) {
		b.unscanned, b.unheard, b.scannedAt = b.rows, false, time.Now()
	}
	b.mu.Unlock()
	heard = slices.Sorted(maps.Keys(taken))
	for _, k := range b.store.Undecided(b.rows.From.Partition(), heard) {
		b.afterDecision(ctx, kv.Only(k), func() { b.add(k) })
	}
	if b.unscanned.From != "" {
		scanned = b.scan(ctx)
	}
	return heard, scanned, b.unscanned.From != ""
}

// scan moves the scan on by a page. After a failure it stays where it was.
func (b *backlog) scan(ctx context.Context) (keys []kv.Key) {
	if b.unscanned == b.rows {
		b.awaitPrepared(ctx)
	}
	snapshot, err := b.store.SnapshotNow(ctx, b.rows.From.Partition())
	if err != nil {
		return nil
	}
	defer snapshot.Close()
	rows, rest := snapshot.Iterate(b.unscanned), kv.Range{}
	for n := 0; rows.Next(); n++ {
		if n == maxBacklog {
			rest = kv.Range{From: rows.Key(), To: b.rows.To}
			break
		}
		if k := rows.Key(); b.job == nil || !b.job.IsAside(k) {
			keys = append(keys, k)
		}
	}
	if rows.Close() == nil {
		b.unscanned = rest
	}
	return keys
}

// awaitPrepared comes before a scan. If an absent partition has yet to decide a change, the table is scanned without it, and again afterwards.
func (b *backlog) awaitPrepared(term context.Context) {
	if _, isAwaited := b.undecided.Load(b.rows); !isAwaited {
		ctx, cancel := context.WithTimeout(term, preparedPatience)
		defer cancel()
		if b.store.AwaitDecided(ctx, b.rows) == nil {
			return
		}
	}
	b.afterDecision(term, b.rows, func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.unheard = true
		b.stirred.Ring()
	})
}

// afterDecision lets a taker read without waiting for prepared changes. The Lookout hears of those as they are prepared, and not as they are committed.
func (b *backlog) afterDecision(term context.Context, r kv.Range, then func()) {
	if _, isAwaited := b.undecided.LoadOrStore(r, nil); !isAwaited {
		go func() {
			for b.store.AwaitDecided(term, r) != nil && wait.For(term, preparedPatience) {
			}
			b.undecided.Delete(r)
			then()
		}()
	}
}
