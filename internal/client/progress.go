package client

import (
	"context"
	"sync"
	"time"
)

// A progress ends the context of a read that has stood still for the patience, or has been starting over for that long.
// A read of many extents may take any time while it moves.
type progress struct {
	patience time.Duration
	cancel   context.CancelFunc

	mu           sync.Mutex
	stalled      *time.Timer // nil once the read is over
	firstRestart time.Time
}

type progressKey struct{}

// whileMoving is patiently for work that reports to progressOf.
func (c *Client) whileMoving(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	p := &progress{patience: c.config.Patience, cancel: cancel, stalled: time.AfterFunc(c.config.Patience, cancel)}
	return context.WithValue(ctx, progressKey{}, p), p.end
}

// progressOf returns one that ends nothing if ctx is not from whileMoving.
func progressOf(ctx context.Context) *progress {
	if p, ok := ctx.Value(progressKey{}).(*progress); ok {
		return p
	}
	return new(progress)
}

// fetched notes that a block server has sent some of the bytes.
func (p *progress) fetched() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.stalled != nil {
		p.stalled.Reset(p.patience)
	}
}

// mapped notes that more of the extents are known. To learn them again is no progress.
func (p *progress) mapped() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.stalled != nil && p.firstRestart.IsZero() {
		p.stalled.Reset(p.patience)
	}
}

// restart notes that the read starts over, as when a writer has overtaken it.
func (p *progress) restart() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.firstRestart.IsZero() {
		p.firstRestart = time.Now()
	} else if time.Since(p.firstRestart) > p.patience {
		p.cancel()
	}
}

func (p *progress) end() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.stalled.Stop()
	p.stalled = nil
	p.cancel()
}
