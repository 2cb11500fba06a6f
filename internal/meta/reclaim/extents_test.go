package reclaim_test

import (
	"log/slog"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/paddockfs/paddock/internal/lab/sim"
)

func TestTheOrphansOfManyDeadWritersShareTheirScans(t *testing.T) {
	shape := sim.Usual()
	shape.LogLevel, shape.Mounts = slog.LevelError, 24
	sim.Run(t, shape, func(c *sim.Cluster) {
		c.AwaitHealth()
		for _, m := range c.Mounts {
			f, err := m.Open(m.Name, os.O_WRONLY|os.O_CREATE)
			c.Must(err)
			c.Must(f.Write(contents(1, 1<<20+1), 0))
		}
		time.Sleep(50 * time.Millisecond)
		expectStored(c, shape.Mounts<<20)
		var pages atomic.Int64
		defer c.Watch(func(a sim.Answer) {
			if a.Method == "reclaim.ListUsed" {
				pages.Add(1)
			}
		})()
		for _, m := range c.Mounts {
			defer m.Kill()()
		}
		c.Await("the orphans are freed", time.Minute, func() bool { return c.LiveBytes() == 0 })
		if scans := int(pages.Load()) / shape.Partitions; scans == 0 || scans > shape.Mounts/2 {
			t.Errorf("%d dead writers cost %d scans", shape.Mounts, scans)
		}
	})
}
