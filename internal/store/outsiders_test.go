package store

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/paddockfs/paddock/internal/store/host"
)

// onTwoSets runs a test on a booted cluster whose partition 0 is on the first set, and partition 1 on the second.
func onTwoSets(t *testing.T, test func(t *testing.T, c *cluster, first, second []*server)) {
	simulate(t, 6, 2, func(t *testing.T, c *cluster) {
		c.config.Replicas, c.config.Sets = 3, [][]string{{"meta1", "meta2", "meta3"}, {"meta4", "meta5", "meta6"}}
		c.boot()
		test(t, c, c.servers[:3], c.servers[3:])
	})
}

// putBack has the set confirm a change that no block server hears of, and leaves it stopped on disks from before that.
// It returns the later disks. The block server is then up, and knows nothing.
func (c *cluster) putBack(set []*server) (later []*vfs.MemFS) {
	c.put(key(0, "k"), "old")
	c.crash(set...)
	var copies []*vfs.MemFS
	for _, s := range set {
		copies = append(copies, s.copyDisk())
	}
	c.stopWitness()
	c.start(set...)
	c.put(key(0, "k"), "new")
	time.Sleep(2 * time.Second)
	c.crash(set...)
	for i, s := range set {
		later, s.fs = append(later, s.fs), copies[i]
	}
	c.startWitness()
	return later
}

func (c *cluster) expectStandingBy(set []*server) {
	c.t.Helper()
	time.Sleep(20 * time.Second)
	c.expectSilence()
	for _, s := range set {
		if !slices.ContainsFunc(c.status(s).Members, func(m MemberStatus) bool { return m.Name == s.name && m.StandingBy }) {
			c.t.Fatalf("%s does not stand by", s.name)
		}
	}
}

func TestASetThatWentBackStandsByUntilItsDisksReturn(t *testing.T) {
	t.Parallel()
	onTwoSets(t, func(t *testing.T, c *cluster, set, _ []*server) {
		later := c.putBack(set)
		c.start(set...)
		c.expectStandingBy(set)
		c.crash(set...)
		for i, s := range set {
			s.fs = later[i]
		}
		c.start(set...)
		c.expect(key(0, "k"), "new")
		c.awaitHealth()
	})
}

func TestASetThatWentBackWaitsForAnOutsiderThatHasRestarted(t *testing.T) {
	t.Parallel()
	onTwoSets(t, func(t *testing.T, c *cluster, set, outsiders []*server) {
		c.putBack(set)
		c.crash(outsiders...)
		c.start(set...)
		time.Sleep(20 * time.Second)
		c.expectSilence()
		c.start(outsiders[2])
		c.expectStandingBy(set)
	})
}

func TestASetThatWentBackOnPurposeIsRestored(t *testing.T) {
	t.Parallel()
	onTwoSets(t, func(t *testing.T, c *cluster, set, _ []*server) {
		c.put(key(1, "k"), "kept")
		c.putBack(set)
		c.start(set...)
		c.expectStandingBy(set)
		restored, err := host.Restore(within(t, 20*time.Second), c.admin, c.founders(), host.RestoreOptions{KeepLaterSets: true})
		if c.must(err); !restored.Uneven {
			t.Error("the sets pass for being of one moment")
		}
		for range 2 {
			c.expect(key(0, "k"), "old")
			c.expect(key(1, "k"), "kept")
			c.awaitHealth()
			c.crash(c.servers...)
			c.start(c.servers...)
		}
	})
}

func TestSetsThatWentBackToOneMomentNeedNoRepair(t *testing.T) {
	t.Parallel()
	onTwoSets(t, func(t *testing.T, c *cluster, _, _ []*server) {
		c.keepsNotes = true
		c.putBack(c.servers)
		c.start(c.servers...)
		c.expectStandingBy(c.servers)
		c.mustRestore()
		c.expect(key(0, "k"), "old")
	})
}

func TestAMajorityOfEachSetStartsByItselfAfterAPowerCut(t *testing.T) {
	t.Parallel()
	onTwoSets(t, func(t *testing.T, c *cluster, first, second []*server) {
		for away := range 3 {
			c.putEverywhere(first[away].name)
			c.crash(c.servers...)
			for _, set := range [][]*server{first, second} {
				c.start(slices.Delete(slices.Clone(set), away, away+1)...)
				time.Sleep(10 * time.Second)
			}
			c.expect(key(0, "k"), first[away].name)
			c.expect(key(1, "k"), first[away].name)
			c.start(first[away], second[away])
			c.awaitHealth()
		}
		for _, s := range c.servers {
			if s.count("snapshots") > 0 {
				t.Errorf("%s was refilled", s.name)
			}
		}
	})
}

func TestAServerRestartsWithoutOutsidersIfAWitnessHasRunOn(t *testing.T) {
	t.Parallel()
	onTwoSets(t, func(t *testing.T, c *cluster, set, outsiders []*server) {
		c.crash(append([]*server{set[2]}, outsiders...)...)
		c.put(key(0, "k"), "v")
		c.crash(set[0])
		c.start(set[0])
		c.expect(key(0, "k"), "v")
	})
}

func TestTheOnlySetDoesNotWaitForSpares(t *testing.T) {
	t.Parallel()
	simulate(t, 5, 1, func(t *testing.T, c *cluster) {
		c.config.Replicas, c.config.Sets = 3, [][]string{{"meta1", "meta2", "meta3"}}
		c.boot()
		c.put(key(0, "k"), "v")
		c.crash(c.servers...)
		c.stopWitness()
		c.start(c.servers[:3]...)
		c.expect(key(0, "k"), "v")
	})
}
