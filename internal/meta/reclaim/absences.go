package reclaim

import (
	"context"
	"sync"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/wait"
)

// absentAfter is how long a partition may leave a read unanswered before work that needs it is set aside.
const absentAfter = time.Second

// absences keeps the keys of a backlog that need a partition without a leader, so that they hold up no others.
type absences struct {
	term    context.Context
	db      kv.DB
	backlog *backlog
	waiting sync.WaitGroup

	mu     sync.Mutex
	parked map[paddock.Partition]map[kv.Key]struct{}
}

func newAbsences(term context.Context, db kv.DB, b *backlog) *absences {
	return &absences{term: term, db: db, backlog: b, parked: map[paddock.Partition]map[kv.Key]struct{}{}}
}

// park reports whether p is absent. The key then goes back to the backlog once p answers.
func (a *absences) park(k kv.Key, p paddock.Partition) bool {
	a.mu.Lock()
	isKnown := a.parked[p] != nil
	a.mu.Unlock()
	if !isKnown {
		ctx, cancel := context.WithTimeout(a.term, absentAfter)
		defer cancel()
		if a.answers(ctx, p) {
			return false
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.parked[p] == nil {
		a.parked[p] = map[kv.Key]struct{}{}
		a.waiting.Go(func() { a.awaitReturn(p) })
	}
	a.parked[p][k] = struct{}{}
	return true
}

func (a *absences) answers(ctx context.Context, p paddock.Partition) bool {
	return a.db.View(ctx, p, func(tx kv.Tx) error {
		tx.Get(schema.Level.Key(p))
		return nil
	}) == nil
}

func (a *absences) awaitReturn(p paddock.Partition) {
	for !a.answers(a.term, p) && wait.For(a.term, absentAfter) {
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for k := range a.parked[p] {
		a.backlog.add(k)
	}
	delete(a.parked, p)
}
