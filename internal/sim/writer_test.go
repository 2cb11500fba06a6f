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

// The server that is out of reach has by far the most room, so the leader picks it of any two that are avoided.
func TestWriterGoesBackToAServerThatFailedLongAgoIfThereIsNoOther(t *testing.T) {
	shape := Usual()
	shape.Patience = time.Minute
	scenario(t, shape, func(c *Cluster, a, _ *Mount) {
		for _, small := range c.Blocks[1:] {
			small.Disk().SetCapacity(64 << 20)
		}
		defer c.Net.Partition([]string{a.Name}, Names(c.Blocks[:1]))()
		time.Sleep(3 * time.Second)
		c.publish(a, "first")
		time.AfterFunc(2*time.Second, c.Blocks[1].Pause())
		c.publish(a, "second")
	})
}
