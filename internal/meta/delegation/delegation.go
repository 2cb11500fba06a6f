// Package delegation queues the claims on files, and recalls the delegations that are in their way.
//
// Who holds a delegation is stored, and the rules of package namespace enforce it. What is here
// decides only whose turn is next. It is in the leader's memory, and the claimants' next calls rebuild it after an election.
package delegation

import (
	"context"
	"sync"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lease"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// claimHold is the longest that a Claim waits. It is how soon a claimant notices the holder's fence.
	claimHold = 500 * time.Millisecond
	// pollsPerLease sets how long a Recalls waits.
	pollsPerLease = 10
)

// An Arbiter keeps the queues of the partitions that one server leads.
type Arbiter struct {
	db      kv.DB
	holders *lease.Holders
	lease   time.Duration
	terms   sync.Map // of *queues, by paddock.Partition
}

// NewArbiter returns an arbiter whose methods are on the server.
func NewArbiter(server *wire.Server, db kv.DB, holders *lease.Holders, lease time.Duration) *Arbiter {
	a := &Arbiter{db: db, holders: holders, lease: lease}
	api.Claim.Handle(server, a.claim)
	api.Recalls.Handle(server, a.recalls)
	return a
}

// Lead keeps p's queues until ctx ends. Run it for each term of leadership.
func (a *Arbiter) Lead(ctx context.Context, p paddock.Partition) {
	q := newQueues()
	a.terms.Store(p, q)
	defer a.terms.CompareAndDelete(p, q)
	var sweeping sync.WaitGroup
	defer sweeping.Wait()
	sweeping.Go(func() {
		for wait.For(ctx, sweepPause) {
			_ = sweep(ctx, a.db, p) // the next tries again
		}
	})
	for wait.For(ctx, claimHold) {
		q.expire(time.Now())
	}
}

func (a *Arbiter) queuesOf(p paddock.Partition) *queues {
	term, _ := a.terms.Load(p)
	q, _ := term.(*queues)
	return q
}

// IsTurnOf reports whether no earlier claim rules out giving the epoch that delegation.
func (a *Arbiter) IsTurnOf(file paddock.Inode, epoch paddock.Epoch, mode api.Delegation) bool {
	q := a.queuesOf(file.Partition())
	return q == nil || mode == api.NoDelegation || q.isTurnOf(file, epoch, mode)
}

// Changed must be called once the epoch's delegation has been set to mode.
func (a *Arbiter) Changed(file paddock.Inode, epoch paddock.Epoch, mode api.Delegation) {
	if q := a.queuesOf(file.Partition()); q != nil {
		q.changed(file, epoch, mode)
	}
}

func (a *Arbiter) admit(ctx context.Context, p paddock.Partition, epoch paddock.Epoch) (*queues, error) {
	if int(p) >= a.db.Partitions() {
		return nil, syscall.ESTALE
	}
	q := a.queuesOf(p)
	if q == nil {
		return nil, paddock.ErrNotLeader
	}
	return q, a.holders.Check(ctx, epoch)
}

func (a *Arbiter) claim(ctx context.Context, r *api.ClaimRequest) (*api.ClaimReply, error) {
	peer := wire.PeerOf(ctx)
	if r.Mode != api.Shared && peer.ReadOnly {
		return nil, syscall.EROFS
	}
	q, err := a.admit(ctx, r.Inode.Partition(), r.Epoch)
	if err != nil {
		return nil, err
	}
	c, err := q.join(*r, peer.Name, time.Now())
	if err != nil {
		return nil, err
	}
	ready, err := a.awaitTurn(ctx, q, c, r)
	if err != nil && ctx.Err() == nil { // a broken connection costs no place
		q.leave(c)
	}
	return &api.ClaimReply{Ready: ready}, err
}

func (a *Arbiter) awaitTurn(ctx context.Context, q *queues, c *claim, r *api.ClaimRequest) (ready bool, err error) {
	for held := time.After(claimHold); ; {
		if q.isTurnOf(r.Inode, r.Epoch, r.Mode) {
			if ready, err = a.clearWay(ctx, q, c, r); ready || err != nil {
				return ready, err
			}
		}
		select {
		case <-c.moved:
		case <-held:
			return false, nil
		case <-ctx.Done():
			return false, ctx.Err()
		}
	}
}

// clearWay recalls what is in the way of a claim whose turn it is, and reports whether nothing was.
func (a *Arbiter) clearWay(ctx context.Context, q *queues, c *claim, r *api.ClaimRequest) (clear bool, err error) {
	var holders []paddock.Epoch
	grants := map[paddock.Epoch]int64{}
	err = a.viewAs(ctx, r.Inode.Partition(), r.Epoch, func(tx kv.Tx) (err error) {
		call := namespace.Call{Tx: tx, Squashed: wire.PeerOf(ctx).SquashRoot}
		holders, err = call.InTheWay(r)
		for _, holder := range holders {
			grants[holder] = namespace.GrantOf(tx, r.Inode, holder)
		}
		return err
	})
	if err != nil {
		return false, err
	}
	if overdue := q.recall(c, holders, grants, time.Now(), a.lease); len(overdue) > 0 {
		err = a.db.Update(ctx, r.Inode.Partition(), func(tx kv.Tx) error {
			for _, holder := range overdue {
				namespace.Revoke(tx, r.Inode, holder, grants[holder])
			}
			return nil
		})
	}
	return len(holders) == 0, err
}

func (a *Arbiter) recalls(ctx context.Context, r *api.RecallsRequest) (*api.RecallsReply, error) {
	q, err := a.admit(ctx, r.Partition, r.Epoch)
	if err != nil {
		return nil, err
	}
	// This shows that no later leader had recalled anything when the request was sent.
	if err := a.viewAs(kv.TrustingClocks(ctx), r.Partition, r.Epoch, func(kv.Tx) error { return nil }); err != nil {
		return nil, err
	}
	hold := a.lease / pollsPerLease
	if r.Again {
		hold = 0
	}
	ctx, cancel := context.WithTimeout(ctx, hold)
	defer cancel()
	return &api.RecallsReply{Inodes: q.awaitRecalls(ctx, r.Epoch), GoodFor: api.DelegationsGoodFor(a.lease)}, nil
}

// viewAs is a View that refuses a fenced epoch.
func (a *Arbiter) viewAs(ctx context.Context, p paddock.Partition, epoch paddock.Epoch, read func(kv.Tx) error) error {
	return a.db.View(ctx, p, func(tx kv.Tx) error {
		if namespace.StandingOf(tx, p, epoch).Fenced {
			return paddock.ErrFenced
		}
		return read(tx)
	})
}
