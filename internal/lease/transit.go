package lease

import (
	"context"
	"sync"
	"time"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/net/wire"
)

const (
	// usualTransit is how long a change may take to reach its server and be decided there, unless one has lately taken longer.
	usualTransit = 400 * time.Millisecond
	maxTransit   = 30 * time.Second
	// slowFor is how long a server is allowed more, after it has been slow with a change, or has refused one as late.
	slowFor = 10 * time.Second
)

// transits date each attempt at a change, so that a server can refuse one that was held up, on its way or there.
//
// The date is by that server's clock, as far as the mount knows it. The server refuses a date that is too far
// off in either direction, and the mount then reads its clock and sends the change again. So clocks need not
// agree. A wrong one costs a round trip, and only one that is set back during the delay can let a late change in.
type transits struct {
	mu       sync.Mutex
	byServer map[*wire.Client]transit // of those that have ever been slow
}

type transit struct {
	clock     reading
	allowance time.Duration // until slowFor after slowAt
	slowAt    time.Time
}

func (t transit) allowed() time.Duration {
	if time.Since(t.slowAt) > slowFor {
		return usualTransit
	}
	return t.allowance
}

// stamp returns the fields SentAt and Transit of a CallID. A server's clock is taken to show usual, until it is read.
func (ts *transits) stamp(server *wire.Client, usual time.Time) (sentAt, allowance int64) {
	ts.mu.Lock()
	t := ts.byServer[server]
	ts.mu.Unlock()
	if t.clock.heardAt.IsZero() {
		return usual.UnixNano(), int64(t.allowed())
	}
	return t.clock.nanoseconds + int64(time.Since(t.clock.heardAt)), int64(t.allowed())
}

// allow lowers no allowance that is recent, since calls that were sent before it was raised are still being answered.
func (ts *transits) allow(server *wire.Client, allowance time.Duration) {
	ts.change(server, func(t *transit) {
		if allowance >= t.allowance || time.Since(t.slowAt) > slowFor/2 {
			t.allowance, t.slowAt = min(allowance, maxTransit), time.Now()
		}
	})
}

// readClock follows a refusal, in case the clock was misjudged. If it fails, the next refusal asks again.
func (ts *transits) readClock(ctx context.Context, server *wire.Client) {
	if reply, err := api.Clock.Call(ctx, server, &wire.Empty{}); err == nil {
		ts.change(server, func(t *transit) { t.clock = reading{reply.Time, time.Now()} })
	}
}

func (ts *transits) change(server *wire.Client, change func(*transit)) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if ts.byServer == nil {
		ts.byServer = map[*wire.Client]transit{}
	}
	t := ts.byServer[server]
	change(&t)
	ts.byServer[server] = t
}
