package reclaim_test

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/paddockfs/paddock/internal/lab/sim"
)

func TestDeletesDuringABackupStartNoCompaction(t *testing.T) { deleteDuringABackup(t, true) }

func TestWhatABackupDoesNotPinIsCompacted(t *testing.T) { deleteDuringABackup(t, false) }

func deleteDuringABackup(t *testing.T, isPinned bool) {
	shape := sim.Usual()
	shape.LogLevel, shape.Block, shape.DeviceBytes = slog.LevelError, copies, 48<<20
	sim.Run(t, shape, func(c *sim.Cluster) {
		const files = 100
		a, b := c.Mounts[0], c.Mounts[1]
		free := func() uint64 {
			space, err := b.Client().Space(c.Context())
			c.Must(err)
			return space.CapacityBytes - space.UsedBytes
		}
		beginIf := func(isTime bool) {
			if isTime {
				_, err := c.BeginBackup()
				c.Must(err)
			}
		}
		beginIf(!isPinned)
		for i := range files {
			c.Must(a.WriteFile(fmt.Sprint(i), contents(1, 200_000)))
		}
		c.Must(a.Unmount())
		time.Sleep(promptly)
		beginIf(isPinned)
		before := free()
		for i := 0; i < files; i += 2 {
			c.Must(b.Unlink(fmt.Sprint(i)))
		}
		time.Sleep(time.Minute)
		if after := free(); after < before-before/8 || !isPinned && after < before+before/8 {
			t.Errorf("%d bytes were free, and now %d are", before, after)
		}
	})
}
