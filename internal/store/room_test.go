package store

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/store/host/roster"
)

// A cramped disk is not nearly full, and has no room for what weighDown gives a partition.
var cramped, roomy = &vfs.DiskUsage{TotalBytes: 1 << 20, AvailBytes: 640 << 10}, &vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30}

// weighDown gives each partition half a MiB, and then each server a cramped disk.
func (c *cluster) weighDown() {
	value := make([]byte, 1<<14)
	for p := range paddock.Partition(c.config.Partitions) {
		for i := range 32 {
			rand.Read(value)
			c.put(key(p, fmt.Sprint(i)), string(value))
		}
	}
	for _, usage := range []*vfs.DiskUsage{{TotalBytes: 16 << 20, AvailBytes: 1}, cramped} { // a full one flushes its state
		for _, s := range c.servers {
			s.usage.Store(usage)
		}
		time.Sleep(5 * time.Second)
	}
}

func (c *cluster) replicasOn(s *server) (count int) {
	for _, p := range c.status(c.leader(0)).Partitions {
		if slices.Contains(slices.Concat(p.Replicas, p.Learners), s.name) {
			count++
		}
	}
	return count
}

func TestNoServerIsGivenAReplicaThatItLacksRoomFor(t *testing.T) {
	t.Parallel()
	simulate(t, 4, 4, func(t *testing.T, c *cluster) {
		c.config.Grace = 3 * time.Second
		c.boot()
		c.weighDown()
		leaver, small, large := c.servers[3], c.newServer(), c.newServer()
		if err := c.changeServers(DrainServer, leaver); err == nil || !strings.Contains(err.Error(), roster.ErrNoRoom.Error()) {
			t.Errorf("a drain that has nowhere to go gave %v", err)
		}
		c.crash(leaver)
		c.eventually("the status says that the rebuild waits", func() bool {
			status, err := c.leader(0).store().status(t.Context())
			return err == nil && slices.Equal(status.Stranded, []string{leaver.name})
		})
		small.usage.Store(cramped)
		c.add(small)
		time.Sleep(3 * c.config.Grace)
		if c.replicasOn(leaver) != 3 || c.replicasOn(small) != 0 {
			t.Fatalf("replicas have moved to disks without room: %+v", c.status(c.leader(0)).Partitions)
		}
		large.usage.Store(roomy)
		c.add(large)
		c.eventually("the lost server is rebuilt", func() bool { return c.replicasOn(leaver) == 0 })
		if c.replicasOn(small) != 0 {
			t.Errorf("replicas have moved to a disk without room: %+v", c.status(c.leader(0)).Partitions)
		}
	})
}

func TestASpareWithRoomIsPreferredToAnotherRack(t *testing.T) {
	t.Parallel()
	simulate(t, 7, 2, func(t *testing.T, c *cluster) {
		racks := map[string]string{"meta1": "a", "meta2": "b", "meta3": "c", "meta4": "a", "meta5": "b", "meta6": "c", "meta7": "a"}
		c.config.Replicas, c.config.Sets = 3, [][]string{{"meta1", "meta2", "meta3"}, {"meta4", "meta5", "meta6"}}
		c.config.Grace, c.config.DomainOf = 3*time.Second, func(name, _ string) string { return racks[name] }
		c.boot()
		c.weighDown()
		c.servers[6].usage.Store(roomy)
		c.crash(c.servers[5])
		c.eventually("the lost server is rebuilt", func() bool { return c.replicasOn(c.servers[5]) == 0 })
		time.Sleep(3 * c.config.Grace)
		if got := c.status(c.leader(0)).Partitions[1].Replicas; !slices.Equal(got, []string{"meta4", "meta5", "meta7"}) {
			t.Errorf("the second set is %v", got)
		}
	})
}

func TestAServerTakesAReplicaThatFitsOnlyOnceIfNoOtherCan(t *testing.T) {
	t.Parallel()
	simulate(t, 4, 4, func(t *testing.T, c *cluster) {
		c.boot()
		c.weighDown()
		for _, s := range c.servers {
			s.usage.Store(&vfs.DiskUsage{TotalBytes: 4 << 20, AvailBytes: 2 << 20})
		}
		time.Sleep(2 * time.Second)
		c.must(c.changeServers(DrainServer, c.servers[3]))
		c.eventually("the drain has ended", func() bool { return c.replicasOn(c.servers[3]) == 0 })
	})
}
