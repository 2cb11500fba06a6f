package store

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAServerThatIsLostAgainWhileItsReplicasAreReplacedStopsNothing(t *testing.T) {
	t.Parallel()
	for uptime := 50 * time.Millisecond; uptime < time.Second; uptime += 50 * time.Millisecond {
		t.Run(fmt.Sprint(uptime), func(t *testing.T) {
			simulate(t, 3, 1, func(t *testing.T, c *cluster) {
				c.boot()
				c.put(key(0, "k"), "v")
				unlucky := c.except(c.leader(0))[0]
				for range 2 {
					c.crash(unlucky)
					c.put(key(0, "k"), "v")
					unlucky.fs = vfs.NewCrashableMem()
					c.start(unlucky)
					time.Sleep(uptime)
				}
				c.awaitHealth()
				c.expect(key(0, "k"), "v")
			})
		})
	}
}

// The others still count the leaver, until they hear that its removal was committed.
func TestAReplicaOutstaysItsRemovalUntilTheOthersKnowOfIt(t *testing.T) {
	t.Parallel()
	simulate(t, 4, 1, func(t *testing.T, c *cluster) {
		c.boot()
		c.put(key(0, "k"), "v")
		leader := c.leader(0)
		votes := func(s *server) bool { return slices.Contains(c.status(leader).Partitions[0].Replicas, s.name) }
		leaver := c.except(leader)[slices.IndexFunc(c.except(leader), votes)]
		c.must(c.changeServers(DrainServer, leaver))
		for votes(leaver) {
			time.Sleep(100 * time.Microsecond)
		}
		for _, s := range c.except(leader) {
			if s != leaver {
				c.net.Cut(leader.name, s.name)
			}
		}
		time.Sleep(5 * time.Second)
		c.crash(leader)
		c.put(key(0, "k"), "later")
	})
}
