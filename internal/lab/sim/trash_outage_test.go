package sim

import (
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// serverEach gives each partition a server of its own, so that one can fail alone.
func serverEach() Shape {
	shape := Usual()
	shape.Meta, shape.Partitions, shape.Replicas = 5, 5, 1
	return shape
}

func TestTheTrashOutlastsTheOutageOfAPartitionThatHasNone(t *testing.T) {
	t.Parallel()
	const keep, above = time.Minute, paddock.Partition(1)
	for _, hasNotedTime := range []bool{true, false} {
		scenario(t, serverEach(), func(c *Cluster, a, _ *Mount) {
			dirs := c.dirsInEachPartition(a, "dir")
			shot := dirs[above] + "/shot"
			c.Must(a.Rename(dirs[above+1], shot, 0))
			c.setTrash(a, shot, keep)
			c.publish(a, shot+"/wanted")
			c.publish(a, shot+"/unwanted")
			c.Must(a.RemoveAll(shot))
			c.unmountAll()
			if !hasNotedTime { // as in format 4
				c.Tamper(above, func(tx kv.Tx) { tx.Delete(schema.TrashServedAt.Key(above)) })
			}
			restart := c.Leader(above).Kill()
			time.Sleep(2 * keep)
			restart()
			c.remountAll()
			time.Sleep(keep / 2)
			c.expectOutOfTrash(a, shot+"/wanted")
			c.Await("the rest has expired", keep, func() bool { return len(c.trashed(a)) == 0 })
		})
	}
}

func TestTheTrashExpiresBesideSlowPartitions(t *testing.T) {
	t.Parallel()
	scenario(t, serverEach(), func(c *Cluster, a, _ *Mount) {
		const keep = 30 * time.Second
		c.setTrash(a, ".", keep)
		c.publish(a, "frame")
		c.Must(a.Unlink("frame"))
		for p := paddock.Partition(1); int(p) < c.Shape.Partitions; p++ {
			defer c.Net.Delay(c.Leader(p).Name, c.Leader(paddock.Control).Name, 3*time.Second)()
		}
		c.Await("it has expired", 2*keep, func() bool { return len(c.trashed(a)) == 0 })
	})
}
