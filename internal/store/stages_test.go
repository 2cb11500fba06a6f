package store

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"
)

// stageSeconds returns how long the server's commits have spent in each stage.
func (c *cluster) stageSeconds(s *server) map[string]float64 {
	families, err := s.life.Load().metrics.Gather()
	c.must(err)
	seconds := map[string]float64{}
	for _, family := range families {
		if family.GetName() == "paddock_store_commit_stage_seconds" {
			for _, stage := range family.GetMetric() {
				seconds[stage.GetLabel()[0].GetValue()] = stage.GetHistogram().GetSampleSum()
			}
		}
	}
	return seconds
}

func slowLogs(each time.Duration, servers ...*server) {
	for _, s := range servers {
		s.onSync.Store(new(func() error { time.Sleep(each); return nil }))
	}
}

// timePuts makes changes at the leader, one after the other, and returns how long each took.
func (c *cluster) timePuts(leader *server, count int) (took []time.Duration) {
	for i := range count {
		began := time.Now()
		c.must(leader.store().Update(within(c.t, time.Minute), 0, put(key(0, "k"), fmt.Sprint(i))))
		took = append(took, time.Since(began))
	}
	return took
}

func TestTheStagesOfACommitAddUpAndNameWhatIsSlow(t *testing.T) {
	t.Parallel()
	const slow = 15 * time.Millisecond
	for want, hinder := range map[string]func(c *cluster, leader *server){
		"log":   func(c *cluster, _ *server) { c.slowSyncs(slow) },
		"note":  func(c *cluster, _ *server) { c.noteTime.Store(int64(slow)) },
		"peers": func(c *cluster, leader *server) { slowLogs(slow, c.except(leader)...) },
		"attestation": func(c *cluster, leader *server) {
			c.crash(c.except(leader)[0])
			time.Sleep(time.Second)
		},
	} {
		simulate(t, 3, 1, func(t *testing.T, c *cluster) {
			c.keepsNotes = true
			c.boot()
			leader := c.leader(0)
			hinder(c, leader)
			before, began := c.stageSeconds(leader), time.Now()
			c.timePuts(leader, 20)
			spent, left := c.stageSeconds(leader), time.Since(began).Seconds()
			for stage := range spent {
				spent[stage] -= before[stage]
				left -= spent[stage]
			}
			if spent[want] != slices.Max(slices.Collect(maps.Values(spent))) || math.Abs(left) > 1e-6 {
				t.Errorf("%s should be the longest of %v, and %g s are in no stage", want, spent, left)
			}
		})
	}
}

func TestWitnessesAreNotCalledForEachEntryThatAllFollowersAreLateWith(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.boot()
		leader := c.leader(0)
		slowLogs(60*time.Millisecond, c.except(leader)...)
		before, began := leader.ledgerSync.count.Load(), time.Now()
		c.timePuts(leader, 100)
		// Each of the three servers tells its mark once a second anyway.
		if syncs := leader.ledgerSync.count.Load() - before; syncs > 4*int64(time.Since(began)/time.Second) {
			t.Errorf("the leader's ledger was synced %d times in %v", syncs, time.Since(began))
		}
	})
}

func TestAFollowerThatHasFallenBehindHoldsUpNoMoreChanges(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.boot()
		leader := c.leader(0)
		slowLogs(10*time.Second, c.except(leader)[0])
		for began := time.Now(); time.Since(began) < time.Second; {
			c.timePuts(leader, 1)
		}
		for began := time.Now(); time.Since(began) < 3*time.Second; {
			if took := c.timePuts(leader, 1)[0]; took >= 20*time.Millisecond {
				t.Fatalf("a change took %v of virtual time", took)
			}
		}
	})
}
