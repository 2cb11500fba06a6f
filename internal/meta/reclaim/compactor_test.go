package reclaim_test

import (
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/lab/sim"
	"github.com/paddockfs/paddock/internal/meta/reclaim"
)

// On virtual time only the block servers' own limits take any.
func TestCompactionGrowsWithTheServersAndPassesNoMetadataServer(t *testing.T) {
	rateWith := func(servers int) (bytesPerSecond float64) {
		shape := sim.Usual()
		shape.LogLevel, shape.Block, shape.Mounts = slog.LevelError, servers, servers
		sim.Run(t, shape, func(c *sim.Cluster) {
			c.AwaitHealth()
			for _, b := range c.Blocks {
				b.MergeBytesPerSecond = 1 << 20
				b.Kill()()
				c.AwaitHealth()
			}
			data := contents(1, 300_000)
			for _, m := range c.Mounts {
				for i := range 8 {
					c.Must(m.WriteFile(fmt.Sprint(m.Name, i), data))
				}
			}
			var relayed atomic.Int64
			defer c.Watch(func(a sim.Answer) {
				if (a.Method == block.Fetch.Name || a.Method == block.Write.Name) && slices.Contains(sim.Names(c.Metas), a.Caller) {
					relayed.Add(1)
				}
			})()
			router, _ := c.Admin()
			began := time.Now()
			moved, err := reclaim.Repack(c.Context(), router)
			if bytesPerSecond = float64(moved) / time.Since(began).Seconds(); err != nil || int(moved) != 8*servers*len(data) || relayed.Load() > 0 {
				t.Errorf("%d bytes moved, and metadata servers carried %d loads; error %v", moved, relayed.Load(), err)
			}
			expectFile(c, c.Mounts[0], c.Mounts[1].Name+"7", data)
		})
		return bytesPerSecond
	}
	few, many := rateWith(3), rateWith(24)
	if t.Logf("3 servers moved %.0f bytes a second, and 24 moved %.0f", few, many); many < 2*few {
		t.Fail()
	}
}

func TestADeviceEndsWithinAQuarterOfItsLiveData(t *testing.T) {
	shape := sim.Usual()
	shape.LogLevel, shape.Block, shape.DeviceBytes = slog.LevelError, copies, 1<<30
	sim.Run(t, shape, func(c *sim.Cluster) {
		const files, length = 300, 100_000
		a, b := c.Mounts[0], c.Mounts[1]
		for i := range files {
			c.Must(a.WriteFile(fmt.Sprint(i), contents(byte(i), length)))
		}
		c.Must(a.Unmount())
		for i := 0; i < files; i += 4 {
			c.Must(b.Unlink(fmt.Sprint(i)))
		}
		_, pool := c.Admin()
		c.Await("the room is back", time.Minute, func() bool {
			page, err := block.List.Call(c.Context(), pool.To(c.Blocks[0].Name), &block.ListRequest{})
			c.Must(err)
			var taken uint64
			for _, held := range page.Copies {
				taken += held.AllocatedBytes
			}
			return taken <= files*3/4*length*5/4
		})
		expectFile(c, b, "1", contents(1, length))
	})
}

func TestManyArenasOnOneSlowSourceAreAllCompacted(t *testing.T) {
	shape := sim.Usual()
	shape.LogLevel, shape.Block, shape.Mounts = slog.LevelError, 8, 8
	sim.Run(t, shape, func(c *sim.Cluster) {
		c.AwaitHealth()
		restart := sim.Together(c.Blocks, (*sim.Node).Kill)
		for _, b := range c.Blocks {
			b.MergeBytesPerSecond = 1 << 20
		}
		restart()
		c.AwaitHealth()
		restart = sim.Together(c.Blocks[copies:], (*sim.Node).Kill)
		time.Sleep(2 * time.Second)
		data := contents(1, 5<<20)
		for _, m := range c.Mounts {
			c.Must(m.WriteFile(m.Name, data))
		}
		restart()
		c.AwaitHealth()
		router, _ := c.Admin()
		began := time.Now()
		// Each byte is sent twice, by one of two servers.
		if moved, err := reclaim.Repack(c.Context(), router); err != nil || int(moved) < shape.Mounts*len(data) || time.Since(began) > 3*time.Minute {
			t.Errorf("%d bytes moved in %v; error %v", moved, time.Since(began), err)
		}
	})
}
