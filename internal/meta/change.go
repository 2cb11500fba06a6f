package meta

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/grant"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store"
)

var errLate = fmt.Errorf("the change was held up: %w: %w", paddock.ErrBusy, api.ErrLate)

// A rule answers one request inside a transaction. *Reply is a wire.Message.
type rule[Reply any] func(*namespace.Call) (*Reply, error)

// change is the only way in which a mount changes a file. One transaction compares
// that the epoch is not fenced, runs the rule, and stores its answer as a
// receipt, which any other attempt at the same call gets in place of a second run.
//
// A refusal changes nothing, so it normally needs no receipt and no write to the
// log. But if an earlier attempt went unanswered, that one may yet arrive and
// succeed after the caller was told of failure. The refusal is then stored by a
// second transaction, which either shuts the straggler out or finds its receipt.
//
// A rule with too much to do takes several transactions, and keeps its place in the receipt.
// One that needs room on the block servers is run again once they keep it.
//
// A call that its mount has given up must not take effect later. So an attempt that was held up, on its
// way or here, is refused, and a withdrawal stores a receipt at once, even between two steps.
func change[Reply any](ctx context.Context, f *files, home paddock.Partition, request *api.Change, run rule[Reply]) (*Reply, error) {
	arrived := time.Now()
	if err := f.admit(ctx, home, request.ID); err != nil {
		return nil, err
	}
	a := &attempt[Reply]{home: home, id: request.ID, caller: callerOf(ctx, request.Caller), finished: request.Finished, run: run}
	a.squashed = wire.PeerOf(ctx).SquashRoot
	var deadline time.Time
	if a.id.Withdraw {
		a.refusal = api.ErrWithdrawn
	} else if a.late = a.id.IsLate(arrived); !a.late {
		deadline = a.id.Deadline(arrived)
	}
	if first, wasLate := f.firstCame.find(keyOf(home, a.id)); wasLate {
		ctx = store.FirstTriedAt(ctx, first)
	}
	lasting := wire.Lasting(ctx)
	var room roomSeeker
	for {
		err := f.store.Update(store.WithDeadline(ctx, deadline), home, a.transact)
		refusal, refused := errors.AsType[syscall.Errno](a.verdict)
		wanted, needsRoom := errors.AsType[namespace.RoomError](err)
		switch {
		case needsRoom:
			if err := room.seek(ctx, f.store.Router(), home, wanted); errors.Is(err, syscall.ENOSPC) {
				a.refusal, deadline = syscall.ENOSPC, time.Time{} // a refusal is right however late it comes
			} else if err != nil {
				return nil, err
			}
		case err == store.ErrExpired && a.resumed:
			deadline = time.Time{} // the call took effect with its first step
		case err == store.ErrExpired:
			f.firstCame.leave(keyOf(home, a.id), arrived)
			return nil, errLate
		case a.verdict == namespace.ErrUnfinished && ctx != lasting && (err == nil || ctx.Err() != nil):
			ctx = lasting // a step may have been taken, so the rest follow unless the call is withdrawn
		case refused && a.id.Retry && errors.Is(err, a.verdict):
			a.refusal = refusal
		case err != nil:
			return nil, err
		case a.verdict != namespace.ErrUnfinished:
			return a.answer()
		}
	}
}

// serveRoutine registers a change that may pass its caller's holdings, and answers with news of them.
func serveRoutine[Request, Reply any, R interface {
	*Request
	api.Routine
}](server *wire.Server, grantor *grant.Grantor, m wire.Method[Request, Reply], handler func(context.Context, R) (*Reply, error)) {
	api.AndNews(m).Handle(server, func(ctx context.Context, request *Request) (*api.WithNews[Reply], error) {
		r := R(request)
		pass := grantor.Pass(ctx, r.Subject().Partition(), r.Header().Busy)
		if pass == nil {
			reply, err := handler(ctx, r)
			return &api.WithNews[Reply]{Reply: reply}, err
		}
		reply, err := handler(store.WithOrigin(ctx, pass.Origin), r)
		if err != nil || r.Header().ID.Retry {
			return &api.WithNews[Reply]{Reply: reply}, cmp.Or(pass.Abandon(ctx), err)
		}
		return &api.WithNews[Reply]{Reply: reply, News: pass.End()}, nil
	})
}

func readClock(context.Context, *wire.Empty) (*api.ClockReply, error) {
	return &api.ClockReply{Time: time.Now().UnixNano()}, nil
}

func (f *files) admit(ctx context.Context, home paddock.Partition, id api.CallID) error {
	if err := f.leads(home); err != nil {
		return err
	}
	if id.Slot >= api.MaxSlots {
		return fmt.Errorf("slot %d: %w", id.Slot, syscall.EINVAL)
	}
	return f.holders.Check(ctx, id.Epoch)
}

// An attempt is one arrival of a call.
type attempt[Reply any] struct {
	home   paddock.Partition
	id     api.CallID
	caller api.Caller
	run    rule[Reply]
	late   bool
	// finished is as in api.Change.
	finished []paddock.Inode
	// squashed says that the credential may not act as root.
	squashed bool
	// refusal, once set, is stored in place of running the rule.
	refusal syscall.Errno

	// The last run of transact left these. Reply and verdict are nil unless it ran the rule.
	receipt *schema.Receipt
	reply   *Reply
	verdict error
	// resumed says that an earlier step of the call has been committed.
	resumed bool
}

func (a *attempt[Reply]) transact(tx kv.Tx) error {
	a.reply, a.verdict = nil, nil
	standing := namespace.StandingOf(tx, a.home, a.id.Epoch)
	if standing.Fenced {
		return paddock.ErrFenced
	}
	call := &namespace.Call{Tx: tx, Caller: a.caller, Epoch: a.id.Epoch, Squashed: a.squashed, Now: time.Now().UnixNano(), SealedThrough: standing.SealedThrough}
	key := schema.ReceiptKey(a.home, a.id.Epoch, a.id.Slot)
	switch a.receipt = schema.Get[schema.Receipt](tx, key); {
	case a.receipt == nil || a.receipt.Sequence < a.id.Sequence:
	case a.receipt.Sequence == a.id.Sequence && a.receipt.Cursor != 0:
		call.Cursor, a.resumed = a.receipt.Cursor, true
	default:
		return nil
	}
	if a.late {
		return errLate
	}
	a.receipt = &schema.Receipt{Sequence: a.id.Sequence}
	if err := a.step(call); err != nil {
		return err
	}
	if a.verdict == namespace.ErrUnfinished && call.Cursor == 0 {
		return nil // the step was another call's, and this one has yet to begin
	}
	schema.Put(tx, key, a.receipt)
	return nil
}

// step runs the rule once, and fills in the receipt.
func (a *attempt[Reply]) step(call *namespace.Call) (err error) {
	if a.refusal != 0 {
		a.receipt.Errno = uint32(a.refusal)
		return nil
	}
	if a.verdict = call.FinishWriting(a.home, a.finished); a.verdict == nil {
		a.reply, a.verdict = a.run(call)
	}
	switch a.verdict {
	case nil:
		a.receipt.Reply, err = any(a.reply).(wire.Message).MarshalMsg(nil)
		return err
	case namespace.ErrUnfinished:
		a.receipt.Cursor = call.Cursor
		return nil
	}
	if notice, ok := a.verdict.(namespace.Notice); ok {
		a.receipt.Errno = uint32(notice.Errno)
		return nil
	}
	return a.verdict
}

func (a *attempt[Reply]) answer() (*Reply, error) {
	switch {
	case a.reply != nil:
		return a.reply, nil
	case a.receipt.Sequence > a.id.Sequence:
		return nil, fmt.Errorf("slot %d has moved on from call %d: %w", a.id.Slot, a.id.Sequence, paddock.ErrDenied)
	case a.receipt.Errno != 0:
		return nil, syscall.Errno(a.receipt.Errno)
	}
	reply := new(Reply)
	_, err := any(reply).(wire.Message).UnmarshalMsg(a.receipt.Reply)
	return reply, err
}
