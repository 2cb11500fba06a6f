package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestFoundersCanBeRenumberedAfterTheRosterHasChanged(t *testing.T) {
	t.Parallel()
	simulate(t, 4, 2, func(t *testing.T, c *cluster) {
		c.boot()
		c.put(key(0, "k"), "v")
		c.must(c.changeServers(DrainServer, c.servers[3]))
		c.must(c.changeServers(AddServer, c.servers[3]))
		c.awaitHealth()
		for _, s := range c.servers {
			c.stop(s)
		}
		for i, s := range c.servers {
			s.addr = "new " + s.name
			c.config.Founders[i].Addr = s.addr
		}
		c.boot()
		c.expect(key(0, "k"), "v")

		// The next roster must not bring the old addresses back, nor must a server that has forgotten them.
		_, err := ChangeServers.Call(t.Context(), c.admin.To(c.leader(0).addr), &ServerChange{Action: DrainServer, Name: "meta4"})
		c.must(err)
		c.awaitHealth()
		c.crash(c.servers[0])
		c.servers[0].fs = vfs.NewCrashableMem()
		c.start(c.servers[0])
		c.awaitHealth()
		c.crash(c.servers[1])
		c.expect(key(0, "k"), "v")
	})
}
