package client

import (
	"context"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/data"
	"github.com/paddockfs/paddock/internal/lease"
	"github.com/paddockfs/paddock/internal/schema"
	"github.com/paddockfs/paddock/internal/wait"
)

// rejoinPause follows a refusal to join, such as that of a revoked credential.
const rejoinPause = time.Second

// A life is what the client holds under one epoch. Whatever starts in a
// life ends with it: no call and no byte is ever carried over to the next.
type life struct {
	lease  *lease.Lease
	writer *data.Writer
}

// ended returns ErrFenced once the epoch is known to be over.
func (l *life) ended() error { return context.Cause(l.lease.Context()) }

func (c *Client) join(ctx context.Context) (*life, error) {
	l, err := lease.Take(ctx, c.router, lease.Request{
		Name: c.config.Name, Purpose: schema.ForMount, Open: c.files.report, Log: c.config.Log})
	if err != nil {
		return nil, err
	}
	c.squashRoot.Store(l.SquashesRoot())
	return &life{lease: l, writer: data.NewWriter(l, c.router, c.pool, c.config.Log)}, nil
}

// stayJoined takes a new epoch whenever the last is fenced, until the client stops.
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
		current = c.rejoin()
	}
}

// rejoin returns the next life, or nil if the client stops first.
func (c *Client) rejoin() *life {
	for c.ctx.Err() == nil {
		current, err := c.join(c.ctx)
		if err == nil {
			c.config.Log.Info("joined again", "epoch", current.lease.Epoch())
			c.mu.Lock()
			defer c.mu.Unlock()
			c.life = current
			close(c.rejoined)
			c.rejoined = make(chan struct{})
			return current
		}
		if wait.For(c.ctx, rejoinPause) {
			c.config.Log.Warn("could not join again", "error", err)
		}
	}
	return nil
}

// latest returns the newest life, which may have ended, and a channel that closes when there is a newer.
func (c *Client) latest() (*life, <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.life, c.rejoined
}

// live returns a life that is not known to have ended, waiting for one if need be.
func (c *Client) live(ctx context.Context) (*life, error) {
	for {
		current, rejoined := c.latest()
		if current.ended() == nil {
			return current, nil
		}
		select {
		case <-rejoined:
		case <-time.After(c.config.Patience):
			return nil, current.ended()
		case <-c.ctx.Done():
			return nil, errClosed
		case <-ctx.Done():
			return nil, gaveUp(ctx)
		}
	}
}

// Epoch returns the newest epoch that the client has taken.
func (c *Client) Epoch() paddock.Epoch {
	current, _ := c.latest()
	return current.lease.Epoch()
}
