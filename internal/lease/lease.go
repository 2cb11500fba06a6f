package lease

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/route"
	"github.com/paddockfs/paddock/internal/schema"
	"github.com/paddockfs/paddock/internal/wire"
)

const (
	renewalsPerLease = 10
	// reportPause lets the opens that were under way at a new roll finish, so that its report is complete.
	reportPause = 50 * time.Millisecond
	// offlinePause is how often a mount asks whether the checker has finished.
	offlinePause = 500 * time.Millisecond
)

// A Request says who wants an epoch, and what for.
type Request struct {
	Name    string
	Purpose schema.Purpose
	// Open lists the inodes that must not be freed. It may be nil. The list is
	// complete if it lacks no file whose opening had begun by the time asOf.
	Open func(asOf time.Time) (open []paddock.Inode, complete bool)
	Log  *slog.Logger
}

// A Lease is the holder's side of an epoch.
//
// It has no timer of its own. A holder that cannot reach the servers carries on,
// and finds out from them whether its epoch still stands.
type Lease struct {
	request Request
	router  *route.Router
	granted api.JoinReply
	ctx     context.Context
	cancel  context.CancelCauseFunc
	stopped chan struct{}
	clock   atomic.Pointer[reading]
	seals   chan paddock.Token
	slots   slots
}

// Take joins under a new epoch, and renews it until it ends. A mount waits for the checker to finish.
func Take(ctx context.Context, router *route.Router, request Request) (*Lease, error) {
	// The nonce is not drawn from a seed, which a restarted process might repeat.
	var nonce [8]byte
	rand.Read(nonce[:])
	join := &api.JoinRequest{Name: request.Name, Purpose: request.Purpose, Nonce: binary.LittleEndian.Uint64(nonce[:])}
	reply, err := route.Call(ctx, router, paddock.Control, api.Join, join)
	for errors.Is(err, paddock.ErrOffline) && request.Purpose == schema.ForMount && ctx.Err() == nil {
		select {
		case <-time.After(offlinePause):
			reply, err = route.Call(ctx, router, paddock.Control, api.Join, join)
		case <-ctx.Done():
		}
	}
	if err != nil {
		return nil, err
	}
	l := &Lease{request: request, router: router, granted: *reply,
		stopped: make(chan struct{}), seals: make(chan paddock.Token, 1)}
	l.clock.Store(&reading{reply.Time, time.Now()})
	l.ctx, l.cancel = context.WithCancelCause(context.Background())
	go l.keepAlive()
	return l, nil
}

// Epoch returns the epoch that the lease keeps alive.
func (l *Lease) Epoch() paddock.Epoch { return l.granted.Epoch }

// Partitions returns how many partitions the filesystem has.
func (l *Lease) Partitions() int { return l.granted.Partitions }

// SquashesRoot reports whether the servers take root on this mount for nobody.
func (l *Lease) SquashesRoot() bool { return l.granted.SquashRoot }

// A reading is what a server's clock showed, and when we heard of it.
type reading struct {
	nanoseconds int64
	heardAt     time.Time
}

// Now returns the time by the servers' clocks, which stamp the files. It may lag, but this machine's date does not affect it.
func (l *Lease) Now() time.Time {
	last := l.clock.Load()
	return time.Unix(0, last.nanoseconds).Add(time.Since(last.heardAt))
}

// Context ends, with a cause that is ErrFenced, once the epoch is known to be over or has been given up.
func (l *Lease) Context() context.Context { return l.ctx }

// SealRequests gives the token up to which the servers want this epoch's tenures sealed. Each renewal repeats it.
func (l *Lease) SealRequests() <-chan paddock.Token { return l.seals }

// keepAlive renews the lease. A reply with a new roll means that deleted space is
// waiting for this mount's report, so one more renewal follows it soon.
func (l *Lease) keepAlive() {
	defer close(l.stopped)
	ticker := time.NewTicker(l.granted.Lease / renewalsPerLease)
	defer ticker.Stop()
	request := &api.RenewRequest{Epoch: l.Epoch()}
	var roll uint64
	var rolledAt time.Time
	var soon <-chan time.Time
	for {
		regular := false
		select {
		case <-ticker.C:
			regular = true
		case <-soon:
		case <-l.ctx.Done():
			return
		}
		complete := true
		if l.request.Open != nil {
			request.Open, complete = l.request.Open(rolledAt)
		}
		if complete {
			request.Roll = roll
		}
		reply, err := route.Call(l.ctx, l.router, paddock.Control, api.Renew, request)
		if l.Notice(err) != nil {
			continue
		}
		l.clock.Store(&reading{reply.Time, time.Now()})
		if reply.SealThrough != 0 && len(l.seals) == 0 {
			l.seals <- reply.SealThrough
		}
		if roll, rolledAt = reply.Roll, time.Now(); regular && roll != request.Roll {
			soon = time.After(reportPause)
		}
	}
}

// Notice ends the lease if err says that its epoch is fenced. It returns err.
func (l *Lease) Notice(err error) error {
	if errors.Is(err, paddock.ErrFenced) && l.ctx.Err() == nil {
		if l.request.Log != nil {
			l.request.Log.Warn("this epoch was fenced", "epoch", l.Epoch())
		}
		l.cancel(err)
	}
	return err
}

// Abandon stops renewing, and leaves the epoch to expire.
func (l *Lease) Abandon() {
	l.cancel(fmt.Errorf("epoch %d was given up: %w", l.Epoch(), paddock.ErrFenced))
	<-l.stopped
}

// Leave ends the epoch, and returns once its fence is recorded.
func (l *Lease) Leave(ctx context.Context) error {
	l.Abandon()
	_, err := route.Call(ctx, l.router, paddock.Control, api.Leave, &api.LeaveRequest{Epoch: l.Epoch()})
	return err
}

// Change makes a call that must take effect at most once. It fills in *id, which
// attempt must send, and repeats attempt against p's leader until it is answered.
// If it fails with ErrFenced or ErrUnavailable, the call may have taken effect
// only if id.Retry is set.
func (l *Lease) Change(ctx context.Context, p paddock.Partition, id *api.CallID, attempt func(context.Context, *wire.Client) error) error {
	*id = api.CallID{Epoch: l.Epoch()}
	slot, sequence, err := l.slots.take(ctx, p)
	if err != nil {
		return err
	}
	defer l.slots.release(p, slot)
	id.Slot, id.Sequence = slot, sequence
	return l.Notice(l.router.Do(ctx, p, func(ctx context.Context, leader *wire.Client) error {
		if l.ctx.Err() != nil {
			return context.Cause(l.ctx)
		}
		err := attempt(ctx, leader)
		if errors.Is(err, paddock.ErrUnavailable) {
			id.Retry = true
		}
		return err
	}))
}
