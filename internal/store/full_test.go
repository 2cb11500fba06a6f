package store

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestANearlyFullServerTakesASnapshotOnlyIfThatShrinksItsState(t *testing.T) {
	t.Parallel()
	const bytes = 4 << 20
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.boot()
		behind, noise := c.servers[0], make([]byte, 32<<10)
		rand.NewChaCha8([32]byte{}).Read(noise)
		c.put(key(0, "gone"), string(noise))
		time.Sleep(time.Second)
		c.stop(behind)
		c.update(0, func(tx Tx) error { tx.Delete(key(0, "gone")); return nil })
		fill(c, 0, bytes)
		time.Sleep(time.Second)
		behind.usage.Store(&vfs.DiskUsage{TotalBytes: 16 << 20, AvailBytes: 3 << 20})
		c.start(behind)
		time.Sleep(5 * time.Second)
		if behind.count("snapshots") != 0 {
			t.Error("it took a snapshot that is larger than what it had")
		}
		c.update(0, func(tx Tx) error {
			for i := range bytes >> 14 {
				tx.Delete(key(0, fmt.Sprint("filler", i)))
			}
			return nil
		})
		c.eventually("it took the deletes", func() bool { return behind.count("snapshots") == 1 })
	})
}
