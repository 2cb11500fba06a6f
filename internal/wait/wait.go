// Package wait has the two ways in which a background loop waits: for a time, and for news. A Batcher lets calls share work, and a Ledger says what a call has waited for.
package wait

import (
	"context"
	"time"
)

// For returns after d, or sooner if ctx ends, and reports whether ctx is still alive.
func For(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		defer Begin(ctx, "pause").End()
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// Until is For with the time at which to return.
func Until(ctx context.Context, t time.Time) bool { return For(ctx, time.Until(t)) }

var started = time.Now()

// Tick is For until the next multiple of period since the process began. Loops whose periods divide each other
// then share their wake-ups, each of which costs an idle process far more than such a loop's work does.
func Tick(ctx context.Context, period time.Duration) bool {
	return For(ctx, period-time.Since(started)%period)
}

// A Bell wakes the one goroutine that receives from it. Rings that it has not yet heard count as one.
type Bell chan struct{}

// NewBell returns a bell that has not been rung.
func NewBell() Bell { return make(Bell, 1) }

// Ring never blocks.
func (b Bell) Ring() {
	select {
	case b <- struct{}{}:
	default:
	}
}

// Await waits for a ring, and reports false if ctx ends first.
func (b Bell) Await(ctx context.Context) bool {
	select {
	case <-b:
		return true
	case <-ctx.Done():
		return false
	}
}
