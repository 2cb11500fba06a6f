package store

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
)

func (s *server) slowDisk(each time.Duration) {
	s.ledgerSync.Store(int64(each))
	s.onSync.Store(new(func() error { time.Sleep(each); return nil }))
}

func TestSlowDisksElectALeaderAndKeepIt(t *testing.T) {
	t.Parallel()
	const each = 300 * time.Millisecond
	for _, slow := range []string{"block", "meta1", "meta2", "metas", "all"} {
		t.Run(slow, func(t *testing.T) {
			simulate(t, 3, 3, func(t *testing.T, c *cluster) {
				c.boot()
				if slow == "block" || slow == "all" {
					c.witnessSync.Store(int64(each))
				}
				for _, s := range c.servers {
					if slow == s.name || slow == "metas" || slow == "all" {
						s.slowDisk(each)
					}
				}
				c.loseALeaderUnderLoad(30 * time.Second)
			})
		})
	}
}

// loseALeaderUnderLoad kills the third server after a busy minute. The others must take over within the limit, and stay in office.
func (c *cluster) loseALeaderUnderLoad(limit time.Duration) {
	ctx, stop := context.WithCancel(c.t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	for p := range paddock.Partition(c.config.Partitions) {
		store := c.leader(p).store()
		load.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(300 * time.Millisecond) {
				store.Update(ctx, p, put(key(p, "load"), time.Now().String()))
			}
		})
	}
	time.Sleep(time.Minute)
	c.crash(c.servers[2])
	died := time.Now()
	for p := range paddock.Partition(c.config.Partitions) {
		c.leader(p)
	}
	if took := time.Since(died); took > limit {
		c.t.Errorf("the election took %v", took)
	}
	terms := func() float64 { return c.servers[0].count("terms") + c.servers[1].count("terms") }
	before := terms()
	for range 3 {
		for p := range paddock.Partition(c.config.Partitions) {
			c.must(c.leader(p).store().Update(within(c.t, limit), p, put(key(p, "k"), time.Now().String())))
		}
	}
	if after := terms(); after != before {
		c.t.Errorf("%v more terms began", after-before)
	}
}

func TestTheWaitForANoteCostsASlowDiskNoLead(t *testing.T) {
	t.Parallel()
	const each = 900 * time.Millisecond // under the second that is a stall, but not with the note's 250 ms
	simulate(t, 3, 3, func(t *testing.T, c *cluster) {
		c.keepsNotes = true
		c.boot()
		time.Sleep(time.Minute) // for the leads to settle
		terms := func() (sum float64) {
			for _, s := range c.servers {
				sum += s.count("terms")
			}
			return sum
		}
		before := terms()
		c.slowSyncs(each)
		c.noteTime.Store(int64(each))
		var load sync.WaitGroup
		for p := range paddock.Partition(c.config.Partitions) {
			load.Go(func() {
				for range 20 {
					if err := c.leader(p).store().Update(within(t, time.Minute), p, put(key(p, "k"), time.Now().String())); err != nil {
						t.Error(err)
						return
					}
				}
			})
		}
		load.Wait()
		if after := terms(); after != before {
			t.Errorf("%v more terms began", after-before)
		}
	})
}
