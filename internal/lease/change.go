package lease

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// Grace is how long Change usually waits, after its context has ended, to learn what became of the call.
const Grace = usualTransit + api.ClockTolerance

// Change makes a call that must take effect at most once. It fills in *id, which
// attempt must send, and repeats attempt against p's leader until it is answered.
//
// If ctx ends first, an attempt may still be on its way, or waiting at a server. It must not take effect
// after the caller has moved on, for the caller's successor may be on any node. Three things see to that.
//
//   - The call is withdrawn: it is sent again in a form that either finds its receipt, or stores one that
//     shuts every other attempt out. Change returns the true outcome if it learns it within the grace.
//   - Each attempt says how soon its server must have decided it (transit.go), and the grace outlasts that.
//   - After the grace Change returns a *Doubt, and goes on withdrawing for as long as the epoch
//     lasts, so attempt may run after Change has returned. Later changes in p wait for that.
//
// Any other transient error means that the call has not taken effect and never will, or that the epoch has ended.
func (l *Lease) Change(ctx context.Context, p paddock.Partition, id *api.CallID, attempt func(context.Context, *wire.Client) error) error {
	*id = api.CallID{Epoch: l.Epoch()}
	if err := l.changes.awaitGivenUp(ctx, func(earlier *change) bool { return earlier.partition == p }); err != nil {
		return err
	}
	slot, sequence, err := l.slots.take(ctx, p)
	if err != nil {
		return err
	}
	id.Slot, id.Sequence = slot, sequence
	c := &change{lease: l, ctx: ctx, partition: p, began: time.Now(), settled: make(chan struct{}), id: id, attempt: attempt}
	l.changes.add(c)
	err = c.send(ctx)
	if paddock.Transient(err) && id.Retry {
		return c.withdraw(err)
	}
	c.settle(err)
	return err
}

// AwaitGivenUp returns once the outcome is known of every change that began at or after since, and has been given up.
func (l *Lease) AwaitGivenUp(ctx context.Context, since time.Time) error {
	return l.changes.awaitGivenUp(ctx, func(c *change) bool { return !c.began.Before(since) })
}

// A change is a call whose outcome is not known yet. It holds a slot.
type change struct {
	lease     *Lease
	ctx       context.Context // the caller's; once it has ended, the change counts as given up
	partition paddock.Partition
	began     time.Time
	settled   chan struct{} // closed once outcome is set
	outcome   error

	id      *api.CallID
	attempt func(context.Context, *wire.Client) error
	expires time.Time // no attempt so far takes effect after this
}

func (c *change) send(ctx context.Context) error {
	l := c.lease
	return l.Notice(l.router.Do(ctx, c.partition, func(ctx context.Context, leader *wire.Client) error {
		if l.ctx.Err() != nil {
			return context.Cause(l.ctx)
		}
		c.id.SentAt, c.id.Transit = l.transits.stamp(leader, l.Now())
		if expires := time.Now().Add(time.Duration(c.id.Transit) + api.ClockTolerance); expires.After(c.expires) {
			c.expires = expires
		}
		sent := time.Now()
		err := c.attempt(ctx, leader)
		switch took, allowed := time.Since(sent), time.Duration(c.id.Transit); {
		case errors.Is(err, paddock.ErrUnavailable):
			c.id.Retry = true
		case errors.Is(err, wire.ErrUnreadReply) && !c.id.Retry: // the receipt has the answer, without what came beside it
			c.id.Retry = true
			return fmt.Errorf("%w: %v", paddock.ErrUnavailable, err)
		case errors.Is(err, api.ErrLate):
			l.transits.allow(leader, 2*allowed)
			l.transits.readClock(ctx, leader)
		case err == nil && took > usualTransit/2:
			l.transits.allow(leader, 2*min(took, allowed))
		}
		return err
	}))
}

// withdraw settles a change that was given up, with the error cause, while an attempt was unanswered.
func (c *change) withdraw(cause error) error {
	grace := time.NewTimer(max(Grace, time.Until(c.expires)))
	defer grace.Stop()
	c.id.Withdraw = true
	go func() {
		err := c.send(c.lease.ctx)
		if errors.Is(err, api.ErrWithdrawn) {
			err = cause
		}
		c.settle(err)
	}()
	select {
	case <-c.settled:
		return c.outcome
	case <-grace.C:
		return &Doubt{cause, c}
	}
}

func (c *change) settle(outcome error) {
	c.outcome = outcome
	c.lease.changes.remove(c)
	c.lease.slots.release(c.partition, c.id.Slot)
	close(c.settled)
}

// A Doubt is the error of a change that was given up, and may or may not have taken effect.
type Doubt struct {
	error
	change *change
}

func (d *Doubt) Unwrap() error { return d.error }

// Outcome waits for what Change would have returned, had it known. It returns the Doubt itself if ctx ends first.
func (d *Doubt) Outcome(ctx context.Context) error {
	select {
	case <-d.change.settled:
		return d.change.outcome
	case <-ctx.Done():
		return d
	}
}

// changes are those of an epoch that are not settled.
type changes struct {
	mu  sync.Mutex
	all map[*change]struct{}
}

func (cs *changes) add(c *change) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.all == nil {
		cs.all = map[*change]struct{}{}
	}
	cs.all[c] = struct{}{}
}

func (cs *changes) remove(c *change) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	delete(cs.all, c)
}

// awaitGivenUp waits for the chosen changes that have been given up by now.
func (cs *changes) awaitGivenUp(ctx context.Context, chosen func(*change) bool) error {
	var givenUp []*change
	cs.mu.Lock()
	for c := range cs.all {
		if chosen(c) && c.ctx.Err() != nil {
			givenUp = append(givenUp, c)
		}
	}
	cs.mu.Unlock()
	for _, c := range givenUp {
		select {
		case <-c.settled:
		case <-ctx.Done():
			return paddock.Interrupted(ctx)
		}
	}
	return nil
}
