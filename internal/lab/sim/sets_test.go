package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store"
)

func TestFixedSetsOutlastAMinorityOfEachAndMoveWhole(t *testing.T) {
	shape := Usual()
	shape.Meta, shape.Replicas, shape.Grace = 10, 5, 20*time.Second
	shape.Sets = [][]string{{"meta1", "meta2", "meta3", "meta4", "meta5"}, {"meta6", "meta7", "meta8", "meta9", "meta10"}}
	scenario(t, shape, func(c *Cluster, a, b *Mount) {
		replicasOf := func(p paddock.Partition) []string {
			status, err := control(c, store.GetStatus, &wire.Empty{})
			c.Must(err)
			return slices.Sorted(slices.Values(status.Partitions[p].Replicas))
		}
		if !slices.Equal(replicasOf(2), shape.Sets[0]) {
			c.Fatalf("partition 2 was founded on %v", replicasOf(2))
		}
		before := c.publishEverywhere(a, "before")
		restart := Together(nodesOf([]*MetaServer{c.Metas[0], c.Metas[1], c.Metas[5], c.Metas[6]}), (*Node).CutPower)
		c.within(5*time.Second, "publishing without two servers of each set", func() { before = append(before, c.publishEverywhere(a, "during")...) })
		c.Metas[2].Kill()()
		c.Metas[7].Kill()()
		c.within(10*time.Second, "publishing after a restart of two more", func() { before = append(before, c.publishEverywhere(a, "restarted")...) })
		c.Await("each set is whole again", 2*time.Minute, func() bool {
			return !slices.ContainsFunc(slices.Concat(replicasOf(0), replicasOf(1), replicasOf(2), replicasOf(3)), func(name string) bool {
				return slices.Contains([]string{"meta1", "meta2", "meta6", "meta7"}, name)
			}) && slices.Equal(replicasOf(0), replicasOf(2)) && slices.Equal(replicasOf(1), replicasOf(3))
		})
		restart()
		c.Await("the sets share no server", 3*time.Minute, func() bool {
			return len(slices.Compact(slices.Sorted(slices.Values(slices.Concat(replicasOf(0), replicasOf(1)))))) == 10
		})
		c.AwaitHealth()
		for _, name := range before {
			_, err := b.ReadFile(name)
			c.Must(err)
		}
		c.CheckOffline()
	})
}

func TestASetThatIsPutBackWhileTheBlockServersAreDownLosesNothing(t *testing.T) {
	shape := Usual()
	shape.putOnSets()
	scenario(t, shape, func(c *Cluster, a, b *Mount) {
		set := c.Metas[3:6]
		backUp := func() (restores []func()) {
			for _, m := range set {
				restores = append(restores, m.BackUp())
			}
			return restores
		}
		restart := Together(set, (*Node).Kill)
		older := backUp()
		restart()
		names := c.publishEverywhere(a, "later")
		time.Sleep(2 * time.Second)

		restartBlocks, restart := Together(c.Blocks, (*Node).Kill), Together(set, (*Node).Kill)
		later := backUp()
		all(older...)()
		restart()
		time.Sleep(20 * time.Second)
		status, err := control(c, store.GetStatus, &wire.Empty{})
		if c.Must(err); status.Partitions[1].Leader != "" {
			c.Fatalf("%s leads on an old disk", status.Partitions[1].Leader)
		}

		restart = Together(set, (*Node).Kill)
		all(later...)()
		restart()
		restartBlocks()
		c.AwaitHealth()
		for _, name := range names {
			_, err := b.ReadFile(name)
			c.Must(err)
		}
		c.CheckOffline()
	})
}
