package store

import (
	"testing"
	"time"
)

// shareHosts gives each server a block server on its own host, and returns how to stop those.
func (c *cluster) shareHosts() (stops map[*server]func()) {
	stops, c.config.BlockServers = map[*server]func(){}, nil
	for _, s := range c.servers {
		s.near = []string{"block beside " + s.name}
		stops[s], c.config.BlockServers = c.startWitnessAt(s.near[0]), append(c.config.BlockServers, s.near...)
	}
	stop := c.stopWitness
	c.stopWitness = func() {
		for _, stop := range stops {
			stop()
		}
		stop()
	}
	return stops
}

func TestAWitnessThatWentBackWithTheDiskDoesNotAnswerForIt(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		stops := c.shareHosts()
		c.boot()
		stops[c.leader(0)]()
		a, others := c.loseACommit()
		c.crash(a)
		stops[a]()
		for _, s := range others {
			stops[s]()
			stops[s] = c.startWitnessAt(s.near[0])
		}
		c.start(others...)
		time.Sleep(20 * time.Second)
		c.expectSilence()
		c.start(a)
		c.expect(key(0, "k"), "new")
		c.awaitHealth()
	})
}

func TestAWitnessOnTheSameHostAnswersForADiskIfItHasRunOn(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		stops := c.shareHosts()
		c.boot()
		c.crash(c.servers[2])
		stops[c.servers[2]]()
		for _, value := range []string{"first", "second"} {
			c.put(key(0, "k"), value)
			c.crash(c.servers[0])
			c.start(c.servers[0])
			c.expect(key(0, "k"), value)
		}
	})
}
