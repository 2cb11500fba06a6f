package store

import (
	"sync/atomic"
	"testing"
	"time"
)

// putInTurn makes one write after another, and returns how long they took in virtual time.
func putInTurn(c *cluster, writes int) time.Duration {
	s, began := c.leader(0).store(), time.Now()
	for i := range writes {
		c.must(s.Update(c.t.Context(), 0, put(key(0, i), "v")))
	}
	return time.Since(began)
}

func TestAWriteSeldomCostsBothFollowersASync(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.boot()
		var syncs atomic.Int64
		for _, s := range c.except(c.leader(0)) {
			s.onSync.Store(new(func() error { syncs.Add(1); return nil }))
		}
		const writes = 300
		putInTurn(c, writes)
		if n := syncs.Load(); n > writes*3/2 {
			t.Errorf("%d writes took the followers %d syncs", writes, n)
		}
	})
}

func TestCommitsDoNotWaitForWhicheverFollowerIsSlow(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.boot()
		const writes = 300
		healthy := putInTurn(c, writes)
		for _, slow := range c.except(c.leader(0)) {
			slow.onSync.Store(new(func() error { time.Sleep(50 * time.Millisecond); return nil }))
			if took := putInTurn(c, writes); took > 2*healthy {
				t.Errorf("with %s slow the writes took %v, against %v", slow, took, healthy)
			}
			slow.onSync.Store(nil)
			time.Sleep(time.Second)
		}
	})
}
