package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store"
)

const stoppedPartition = 3

// withPartitionToStop gives the test two block servers, a directory in each partition, and what takes the majority from stoppedPartition alone.
func withPartitionToStop(t *testing.T, test func(c *Cluster, a, b *Mount, dirs []string, stop func() (restart func()))) {
	shape := Usual()
	shape.Meta, shape.Partitions, shape.Block, shape.Mounts = 6, 6, 2, 3
	scenario(t, shape, func(c *Cluster, a, b *Mount) {
		dirs := c.dirsInEachPartition(a, "shot")
		status, err := control(c, store.GetStatus, &wire.Empty{})
		c.Must(err)
		doomed := slices.DeleteFunc(status.Partitions[stoppedPartition].Replicas, func(name string) bool {
			return slices.Contains(status.Partitions[paddock.Control].Replicas, name)
		})
		c.publish(a, dirs[stoppedPartition]+"/early")
		time.Sleep(5 * time.Second)
		test(c, a, b, dirs, func() func() { return all(c.Node(doomed[0]).Kill(), c.Node(doomed[1]).Kill()) })
	})
}

func TestWritesWaitWhileEveryDiskLacksTheLastFileOfAStoppedPartition(t *testing.T) {
	withPartitionToStop(t, func(c *Cluster, a, b *Mount, dirs []string, stop func() func()) {
		last, meanwhile := dirs[stoppedPartition]+"/last", dirs[paddock.Control]+"/meanwhile"
		attachOld := c.copyBlockDisks()
		c.publish(a, last)
		attachRight := c.copyBlockDisks()
		restart := stop()
		attachOld()
		written := inBackground(func() error { c.publish(b, meanwhile); return nil })
		time.Sleep(15 * time.Second)
		restart()
		time.Sleep(10 * time.Second)
		attachRight()
		<-written
		c.expect(c.Mounts[2], last, meanwhile)
		c.AwaitHealth()
	})
}

func TestBlockServersThatRestartInTurnTakeWritesBesideAStoppedPartition(t *testing.T) {
	withPartitionToStop(t, func(c *Cluster, _, b *Mount, dirs []string, stop func() func()) {
		defer stop()()
		for _, server := range c.Blocks {
			server.Kill()()
			time.Sleep(5 * time.Second)
		}
		c.publish(b, dirs[paddock.Control]+"/meanwhile")
	})
}

func TestBlockServersThatRestartTogetherTakeWritesOnceEveryPartitionHasAnswered(t *testing.T) {
	withPartitionToStop(t, func(c *Cluster, _, b *Mount, dirs []string, stop func() func()) {
		restart := stop()
		all(c.Blocks[0].Kill(), c.Blocks[1].Kill())()
		time.Sleep(15 * time.Second)
		restart()
		c.publish(b, dirs[paddock.Control]+"/later")
		c.AwaitHealth()
		for _, server := range c.Blocks {
			var record *schema.BlockServer
			c.Tamper(paddock.Control, func(tx kv.Tx) { record = schema.Get[schema.BlockServer](tx, schema.BlockServerKey(server.Name)) })
			if record.ReplacedAt != 0 {
				c.Errorf("the disk of %s was taken for another: %+v", server.Name, record)
			}
		}
	})
}
