package store

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
)

// declaredOrNot runs a test twice. Servers that keep their notes need the restore declared. Where whole machines are put back, they cannot insist.
func declaredOrNot(t *testing.T, test func(*testing.T, *cluster)) {
	for name, keepsNotes := range map[string]bool{"declared": true, "undeclared": false} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, 1, func(t *testing.T, c *cluster) {
				c.keepsNotes = keepsNotes
				test(t, c)
			})
		})
	}
}

func (c *cluster) declareRestore() {
	if c.keepsNotes {
		_, err := c.restore()
		c.must(err)
		c.eventually("both servers voted", func() bool { return len(c.status(c.leader(0)).Partitions[0].Replicas) == 2 })
	}
}

// awaitGivingUp returns once a running server's history has been given up, and it has stopped. Only a restore decides that.
func (c *cluster) awaitGivingUp(late *server, wentBack ...*server) {
	if c.keepsNotes {
		c.eventually("it stood by, or was refilled", func() bool {
			return late.count("snapshots") > 0 || slices.ContainsFunc(c.status(late).Members, func(m MemberStatus) bool { return m.StandingBy })
		})
		c.stop(late)
		return
	}
	c.eventually("those that went back stood by", func() bool {
		return !slices.ContainsFunc(wentBack, func(s *server) bool { return !c.standsBy(s) })
	})
	c.expectSilence()
	if c.standsBy(late) {
		c.t.Fatal("it gave up the later history unasked")
	}
	c.stop(late)
	_, err := c.restore()
	c.must(err)
}

// restoreAllBut puts the other servers and the witness back to before some changes and elections, and has them confirm a new change.
func (c *cluster) restoreAllBut(late *server) {
	c.restoreWithout(late, func() { c.crash(c.servers...) })
}

// restoreWithout has the history that is to be abandoned end as it is told. That must stop every server but the late one.
func (c *cluster) restoreWithout(late *server, end func()) {
	c.put(key(0, "old"), "v")
	c.crash(c.servers...)
	backups, restored := map[*server]*vfs.MemFS{}, c.except(late)
	for _, s := range restored {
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
	end()
	c.stopWitness()
	time.Sleep(time.Minute)

	c.startWitness()
	for s, backup := range backups {
		s.fs = backup
	}
	c.start(restored...)
	c.declareRestore()
	c.put(key(0, "new"), "v")
}

func TestAServerLeftOutOfARestoreGivesUpItsLaterHistory(t *testing.T) {
	t.Parallel()
	for i := range 3 {
		declaredOrNot(t, func(t *testing.T, c *cluster) {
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
	declaredOrNot(t, func(t *testing.T, c *cluster) {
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

func TestAServerThatRanThroughARestoreIsRefilledOnceThatIsDeclared(t *testing.T) {
	t.Parallel()
	for i := range 3 {
		declaredOrNot(t, func(t *testing.T, c *cluster) {
			c.boot()
			late := c.servers[i]
			var mend func()
			c.restoreWithout(late, func() {
				mend = c.net.Isolate(late.name)
				c.crash(c.except(late)...)
			})
			mend()
			c.awaitGivingUp(late, c.except(late)...)
			c.expect(key(0, "new"), "v")
			c.start(late)
			time.Sleep(20 * time.Second)
			c.awaitHealth()
			c.crash(c.except(late)[0])
			c.expect(key(0, "new"), "v")
			c.expect(key(0, "undone"), "")
		})
	}
}

func TestAServerLeftOutOfARestoreGivesUpItsLaterRoster(t *testing.T) {
	t.Parallel()
	declaredOrNot(t, func(t *testing.T, c *cluster) {
		c.boot()
		late := c.servers[0]
		c.restoreWithout(late, func() {
			added := c.newServer()
			c.start(added)
			c.must(c.changeServers(AddServer, added))
			c.put(key(0, "undone"), "v")
			time.Sleep(20 * time.Second)
			c.crash(c.servers...)
			c.servers = c.servers[:3]
		})
		c.start(late)
		time.Sleep(30 * time.Second)
		c.expect(key(0, "new"), "v")
		c.expect(key(0, "undone"), "")
		for _, s := range c.servers {
			if roster, err := s.store().host.Roster(t.Context()); err != nil || len(roster.Servers) != 3 {
				t.Errorf("%v has the roster %+v: %v", s, roster, err)
			}
		}
		c.awaitHealth()
	})
}

// restoreBesideAnIdleServer has two servers carry on while the third is off, and puts one of them and the witness
// back. That one and the third then confirm a new change. End must stop the one that is put back.
func (c *cluster) restoreBesideAnIdleServer(idle, restored, late *server, end func()) {
	c.put(key(0, "old"), "v")
	c.crash(idle)
	backup := restored.copyDisk()
	for _, s := range []*server{late, restored, late, restored} {
		c.crash(s)
		time.Sleep(10 * time.Second)
		c.start(s)
		c.put(key(0, "undone"), "v")
	}
	end()
	c.stopWitness()
	time.Sleep(time.Minute)

	c.startWitness()
	restored.fs = backup
	c.start(idle, restored)
	c.declareRestore()
	c.put(key(0, "new"), "v")
}

func (c *cluster) expectOnlyTheNewHistory(without *server) {
	time.Sleep(20 * time.Second)
	c.expect(key(0, "new"), "v")
	c.awaitHealth()
	c.crash(without)
	c.expect(key(0, "new"), "v")
	c.expect(key(0, "undone"), "")
}

func TestOneRestoredServerShowsALateOneThatItsHistoryIsAbandoned(t *testing.T) {
	t.Parallel()
	declaredOrNot(t, func(t *testing.T, c *cluster) {
		c.boot()
		idle, restored, late := c.servers[0], c.servers[1], c.servers[2]
		c.restoreBesideAnIdleServer(idle, restored, late, func() { c.crash(restored, late) })
		c.crash(idle, restored)
		c.start(idle, late) // the one that went back is not even there to object
		time.Sleep(20 * time.Second)
		c.start(restored)
		c.expectOnlyTheNewHistory(restored)
	})
}

func TestAServerThatWasIdleIgnoresOneThatRanThroughARestore(t *testing.T) {
	t.Parallel()
	declaredOrNot(t, func(t *testing.T, c *cluster) {
		c.boot()
		idle, restored, late := c.servers[0], c.servers[1], c.servers[2]
		var mend func()
		c.restoreBesideAnIdleServer(idle, restored, late, func() {
			mend = c.net.Isolate(late.name)
			c.crash(restored)
		})
		c.crash(restored)
		mend()
		// If the idle server had been handed the lead, it may still read for a moment, but only the new history.
		err := idle.store().Update(within(t, 5*time.Second), 0, func(tx kv.Tx) error {
			if tx.Get(key(0, "new")) != nil && tx.Get(key(0, "undone")) == nil {
				tx.Put(key(0, "k"), []byte("wrong"))
			}
			return nil
		})
		if !paddock.Transient(err) {
			t.Fatalf("it confirmed a change, or read the abandoned history: %v", err)
		}
		c.expectSilence()
		c.start(restored)
		c.awaitGivingUp(late, restored)
		c.start(late)
		c.expectOnlyTheNewHistory(restored)
	})
}

func TestADiskWhoseLastStartNoWitnessHeardOfCondemnsNobody(t *testing.T) {
	t.Parallel()
	for _, empty := range []bool{false, true} {
		simulate(t, 4, 1, func(t *testing.T, c *cluster) {
			c.boot()
			s := c.servers[3]
			c.stop(s)
			second := s.copyDisk()
			if empty {
				second = vfs.NewCrashableMem()
			}
			mend := make(chan func(), 1)
			s.onSync.Store(new(sync.OnceValue(func() error { mend <- c.net.Isolate(s.name); return nil }))) // as it stores its first mark
			for i, disk := range []*vfs.MemFS{s.fs, second, s.fs} {
				c.crash(s)
				if i == 1 {
					(<-mend)()
				}
				s.fs = disk
				c.start(s)
				time.Sleep(3 * time.Second)
			}
			c.put(key(0, "k"), "v")
			c.awaitHealth()
		})
	}
}

func TestAHistoryThatNoRestoreGaveUpCanBeSalvaged(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.boot()
		late := c.servers[0]
		c.restoreAllBut(late)
		c.start(late)
		time.Sleep(20 * time.Second)
		c.awaitHealth()
		c.expect(key(0, "undone"), "")

		c.crash(late)
		names, err := late.fs.List("data")
		kept := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "abandoned-") })
		if kept < 0 {
			t.Fatalf("it has only %v: %v", names, err)
		}
		disk := vfs.NewCrashableMem()
		_, err = vfs.Clone(late.fs, disk, "data/"+names[kept], "data")
		c.must(err)
		c.loseDisks(c.except(late)...)
		late.fs = disk
		c.start(late)
		time.Sleep(3 * time.Second)
		c.must(c.salvage(late))
		c.expect(key(0, "undone"), "v")
		c.awaitHealth()
	})
}

func TestALateServerIsNoPartOfTheMajorityOfALeaderThatWentBack(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.boot()
		late := c.servers[0]
		var mend func()
		c.restoreWithout(late, func() {
			mend = c.net.Isolate(late.name)
			c.crash(c.except(late)...)
		})
		leader := c.leader(0)
		follower := slices.DeleteFunc(c.except(late), func(s *server) bool { return s == leader })[0]
		reachLeader := c.net.Partition([]string{late.name}, []string{leader.name})
		mend()
		c.eventually("the follower stood by", func() bool { return c.standsBy(follower) })
		time.Sleep(5 * time.Second)
		if !c.standsBy(follower) {
			t.Fatal("it gave up its disk, though the leader has no majority without it")
		}
		reachLeader()
		c.awaitGivingUp(late, leader, follower)
		c.expect(key(0, "new"), "v")
	})
}
