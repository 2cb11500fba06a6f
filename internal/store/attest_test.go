package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/lab/simnet"
)

func TestACopyThatLacksOnlyTheLastCommitWaitsForTheServerThatHasIt(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.boot()
		a, others := c.loseACommit()
		c.crash(a)
		c.start(others...)
		time.Sleep(20 * time.Second)
		c.expectSilence()
		c.start(a)
		c.expect(key(0, "k"), "new")
		c.awaitHealth()
	})
}

// Any one server may go back to just before a commit, whoever else is slow, cut off or away.
func TestNoCommitIsLostWithTheLastMomentsOfAnyOneDisk(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		founders := []int{3, 3, 5}[seed%3]
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			simulate(t, founders, 1, func(t *testing.T, c *cluster) {
				c.config.Replicas = founders
				c.boot()
				leader := c.leader(0)
				followers := c.except(leader)
				random.Shuffle(len(followers), func(i, j int) { followers[i], followers[j] = followers[j], followers[i] })
				behind, holders := followers[:founders/2], append(followers[founders/2:], leader)
				random.Shuffle(len(holders), func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
				forgetful, away := holders[0], holders[1:]

				older := c.copyJustAfterAMark(forgetful)
				var mends []func()
				for _, s := range behind {
					delay := []time.Duration{0, 5 * time.Millisecond, 80 * time.Millisecond, time.Minute}[random.IntN(4)]
					mends = append(mends, c.net.Delay(simnet.Everyone, s.name, delay))
				}
				c.must(leader.store().Update(t.Context(), 0, put(key(0, "k"), "new")))
				c.crash(c.servers...)
				for _, mend := range mends {
					mend()
				}
				forgetful.fs = older
				c.start(slices.Concat(behind, []*server{forgetful})...)
				time.Sleep(15 * time.Second)
				c.start(away...)
				c.expect(key(0, "k"), "new")
				c.awaitHealth()
			})
		})
	}
}

// B helps A to win a term, and then comes back on a copy from before its vote. It must not help C to win that term too.
func TestAVoteIsNotForgottenUnseen(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.boot()
		time.Sleep(12 * time.Second)
		third := c.leader(0)
		voters := c.except(third)
		c.put(key(0, "k"), "v")
		time.Sleep(50 * time.Millisecond)
		older := voters[1].copyDisk()
		term := c.status(third).Partitions[0].Term
		c.crash(third)
		// Once a leader is elected it can reach nobody, so it commits nothing.
		for !slices.ContainsFunc(voters, func(s *server) bool { return c.status(s).Partitions[0].Term > term }) {
			time.Sleep(100 * time.Microsecond)
		}
		c.crash(voters...)
		voters[1].fs = older
		c.start(voters[1], third)
		time.Sleep(15 * time.Second)
		c.expectSilence()
	})
}

func TestChangesNeedNoWitnessWhileEveryReplicaKeepsUp(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.boot()
		time.Sleep(3 * time.Second)
		c.stopWitness()
		for _, s := range c.servers {
			s.ledgerStalls.Store(true)
			defer s.ledgerStalls.Store(false)
		}
		for range 20 {
			c.must(c.leader(0).store().Update(within(t, 10*time.Millisecond), 0, put(key(0, "k"), "v")))
		}
	})
}

func TestChangesThatWaitForWitnessesNameThemAndGoOnIfVouchedFor(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.boot()
		leader := c.leader(0)
		gone := c.except(leader)[0]
		c.crash(gone)
		c.stopWitness()
		if err := leader.store().Update(within(t, 5*time.Second), 0, put(key(0, "k"), "unwitnessed")); !paddock.Transient(err) {
			t.Fatalf("a change that no witness knows of gave %v", err)
		}
		for _, s := range c.running() {
			own := c.status(s).Members[slices.Index(c.servers, s)]
			if !slices.Equal(own.Awaits, []string{gone.name, "block"}) {
				t.Errorf("%s awaits %v", s.name, own.Awaits)
			}
		}
		c.vouch(c.running()...)
		c.put(key(0, "k"), "v")

		// The operator's word lasts only until the witnesses are back.
		c.startWitness()
		time.Sleep(5 * time.Second)
		c.stopWitness()
		if err := leader.store().Update(within(t, 5*time.Second), 0, put(key(0, "k"), "unwitnessed")); !paddock.Transient(err) {
			t.Fatalf("a later change that no witness knows of gave %v", err)
		}
		c.startWitness()
		c.put(key(0, "k"), "v")
	})
}

// The copy costs no change, but it is no replica to rely on: whoever waited for health may now stop another server.
func TestACopyThatTheWitnessesMissIsCatchingUpUntilItHasBeenReplaced(t *testing.T) {
	t.Parallel()
	for pause := time.Duration(0); pause < 500*time.Millisecond; pause += 100 * time.Millisecond {
		simulate(t, 3, 1, func(t *testing.T, c *cluster) {
			c.boot()
			leader := c.leader(0)
			b, third := c.except(leader)[0], c.except(leader)[1]
			time.Sleep(pause)
			older := c.copyJustAfterAMark(b)
			c.must(leader.store().Update(t.Context(), 0, put(key(0, "k"), "new")))
			time.Sleep(100 * time.Millisecond)
			c.crash(b)
			b.fs = older
			c.start(b)
			c.awaitHealth()
			c.crash(third)
			time.Sleep(time.Second)
			c.expect(key(0, "k"), "new")
		})
	}
}
