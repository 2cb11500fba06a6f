package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
)

func TestEveryPartitionOutlastsTheLossOfAFailureDomain(t *testing.T) {
	t.Parallel()
	const partitions = 6
	simulate(t, 6, partitions, func(t *testing.T, c *cluster) {
		hosts := map[string]string{}
		for i, s := range c.servers {
			hosts[s.name] = fmt.Sprint("host", i/2)
		}
		c.config.Replicas, c.config.DomainOf = 3, func(name, _ string) string { return hosts[name] }
		c.boot()
		for p := range paddock.Partition(partitions) {
			c.put(key(p, "k"), "v")
		}
		time.Sleep(3 * rollCallPause)
		c.awaitHealth()
		for first := 0; first < len(c.servers); first += 2 {
			c.crash(c.servers[first : first+2]...)
			for p := range paddock.Partition(partitions) {
				c.expect(key(p, "k"), "v")
			}
			c.start(c.servers[first : first+2]...)
			c.awaitHealth()
		}
	})
}
