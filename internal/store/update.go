package store

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
)

// patientAttempts is how often a transaction that prepares nothing loses before it takes a ticket.
const patientAttempts = 3

var (
	// errConflict means that nothing was done, and that the function should run again.
	errConflict  = errors.New("conflict")
	errViewWrote = errors.New("a View made changes")
)

// Update implements DB.
func (s *Store) Update(ctx context.Context, home paddock.Partition, fn func(kv.Tx) error) error {
	return s.run(ctx, home, fn, true)
}

// View implements DB.
func (s *Store) View(ctx context.Context, home paddock.Partition, fn func(kv.Tx) error) error {
	return s.run(ctx, home, fn, false)
}

func (s *Store) run(ctx context.Context, home paddock.Partition, fn func(kv.Tx) error, mayChange bool) error {
	if err := s.check(home); err != nil {
		return err
	}
	t := newTx(ctx, s, home)
	defer t.close()
	since, isRepeat := ctx.Value(firstTriedKey{}).(time.Time)
	if isRepeat {
		t.ticket = s.ticketSince(since)
	} else {
		since = time.Now()
	}
	for attempt := 1; ; attempt++ {
		if ctx.Err() != nil {
			return paddock.Interrupted(ctx)
		}
		if err := t.attempt(fn, mayChange); err != errConflict {
			return err
		}
		s.conflicts.Inc()
		// Two that have prepared parts can refuse each other in step, and each round takes several commits.
		if crosses := len(t.parts) > 1 && t.changeBytes > 0; t.ticket == (ticket{}) && (crosses || attempt == patientAttempts) {
			t.ticket = s.ticketSince(since)
		}
	}
}

func (s *Store) check(p paddock.Partition) error {
	if int(p) >= s.Partitions() {
		return fmt.Errorf("there is no partition %d: %w", p, syscall.EINVAL)
	}
	return nil
}

func (s *Store) ticketSince(since time.Time) ticket { return ticket{since.UnixNano(), s.nonce.Add(1)} }

func (t *tx) attempt(fn func(kv.Tx) error, mayChange bool) error {
	t.reset()
	var given kv.Tx = t
	if wrap := t.store.config.Wrap; wrap != nil && mayChange {
		given = wrap(t)
	}
	result := fn(given)
	switch {
	case t.broken != nil:
		return t.broken
	case t.failure != nil:
		result = t.failure
	case result == nil && t.changeBytes > 0 && !mayChange:
		return errViewWrote
	case result == nil && t.changeBytes > 0:
		return t.commit()
	}
	if err := t.validate(); err != nil {
		return err
	}
	return result
}

// validate returns nil if everything that was read held at the moment it is called:
// each read is older than that, and is found unchanged after it, by a leader that is then confirmed.
// For a glance, the moment of the last read will do.
func (t *tx) validate() error {
	if t.home != nil && len(t.parts) == 1 {
		if kv.Glances(t.ctx) {
			return t.home.validateGlance(t.ctx, &t.parts[0])
		}
		return t.home.validate(t.ctx, &t.parts[0])
	}
	return eachPart(t.parts, func(p *part) error {
		if p == &t.parts[0] && t.home != nil {
			return t.home.validate(t.ctx, p)
		}
		request := &partRequest{Part: part{Partition: p.Partition, Term: p.Term, Reads: p.Reads}}
		return judged(ask(t.ctx, t.store, p.Partition, validateCall, (*leader).serveValidate, request))
	})
}

func (t *tx) commit() error {
	request := commitRequest{t.parts, t.ticket, originOf(t.ctx)}
	if t.home != nil {
		return t.home.commit(t.ctx, request)
	}
	if !deadlineOf(t.ctx).IsZero() {
		return paddock.ErrNotLeader
	}
	return judged(askOnce(t.ctx, t.store, t.parts[0].Partition, commitCall, (*leader).serveCommit, new(request)))
}

// releaseClaims spares those who wait behind the ticket from waiting for its claims to lapse.
func (t *tx) releaseClaims() {
	for _, p := range t.visited {
		if l := t.store.leader(p); l != nil {
			l.releaseClaims(t.ticket)
		} else if addr := t.store.router.Leader(p); addr != "" {
			releaseCall.Notify(t.store.config.Pool.To(addr), &partRequest{Part: part{Partition: p}, Ticket: t.ticket})
		}
	}
}

// eachPart runs fn on all the parts at once, and returns the first error.
func eachPart[P any](parts []P, fn func(*P) error) error {
	if len(parts) == 1 {
		return fn(&parts[0])
	}
	var group errgroup.Group
	for i := range parts {
		group.Go(func() error { return fn(&parts[i]) })
	}
	return group.Wait()
}
