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

// A dueEntry is an entry of the log whose transaction has a deadline.
type dueEntry struct {
	seq      host.Seq
	deadline time.Time
}

// noteDue needs the mutex.
func (l *leader) noteDue(seq host.Seq, deadline time.Time) {
	for len(l.due) > 0 && l.due[0].seq <= l.term.Committed() {
		l.due = l.due[1:]
	}
	if !deadline.IsZero() {
		l.due = append(l.due, dueEntry{seq, deadline})
	}
}

// overdueWriter returns the last uncommitted entry that writes the span, if it
// or an earlier one has passed its deadline, and otherwise zero. It needs the mutex.
func (l *leader) overdueWriter(span read) host.Seq {
	span.At = l.term.Committed()
	last := l.window.overwriter(span, l.window.latest)
	if last == 0 {
		return 0
	}
	now := time.Now()
	if slices.ContainsFunc(l.due, func(e dueEntry) bool { return span.At < e.seq && e.seq <= last && now.After(e.deadline) }) {
		return last
	}
	return 0
}
