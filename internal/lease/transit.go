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
	// slowFor is how long a server is allowed more, after it has refused a change as late.
	slowFor = 10 * time.Second
)

// transits date each attempt at a change, so that a server can refuse one that was held up, on its way or there.
//
// The date is by that server's clock, as far as the mount knows it. The server refuses a date that is too far
// off in either direction, and the mount then reads its clock and sends the change again. So clocks need not
// agree. A wrong one costs a round trip, and only one that is set back during the delay can let a late change in.
type transits struct {
	mu       sync.Mutex
	byServer map[*wire.Client]transit // of those that have ever refused a change as late
}

type transit struct {
	clock     reading
	allowance time.Duration // until slowFor after the reading
}

// stamp returns the fields SentAt and Transit of a CallID. A server's clock is taken to show usual, until it is read.
func (ts *transits) stamp(server *wire.Client, usual time.Time) (sentAt, allowance int64) {
	ts.mu.Lock()
	t, known := ts.byServer[server]
	ts.mu.Unlock()
	if !known {
		return usual.UnixNano(), int64(usualTransit)
	}
	age := time.Since(t.clock.heardAt)
	if age > slowFor {
		t.allowance = usualTransit
	}
	return t.clock.nanoseconds + int64(age), int64(t.allowance)
}

// adjust follows a refusal. Either the link or the server is slower than was allowed or the clock was misjudged, and it mends both.
func (ts *transits) adjust(ctx context.Context, server *wire.Client, allowed time.Duration) {
	reply, err := api.Clock.Call(ctx, server, &wire.Empty{})
	if err != nil {
		return // the next refusal asks again
	}
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if ts.byServer == nil {
		ts.byServer = map[*wire.Client]transit{}
	}
	ts.byServer[server] = transit{reading{reply.Time, time.Now()}, min(2*allowed, maxTransit)}
}
