package reclaim_test

import (
	"errors"
	"fmt"
	"log/slog"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/lab/sim"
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

func TestAFullDeviceIsCompacted(t *testing.T) { compactAFullDevice(t, func(*sim.Cluster) {}) }

func TestAFullDeviceIsCompactedThroughAnElection(t *testing.T) {
	compactAFullDevice(t, func(c *sim.Cluster) {
		time.Sleep(15 * time.Second) // the discards are over, and compaction has yet to begin
		c.Leader(paddock.Control).Kill()()
		time.Sleep(30 * time.Second)
	})
}

func compactAFullDevice(t *testing.T, afterDeletes func(*sim.Cluster)) {
	for _, keptOf5 := range []int{1, 4} {
		shape := sim.Usual()
		shape.LogLevel, shape.Block, shape.DeviceBytes = slog.LevelError, copies, 32<<20
		sim.Run(t, shape, func(c *sim.Cluster) {
			a, b, data := c.Mounts[0], c.Mounts[1], contents(1, 200_000)
			// Directories are spread over the partitions, so each chunk has pieces of several.
			name := func(i int) string { return fmt.Sprint(i%4, "/", i) }
			for i := range 4 {
				c.Must(a.Mkdir(fmt.Sprint(i)))
			}
			fill := func(m *sim.Mount, first int) (count int) {
				for ; ; count++ {
					err := m.WriteFile(name(first+count), data)
					if errors.Is(err, syscall.ENOSPC) {
						return count
					}
					c.Must(err)
				}
			}
			made := fill(a, 0)
			c.Must(a.Unmount())
			for i := range made {
				if i%5 >= keptOf5 {
					c.Must(b.Unlink(name(i)))
				}
			}
			afterDeletes(c)
			time.Sleep(time.Minute)
			if deleted, fitted := made*(5-keptOf5)/5, fill(b, 1000); fitted < deleted/2 {
				t.Errorf("%d of %d files were deleted, and only %d fit again", deleted, made, fitted)
			}
			for i := 0; i < made; i += 5 {
				expectFile(c, b, name(i), data)
			}
		})
	}
}
