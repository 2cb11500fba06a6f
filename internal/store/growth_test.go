package store

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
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

// add starts the servers, and puts them in service.
func (c *cluster) add(servers ...*server) {
	c.t.Helper()
	c.start(servers...)
	for _, s := range servers {
		c.must(c.changeServers(AddServer, s))
	}
}

func (c *cluster) expectToSettleAt(replicas int) {
	c.t.Helper()
	time.Sleep(10 * time.Second)
	c.awaitReplicas()
	if status, err := c.leader(0).store().status(c.t.Context()); err != nil || status.Moves != 0 || len(status.Partitions[0].Replicas) != replicas {
		c.t.Fatalf("wanted %d replicas and no moves, and the status is %+v, with %v", replicas, status, err)
	}
}

func (c *cluster) expectGrowthHeldUpBy(reason string) {
	c.t.Helper()
	for _, s := range c.servers {
		if status, err := s.store().status(c.t.Context()); err != nil || !strings.Contains(status.GrowthHeldUp, reason) {
			c.t.Errorf("wanted to hear %q, and the status is %+v, with %v", reason, status, err)
		}
	}
}

func TestReplicasGrowOnlyWhereTheyFit(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.config.ReplicasGrow = true
		c.boot()
		value := make([]byte, 1<<14)
		for i := range 32 {
			rand.Read(value)
			c.put(key(0, fmt.Sprint(i)), string(value))
		}
		c.servers[0].usage.Store(&vfs.DiskUsage{TotalBytes: 16 << 20, AvailBytes: 1}) // so that it flushes its state
		time.Sleep(5 * time.Second)
		c.servers[0].usage.Store(&vfs.DiskUsage{TotalBytes: 16 << 20, AvailBytes: 15 << 20})
		fourth, fifth := c.newServer(), c.newServer()
		fifth.usage.Store(&vfs.DiskUsage{TotalBytes: 600 << 10, AvailBytes: 600 << 10})
		c.add(fourth, fifth)
		c.expectToSettleAt(3)
		c.expectGrowthHeldUpBy("meta5 lacks room")
		fifth.usage.Store(&vfs.DiskUsage{TotalBytes: 16 << 20, AvailBytes: 16 << 20})
		c.expectToSettleAt(5)
	})
}

func TestGrowthGivesNoRackAMajority(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 2, func(t *testing.T, c *cluster) {
		racks := map[string]string{"meta1": "a", "meta2": "b", "meta3": "c", "meta4": "a", "meta5": "a", "meta6": "b"}
		c.config.ReplicasGrow, c.config.DomainOf = true, func(name, _ string) string { return racks[name] }
		c.boot()
		c.add(c.newServer(), c.newServer())
		c.expectToSettleAt(3)
		c.expectGrowthHeldUpBy("failure domain")
		c.add(c.newServer())
		c.expectToSettleAt(5)
	})
}

func TestADrainLeavesNoRackWithHalfOfTheReplicas(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 4, func(t *testing.T, c *cluster) {
		racks := map[string]string{"meta1": "a", "meta2": "b", "meta3": "c", "meta4": "a", "meta5": "b"}
		c.config.ReplicasGrow, c.config.DomainOf = true, func(name, _ string) string { return racks[name] }
		c.boot()
		c.putEverywhere("v")
		c.add(c.newServer(), c.newServer())
		c.expectToSettleAt(5)
		c.must(c.changeServers(DrainServer, c.servers[3]))
		c.expectToSettleAt(3)
		c.crash(c.servers[1], c.servers[4])
		c.expectEverywhere("v")
	})
}

func TestTwoDeadServersOfFiveAreReplacedOneAtATime(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 8, func(t *testing.T, c *cluster) {
		c.config.ReplicasGrow, c.config.Grace = true, 5*time.Second
		c.boot()
		c.add(c.newServer(), c.newServer())
		c.expectToSettleAt(5)
		c.crash(c.servers[3:]...)
		for _, value := range []string{"sixth", "seventh"} {
			c.add(c.newServer())
			time.Sleep(4 * c.config.Grace)
			c.putEverywhere(value)
		}
		c.crash(c.servers[1:3]...)
		c.expectEverywhere("seventh")
	})
}
