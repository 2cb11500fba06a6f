package store

import (
	"testing"
	"time"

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

func TestAddedServersAreRenumberedWithTheFounders(t *testing.T) {
	t.Parallel()
	for _, founders := range []int{1, 3} {
		simulate(t, founders, 4, func(t *testing.T, c *cluster) {
			c.config.ReplicasGrow, c.config.Grace = founders == 1, 5*time.Second
			c.boot()
			c.putEverywhere("v")
			for len(c.servers) < 5 {
				c.add(c.newServer())
			}
			time.Sleep(5 * time.Second)
			c.awaitReplicas()
			for _, network := range []string{"new ", ""} {
				for i, s := range c.servers {
					c.stop(s)
					if s.addr = network + s.name; i < founders {
						c.config.Founders[i].Addr = s.addr
					}
				}
				c.start(c.servers[:4]...)
				c.expectEverywhere("v")
				time.Sleep(2 * c.config.Grace) // the last may find that the roster has changed without it
				c.start(c.servers[4])
				c.awaitAddresses()
				c.awaitReplicas()
			}
		})
	}
}

func (c *cluster) awaitAddresses() {
	c.t.Helper()
	c.eventually("each server hears every other, at its new address", func() bool {
		for _, s := range c.servers {
			for i, m := range c.status(s).Members {
				if !m.Up || m.Lost || m.Addr != c.servers[i].addr {
					return false
				}
			}
		}
		return true
	})
}

// growAndRenumber leaves five stopped servers, of which two were added, with those addresses.
func (c *cluster) growAndRenumber(addrs ...string) {
	c.boot()
	c.putEverywhere("v")
	c.add(c.newServer(), c.newServer())
	time.Sleep(5 * time.Second)
	c.awaitReplicas()
	for i, s := range c.servers {
		c.stop(s)
		if s.addr = addrs[i]; i < len(c.config.Founders) {
			c.config.Founders[i].Addr = s.addr
		}
	}
}

func TestFoundersMayTakeTheOldAddressesOfAddedServers(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 4, func(t *testing.T, c *cluster) {
		c.growAndRenumber("meta3", "meta4", "meta5", "meta6", "meta7")
		c.start(c.servers...)
		c.awaitAddresses()
		c.awaitReplicas()
		c.expectEverywhere("v")
	})
}

func TestAnAddedServerThatMissedARestoreStillTellsOfItsNewAddress(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 4, func(t *testing.T, c *cluster) {
		c.config.ReplicasGrow = true
		c.growAndRenumber("new1", "new2", "new3", "new4", "new5")
		c.start(c.servers[:3]...)
		c.mustRestore()
		c.expectEverywhere("v")
		c.start(c.servers[3:]...)
		c.awaitAddresses()
		c.awaitReplicas()
		c.expectEverywhere("v")
	})
}
