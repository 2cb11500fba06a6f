package grant

import (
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
type changedKeys struct {
	young, old kv.Filter
	since      time.Time
}

func (c *changedKeys) age(now time.Time) {
	switch age := now.Sub(c.since); {
	case age > 2*settleTime:
		*c = changedKeys{since: now}
	case age > settleTime:
		clear(c.old)
		c.young, c.old, c.since = c.old, c.young, now
	}
}

func (c *changedKeys) add(k kv.Key) {
	if c.young == nil {
		c.young = kv.NewFilter(changesPerSettleTime)
	}
	c.young.Add(k)
}

func (c *changedKeys) has(k kv.Key) bool { return c.young.MayHave(k) || c.old.MayHave(k) }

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
