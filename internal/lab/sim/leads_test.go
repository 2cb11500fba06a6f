package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

func (c *Cluster) leaders() (names []string) {
	for p := range paddock.Partition(c.Shape.Partitions) {
		names = append(names, c.Leader(p).Name)
	}
	return names
}

func TestALeaderOnASlowDiskGivesWayUntilItIsQuickAgain(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		c.publishSteadily(a, 6*time.Second)
		usual, slow := c.leaders(), c.Leader(paddock.Control)
		hurry := slow.Slow(sluggish)
		for range 2 {
			if c.publishSteadily(a, 3*time.Second); !slices.Contains(c.leaders(), slow.Name) {
				break
			}
		}
		if slices.Contains(c.leaders(), slow.Name) {
			t.Errorf("%s is slow, and the leaders are %v", slow.Name, c.leaders())
		}
		hurry()
		c.Await("the leads are back", time.Minute, func() bool { return slices.Equal(c.leaders(), usual) })
	})
}

func TestLeadsStayWhereTheyAreIfEveryDiskIsSlow(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		c.publishSteadily(a, 6*time.Second)
		usual := c.leaders()
		for _, m := range c.Metas {
			m.Slow(sluggish)
		}
		for range 10 {
			if c.publishSteadily(a, time.Second/2); !slices.Equal(c.leaders(), usual) {
				t.Fatalf("the leaders were %v, and are %v", usual, c.leaders())
			}
		}
	})
}

func TestABusyPartitionGetsAServerToItselfWhileItIsBusy(t *testing.T) {
	shape := Usual()
	shape.Partitions = 6
	scenario(t, shape, func(c *Cluster, _, _ *Mount) {
		const busy = 1
		time.Sleep(5 * time.Second)
		usual, key, value := c.leaders(), schema.ReceiptKey(busy, 1<<40, 0), make([]byte, 256<<10)
		for range 100 {
			c.Tamper(busy, func(tx kv.Tx) { tx.Put(key, value) })
			time.Sleep(50 * time.Millisecond)
		}
		if now := c.leaders(); now[busy] != usual[busy] || slices.Contains(slices.Delete(now, busy, busy+1), usual[busy]) {
			t.Errorf("the leaders were %v, and are %v", usual, c.leaders())
		}
		c.Await("the leads are back", time.Minute, func() bool { return slices.Equal(c.leaders(), usual) })
	})
}
