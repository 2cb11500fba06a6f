package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/wait"
)

// A kernel gives ETXTBSY only to its own writers of a running program. So a mount tells the servers which files it runs, and they refuse the others.

// exitGrace is how long a refused writer tries again. A mount hears of a program's end only after its parent has.
const exitGrace = time.Second

// runs are the handles through which a file is being run.
type runs struct {
	count atomic.Int32

	once sync.Once
	turn chan struct{} // holds a value while the servers are being told, and guards the rest
	// told is the life under which they may have heard that it runs, and sure says that they have.
	told *life
	sure bool
}

// beginRun counts a run even if it fails. A held mount runs its programs unprotected.
func (f *file) beginRun(ctx context.Context) error {
	f.runs.count.Add(1)
	ctx, cancel := f.client.patiently(ctx)
	defer cancel()
	return f.reportRuns(ctx)
}

func (f *file) endRun() {
	if f.runs.count.Add(-1) == 0 {
		f.reportRunsLater()
	}
}

func (f *file) reportRunsLater() {
	c := f.client
	held := c.files.hold(c, f.inode)
	c.spawn(func() {
		defer c.files.release(held)
		_ = held.reportRuns(c.ctx) // which tries until the mount ends
	})
}

// reportRuns brings the servers up to date. It fails only if they give no answer.
func (f *file) reportRuns(ctx context.Context) error {
	r := &f.runs
	r.once.Do(func() { r.turn = make(chan struct{}, 1) })
	select {
	case r.turn <- struct{}{}:
		defer func() { <-r.turn }()
	case <-ctx.Done():
		return gaveUp(ctx)
	}
	under, running := f.client.latest(), r.count.Load() > 0
	if known := r.told == under; under.ended() != nil || running && known && r.sure || !running && !known {
		return nil
	}
	_, err := changeWithin(ctx, f.client, under.lease, Caller{}, f.inode.Partition(), api.SetRunning, &api.SetRunningRequest{Inode: f.inode, Running: running})
	if r.told, r.sure = under, running && err == nil; !running && err == nil {
		r.told = nil
	}
	if paddock.Transient(err) && under.ended() == nil {
		return err
	}
	return nil
}

// reportPrograms is for a new life.
func (c *Client) reportPrograms() {
	for _, f := range c.files.all() {
		if f.runs.count.Load() > 0 {
			f.reportRunsLater()
		}
	}
}

// outlastExit makes a call that a running program would refuse.
func outlastExit(ctx context.Context, call func() error) error {
	err := call()
	for began := time.Now(); errors.Is(err, syscall.ETXTBSY) && time.Since(began) < exitGrace && wait.For(ctx, exitGrace/20); {
		err = call()
	}
	return err
}
