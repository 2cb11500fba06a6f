package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/paddockfs/paddock/internal/api"
)

// sluggish is too little for a write to be taken for failed.
const sluggish = 100 * time.Millisecond

// publishSteadily writes ten files a second, and returns the share of them that a sluggish disk held up.
func (c *Cluster) publishSteadily(m *Mount, length time.Duration) (heldUp float64) {
	files := int(length / (time.Second / 10))
	for range files {
		began := time.Now()
		if c.publish(m, fmt.Sprint(began.UnixNano())); time.Since(began) >= sluggish {
			heldUp++
		}
		time.Sleep(time.Second/10 - time.Since(began))
	}
	return heldUp / float64(files)
}

func TestWriterLeavesASlowDiskUntilItIsQuickAgain(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		c.publish(a, "first")
		hurry := c.copiesOf(a, "first")[0].Slow(sluggish)
		if share := c.publishSteadily(a, 2*time.Minute); share > 0.1 {
			t.Errorf("%.0f%% of the files waited for the slow disk", 100*share)
		}
		hurry()
		time.Sleep(3 * time.Minute)
		takings := c.overhear(api.TakeArena.Name)
		c.publish(a, "last")
		if avoided := takings()[0].Request.(*api.TakeArenaRequest).Avoid; len(avoided) > 0 {
			t.Errorf("the writer still avoids %v", avoided)
		}
	})
}

func TestWriterKeepsItsArenaIfEveryDiskIsSlow(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		c.publish(a, "first")
		takings := c.overhear(api.TakeArena.Name)
		for _, b := range c.Blocks {
			b.Slow(sluggish)
		}
		if c.publishSteadily(a, 10*time.Second); len(takings()) > 0 {
			t.Errorf("%d arenas were taken", len(takings()))
		}
	})
}

func TestAHiccupHoldsUpNoFileAndCostsOneArena(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		c.publish(a, "first")
		takings := c.overhear(api.TakeArena.Name)
		time.AfterFunc(800*time.Millisecond, c.copiesOf(a, "first")[1].Slow(sluggish))
		if share := c.publishSteadily(a, 10*time.Second); share > 0 || len(takings()) > 1 {
			t.Errorf("%.0f%% of the files waited, and %d arenas were taken", 100*share, len(takings()))
		}
		c.CheckOffline()
	})
}

func TestWriterPutsUpWithASlowDiskIfThereIsNoOther(t *testing.T) {
	shape := Usual()
	shape.Block = shape.Copies
	scenario(t, shape, func(c *Cluster, a, _ *Mount) {
		c.publish(a, "first")
		takings := c.overhear(api.TakeArena.Name)
		c.Blocks[0].Slow(sluggish)
		if c.publishSteadily(a, 20*time.Second); len(takings()) > 1 {
			t.Errorf("%d arenas were taken", len(takings()))
		}
	})
}
