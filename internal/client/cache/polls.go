package cache

import (
	"context"
	"errors"
	"time"

	"github.com/paddockfs/paddock/internal/meta/grant"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// An idle mount makes one call a second to each server, however many partitions that leads. Every poll is held until the cache's
// next beat, so all return together. Those that follow, and have nothing to confirm, share a call. If that fails, each goes alone.

const (
	// gatherFor is how long the first poll of a shared call waits for the others. No recall reaches its watch meanwhile.
	gatherFor = 2 * time.Millisecond
	// sharedPatience is how long after its hold a shared call is given up.
	sharedPatience = grant.PollHold / 2
	// A watch shares a call only if its window would outlast a failure of that, and a poll of its own.
	leastWindowToShare = 3 * grant.PollHold
)

var errAlone = errors.New("the polls must go one by one")

// A sharedCall is for the polls to one server. The cache's lock guards it until it leaves.
type sharedCall struct {
	request grant.PollsRequest
	// These may be read once over is closed.
	over    chan struct{}
	sent    time.Time
	replies []*grant.PollReply
}

// untilBeat is not so short that a reply which comes just before a beat costs one more call.
func (c *Cache) untilBeat() time.Duration {
	left := grant.PollHold - time.Since(c.began)%grant.PollHold
	if left < grant.PollHold/20 {
		return grant.PollHold
	}
	return left
}

// send returns a poll's reply, and a time before its request left. Urgent says that a change may be waiting for it.
func (w *watch) send(ctx context.Context, request *grant.PollRequest, urgent bool) (reply *grant.PollReply, sent time.Time, err error) {
	request.Hold = w.cache.untilBeat()
	if call, place := w.share(request, urgent); call != nil {
		select {
		case <-call.over:
		case <-ctx.Done():
			return nil, sent, ctx.Err()
		}
		if place < len(call.replies) && call.replies[place] != nil {
			return call.replies[place], call.sent, nil
		}
		request.Hold = time.Nanosecond // its window has run down meanwhile
	}
	err = w.cache.router.DoHeld(ctx, w.partition, grant.PollHold, func(ctx context.Context, leader *wire.Client) (err error) {
		sent = time.Now()
		reply, err = grant.Poll.Call(ctx, leader, request)
		return err
	})
	return reply, sent, err
}

// share returns the call that is to take the poll along, or nil.
func (w *watch) share(request *grant.PollRequest, urgent bool) (_ *sharedCall, place int) {
	c := w.cache
	server := c.router.Leader(w.partition)
	c.mu.Lock()
	defer c.mu.Unlock()
	call := c.gathering[server]
	if urgent || server == "" || len(c.watches) < 2 || time.Until(w.closes) < leastWindowToShare || call != nil && len(call.request.Polls) == grant.MaxPolls {
		return nil, 0
	}
	if call == nil {
		call = &sharedCall{over: make(chan struct{})}
		c.gathering[server] = call
		c.running.Go(func() { c.sendShared(server, call) })
	}
	call.request.Polls = append(call.request.Polls, *request)
	return call, len(call.request.Polls) - 1
}

func (c *Cache) sendShared(server string, call *sharedCall) {
	defer close(call.over)
	time.Sleep(gatherFor)
	c.mu.Lock()
	delete(c.gathering, server)
	c.mu.Unlock()
	first := call.request.Polls[0]
	ctx, cancel := context.WithTimeout(c.ctx, first.Hold+sharedPatience)
	defer cancel()
	_ = c.router.DoHeld(ctx, first.Partition, grant.PollHold, func(ctx context.Context, leader *wire.Client) error {
		call.sent = time.Now()
		reply, err := grant.Polls.Call(ctx, leader, &call.request)
		if err != nil {
			return errAlone // which ends the router's tries
		}
		call.replies = reply.Replies
		return nil
	})
}
