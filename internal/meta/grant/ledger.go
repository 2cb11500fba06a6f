package grant

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	tidyPeriod = 500 * time.Millisecond
	// marksPerStep bounds the marks that one transaction reads or removes.
	marksPerStep = 4096
)

// A ledger is one leader's record of the grants in one partition.
//
// Its invariant: if a mount may be using a key, then the key and the watch are
// marked in the store, and here the key's loan names that watch, is on a shelf
// whose loan does, or is inherited.
type ledger struct {
	ctx       context.Context // ends with the term
	db        kv.DB
	partition paddock.Partition
	window    time.Duration
	id        uint64 // tells this leader's recalls from another's
	began     time.Time

	// awaitsSilent rings when a change begins to wait for a silent watch.
	awaitsSilent wait.Bell
	// Changes use these without the lock.
	gate    passages
	changed changedKeys

	mu       sync.Mutex
	watches  map[WatchID]*watch
	loans    map[kv.Key]*loan
	holdings int        // the holders of all loans
	restless recentKeys // see distrust
	churn    recentKeys // see churn.go
	dirs     holdings
	// chargedBytes is its part of what the budget has as used.
	budget       *budget
	chargedBytes int64
	// heirlooms counts the watches that were inherited and still stand.
	heirlooms int
	// Marks that may be removed: of keys that had no holder when last seen, and of watches that are over.
	returned map[kv.Key]struct{}
	ended    []WatchID
	// confirmed is a time at which no later leader had been elected.
	confirmed time.Time
}

// A loan is a key that is, or is about to be, marked.
type loan struct {
	// holders says for each watch how many recalls it had been sent when it was granted the key.
	holders map[*watch]uint64
	// on is the shelf whose holders may hold the key too, and heads the one that the key stands for.
	on, heads *shelf
	// inherited says that any watch that began under an earlier leader may hold the key too.
	inherited bool
	// mark is the stored one, or an earlier and narrower.
	mark      mark
	unmarking bool
}

func newLedger(ctx context.Context, db kv.DB, p paddock.Partition, window time.Duration) *ledger {
	return &ledger{ctx: ctx, db: db, partition: p, window: window, id: uint64(time.Now().UnixNano()), began: time.Now(), awaitsSilent: wait.NewBell(), budget: newBudget(0),
		watches: map[WatchID]*watch{}, loans: map[kv.Key]*loan{}, gate: passages{changing: map[kv.Key]int{}}, returned: map[kv.Key]struct{}{}, dirs: newHoldings()}
}

func (l *ledger) pause() bool { return wait.For(l.ctx, tidyPeriod) }

// inherit takes over from earlier leaders. Whatever window they gave, they gave it
// from a moment at which they still led, so it closes within maxWindow from now.
// Their lease, and so their window, may have been longer than ours.
func (l *ledger) inherit() error {
	err := l.eachMark(schema.WatchMarks, func(mark kv.Pair) {
		id := schema.Number[WatchID](mark.Key, 0)
		holder, silence := parseWatchMark(mark.Value)
		w := newWatch(id, holder, time.Now().Add(maxWindow-silence))
		l.watches[id], w.inherited, w.hasSilence = w, true, silence > 0
	})
	if err != nil {
		return err
	}
	l.heirlooms, l.holdings = len(l.watches), 0
	return l.eachMark(schema.GrantMarks, func(stored kv.Pair) {
		k, m := schema.Marked(stored.Key), mark(slices.Clone(stored.Value))
		holders, areNamed := m.named()
		l.loans[k], l.returned[k] = &loan{mark: m, inherited: !areNamed && l.heirlooms > 0}, struct{}{}
		for _, id := range holders {
			if w := l.watches[id]; w != nil {
				l.hold(w, k, lending{})
			}
		}
	})
}

func (l *ledger) eachMark(table schema.Table, visit func(kv.Pair)) error {
	for rest := table.In(l.partition); ; {
		var marks []kv.Pair
		err := l.db.View(l.ctx, l.partition, func(tx kv.Tx) error {
			marks = tx.Scan(rest, marksPerStep)
			return nil
		})
		if err != nil {
			return err
		}
		for _, mark := range marks {
			visit(mark)
		}
		if len(marks) < marksPerStep {
			return nil
		}
		rest = rest.After(marks[len(marks)-1].Key)
	}
}

// tidy ends the watches whose windows have closed, and removes marks that guard nothing.
func (l *ledger) tidy() {
	keys, watches := l.findStaleMarks()
	if len(keys)+len(watches) == 0 {
		return
	}
	unmark := func(tx kv.Tx) error {
		for _, k := range keys {
			tx.Delete(schema.GrantMarkKey(k))
		}
		for _, id := range watches {
			tx.Delete(schema.WatchMarkKey(l.partition, uint64(id)))
		}
		return nil
	}
	for l.db.Update(l.ctx, l.partition, unmark) != nil {
		if !l.pause() {
			return
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, k := range keys {
		delete(l.loans, k)
	}
	for _, id := range watches {
		delete(l.watches, id)
	}
}

func (l *ledger) findStaleMarks() (keys []kv.Key, watches []WatchID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	for _, w := range l.watches {
		l.stands(w, now)
	}
	l.makeRoom()
	for k := range l.returned {
		loan := l.loans[k]
		if delete(l.returned, k); loan != nil && len(loan.holders) == 0 && loan.on == nil && !loan.inherited {
			loan.unmarking = true
			if keys = append(keys, k); len(keys) == marksPerStep {
				break
			}
		}
	}
	watches, l.ended = l.ended, nil
	return keys, watches
}
