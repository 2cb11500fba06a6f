package reclaim_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/paddockfs/paddock/internal/sim"
)

// runOnPair has every arena on the same two servers.
func runOnPair(t *testing.T, test func(c *sim.Cluster, a, b *sim.Mount)) {
	shape := sim.Usual()
	shape.LogLevel, shape.Block = slog.LevelError, copies
	sim.Run(t, shape, func(c *sim.Cluster) { test(c, c.Mounts[0], c.Mounts[1]) })
}

func TestAnOldDiskGivesUpDeletedArenasToMakeRoomForLiveOnes(t *testing.T) {
	const length = 6 << 20
	runOnPair(t, func(c *sim.Cluster, a, b *sim.Mount) {
		server := c.Blocks[0]
		c.Must(a.WriteFile("monday", make([]byte, length)))
		c.Must(a.Unmount())
		restore := server.BackUp()
		c.Must(b.Unlink("monday"))
		time.Sleep(promptly) // for the arena to be dropped
		c.Must(b.WriteFile("tuesday", contents(2, length)))

		restart := server.Kill()
		restore()
		server.Disk().SetCapacity(length + 10<<20) // the journal keeps 7 MiB
		restart()
		c.AwaitHealth()
		awaitLive(c, promptly, length)
		expectFile(c, b, "tuesday", contents(2, length))
	})
}
