package lease

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/boottime"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	renewalsPerLease = 10
	// reportPause lets the opens that were under way at a new roll finish, so that its report is complete.
	reportPause = 50 * time.Millisecond
	// offlinePause is how often a mount asks whether the checker has finished.
	offlinePause = 500 * time.Millisecond
	// longestHeldPause bounds how long a held mount takes to hear of its release.
	longestHeldPause = time.Second
	// A fence that may have followed an order to rejoin by closeCall or more overrules it. One round trip cannot
	// tell that of a fence that came just before, so a quicker one is sought, datingTries times and for datingTime.
	closeCall   = 50 * time.Millisecond
	datingTries = 3
	datingTime  = 8 * time.Second
)

var (
	errOverruled = fmt.Errorf("the fence is newer than the order to rejoin, so end its tasks and rejoin again: %w", paddock.ErrFenced)
	errTooClose  = fmt.Errorf("the servers answer too slowly to tell whether the fence is newer than the order to rejoin, so end its tasks and rejoin again: %w", paddock.ErrFenced)
)

// A Request says who wants an epoch, and what for.
type Request struct {
	Name    string
	Purpose schema.Purpose
	// Open lists the inodes that must not be freed. It may be nil. The list is
	// complete if it lacks no file whose opening had begun by the time asOf.
	Open func(asOf time.Time) (open []paddock.Inode, complete bool)
	// Unsure, if not nil, names the only partitions in which a later list may be incomplete as of that time.
	Unsure func(asOf time.Time) []paddock.Partition
	// Vouch, if not nil, must return before a hail is answered. It reports false if ctx ends first.
	// Until it would return, Open must not be complete, since a renewal can stand for that answer.
	Vouch func(ctx context.Context) bool
	// LearnOwner, if not nil, is called when the root has a new owner. The chown waits for it.
	LearnOwner func()
	// HoldsLocks, if not nil, reports whether others may be waiting for the holder's unlock.
	HoldsLocks func() bool
	Log        *slog.Logger
	// Follows is the last lease of a mount that is rejoining, or nil.
	Follows *Lease
	Fence   api.FenceNumber
	// Succeeds, unless it is nil, is what the last process of a restarted mount has left. If that was fenced, the lease has ended from the start.
	Succeeds *Predecessor
}

// A Lease is the holder's side of an epoch.
//
// It has no timer of its own. A holder that cannot reach the servers carries on,
// and finds out from them whether its epoch still stands.
type Lease struct {
	request Request
	router  *route.Router
	nonce   uint64
	granted api.JoinReply
	space   spaceNews
	ctx     context.Context
	cancel  context.CancelCauseFunc
	stopped chan struct{}
	clock   atomic.Pointer[readings]
	seals   chan paddock.Token
	expires atomic.Pointer[time.Time]
	slots   slots

	// held is set from a rejoin until Announce. The first renewal to end after that closes announced.
	held      atomic.Bool
	announced chan struct{}
	renewNow  wait.Bell
	roundTrip roundTrip

	changes  changes
	transits transits
}

// Take joins under a new epoch, and renews it until it ends. A mount waits for the checker to finish.
func Take(ctx context.Context, router *route.Router, request Request) (*Lease, error) {
	// The nonce is not drawn from a seed, which a restarted process might repeat.
	var nonce [8]byte
	rand.Read(nonce[:])
	join := &api.JoinRequest{Name: request.Name, Build: paddock.Build(), Level: paddock.Level, Purpose: request.Purpose, Nonce: binary.LittleEndian.Uint64(nonce[:])}
	if last := request.Follows; last != nil {
		// The nonce tells the servers which epochs of the name are this process's own.
		join.Nonce, join.Follows, join.Fence = last.nonce, last.Epoch(), request.Fence
		request.Follows = nil // or each lease would keep all earlier ones in memory
	}
	last := request.Succeeds
	if last != nil {
		last.succeed(join)
	}
	asked, from := time.Now(), boottime.Now()
	reply, err := askToJoin(ctx, router, join)
	if err != nil {
		return nil, err
	}
	if join.Follows != 0 {
		reply.Fence = join.Fence // the answer to a repeated request may be from after a later fence
	}
	if reply.Held && last != nil {
		reply.Epoch, reply.Fence, join.Nonce = last.Epoch, last.Fence, last.Nonce
	}
	l := &Lease{request: request, router: router, nonce: join.Nonce, granted: *reply,
		stopped: make(chan struct{}), seals: make(chan paddock.Token, 1), announced: make(chan struct{}), renewNow: wait.NewBell()}
	if join.Follows != 0 {
		l.held.Store(true)
	} else {
		close(l.announced)
	}
	l.roundTrip.note(asked)
	l.noteTime(reply.Time)
	l.expires.Store(new(from.Add(reply.Lease)))
	l.space.saidLow = wait.NewBell()
	l.noteSpace(reply.Room, reply.Cramped)
	l.ctx, l.cancel = context.WithCancelCause(context.Background())
	if reply.Held {
		l.cancel(fmt.Errorf("epoch %d: %w", l.Epoch(), paddock.ErrFenced))
	}
	go l.keepAlive()
	go l.answerHails()
	return l, nil
}

func askToJoin(ctx context.Context, router *route.Router, join *api.JoinRequest) (*api.JoinReply, error) {
	for began := time.Now(); ; {
		var reply *api.JoinReply
		err := router.Do(ctx, paddock.Control, func(ctx context.Context, leader *wire.Client) (err error) {
			join.RoundTrip = cmp.Or(join.RoundTrip, time.Since(began))
			reply, err = api.Join.Call(ctx, leader, join)
			return err
		})
		switch {
		case err == nil && reply.InTheWay != 0:
			join.Displaces = reply.InTheWay
		case errors.Is(err, paddock.ErrOffline) && join.Purpose == schema.ForMount && wait.For(ctx, offlinePause):
		default:
			return reply, err
		}
	}
}

// Confirm asks the servers whether the epoch stands. If its fence has begun, the lease ends.
func (l *Lease) Confirm(ctx context.Context) error {
	// With no Roll, this does not count as a report of open files.
	request := &api.RenewRequest{Epoch: l.Epoch(), Nonce: l.nonce, Held: l.held.Load(), RoundTrip: l.roundTrip.get()}
	reply, err := route.Call(ctx, l.router, paddock.Control, api.Renew, request)
	if err == nil && reply.Ending {
		err = fmt.Errorf("epoch %d: %w", l.Epoch(), paddock.ErrFenced)
	}
	return l.Notice(err)
}

// Announce tells the servers that a mount which has rejoined no longer refuses changes. Until then they list it as held.
func (l *Lease) Announce() {
	l.held.Store(false)
	l.renewNow.Ring()
}

// AwaitAnnouncement returns once the servers have answered that, or the lease has ended. It reports false if ctx ends first.
func (l *Lease) AwaitAnnouncement(ctx context.Context) bool {
	select {
	case <-l.announced:
	case <-l.ctx.Done():
	case <-ctx.Done():
	}
	return l.IsAnnounced() || l.ctx.Err() != nil
}

// IsAnnounced is true of a first lease from the start.
func (l *Lease) IsAnnounced() bool {
	select {
	case <-l.announced:
		return true
	default:
		return false
	}
}

// AwaitRelease tells the servers that the mount of this ended lease is held, until an
// administrator releases it. It reports false if ctx ends first.
func (l *Lease) AwaitRelease(ctx context.Context) (fence api.FenceNumber, released bool) {
	request := &api.HeldRequest{Epoch: l.Epoch(), Name: l.request.Name, Nonce: l.nonce}
	var roll uint64
	var rolledAt time.Time
	for {
		complete := true
		if l.request.Open != nil {
			request.Open, complete = l.request.Open(rolledAt)
		}
		if complete {
			request.Roll = roll
		}
		request.RoundTrip = l.roundTrip.get()
		asked := time.Now()
		reply, err := route.Call(ctx, l.router, paddock.Control, api.Held, request)
		if err == nil && reply.Released {
			return reply.Fence, true
		}
		if err == nil {
			l.roundTrip.note(asked)
			roll, rolledAt = reply.Roll, time.Now()
		}
		if !wait.For(ctx, min(l.granted.Lease/renewalsPerLease, longestHeldPause)) {
			return 0, false
		}
	}
}

// Epoch returns the epoch that the lease keeps alive.
func (l *Lease) Epoch() paddock.Epoch { return l.granted.Epoch }

// Length returns how long the lease lasts without a renewal, as of the join.
func (l *Lease) Length() time.Duration { return l.granted.Lease }

// Left returns how long the lease lasts at least, if it is not renewed and nobody orders a fence.
func (l *Lease) Left() time.Duration {
	if l.ctx.Err() != nil {
		return 0
	}
	return boottime.Until(*l.expires.Load())
}

// Partitions returns how many partitions the filesystem has.
func (l *Lease) Partitions() int { return l.granted.Partitions }

// SquashesRoot reports whether the servers take root on this mount for nobody.
func (l *Lease) SquashesRoot() bool { return l.granted.SquashRoot }

// A reading is what a server's clock showed, and when we heard of it.
type reading struct {
	nanoseconds int64
	heardAt     time.Time
}

func (r reading) now() time.Time { return time.Unix(0, r.nanoseconds).Add(time.Since(r.heardAt)) }

// readings are the last few, newest first. They reach back to before the renewals that it takes to report a slow link.
type readings [4]reading

// Now returns the time by the servers' clocks, which stamp the files. It may lag, but this machine's date does not affect it.
func (l *Lease) Now() time.Time {
	return l.clock.Load()[0].now()
}

// leastLaggingNow is Now by the quickest of the readings, in case the link has become slow since the oldest.
func (l *Lease) leastLaggingNow() time.Time {
	readings := l.clock.Load()
	return slices.MaxFunc(readings[:], func(a, b reading) int { return a.now().Compare(b.now()) }).now()
}

func (l *Lease) noteTime(nanoseconds int64) {
	next := slices.Repeat([]reading{{nanoseconds, time.Now()}}, len(readings{}))
	if last := l.clock.Load(); last != nil {
		copy(next[1:], last[:])
	}
	l.clock.Store((*readings)(next))
}

// Context ends, with a cause that is ErrFenced, once the epoch is known to be over or has been given up.
func (l *Lease) Context() context.Context { return l.ctx }

// SealRequests gives the token up to which the servers want this epoch's tenures sealed. They repeat it for as long as they need it.
func (l *Lease) SealRequests() <-chan paddock.Token { return l.seals }

// keepAlive renews the lease. A reply with a new roll means that deleted space is
// waiting for this mount's report, so one more renewal follows it soon.
func (l *Lease) keepAlive() {
	defer close(l.stopped)
	ticker := time.NewTicker(l.granted.Lease / renewalsPerLease)
	defer ticker.Stop()
	request := &api.RenewRequest{Epoch: l.Epoch(), Nonce: l.nonce, Lease: l.granted.Lease}
	var roll uint64
	var rolledAt time.Time
	var soon <-chan time.Time
	var owner ownerNews
	for {
		regular := false
		select {
		case <-ticker.C:
			regular = true
		case <-soon:
		case <-l.renewNow:
		case <-l.ctx.Done():
			return
		}
		l.report(request, roll, rolledAt)
		reply, err := l.renewAndTell(*request)
		if err != nil {
			continue
		}
		l.noteTime(reply.Time)
		if 0 < reply.Lease && reply.Lease < request.Lease {
			request.Lease = reply.Lease
			ticker.Reset(reply.Lease / renewalsPerLease)
		}
		l.noteSpace(reply.Room, reply.Cramped)
		if reply.SealThrough != 0 && len(l.seals) == 0 {
			l.seals <- reply.SealThrough
		}
		if !owner.isLearnt(l, reply.OwnerRoll) {
			continue
		}
		if roll, rolledAt = reply.Roll, time.Now(); regular && roll != request.Roll {
			soon = time.After(reportPause)
		}
	}
}

// renewAndTell adds the mount's state to a renewal. A refusal ends the wait for an announcement too, since changes would meet the same.
func (l *Lease) renewAndTell(request api.RenewRequest) (*api.RenewReply, error) {
	request.Held, request.RoundTrip = l.held.Load(), l.roundTrip.get()
	asked, from := time.Now(), boottime.Now()
	reply, err := l.renew(request)
	l.roundTrip.note(asked)
	if err = l.Notice(err); err == nil {
		l.expires.Store(new(from.Add(min(request.Lease, cmp.Or(reply.Lease, request.Lease)))))
	}
	if !request.Held && !l.IsAnnounced() {
		close(l.announced)
	}
	return reply, err
}

// A roundTrip is the shorter of the last two calls' times, so that one wait for a leader does not count as a slow link.
type roundTrip struct{ last, shorter atomic.Int64 }

func (r *roundTrip) note(asked time.Time) {
	took := int64(time.Since(asked))
	r.shorter.Store(min(took, cmp.Or(r.last.Swap(took), took)))
}

func (r *roundTrip) get() time.Duration { return time.Duration(r.shorter.Load()) }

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
	_, err := l.LeaveToRejoin(ctx)
	return err
}

// LeaveToRejoin is Leave, and returns the present fence number.
func (l *Lease) LeaveToRejoin(ctx context.Context) (api.FenceNumber, error) {
	l.Abandon()
	reply, err := route.Call(ctx, l.router, paddock.Control, api.Leave, &api.LeaveRequest{Epoch: l.Epoch(), Name: l.request.Name})
	if err != nil {
		return 0, err
	}
	return reply.Fence, nil
}

// FenceAsOf is LeaveToRejoin for an order to rejoin that may have waited, and whose age the function gives.
func (l *Lease) FenceAsOf(ctx context.Context, age func() time.Duration) (api.FenceNumber, error) {
	l.Abandon()
	return FenceAsOf(ctx, l.router, l.Epoch(), l.request.Name, age, l.leastLaggingNow)
}

// FenceAsOf returns the fence number for an order of the given age to quote, or ErrFenced if a fence may have come since.
// The epoch must be the caller's, which it ends, or fenced already. The two machines compare ages, so their dates need not agree.
// Only where the ages leave it open does serverTime count, which is as Lease.Now, or nil.
func FenceAsOf(ctx context.Context, router *route.Router, e paddock.Epoch, name string, age func() time.Duration, serverTime func() time.Time) (api.FenceNumber, error) {
	for try, first := 1, age(); ; try++ {
		asked := age()
		reply, err := route.Call(ctx, router, paddock.Control, api.Leave, &api.LeaveRequest{Epoch: e, Name: name})
		if err != nil {
			return 0, err
		}
		late := lateness(reply, serverTime)
		switch answered := age(); {
		case reply.FenceAge < asked:
			return 0, errOverruled
		case answered-reply.FenceAge < closeCall:
			return reply.Fence, nil
		case answered-late-reply.FenceAge < closeCall && late <= answered-asked: // or else the leader's clock has gone back
			return reply.Fence, nil
		case try >= datingTries && answered-first >= datingTime:
			return 0, errTooClose
		}
	}
}

// lateness returns the least time that a reply has spent on its way, which is known if earlier ones were quicker.
func lateness(reply *api.LeaveReply, serverTime func() time.Time) time.Duration {
	if serverTime == nil {
		return 0
	}
	return serverTime().Sub(time.Unix(0, reply.Time))
}

// report puts the open files in a renewal, as the answer to a roll that was heard at rolledAt.
func (l *Lease) report(request *api.RenewRequest, roll uint64, rolledAt time.Time) {
	var unsure []paddock.Partition
	if l.request.Unsure != nil {
		unsure = l.request.Unsure(rolledAt) // first, so that a file whose create ends in between is in one list or the other
	}
	complete := true
	if l.request.Open != nil {
		request.Open, complete = l.request.Open(rolledAt)
	}
	request.PartRoll, request.Unsure = 0, nil
	if complete {
		request.Roll = roll
	} else if len(unsure) > 0 {
		request.PartRoll, request.Unsure = roll, unsure
	}
}
