package grant

import (
	"sync/atomic"
	"time"

	"github.com/paddockfs/paddock/internal/kv"
)

const (
	// A key that changed within this long, or twice this long at most, is not granted. It will
	// probably change again, and its writer must not have to wait for a reader that has died.
	settleTime = 1500 * time.Millisecond
	// changesPerSettleTime is about what the busiest leader makes.
	changesPerSettleTime = 1 << 16
)

// changedKeys has those of between one and two settleTimes. It may also claim a few others, which only puts off their grants.
type changedKeys struct{ latest atomic.Pointer[generations] }

// generations has, in young, the keys that have changed within a settleTime of since.
type generations struct {
	young, old kv.Filter
	since      time.Time
}

// asOf leaves out what is too old.
func (c *changedKeys) asOf(now time.Time) generations {
	switch g := c.latest.Load(); {
	case g == nil || now.Sub(g.since) > 2*settleTime:
		return generations{}
	case now.Sub(g.since) > settleTime:
		return generations{old: g.young}
	default:
		return *g
	}
}

func (c *changedKeys) add(now time.Time, keys []kv.Key) {
	g := c.latest.Load()
	for ; g == nil || now.Sub(g.since) > settleTime; g = c.latest.Load() {
		c.latest.CompareAndSwap(g, &generations{kv.NewFilter(changesPerSettleTime), c.asOf(now).old, now})
	}
	for _, k := range keys {
		g.young.Add(k)
	}
}

func (g generations) has(k kv.Key) bool { return g.young.MayHave(k) || g.old.MayHave(k) }

// recentKeys counts keys for between one and two periods.
type recentKeys struct {
	young, old map[kv.Key]int32
	since      time.Time
}

func (r *recentKeys) age(now time.Time, period time.Duration) {
	if age := now.Sub(r.since); age > period {
		r.young, r.old, r.since = make(map[kv.Key]int32, len(r.young)), r.young, now
		if age > 2*period {
			r.old = nil
		}
	}
}

func (r *recentKeys) count(k kv.Key) int32 { return r.young[k] + r.old[k] }

func (r *recentKeys) has(k kv.Key) bool { return r.count(k) > 0 }
