package store

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
)

// loseInTurn crashes each server, and waits until its replicas have been rebuilt on the rest.
func (c *cluster) loseInTurn(servers ...*server) {
	for _, s := range servers {
		c.crash(s)
		time.Sleep(c.config.Grace + 10*time.Second)
		c.awaitReplicas()
	}
}

func TestServersThatHoldNothingAreNotWaitedFor(t *testing.T) {
	t.Parallel()
	for _, founders := range []int{5, 7} {
		for _, drained := range []bool{false, true} {
			t.Run(fmt.Sprint(founders, drained), func(t *testing.T) {
				simulate(t, founders, 1, func(t *testing.T, c *cluster) {
					c.config.Replicas, c.config.Grace = 3, 5*time.Second
					c.boot()
					for _, s := range c.servers[3:] {
						if drained {
							c.must(c.changeServers(DrainServer, s))
						}
						c.loseInTurn(s)
					}
					c.put(key(0, "k"), "v")
					c.crash(c.leader(0))
					c.expect(key(0, "k"), "v")
				})
			})
		}
	}
}

func TestServersThatWereNeverGivenAReplicaAreNotWaitedFor(t *testing.T) {
	t.Parallel()
	simulate(t, 5, 1, func(t *testing.T, c *cluster) {
		c.config.Replicas, c.config.Grace = 3, time.Hour
		c.boot()
		c.put(key(0, "k"), "old")
		c.crash(c.servers[2:]...)
		c.put(key(0, "k"), "new")
	})
}

// Only A and the block servers know of B's last mark. The two spares and C are a majority of all the seats, and must not do for B's start.
func TestSparesThatComeBackDoNotPassAnOldCopy(t *testing.T) {
	t.Parallel()
	for _, copiedEarly := range []bool{false, true} {
		simulate(t, 5, 1, func(t *testing.T, c *cluster) {
			c.config.Replicas, c.config.Grace = 3, 5*time.Second
			c.boot()
			a, b, third, spares := c.servers[0], c.servers[1], c.servers[2], c.servers[3:]
			older := b.copyDisk()
			c.loseInTurn(spares...)
			c.crash(third)
			if recent := c.copyJustAfterAMark(b); !copiedEarly {
				older = recent
			}
			c.put(key(0, "k"), "new")
			c.crash(a, b)
			c.stopWitness()
			b.fs = older
			c.start(slices.Concat(spares, []*server{b, third})...)
			time.Sleep(20 * time.Second)
			c.expectDoubt(b)
			c.start(a)
			c.startWitness()
			c.expect(key(0, "k"), "new")
		})
	}
}

// B can reach only A and the block servers, which are half of the new seats but not of the former. A start on an older copy might ask neither.
func TestNoServerIsExcusedBeforeOlderCopiesAreKnownForOld(t *testing.T) {
	t.Parallel()
	simulate(t, 5, 2, func(t *testing.T, c *cluster) { // with one partition, two servers would be excused from the start
		c.config.Replicas, c.config.Grace = 3, 5*time.Second
		c.boot()
		a, b, third := c.servers[0], c.servers[2], c.servers[4] // which hold partition 0
		mend := c.net.Cut(b.name, c.servers[3].name)
		c.net.Cut(b.name, third.name)
		c.crash(c.servers[1])
		time.Sleep(c.config.Grace + 10*time.Second)
		c.crash(third)
		if err := a.store().Update(within(t, 3*time.Second), 0, put(key(0, "k"), "unwitnessed")); !paddock.Transient(err) {
			t.Fatalf("a change that an old copy's witnesses would not know of gave %v", err)
		}
		mend()
		c.put(key(0, "k"), "v")
	})
}

// expectDoubt fails if the server has taken its disk for the latest.
func (c *cluster) expectDoubt(s *server) {
	c.t.Helper()
	if own := c.status(s).Members[slices.Index(c.servers, s)]; !own.Waiting && !own.StandingBy {
		c.t.Fatalf("%s believes its disk: %+v", s.name, own)
	}
}

// The first choice of block servers is lost with a metadata server. Later it is back, and knows nothing of what the second recorded.
func TestEitherChoiceOfBlockServersAttestsAndAStartAsksBoth(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.config.SpreadBlockServers = []string{"spread"}
		stopSpread := c.startWitnessAt("spread")
		defer stopSpread()
		c.boot()
		c.stopWitness()
		a, others := c.loseACommit()
		c.crash(a)
		mend := c.net.Isolate("spread")
		c.startWitness()
		c.start(others...)
		time.Sleep(20 * time.Second)
		c.expectSilence()
		mend()
		c.start(a)
		c.expect(key(0, "k"), "new")
	})
}

func TestARackWithMostOfTheFirstSeatsIsNotWaitedFor(t *testing.T) {
	t.Parallel()
	simulate(t, 12, 4, func(t *testing.T, c *cluster) {
		racks := map[string]string{}
		for i, s := range c.servers {
			racks[s.name] = "aaaabbbbcccc"[i : i+1]
		}
		c.config.Replicas, c.config.Grace, c.config.DomainOf = 3, time.Hour, func(name, _ string) string { return racks[name] }
		c.boot()
		time.Sleep(10 * time.Second) // for the replicas to be moved apart
		c.awaitHealth()
		c.crash(c.servers[:4]...)
		c.put(key(0, "k"), "v")
	})
}

func TestNineReplicasOutlastTheLossOfTheFirstFour(t *testing.T) {
	t.Parallel()
	simulate(t, 9, 1, func(t *testing.T, c *cluster) {
		c.config.Replicas = 9
		c.boot()
		c.crash(c.servers[:4]...)
		c.put(key(0, "k"), "v")
	})
}
