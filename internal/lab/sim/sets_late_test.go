package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store"
)

func TestASetThatIsLateKeepsItsPartitions(t *testing.T) {
	shape := Usual()
	shape.Meta, shape.Grace = 6, 5*time.Second
	shape.Sets = [][]string{{"meta1", "meta2", "meta3"}, {"meta4", "meta5", "meta6"}}
	scenario(t, shape, func(c *Cluster, a, b *Mount) {
		names := c.publishEverywhere(a, "before")
		restart := Together(nodesOf(c.Metas[3:]), (*Node).CutPower)
		time.Sleep(6 * shape.Grace)
		restart()
		time.Sleep(6 * shape.Grace)
		c.AwaitHealth()
		status, err := control(c, store.GetStatus, &wire.Empty{})
		c.Must(err)
		for p, partition := range status.Partitions {
			if replicas := slices.Sorted(slices.Values(partition.Replicas)); !slices.Equal(replicas, shape.Sets[p%2]) {
				t.Errorf("partition %d is on %v", p, replicas)
			}
		}
		c.expect(b, names...)
	})
}
