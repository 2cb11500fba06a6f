package client

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/boottime"
	"github.com/paddockfs/paddock/internal/client/cache"
	"github.com/paddockfs/paddock/internal/client/delegation"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/lease"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

// longPollHold is about the longest that a healthy leader sits on a Claim or a Recalls.
const longPollHold = time.Second

// lastGrantPause ends a held mount's wait for the grant of a file's record, at which it looks at growing intervals.
const lastGrantPause = time.Second

// OnDelegationRecall names a function that is told, once and in a goroutine of its own, that an acquired delegation is wanted back.
// It must see to it that the kernel drops the file's pages, and that Return is then called. If lost is
// set, the delegation has gone with its epoch, and needs no Return. The function may run just before Acquire returns.
func (c *Client) OnDelegationRecall(recall func(inode paddock.Inode, lost bool)) {
	c.recallDelegation.Store(&recall)
}

// Acquire waits for a delegation of a regular file. It makes no call if the mount has it, even if it has been recalled.
// From then on until Return, no other mount changes the file's bytes, and the attributes of its handles have the true size.
func (c *Client) Acquire(ctx context.Context, inode paddock.Inode, mode delegation.Mode) error {
	if c.Delegation(inode) >= mode {
		return nil
	}
	if err := c.acquire(ctx, inode, mode); err != nil {
		return err
	}
	// A commit that was sent before may put appends further on than the draft shows them.
	if ended := c.commitUnderWay(inode); ended != nil {
		c.latest().delegations.AwaitWhileLent(ctx, inode, ended)
	}
	return nil
}

func (c *Client) commitUnderWay(inode paddock.Inode) (ended <-chan struct{}) {
	f := c.files.find(inode)
	if f == nil {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.draft == nil || f.draft.sent == nil {
		return nil
	}
	return f.draft.sent.ended
}

func (c *Client) acquire(ctx context.Context, inode paddock.Inode, mode delegation.Mode) error {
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

// Delegation returns what has been acquired and not returned, or None if that may have lapsed or been fenced. A recall then follows.
func (c *Client) Delegation(inode paddock.Inode) delegation.Mode {
	return c.latest().delegations.Lent(inode)
}

// DelegationLasts returns how long the file's delegation is sure to stand, even if the mount does nothing more. It may be 0 or less.
func (c *Client) DelegationLasts(inode paddock.Inode) time.Duration {
	return c.latest().delegations.Lasts(inode)
}

// UnleasedUntil returns when a held mount loses a delegation that the servers know nothing of, unless it hears from them. It is zero for any other.
func (c *Client) UnleasedUntil(inode paddock.Inode) time.Time {
	return c.latest().delegations.UnleasedUntil(inode)
}

// willAcquire reports whether a file that is opened with these flags should bring its delegation along.
// One that is only written has no pages, so it needs none, and nobody waits for its mount if that dies.
func (c *Client) willAcquire(flags int) bool {
	return flags&syscall.O_ACCMODE == syscall.O_RDWR && c.recallDelegation.Load() != nil
}

// noteVersion must be called when a file is seen to have changed.
func (c *Client) noteVersion(attr *api.Attr) {
	if under := c.latest(); attr.Writer != under.lease.Epoch() {
		under.delegations.Contradict(attr.Inode, attr.Version)
	}
}

// changeBytes makes a change to a file's bytes or size. If other mounts' delegations are in the way, it has them recalled.
func (c *Client) changeBytes(ctx context.Context, under *life, inode paddock.Inode, change func() (*api.Attr, error)) (attr *api.Attr, err error) {
	err = outlastExit(ctx, func() error {
		attr, err = change()
		return err
	})
	for errors.Is(err, api.ErrDelegated) {
		if err := under.delegations.Borrow(ctx, inode, func() { attr, err = change() }); err != nil {
			return nil, err
		}
	}
	return attr, err
}

// sendCreate makes a regular file, and takes in its delegation if the request asks for that.
func (c *Client) sendCreate(ctx context.Context, under *life, who Caller, request *api.MakeRequest) (*api.MakeReply, error) {
	p := request.Dir.Partition()
	if !request.Acquire {
		return changeUnder(ctx, c, under, who, p, api.Make, request)
	}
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

// sendSetAttr heeds the request's Acquire if nothing else is being done about the file's delegation.
func (c *Client) sendSetAttr(ctx context.Context, under *life, who Caller, request api.SetAttrRequest) (api.Attr, error) {
	return c.seen(c.changeBytes(ctx, under, request.Inode, func() (attr *api.Attr, err error) {
		request := request
		var end func(delegation.Outcome)
		if request.Acquire = request.Acquire && !c.hasMap(request.Inode); request.Acquire { // only Delegate can tell of a map
			end = under.delegations.BeginAcquiring(request.Inode)
			request.Acquire = end != nil
		}
		attr, err = changeUnder(ctx, c, under, who, request.Inode.Partition(), api.SetAttr, &request)
		if end != nil {
			_, _ = c.seen(attr, err) // first, since an Acquire may be waiting
			end(under.outcome(attr, err))
		}
		return attr, err
	}))
}

// sendPublish takes the release of a delegation along, if that has been returned and the request has all that is left of the draft.
func (d *draft) sendPublish(ctx context.Context, author Caller, request api.PublishRequest) (*api.Attr, error) {
	c := d.file.client
	return c.changeBytes(ctx, d.life, request.Inode, func() (*api.Attr, error) {
		request := request
		end := d.life.delegations.BeginReleasing(request.Inode)
		request.Release = end != nil && d.endsWith(request.Writes) && len(d.announced()) == 0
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

func (d delegate) Delegate(ctx context.Context, inode paddock.Inode, mode delegation.Mode, upgrade bool) (api.Attr, error) {
	request := &api.DelegateRequest{Inode: inode, Mode: mode, Upgrade: upgrade}
	request.LostStores = d.latest().delegations.HasLostStores(inode)
	request.HasMap = d.hasMap(inode)
	return d.seen(changeWithin(ctx, d.Client, d.lease, Caller{}, inode.Partition(), api.Delegate, request))
}

func (d delegate) Claim(ctx context.Context, inode paddock.Inode, mode delegation.Mode) (ready bool, err error) {
	reply, err := longPoll(ctx, d, inode.Partition(), api.Claim, func(bool) *api.ClaimRequest {
		return &api.ClaimRequest{Inode: inode, Epoch: d.lease.Epoch(), Mode: mode}
	})
	return err == nil && reply.Ready, err
}

func (d delegate) Recalls(ctx context.Context, p paddock.Partition) (*api.RecallsReply, error) {
	return longPoll(ctx, d, p, api.Recalls, func(again bool) *api.RecallsRequest {
		return &api.RecallsRequest{Partition: p, Epoch: d.lease.Epoch(), Again: again}
	})
}

func longPoll[Request, Reply any](ctx context.Context, d delegate, p paddock.Partition, m wire.Method[Request, Reply], request func(again bool) *Request) (reply *Reply, err error) {
	again := false
	err = d.router.DoHeld(ctx, p, longPollHold, func(ctx context.Context, leader *wire.Client) (err error) {
		reply, err = m.Call(ctx, leader, request(again))
		again = true
		return err
	})
	return reply, d.lease.Notice(err)
}

func (d delegate) GetAttr(ctx context.Context, inode paddock.Inode) (attr api.Attr, granted time.Time, err error) {
	key := schema.InodeKey(inode)
	for pause := time.Millisecond; d.cache != nil && pause < lastGrantPause; pause *= 2 {
		var window time.Duration
		if asked := boottime.Now(); d.cache.Read(func(tx *cache.Tx) { tx.Get(key); window = tx.Window() }) {
			granted = asked.Add(window)
			break
		}
		d.cache.Want(key, true)
		wait.For(ctx, pause)
	}
	attr, err = d.Client.GetAttr(ctx, inode)
	return attr, granted, err
}

func (d delegate) Recall(inode paddock.Inode, lost bool) {
	if recall := d.recallDelegation.Load(); recall != nil {
		go (*recall)(inode, lost) // it may wait for the kernel, which a client that stops must not
	}
}

func (d delegate) Spawn(work func()) { d.spawn(work) }
