package reclaim_test

import (
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/lab/sim"
	"github.com/paddockfs/paddock/internal/meta/reclaim"
)

func TestPartitionsShareTheCallsThatDiscardTheirDeadPieces(t *testing.T) {
	shape := sim.Usual()
	shape.LogLevel, shape.Partitions = slog.LevelError, 16
	sim.Run(t, shape, func(c *sim.Cluster) {
		m, dirs := c.Mounts[0], 3*shape.Partitions
		for i := range dirs {
			c.Must(m.Mkdir(fmt.Sprint(i)))
			c.Must(m.WriteFile(fmt.Sprint(i, "/deleted"), contents(byte(i), 5000)))
		}
		c.Must(m.WriteFile("kept", contents(0, 5000)))
		var batches, discards atomic.Int64
		defer c.Watch(func(answered sim.Answer) {
			switch answered.Method {
			case reclaim.DiscardDead.Name:
				batches.Add(1)
			case block.Discard.Name:
				discards.Add(1)
			}
		})()
		var deleting sync.WaitGroup
		for i := range dirs {
			deleting.Go(func() {
				if err := m.Unlink(fmt.Sprint(i, "/deleted")); err != nil {
					t.Error(err)
				}
			})
		}
		deleting.Wait()
		awaitLive(c, promptly, 5000)
		expectFile(c, c.Mounts[1], "kept", contents(0, 5000))
		if each := discards.Load() / copies; batches.Load() < int64(shape.Partitions) || each > batches.Load()/2 {
			t.Errorf("%d batches took %d calls to each copy", batches.Load(), each)
		}
	})
}
