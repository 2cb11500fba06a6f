package store

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/wait"
	"github.com/paddockfs/paddock/internal/wire"
)

// patientAttempts is how often a transaction loses before it takes a ticket.
const patientAttempts = 3

var (
	// errConflict means that nothing was done, and that the function should run again.
	errConflict  = errors.New("conflict")
	errViewWrote = errors.New("a View made changes")
)

// Update implements DB.
func (s *Store) Update(ctx context.Context, home paddock.Partition, fn func(Tx) error) error {
	return s.run(ctx, home, fn, true)
}

// View implements DB.
func (s *Store) View(ctx context.Context, home paddock.Partition, fn func(Tx) error) error {
	return s.run(ctx, home, fn, false)
}

func (s *Store) run(ctx context.Context, home paddock.Partition, fn func(Tx) error, mayChange bool) error {
	if err := s.check(home); err != nil {
		return err
	}
	t := newTx(ctx, s, home)
	defer t.close()
	for attempt := 1; ; attempt++ {
		if ctx.Err() != nil {
			return interrupted(ctx)
		}
		if err := t.attempt(fn, mayChange); err != errConflict {
			return err
		}
		s.conflicts.Inc()
		if attempt == patientAttempts {
			t.ticket = s.newTicket()
		}
	}
}

func (s *Store) check(p paddock.Partition) error {
	if int(p) >= s.Partitions() {
		return fmt.Errorf("there is no partition %d: %w", p, syscall.EINVAL)
	}
	return nil
}

func interrupted(ctx context.Context) error {
	return fmt.Errorf("%w: %v", paddock.ErrUnavailable, ctx.Err())
}

func (s *Store) newTicket() ticket { return ticket{time.Now().UnixNano(), s.nonce.Add(1)} }

func (t *tx) attempt(fn func(Tx) error, mayChange bool) error {
	t.reset()
	result := fn(t)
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
func (t *tx) validate() error {
	if t.home != nil && len(t.parts) == 1 {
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

// A service is what a partition's leader does for a request.
type service[Request, Reply any] func(*leader, context.Context, *Request) (*Reply, error)

// ask has p's leader serve a request that is safe to repeat, wherever that leader is or comes to be.
func ask[Request, Reply any](ctx context.Context, s *Store, p paddock.Partition, method wire.Method[Request, Reply], serve service[Request, Reply], request *Request) (reply *Reply, err error) {
	for pause := time.Millisecond; ; pause = min(2*pause, 50*time.Millisecond) {
		if reply, err = askOnce(ctx, s, p, method, serve, request); !paddock.Transient(err) || ctx.Err() != nil {
			return reply, err
		}
		wait.For(ctx, pause)
	}
}

// askOnce is ask for a request that must not be served twice. It tries again only when certain that nothing was done.
func askOnce[Request, Reply any](ctx context.Context, s *Store, p paddock.Partition, method wire.Method[Request, Reply], serve service[Request, Reply], request *Request) (reply *Reply, err error) {
	if l := s.leader(p); l != nil {
		if reply, err = serve(l, ctx, request); !errors.Is(err, paddock.ErrNotLeader) {
			return reply, err
		}
	}
	gaveUp := s.router.Do(ctx, p, func(ctx context.Context, client *wire.Client) error {
		if l := s.leader(p); l != nil {
			reply, err = serve(l, ctx, request)
		} else {
			reply, err = method.Call(ctx, client, request)
		}
		if errors.Is(err, paddock.ErrNotLeader) || errors.Is(err, paddock.ErrBusy) {
			return err
		}
		return nil
	})
	if gaveUp != nil {
		return nil, gaveUp
	}
	return reply, err
}

func (s *Store) serveLeaders() {
	ofPart := func(r *partRequest) paddock.Partition { return r.Part.Partition }
	offer(s, readCall, (*leader).serveRead, func(r *readRequest) paddock.Partition { return r.Partition })
	offer(s, validateCall, (*leader).serveValidate, ofPart)
	offer(s, commitCall, (*leader).serveCommit, func(r *commitRequest) paddock.Partition { return r.Parts[0].Partition })
	offer(s, clearCall, (*leader).serveClear, ofPart)
	offer(s, prepareCall, (*leader).servePrepare, ofPart)
	offer(s, finishCall, (*leader).serveFinish, func(o *outcome) paddock.Partition { return o.Partition })
	offer(s, inquireCall, (*leader).serveInquire, func(id *txID) paddock.Partition { return id.Home })
	offer(s, releaseCall, (*leader).serveRelease, ofPart)
}

func offer[Request, Reply any](s *Store, method wire.Method[Request, Reply], serve service[Request, Reply], partitionOf func(*Request) paddock.Partition) {
	method.Handle(s.config.Server, func(ctx context.Context, request *Request) (*Reply, error) {
		l := s.leader(partitionOf(request))
		if l == nil {
			return nil, paddock.ErrNotLeader
		}
		return serve(l, ctx, request)
	})
}

// judge and judged carry errConflict across the wire, where it is no failure.
func judge(err error) (*verdict, error) {
	if err == nil || err == errConflict {
		return &verdict{Conflict: err != nil}, nil
	}
	return nil, err
}

func judged(v *verdict, err error) error {
	if err == nil && v.Conflict {
		return errConflict
	}
	return err
}
