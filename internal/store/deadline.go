package store

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/paddockfs/paddock/internal/store/host"
)

// ErrExpired means that an Update has missed its deadline, and has done nothing.
var ErrExpired = errors.New("the transaction has missed its deadline")

type deadlineKey struct{}

// WithDeadline has an Update take effect by then or never, so that whoever asked for it may move on without its answer.
// It must run on home's leader. A zero time is no deadline.
//
// The transaction must enter the log in time. Its commit may come later, but reads of its keys then wait for the outcome.
// Unlike a context's deadline this one ends no wait, so the keys stay in the gate for another try.
func WithDeadline(ctx context.Context, deadline time.Time) context.Context {
	return context.WithValue(ctx, deadlineKey{}, deadline)
}

type firstTriedKey struct{}

// FirstTriedAt is for an Update that has missed an earlier deadline. It keeps its place in line, or it would lose to every newcomer again.
func FirstTriedAt(ctx context.Context, at time.Time) context.Context {
	return context.WithValue(ctx, firstTriedKey{}, at)
}

func deadlineOf(ctx context.Context) time.Time {
	deadline, _ := ctx.Value(deadlineKey{}).(time.Time)
	return deadline
}

func hasPassed(deadline time.Time) bool { return !deadline.IsZero() && time.Now().After(deadline) }

// A dueEntry is an entry of the log whose transactions have deadlines, and the earliest of those.
type dueEntry struct {
	seq      host.Seq
	deadline time.Time
}

// expect must come before a deadline is checked, so that no read after it can miss its transaction. It needs the mutex.
func (l *leader) expect(deadline time.Time) {
	if soonest := l.soonest.Load(); !deadline.IsZero() && (soonest == nil || deadline.Before(*soonest)) {
		l.soonest.Store(new(deadline))
	}
}

// mayBeOverdue is false only if every transaction that is past its deadline has been committed.
func (l *leader) mayBeOverdue() bool {
	soonest := l.soonest.Load()
	return soonest != nil && time.Until(*soonest) < 0
}

// trimDue needs the mutex.
func (l *leader) trimDue() {
	for len(l.due) > 0 && l.due[0].seq <= l.term.Committed() {
		l.due = l.due[1:]
	}
	var soonest *time.Time
	if len(l.due) > 0 {
		soonest = new(slices.MinFunc(l.due, func(a, b dueEntry) int { return a.deadline.Compare(b.deadline) }).deadline)
	}
	l.soonest.Store(soonest)
}

// noteDue needs the mutex.
func (l *leader) noteDue(seq host.Seq, deadline time.Time) {
	switch last := len(l.due) - 1; {
	case deadline.IsZero():
	case last < 0 || l.due[last].seq != seq:
		l.due = append(l.due, dueEntry{seq, deadline})
	case deadline.Before(l.due[last].deadline):
		l.due[last].deadline = deadline
	}
	if len(l.due) > 0 && l.due[0].seq <= l.term.Committed() {
		l.trimDue()
	}
}

// overdueWriter returns the last uncommitted entry that writes the span, if it
// or an earlier one has passed its deadline, and otherwise zero. It needs the mutex.
func (l *leader) overdueWriter(span read) host.Seq {
	if !l.mayBeOverdue() {
		return 0
	}
	l.trimDue()
	span.At = l.term.Committed()
	first := l.firstOverdue(span.At)
	if first == 0 {
		return 0
	}
	if last := l.window.overwriter(span, l.window.latest); last >= first {
		return last
	}
	return 0
}

// firstOverdue returns the first entry after committed that has passed its deadline, or zero. It needs the mutex.
func (l *leader) firstOverdue(committed host.Seq) host.Seq {
	if len(l.due) == 0 || l.due[len(l.due)-1].seq <= committed {
		return 0
	}
	now := time.Now()
	if i := slices.IndexFunc(l.due, func(e dueEntry) bool { return committed < e.seq && now.After(e.deadline) }); i >= 0 {
		return l.due[i].seq
	}
	return 0
}
