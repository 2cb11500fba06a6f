package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// restoreAllBut puts the other servers and the witness back to before some changes and elections, and has them confirm a new change.
func (c *cluster) restoreAllBut(late *server) {
	c.put(key(0, "old"), "v")
	c.crash(c.servers...)
	backups := map[*server]*vfs.MemFS{}
	for _, s := range c.except(late) {
		backups[s] = s.copyDisk()
	}
	c.start(c.servers...)
	for range 4 {
		c.put(key(0, "undone"), "v")
		leader := c.leader(0)
		c.crash(leader)
		time.Sleep(10 * time.Second)
		c.start(leader)
		c.awaitHealth()
	}
	c.crash(c.servers...)
	c.stopWitness()
	time.Sleep(time.Minute)

	c.startWitness()
	for s, backup := range backups {
		s.fs = backup
	}
	c.start(c.except(late)...)
	c.put(key(0, "new"), "v")
}

func TestAServerLeftOutOfARestoreGivesUpItsLaterHistory(t *testing.T) {
	t.Parallel()
	for i := range 3 {
		simulate(t, 3, 1, func(t *testing.T, c *cluster) {
			c.boot()
			late := c.servers[i]
			c.restoreAllBut(late)
			c.start(late)
			time.Sleep(20 * time.Second)
			c.expect(key(0, "new"), "v")
			c.awaitHealth()
			c.crash(c.except(late)[0])
			c.expect(key(0, "new"), "v")
			c.expect(key(0, "undone"), "")
		})
	}
}

func TestAServerLeftOutOfARestoreMakesNoMajority(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.boot()
		late, away := c.servers[0], c.servers[1]
		c.restoreAllBut(late)
		c.crash(away)
		c.start(late)
		c.expectSilence()
		time.Sleep(20 * time.Second) // its ledger now has the others' new marks
		c.crash(late)
		c.start(late)
		c.expectSilence()
		c.start(away)
		c.expect(key(0, "new"), "v")
		c.awaitHealth()
	})
}
