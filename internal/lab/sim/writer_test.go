package sim

import (
	"testing"
	"time"

	"github.com/paddockfs/paddock"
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

func TestALeaderThatAloneCannotReachTheBlockServersGivesWay(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		defer c.Net.Partition([]string{c.Leader(paddock.Control).Name}, Names(c.Blocks))()
		time.Sleep(3 * time.Second)
		c.within(20*time.Second, "a write", func() { c.publish(a, "frame") })
	})
}

func TestBlockServersThatNobodyCanReachMoveNoLead(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, _, _ *Mount) {
		leader := c.Leader(paddock.Control)
		defer c.Net.Partition(Names(c.Metas), Names(c.Blocks))()
		if time.Sleep(20 * time.Second); c.Leader(paddock.Control) != leader {
			c.Error("the lead moved")
		}
	})
}
