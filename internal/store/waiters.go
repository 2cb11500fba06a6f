package store

import (
	"context"
	"sync"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/store/host"
)

// waiters are the callers that queued for admission to one entry. They sleep through their admission, and are woken once, by its commit.
type waiters struct {
	entry *host.Entry

	mu      sync.Mutex
	isOver  bool
	waiting []chan struct{}
}

// wakeAfter needs the leader's mutex.
func (l *leader) wakeAfter(entry *host.Entry, woken chan struct{}) {
	if l.waiters == nil || l.waiters.entry != entry {
		l.waiters = &waiters{entry: entry}
		go l.waiters.wake()
	}
	w := l.waiters
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.isOver {
		close(woken)
	} else {
		w.waiting = append(w.waiting, woken)
	}
}

func (w *waiters) wake() {
	w.entry.Wait(context.Background())
	w.mu.Lock()
	w.isOver = true
	w.mu.Unlock()
	for _, woken := range w.waiting {
		close(woken)
	}
}

// commitAsleep is admit and awaitCommit, for a part that has entered the gate.
func (l *leader) commitAsleep(ctx context.Context, p *part, place ticket, entered pass, began time.Time) error {
	if l.term.Throttle(ctx); ctx.Err() != nil {
		l.stayOrLeave(entered)
		return paddock.Interrupted(ctx)
	}
	a := &admission{leader: l, part: p, place: place, deadline: deadlineOf(ctx), woken: make(chan struct{})}
	l.steps.post(a.stepAsleep)
	select {
	case <-a.woken:
	case <-ctx.Done():
		l.spawn(func() { <-a.woken; entered.leave() })
		return paddock.Interrupted(ctx)
	}
	if a.cold != nil {
		if a.loadCold() {
			a.run(ctx)
		}
		a.admitted = time.Now()
	}
	if a.err != nil {
		if l.stayOrLeave(entered); a.err == errConflict {
			return l.lose(ctx, a.obstacle)
		}
		return a.err
	}
	err := l.awaitEntry(ctx, a.entry, entered.leave)
	if err == nil {
		l.term.ObserveCommit(a.entry, began, a.admitted)
	}
	return err
}

func (a *admission) stepAsleep() {
	if a.step(); a.cold != nil || a.err != nil {
		close(a.woken)
		return
	}
	a.admitted = time.Now()
	a.leader.wakeAfter(a.entry, a.woken)
}
