package sim

import (
	"testing"
	"time"
)

// Mounts have come and gone, as on any farm, so arenas on every server wait to be handed on.
func TestWriterDoesNotGoBackToServersThatItCannotReach(t *testing.T) {
	shape := Usual()
	shape.Block, shape.Mounts, shape.Patience = 10, 16, time.Minute
	scenario(t, shape, func(c *Cluster, a, _ *Mount) {
		for _, gone := range c.Mounts[1:] {
			c.publish(gone, gone.Name)
		}
		for _, gone := range c.Mounts[1:] {
			c.Must(gone.Unmount())
		}
		time.Sleep(3 * time.Second)
		defer c.Net.Partition([]string{a.Name}, Names(c.Blocks[3:]))()
		c.publish(a, "frame")
	})
}
