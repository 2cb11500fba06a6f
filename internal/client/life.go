package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client/data"
	"github.com/paddockfs/paddock/internal/client/delegation"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/lease"
	"github.com/paddockfs/paddock/internal/net/witness"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// rejoinPause follows a refusal to join, such as that of a revoked credential.
	rejoinPause = time.Second
	// promptJoin is how long a change waits for a join that is under way.
	promptJoin = time.Second
)

// errHeld refuses a change without sending it.
var errHeld = fmt.Errorf("the mount is held until it rejoins: %w: %w", paddock.ErrFenced, syscall.EROFS)

// A life is what the client holds under one epoch. Whatever starts in a
// life ends with it: no call and no byte is ever carried over to the next. Only word of what it has lost is (intent_refused.go).
//
// Between two lives the client is held. It reads, and refuses every change, because the
// tasks of its node may have been given to another. Only Rejoin ends that.
type life struct {
	lease       *lease.Lease
	writer      *data.Writer
	delegations *delegation.Holder
	// holders counts the lockers for which the servers may have a lock.
	holders   *atomic.Int64
	lingering lingering
	// rejoins is served once the life has ended, until there is a next, which closes followed.
	rejoins  chan rejoinRequest
	followed chan struct{}
	// draining is what a try to rejoin has left unfinished, or nil. Only follow uses it.
	draining *drainRun
}

type rejoinRequest struct {
	ctx    context.Context
	order  order
	result chan error
}

// An order to rejoin is dated, so that a later fence overrules it. That of a client which resumes by itself is empty.
type order struct {
	fence *api.FenceNumber     // of a release
	age   func() time.Duration // of one that was given on this machine
}

// leave returns the fence number to quote, once the fence of the lease's epoch is recorded.
func (o order) leave(ctx context.Context, ended *lease.Lease) (api.FenceNumber, error) {
	if o.age != nil {
		return ended.FenceAsOf(ctx, o.age)
	}
	present, err := ended.LeaveToRejoin(ctx)
	return *cmp.Or(o.fence, &present), err
}

// ended returns ErrFenced once the epoch is known to be over.
func (l *life) ended() error { return context.Cause(l.lease.Context()) }

// join takes an epoch. The request need say only what came before it.
func (c *Client) join(ctx context.Context, request lease.Request) (*life, error) {
	holders := new(atomic.Int64)
	request.Name, request.Purpose, request.Log = c.config.Name, schema.ForMount, c.config.Log
	request.Open, request.Unsure, request.Vouch, request.LearnOwner = c.reportOpen, c.unsure, c.vouch, c.learnOwner
	request.HoldsLocks = func() bool { return holders.Load() > 0 }
	l, err := lease.Take(ctx, c.router, request)
	if err != nil {
		return nil, err
	}
	c.squashRoot.Store(l.SquashesRoot())
	return &life{lease: l, writer: data.NewWriter(l, c.router, c.pool, c.config.Log), holders: holders,
		delegations: delegation.NewHolder(l.Context(), delegate{c, l}, l.Length(), c.config.Patience),
		rejoins:     make(chan rejoinRequest), followed: make(chan struct{})}, nil
}

// joinFirst is join for a new client.
func (c *Client) joinFirst(ctx context.Context) (*life, error) {
	first, err := c.join(ctx, lease.Request{Succeeds: c.config.Succeeds})
	if err != nil {
		return nil, err
	}
	if !first.lease.IsAnnounced() { // the servers take a restart for a rejoin, but its old calls have ended with their process
		first.lease.Announce()
		first.lease.AwaitAnnouncement(ctx)
	}
	c.noteEpoch(first)
	return first, nil
}

func (c *Client) noteEpoch(l *life) {
	if c.config.OnEpoch != nil {
		c.config.OnEpoch(l.lease.AsPredecessor())
	}
}

// stayJoined goes from one life to the next, until the client stops.
func (c *Client) stayJoined(current *life) {
	for current != nil {
		select {
		case <-current.lease.Context().Done():
			c.metrics.fences.Inc()
		case <-c.ctx.Done():
		}
		current.lease.Abandon()
		current.writer.Close()
		for _, f := range c.files.all() {
			f.dropDraft(current.ended())
		}
		c.lockers.noteFence()
		current.delegations.End()
		next := c.hold(current)
		current.delegations.Close()
		current = next
	}
}

// hold returns the life that follows an ended one, or nil if the client stops first.
func (c *Client) hold(ended *life) *life {
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	if ctx.Err() == nil {
		c.spawn(func() { c.rejoinWhenAllowed(ctx, ended) })
	}
	for {
		select {
		case request := <-ended.rejoins:
			next, err := c.follow(request.ctx, ended, request.order)
			request.result <- err
			if next != nil {
				return next
			}
		case <-ctx.Done():
			return nil
		}
	}
}

// rejoinWhenAllowed rejoins at an administrator's word, or at once if the client is to resume.
func (c *Client) rejoinWhenAllowed(ctx context.Context, ended *life) {
	log := c.config.Log.With("epoch", ended.lease.Epoch())
	if !c.config.Resume {
		log.Warn("this mount is held, and refuses every change: end the tasks that it had, and then run paddock rejoin")
	}
	for resume := c.config.Resume; ; {
		var o order
		if !resume {
			fence, released := ended.lease.AwaitRelease(ctx)
			if !released {
				return
			}
			o.fence = &fence
		}
		err := c.rejoinReporting(ctx, ended, o)
		switch {
		case errors.Is(err, witness.ErrWentBack):
			log.Warn("this mount stays held", "error", err)
			return
		case errors.Is(err, syscall.EBUSY):
			log.Warn("this mount stays held", "error", err)
			resume = false // it still reads, and the wait for a release is what reports its open files
		case err == nil || !wait.For(ctx, rejoinPause):
			return
		default:
			log.Warn("could not join again", "error", err)
		}
	}
}

// rejoinReporting is rejoinAfter for a client that has stopped waiting for its release. Old calls may take
// long to end, and its open files must not be freed meanwhile. A release that it hears of now will be repeated.
func (c *Client) rejoinReporting(ctx context.Context, ended *life, o order) error {
	reporting, stop := context.WithCancel(ctx)
	defer stop()
	c.spawn(func() {
		for wait.For(reporting, rejoinPause) {
			ended.lease.AwaitRelease(reporting)
		}
	})
	return c.rejoinAfter(ctx, ended, o)
}

// Rejoin lets a fenced client change things again, under a new epoch. It does nothing if the servers
// say that the epoch stands. It fails with EBUSY if another client has since taken the name.
func (c *Client) Rejoin(ctx context.Context) error {
	began := time.Now()
	return c.RejoinAsOf(ctx, func() time.Duration { return time.Since(began) })
}

// RejoinAsOf is Rejoin, and age says how long ago that was asked for. It fails with ErrFenced if a fence has come since.
func (c *Client) RejoinAsOf(ctx context.Context, age func() time.Duration) error {
	current := c.latest()
	if current.ended() == nil {
		asking, cancel := c.patiently(ctx)
		defer cancel()
		if err := current.lease.Confirm(asking); current.ended() == nil {
			return err
		}
	}
	if c.config.Resume {
		return c.rejoinAfter(ctx, current, order{})
	}
	return c.rejoinAfter(ctx, current, order{age: age})
}

// rejoinAfter names the life, so that a request which is slow to be served cannot undo a later fence.
func (c *Client) rejoinAfter(ctx context.Context, ended *life, o order) error {
	ctx, cancel := c.patiently(ctx)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	request := rejoinRequest{ctx, o, make(chan error, 1)}
	select {
	case ended.rejoins <- request:
		return <-request.result
	case <-ended.followed:
		return nil
	case <-ctx.Done():
		return gaveUp(ctx)
	}
}

var errOldCalls = errors.New("calls that were under way on the mount have not ended")

// oldCalls is what OnRejoin was given.
type oldCalls struct {
	drain func(context.Context) error
	has   func(context.Context) bool
}

// OnRejoin keeps the calls of applications that were under way at a fence out of the next epoch.
// Such a call may be made of several to the client, or have yet to reach it.
//
// Changes are refused until drain returns. By then each old call must have ended, or isOld must know it by its context.
func (c *Client) OnRejoin(drain func(context.Context) error, isOld func(context.Context) bool) {
	c.oldCalls.Store(&oldCalls{drain, isOld})
}

func (c *Client) isOldCall(ctx context.Context) bool {
	old := c.oldCalls.Load()
	return old != nil && old.has(ctx)
}

func (c *Client) drainCalls(ctx context.Context) error {
	if old := c.oldCalls.Load(); old != nil {
		if err := old.drain(ctx); err != nil {
			return fmt.Errorf("%w: %w", errOldCalls, err)
		}
	}
	return nil
}

// A drainRun is drainCalls for the calls from before one fence.
type drainRun struct {
	fence  api.FenceNumber
	stop   context.CancelFunc
	result chan error
}

// drainAfter goes on if ctx ends, so that the next try need not start again. A busy mount may take longer than any one try has.
func (c *Client) drainAfter(ctx context.Context, ended *life, fence api.FenceNumber) error {
	if run := ended.draining; run == nil || run.fence != fence {
		if run != nil {
			run.stop()
			<-run.result
		}
		lasting, stop := context.WithCancel(c.ctx)
		result := make(chan error, 1)
		ended.draining = &drainRun{fence, stop, result}
		go func() {
			defer stop()
			result <- c.drainCalls(lasting)
		}()
	}
	select {
	case err := <-ended.draining.result:
		ended.draining = nil
		return err
	case <-ctx.Done():
		return fmt.Errorf("%w: %w", errOldCalls, ctx.Err())
	}
}

// follow starts the life after an ended one. It may fail and still return one, which has ended too.
//
// The order is what keeps a call that began before the fence from taking effect:
// the fence is recorded, then every call that is under way ends or is marked, and only then are changes let in.
func (c *Client) follow(ctx context.Context, ended *life, o order) (*life, error) {
	began := time.Now()
	fence, err := o.leave(ctx, ended.lease)
	if err != nil {
		return nil, err
	}
	left := time.Now()
	if err := c.drainAfter(ctx, ended, fence); err != nil {
		return nil, err
	}
	drained := time.Now()
	// Status shows the new epoch before we hear of it, so a change that comes now waits a moment.
	joining, joined := context.WithTimeout(ctx, promptJoin)
	defer joined()
	c.mu.Lock()
	c.joining = joining
	c.mu.Unlock()
	next, err := c.join(ctx, lease.Request{Follows: ended.lease, Fence: fence})
	if err != nil {
		return nil, err
	}
	// An earlier try may have been given this epoch and not heard, so it may have ended already.
	err = next.lease.Confirm(ctx)
	if err == nil && joining.Err() != nil {
		// The mount may have been cut off again, for long enough to lose more tasks.
		err = c.drainCalls(ctx)
	}
	if err != nil {
		next.lease.Abandon()
	} else {
		c.noteEpoch(next)
		c.config.Log.Info("joined again", "epoch", next.lease.Epoch(),
			"leaving", left.Sub(began), "draining", drained.Sub(left), "joining", time.Since(drained))
	}
	c.mu.Lock()
	c.life = next
	c.mu.Unlock()
	c.reportEarlierLives(next)
	next.lease.Announce()
	next.lease.AwaitAnnouncement(ctx)
	c.awaitLateReports(ctx)
	c.reportPrograms()
	close(ended.followed)
	return next, err
}

// latest returns the newest life, which may have ended.
func (c *Client) latest() *life {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.life
}

// live returns the life for a change, or refuses it if the client is held, or was when its call began.
func (c *Client) live(ctx context.Context) (*life, error) {
	c.mu.Lock()
	current, joining := c.life, c.joining
	c.mu.Unlock()
	if current.ended() != nil && joining != nil {
		select {
		case <-joining.Done():
			current = c.latest()
		case <-ctx.Done():
			return nil, gaveUp(ctx)
		}
	}
	if !current.lease.IsAnnounced() {
		// To refuse now, or to go ahead, would make the list of held mounts wrong: either the announcement or its answer may be the one that is lost.
		waiting, cancel := c.patiently(ctx)
		defer cancel()
		if !current.lease.AwaitAnnouncement(waiting) {
			return nil, gaveUp(waiting)
		}
	}
	switch {
	case current.ended() == nil && !c.isOldCall(ctx):
		return current, nil
	case c.ctx.Err() != nil:
		return nil, errClosed
	}
	return nil, errHeld
}

// Held reports whether the client knows that it is fenced, and has not rejoined.
func (c *Client) Held() bool { return c.latest().ended() != nil }

// LeaseLeft returns how long the servers will wait for this client, at least, if it falls silent now, and the length of a whole lease.
func (c *Client) LeaseLeft() (left, length time.Duration) {
	l := c.latest().lease
	return l.Left(), l.Length()
}

// Epoch returns the newest epoch that the client has taken.
func (c *Client) Epoch() paddock.Epoch { return c.latest().lease.Epoch() }
