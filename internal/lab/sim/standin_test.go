package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/meta/arena"
)

// startLate restarts the servers together on empty disks, and returns what restarts them together on their own.
func startLate(servers ...*BlockServer) (mountDisks func()) {
	together := func(meanwhile func(int, *BlockServer)) {
		for i, b := range servers {
			defer b.Kill()()
			meanwhile(i, b)
		}
	}
	restores := make([]func(), len(servers))
	together(func(i int, b *BlockServer) { restores[i] = b.BackUp(); b.Wipe() })
	return func() { together(func(i int, _ *BlockServer) { restores[i]() }) }
}

func TestWritesWaitWhileEveryDiskIsLate(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		c.publish(a, "before") // one server has none of it, and so lacks nothing
		mountDisks := startLate(c.Blocks...)
		time.Sleep(5 * time.Second)
		c.Leader(paddock.Control).Kill()()
		written := inBackground(func() error { c.publish(a, "meanwhile"); return nil })
		time.Sleep(10 * time.Second)
		mountDisks()
		<-written
		c.expect(b, "before", "meanwhile")
		c.AwaitHealth()
	})
}

func TestDisksThatWereRefilledTogetherShareNoNewArena(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		mountDisks := startLate(c.Blocks[1:]...)
		c.AwaitHealth()
		c.Await("none stands in", time.Minute, func() bool {
			return !slices.ContainsFunc(c.blockStatus().Servers, func(s arena.ServerStatus) bool { return s.StandIn })
		})
		var names []string
		for i := range 10 {
			names = append(names, fmt.Sprint("frame", i))
			c.publish(a, names[i])
			a.Kill()() // so that the next has a tenure of its own
			c.AwaitMounts()
		}
		names = append(names, c.publishEverywhere(a, "more")...)
		mountDisks()
		c.expect(b, names...)
	})
}

func TestAnEmptyDiskIsRefilledWhileAThirdCopyIsDown(t *testing.T) {
	shape := Usual()
	shape.Copies = 3
	scenario(t, shape, func(c *Cluster, a, b *Mount) {
		c.publish(a, "frame")
		defer c.Blocks[0].Kill()()
		restartEmpty(c.Blocks[1])
		time.Sleep(10 * time.Second)
		defer c.Blocks[2].Kill()()
		c.expect(b, "frame")
	})
}
