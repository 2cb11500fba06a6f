package client

import (
	"context"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/data"
	"github.com/paddockfs/paddock/internal/lease"
	"github.com/paddockfs/paddock/internal/schema"
)

// rejoinPause follows a refusal to join, such as that of a revoked credential.
const rejoinPause = time.Second

// A session is what the client holds under one epoch. Whatever starts under a
// session ends with it: no call and no byte is ever carried over to the next.
type session struct {
	lease  *lease.Lease
	writer *data.Writer
}

// ended returns ErrFenced once the epoch is known to be over.
func (s *session) ended() error { return context.Cause(s.lease.Context()) }

func (c *Client) join(ctx context.Context) (*session, error) {
	l, err := lease.Take(ctx, c.router, lease.Request{
		Name: c.config.Name, Purpose: schema.ForMount, Open: c.files.report, Log: c.config.Log})
	if err != nil {
		return nil, err
	}
	c.squashRoot.Store(l.SquashesRoot())
	return &session{lease: l, writer: data.NewWriter(l, c.router, c.pool, c.config.Log)}, nil
}

// stayJoined takes a new epoch whenever the last is fenced, until the client stops.
func (c *Client) stayJoined(s *session) {
	for s != nil {
		select {
		case <-s.lease.Context().Done():
			c.metrics.fences.Inc()
		case <-c.ctx.Done():
		}
		s.lease.Abandon()
		s.writer.Close()
		for _, f := range c.files.all() {
			f.dropDraft(s.ended())
		}
		c.lockers.noteFence()
		s = c.rejoin()
	}
}

// rejoin returns the next session, or nil if the client stops first.
func (c *Client) rejoin() *session {
	for c.ctx.Err() == nil {
		s, err := c.join(c.ctx)
		if err == nil {
			c.config.Log.Info("joined again", "epoch", s.lease.Epoch())
			c.mu.Lock()
			defer c.mu.Unlock()
			c.session = s
			close(c.rejoined)
			c.rejoined = make(chan struct{})
			return s
		}
		if pause(c.ctx, rejoinPause) {
			c.config.Log.Warn("could not join again", "error", err)
		}
	}
	return nil
}

// latest returns the newest session, which may have ended, and a channel that closes when there is a newer.
func (c *Client) latest() (*session, <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.session, c.rejoined
}

// live returns a session that is not known to have ended, waiting for one if need be.
func (c *Client) live(ctx context.Context) (*session, error) {
	for {
		s, rejoined := c.latest()
		if s.ended() == nil {
			return s, nil
		}
		select {
		case <-rejoined:
		case <-time.After(c.config.Patience):
			return nil, s.ended()
		case <-c.ctx.Done():
			return nil, errClosed
		case <-ctx.Done():
			return nil, gaveUp(ctx)
		}
	}
}

// Epoch returns the newest epoch that the client has taken.
func (c *Client) Epoch() paddock.Epoch {
	s, _ := c.latest()
	return s.lease.Epoch()
}
