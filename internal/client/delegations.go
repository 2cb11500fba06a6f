package client

import (
	"context"
	"errors"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client/delegation"
	"github.com/paddockfs/paddock/internal/lease"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// longPollHold is about the longest that a healthy leader sits on a Claim or a Recalls.
const longPollHold = time.Second

// OnDelegationRecall names a function that is told, once and in a goroutine of its own, that an acquired delegation is wanted back.
// It must see to it that the kernel drops the file's pages, and that Return is then called. If lost is
// set, the delegation has gone with its epoch, and needs no Return. The function may run just before Acquire returns.
func (c *Client) OnDelegationRecall(recall func(inode paddock.Inode, lost bool)) {
	c.recallDelegation.Store(&recall)
}

// Acquire waits for a delegation of a regular file. It makes no call if the mount has it, even if it has been recalled.
// From then on until Return, no other mount changes the file's bytes, and the attributes of its handles have the true size.
func (c *Client) Acquire(ctx context.Context, inode paddock.Inode, mode delegation.Mode) error {
	if mode == delegation.Exclusive {
		under, err := c.live(ctx)
		if err != nil {
			return err
		}
		return under.delegations.Acquire(ctx, inode, mode)
	}
	for {
		under := c.latest()
		if err := under.delegations.Acquire(ctx, inode, mode); under == c.latest() {
			return err
		}
	}
}

// Delegation returns what has been acquired and not returned.
func (c *Client) Delegation(inode paddock.Inode) delegation.Mode {
	return c.latest().delegations.Lent(inode)
}

// Return gives a delegation back, once what has been written to the file is published. It does not wait.
// The publication takes the release along, so call it before a Flush.
func (c *Client) Return(inode paddock.Inode) { c.latest().delegations.Return(inode) }

// usesDelegations reports whether changes should bring them along.
func (c *Client) usesDelegations() bool { return c.recallDelegation.Load() != nil }

// changeBytes makes a change to a file's bytes or size. If other mounts' delegations are in the way, it has them recalled.
func (c *Client) changeBytes(ctx context.Context, under *life, inode paddock.Inode, change func() (*api.Attr, error)) (*api.Attr, error) {
	attr, err := change()
	if !errors.Is(err, api.ErrDelegated) {
		return attr, err
	}
	for errors.Is(err, api.ErrDelegated) {
		if err := under.delegations.Borrow(ctx, inode, func() { attr, err = change() }); err != nil {
			return nil, err
		}
	}
	return attr, err
}

// sendCreate makes a regular file, and brings its delegation along.
func (c *Client) sendCreate(ctx context.Context, under *life, who Caller, request *api.MakeRequest) (*api.MakeReply, error) {
	p := request.Dir.Partition()
	if !c.usesDelegations() {
		return changeUnder(ctx, c, under, who, p, api.Make, request)
	}
	request.Acquire = true
	end := under.delegations.BeginCreate(p)
	reply, err := changeUnder(ctx, c, under, who, p, api.Make, request)
	if late, ok := errors.AsType[*lateAnswer[api.MakeReply]](err); ok {
		c.spawn(func() {
			made := madeBy(late.await(under.lease.Context()))
			end(made)
			under.delegations.ReturnUnlent(made)
		})
	} else {
		end(madeBy(reply, err))
	}
	return reply, err
}

func madeBy(reply *api.MakeReply, err error) paddock.Inode {
	if err != nil || reply.Found {
		return 0
	}
	return reply.Attr.Inode
}

// sendSetAttr brings the delegation along if it empties an open file, which is about to be written.
func (c *Client) sendSetAttr(ctx context.Context, under *life, who Caller, request api.SetAttrRequest) (api.Attr, error) {
	empties := request.Set&api.SetSize != 0 && request.Set&api.ThroughOpenFile != 0 && request.Size == 0
	return c.seen(c.changeBytes(ctx, under, request.Inode, func() (attr *api.Attr, err error) {
		request := request
		if empties && c.usesDelegations() {
			if end := under.delegations.BeginAcquiring(request.Inode); end != nil {
				request.Acquire = true
				defer func() {
					_, _ = c.seen(attr, err) // first, since an Acquire may be waiting
					end(under.outcome(attr, err))
				}()
			}
		}
		return changeUnder(ctx, c, under, who, request.Inode.Partition(), api.SetAttr, &request)
	}))
}

// sendPublish takes the release of a delegation along, if that has been returned and the request has all that is left of the draft.
func (d *draft) sendPublish(ctx context.Context, author Caller, request api.PublishRequest) (*api.Attr, error) {
	c := d.file.client
	return c.changeBytes(ctx, d.life, request.Inode, func() (*api.Attr, error) {
		request := request
		end := d.life.delegations.BeginReleasing(request.Inode)
		request.Release = end != nil && d.endsWith(request.Writes)
		attr, err := changeUnder(ctx, c, d.life, author, request.Inode.Partition(), api.Publish, &request)
		if end != nil {
			end(d.life.outcome(attr, err))
		}
		return attr, err
	})
}

// endsWith reports whether the last of the writes is the draft's last piece.
func (d *draft) endsWith(writes []api.Write) bool {
	d.file.mu.Lock()
	defer d.file.mu.Unlock()
	if len(writes) == 0 || len(writes) != len(d.pieces) {
		return false
	}
	last := d.pieces[len(d.pieces)-1].write
	return last != nil && last.Piece.Equal(&writes[len(writes)-1].Piece)
}

func (l *life) outcome(attr *api.Attr, err error) delegation.Outcome {
	switch {
	case errors.Is(err, api.ErrDelegated):
		return delegation.NotHeld
	case err != nil:
		return delegation.Unknown
	case attr.Writer == l.lease.Epoch():
		return delegation.HeldExclusively
	}
	return delegation.NotHeld
}

// A delegate is the client as one epoch's delegation.Holder needs it.
type delegate struct {
	*Client
	lease *lease.Lease
}

func (d delegate) Delegate(ctx context.Context, inode paddock.Inode, mode delegation.Mode, upgrade bool) error {
	d.metrics.count(api.Delegate.Name)
	request := &api.DelegateRequest{Inode: inode, Mode: mode, Upgrade: upgrade}
	return d.lease.Change(ctx, inode.Partition(), &request.ID, func(ctx context.Context, leader *wire.Client) error {
		_, err := d.seen(api.Delegate.Call(ctx, leader, request))
		return err
	})
}

func (d delegate) Claim(ctx context.Context, inode paddock.Inode, mode delegation.Mode) (ready bool, err error) {
	reply, err := longPoll(ctx, d, inode.Partition(), api.Claim, &api.ClaimRequest{Inode: inode, Epoch: d.lease.Epoch(), Mode: mode})
	return err == nil && reply.Ready, err
}

func (d delegate) Recalls(ctx context.Context, p paddock.Partition) (*api.RecallsReply, error) {
	return longPoll(ctx, d, p, api.Recalls, &api.RecallsRequest{Partition: p, Epoch: d.lease.Epoch()})
}

func longPoll[Request, Reply any](ctx context.Context, d delegate, p paddock.Partition, m wire.Method[Request, Reply], request *Request) (reply *Reply, err error) {
	err = d.router.DoHeld(ctx, p, longPollHold, func(ctx context.Context, leader *wire.Client) (err error) {
		reply, err = m.Call(ctx, leader, request)
		return err
	})
	return reply, d.lease.Notice(err)
}

// Drain tries again after a failure, which leaves either no draft or one whose open call has yet to end.
func (d delegate) Drain(ctx context.Context, inode paddock.Inode) {
	for f := d.files.find(inode); f != nil && ctx.Err() == nil; {
		if f.flush(ctx) == nil {
			return
		}
	}
}

func (d delegate) Recall(inode paddock.Inode, lost bool) {
	if recall := d.recallDelegation.Load(); recall != nil {
		go (*recall)(inode, lost) // it may wait for the kernel, which a client that stops must not
	}
}

func (d delegate) Spawn(work func()) { d.spawn(work) }
