package store

import (
	"testing"
	"time"
)

func TestAStoreThatHasGrownOutlastsAnyMinorityAndCanShrinkAgain(t *testing.T) {
	t.Parallel()
	for _, founders := range []int{1, 3} {
		simulate(t, founders, 4, func(t *testing.T, c *cluster) {
			c.config.ReplicasGrow = true
			c.boot()
			c.putEverywhere("v")
			added := []*server{c.newServer(), c.newServer()}
			c.start(added...)
			for _, s := range added {
				c.must(c.changeServers(AddServer, s))
			}
			c.eventually("an operator was told that nothing has yet to move", func() bool {
				status, err := c.leader(0).store().status(t.Context())
				return err == nil && status.Moves == 0 && canAllTakeReplicas(status)
			})
			c.awaitHealth()
			for first := range founders {
				minority := c.servers[first:][:len(c.servers)/2]
				c.crash(minority...)
				c.expectEverywhere("v")
				c.start(minority...)
				c.awaitReplicas()
			}
			for _, s := range added {
				c.must(c.changeServers(DrainServer, s))
				c.awaitReplicas()
			}
			if replicas := c.status(c.leader(0)).Partitions[0].Replicas; len(replicas) != founders {
				t.Errorf("%d founders are left with the replicas %v", founders, replicas)
			}
			c.expectEverywhere("v")
		})
	}
}

func TestAServerThatNeverAnswersRaisesNoReplicas(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 2, func(t *testing.T, c *cluster) {
		c.config.ReplicasGrow = true
		c.boot()
		fourth, absent := c.newServer(), c.newServer()
		c.start(fourth)
		c.must(c.changeServers(AddServer, fourth))
		c.must(c.changeServers(AddServer, absent))
		time.Sleep(5 * time.Second)
		if roster, err := c.leader(0).store().Roster(t.Context()); err != nil || roster.Replicas() != 3 {
			t.Errorf("the roster is %v, with %v", roster, err)
		}
	})
}
