package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lab/simnet"
)

func (c *cluster) terms() (sum uint64) {
	for _, p := range c.status(c.running()[0]).Partitions {
		sum += p.Term
	}
	return sum
}

func TestALostLeaderIsReplacedWithinASecond(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*cluster, *server){
		"crashed": func(c *cluster, s *server) { c.crash(s) },
		"cut off": func(c *cluster, s *server) { c.net.Isolate(s.name) },
		"paused":  func(c *cluster, s *server) { s.life.Load().node.Pause() },
		"mute":    func(c *cluster, s *server) { c.net.Cut(s.name, "*") },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, 3, func(t *testing.T, c *cluster) {
				c.boot()
				c.put(key(0, "k"), "before")
				old := c.leader(0)
				lose(c, old)
				c.must(c.except(old)[0].store().Update(within(t, time.Second), 0, func(tx kv.Tx) error {
					return put(key(0, "k"), string(tx.Get(key(0, "k")))+" and after")(tx)
				}))
				c.expect(key(0, "k"), "before and after")
			})
		})
	}
}

func TestALeaderThatIsCutOffConfirmsNothing(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.boot()
		old := c.leader(0)
		c.net.Isolate(old.name)
		wrote, ctx := make(chan error), within(t, 5*time.Second)
		go func() { wrote <- old.store().Update(ctx, 0, put(key(0, "k"), "v")) }()
		if err := old.store().View(ctx, 0, func(tx kv.Tx) error { tx.Get(key(0, "k")); return nil }); !errors.Is(err, paddock.ErrNotLeader) {
			t.Errorf("a read gave %v", err)
		}
		if err := <-wrote; !errors.Is(err, paddock.ErrUnavailable) || ctx.Err() != nil {
			t.Errorf("a write gave %v", err)
		}
	})
}

func TestLeadsAreSpreadEvenlyAndComeBackAfterARestart(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 12, func(t *testing.T, c *cluster) {
		c.boot()
		c.awaitLeads(4, 4)
		c.crash(c.servers[0])
		c.awaitLeads(6, 6)
		c.start(c.servers[0])
		c.awaitLeads(4, 4)
	})
}

func (c *cluster) awaitLeads(least, most int) {
	c.t.Helper()
	c.eventually(fmt.Sprintf("each server led from %d to %d partitions", least, most), func() bool {
		return !slices.ContainsFunc(c.running(), func(s *server) bool {
			led := 0
			for p := range paddock.Partition(c.config.Partitions) {
				if s.store().Leads(p) {
					led++
				}
			}
			return led < least || led > most
		})
	})
}

func TestAServerThatFlapsSoonStopsDisturbingTheRest(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 3, func(t *testing.T, c *cluster) {
		c.boot()
		flap := func(times int) {
			for range times {
				mend := c.net.Isolate("meta3")
				time.Sleep(2 * time.Second)
				mend()
				time.Sleep(10 * time.Second)
			}
		}
		flap(2)
		before := c.terms()
		if flap(5); c.terms() != before {
			t.Errorf("%d more elections", c.terms()-before)
		}
	})
}

func TestALeaderWhoseDiskStallsHandsOver(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.boot()
		old, stall := c.leader(0), make(chan struct{})
		defer close(stall)
		old.onSync.Store(new(func() error { <-stall; return nil }))
		c.must(old.store().View(within(t, 10*time.Millisecond), 0, func(kv.Tx) error { return nil }))
		old.store().Update(within(t, 2*time.Second), 0, put(key(0, "k"), "v"))
		if c.leader(0) == old {
			t.Error("it still leads")
		}
		c.put(key(0, "k"), "w")
	})
}

func TestALeaderWhoseDiskStallsBeforeItsTermBeginsHandsOver(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.boot()
		first, stall := c.leader(0), make(chan struct{})
		defer close(stall)
		c.crash(first)
		c.leader(0)
		c.start(first)
		// It is handed its lead back. The first sync after it has won is that of its term's first entry.
		var stalled atomic.Bool
		first.onSync.Store(new(func() error {
			if time.Sleep(100 * time.Millisecond); first.store().Router().Leader(0) == first.name {
				stalled.Store(true)
				<-stall
			}
			return nil
		}))
		c.eventually("its disk stalled", stalled.Load)
		if first.store().Leads(0) {
			t.Fatal("its term had begun")
		}
		c.must(c.except(first)[0].store().Update(within(t, 10*time.Second), 0, put(key(0, "k"), "v")))
	})
}

func TestAFailedSyncStopsTheServerAndConfirmsNothing(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 1, func(t *testing.T, c *cluster) {
		c.boot()
		s := c.servers[0]
		c.put(key(0, "k"), "safe")
		var failed atomic.Bool
		s.onSync.Store(new(func() error {
			if failed.Swap(true) {
				t.Error("the sync was tried again")
			}
			return syscall.EIO
		}))
		if err := s.store().Update(t.Context(), 0, put(key(0, "k"), "lost")); !errors.Is(err, paddock.ErrUnavailable) {
			t.Errorf("the write gave %v", err)
		}
		stopped := s.life.Load()
		if <-stopped.done; !errors.Is(stopped.err, syscall.EIO) {
			t.Errorf("Run returned %v", stopped.err)
		}
		s.life.Store(nil)
		s.onSync.Store(nil)
		s.fs = s.fs.CrashClone(vfs.CrashCloneCfg{})
		c.start(s)
		c.expect(key(0, "k"), "safe")
	})
}

func TestAFailedSyncOfTheWitnessLedgerStopsTheServerToo(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.boot()
		s := c.servers[0]
		s.ledgerFails.Store(true)
		c.put(key(0, "k"), "v")
		c.eventually("the server stopped", func() bool { return s.life.Load().ctx.Err() != nil })
		s.life.Store(nil)
	})
}

// expectOnlyFrom checks that p's filler is whole on the server, by having it lead.
func (c *cluster) expectOnlyFrom(s *server, p paddock.Partition, bytes int) {
	c.t.Helper()
	c.eventually(s.name+" led", func() bool { return s.store().Leads(p) })
	var pairs []kv.Pair
	c.must(s.store().View(c.t.Context(), p, func(tx kv.Tx) error { pairs = tx.Scan(kv.Prefix(key(p, "filler")), bytes); return nil }))
	if len(pairs) != bytes>>14 {
		c.t.Errorf("%s has %d values, want %d", s.name, len(pairs), bytes>>14)
	}
}

func TestAReplicaThatTheLogHasLeftBehindGetsASnapshotThatSurvivesCrashes(t *testing.T) {
	t.Parallel()
	const bytes = 4 << 20
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.boot()
		behind := c.servers[0]
		c.put(key(0, "gone"), "v")
		c.stop(behind)
		c.update(0, func(tx kv.Tx) error { tx.Delete(key(0, "gone")); return nil })
		fill(c, 0, bytes)
		time.Sleep(time.Second)
		for _, victim := range []*server{behind, c.leader(0)} {
			if behind.life.Load() == nil {
				c.start(behind)
			}
			c.eventually("a snapshot was on its way", behind.isStaging)
			c.crash(victim)
			c.start(victim)
		}
		c.awaitHealth()
		if behind.count("snapshots") != 1 {
			t.Errorf("it took %v snapshots", behind.count("snapshots"))
		}
		c.crash(behind)
		c.start(behind)
		c.expectOnlyFrom(behind, 0, bytes)
		c.expect(key(0, "gone"), "")
	})
}

func TestASnapshotWhoseSenderIsGoneLeavesNothingOnDisk(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.boot()
		behind := c.servers[2]
		c.crash(behind)
		fill(c, 0, 4<<20)
		time.Sleep(time.Second)
		c.start(behind)
		c.eventually("a snapshot was on its way", behind.isStaging)
		c.stop(c.servers[0])
		c.stop(c.servers[1])
		c.eventually("it was dropped", func() bool { return !behind.isStaging() })
	})
}

func TestALearnerThatLeavesAndRejoinsDuringItsSnapshotCatchesUp(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.boot()
		fill(c, 0, 4<<20)
		leader, learner := c.leader(0), c.newServer()
		leaver := c.except(leader)[0]
		c.start(learner)
		c.must(c.changeServers(AddServer, learner))
		c.eventually("the leader heard the new server", func() bool { return c.status(leader).MemberAt(learner.name).Up })
		c.awaitHealth()
		c.net.Delay(leader.name, learner.name, 200*time.Millisecond)
		c.must(c.changeServers(DrainServer, leaver))
		c.eventually("a snapshot was on its way", learner.isStaging)

		release := c.net.Stall(simnet.Everyone, learner.name) // so it keeps its replica
		for _, turn := range [][2]*server{{leaver, learner}, {learner, leaver}} {
			c.must(c.changeServers(AddServer, turn[0]))
			c.must(c.changeServers(DrainServer, turn[1]))
			time.Sleep(400 * time.Millisecond)
		}
		release()
		c.eventually("it had a vote", func() bool { return slices.Contains(c.status(leader).Partitions[0].Replicas, learner.name) })
	})
}

func (s *server) isStaging() bool {
	staged, _ := s.fs.List("data/staging")
	return len(staged) > 0
}

func TestTheLogIsNotCutBeyondWhatTheStateHasFlushed(t *testing.T) {
	t.Parallel()
	const bytes = 160 << 10 // more than so small a disk keeps of its logs, and less than fills a write buffer
	simulate(t, 1, 2, func(t *testing.T, c *cluster) {
		c.servers[0].usage.Store(&vfs.DiskUsage{TotalBytes: 1 << 20, AvailBytes: 1 << 20})
		c.boot()
		fill(c, 0, bytes)
		time.Sleep(time.Second)
		c.put(key(1, "k"), "syncs the log")
		c.crash(c.servers[0])
		if kept := c.logBytes(c.servers[0]); kept >= bytes {
			t.Fatalf("the log has %d bytes, and so was never cut", kept)
		}
		c.start(c.servers[0])
		c.expectOnlyFrom(c.servers[0], 0, bytes)
	})
}

func TestANewLeaderWhoseOnlyFollowerNeedsASnapshotSendsIt(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.boot()
		c.crash(c.servers[2])
		fill(c, 0, 4<<20)
		c.put(key(0, "k"), "v")
		time.Sleep(time.Second)
		c.crash(c.servers[:2]...)
		c.start(c.servers[1:]...)
		c.expect(key(0, "k"), "v")
	})
}

func TestASnapshotWhoseAnswerIsLostStillCounts(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.boot()
		behind := c.servers[2]
		c.crash(behind)
		fill(c, 0, 4<<20)
		time.Sleep(time.Second)
		c.start(behind)
		for behind.count("snapshots") == 0 {
			time.Sleep(100 * time.Microsecond)
		}
		c.net.Reset(behind.name, c.leader(0).name)
		c.awaitHealth()
	})
}

func TestServersAreAddedDrainedAndRemovedUnderLoad(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 6, func(t *testing.T, c *cluster) {
		c.boot()
		if err := c.changeServers(DrainServer, c.servers[0]); err == nil || !strings.Contains(err.Error(), "needs 3 servers") {
			t.Errorf("draining one of three gave %v", err)
		}
		founders := slices.Clone(c.servers)
		for range 3 {
			s := c.newServer()
			c.start(s)
			c.must(c.changeServers(AddServer, s))
		}
		var confirmed, tried atomic.Int64
		via := c.servers[5].store()
		stop := hammer(1, func(ctx context.Context, _ string) {
			if tried.Add(1); via.Update(ctx, 0, putEverywhere) == nil {
				confirmed.Add(1)
			}
			time.Sleep(50 * time.Millisecond)
		})
		defer stop()
		c.awaitLeads(1, 1)
		if err := c.changeServers(RemoveServer, founders[0]); err == nil || !strings.Contains(err.Error(), "drain it first") {
			t.Errorf("removing a server that holds replicas gave %v", err)
		}
		c.awaitReplicas()
		c.crash(founders[0]) // a dead server can be drained too
		for _, s := range founders {
			c.must(c.changeServers(DrainServer, s))
			c.eventually(s.name+" could be removed", func() bool { return c.changeServers(RemoveServer, s) == nil })
			c.stop(s)
		}
		stop()
		c.awaitHealth()
		// None of the founders is left to be a witness, or to tell an empty disk who it is.
		c.crash(c.running()...)
		c.servers[3].fs = vfs.NewCrashableMem()
		c.start(c.servers[3:]...)
		c.awaitHealth()
		var n int64
		c.update(1, func(tx kv.Tx) error { n = kv.Counter(tx.Get(key(1, "n"))); return nil })
		if n < confirmed.Load() || n > tried.Load() || n == 0 {
			t.Errorf("counted %d, of %d confirmed and %d tried", n, confirmed.Load(), tried.Load())
		}
	})
}

func TestADrainedServerDeletesWhatItHeld(t *testing.T) {
	t.Parallel()
	simulate(t, 4, 4, func(t *testing.T, c *cluster) {
		c.boot()
		drained := c.leader(0)
		c.put(key(0, "k"), "v")
		state := drained.store().leader(0).term.Disk.State
		c.must(c.changeServers(DrainServer, drained))
		c.eventually("its copy was gone", func() bool {
			_, closer, err := state.Get([]byte(key(0, "k")))
			return err != nil || closer.Close() != nil
		})
		c.expect(key(0, "k"), "v")
	})
}

func TestOneNearlyFullDiskStopsItsPartitionsGrowing(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.boot()
		leader := c.leader(0)
		full := c.except(leader)[0]
		full.usage.Store(&vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 20})
		c.eventually("growth was refused", func() bool { return errors.Is(leader.store().Room(0), syscall.ENOSPC) })
		c.update(0, func(tx kv.Tx) error { tx.Delete(key(0, "k")); return nil })
		full.usage.Store(&vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 29})
		c.eventually("growth was allowed", func() bool { return leader.store().Room(0) == nil })
	})
}

func TestAServerWithNoRoomAtAllWaitsForSome(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.boot()
		full := c.leader(0)
		full.usage.Store(&vfs.DiskUsage{TotalBytes: 1 << 30})
		c.put(key(0, "k"), "v")
		time.Sleep(5 * time.Second)
		full.usage.Store(nil)
		c.awaitHealth()
		c.crash(c.except(full)[0])
		c.put(key(0, "k"), "w")
	})
}

func TestALeaderWithRoomForItsLogAloneHandsOver(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.boot()
		full := c.leader(0)
		full.stateIsFull.Store(true)
		defer full.stateIsFull.Store(false)
		for i := range 24 {
			c.put(key(0, i%4), string(make([]byte, 64<<10)))
		}
		c.eventually("another server led", func() bool { return c.leader(0) != full })
		c.put(key(0, "k"), "v")
	})
}

func TestAServerThatStartsOnAFullDiskWaitsForRoom(t *testing.T) {
	t.Parallel()
	for _, emptied := range []bool{false, true} {
		simulate(t, 3, 1, func(t *testing.T, c *cluster) {
			c.boot()
			full := c.leader(0)
			c.put(key(0, "k"), "v")
			if c.crash(full); emptied {
				full.fs = vfs.NewCrashableMem()
			}
			full.usage.Store(&vfs.DiskUsage{TotalBytes: 1 << 30})
			time.AfterFunc(5*time.Second, func() { full.usage.Store(nil) })
			c.start(full)
			c.awaitHealth()
			c.crash(c.except(full)[0])
			c.put(key(0, "k"), "w")
		})
	}
}

func (c *cluster) holds(s *server) (replicas int) {
	for _, p := range c.status(c.leader(0)).Partitions {
		if slices.Contains(p.Replicas, s.name) {
			replicas++
		}
	}
	return replicas
}

func TestADeadServersReplicasAreRebuiltUnaskedAndItGetsAShareWhenItIsBack(t *testing.T) {
	t.Parallel()
	simulate(t, 4, 4, func(t *testing.T, c *cluster) {
		c.config.Grace = 10 * time.Second
		c.boot()
		dead := c.leader(0)
		c.crash(dead)
		if time.Sleep(c.config.Grace - time.Second); c.holds(dead) != 3 {
			t.Fatal("replicas moved within the grace")
		}
		c.eventually("it held nothing", func() bool { return c.holds(dead) == 0 })
		c.awaitHealth()
		second := c.except(dead)[0]
		c.crash(second)
		for p := range paddock.Partition(4) {
			c.put(key(p, "k"), "v")
		}
		c.start(dead, second)
		c.eventually("it had its share", func() bool { return c.holds(dead) == 3 })
	})
}

func TestADeadServerKeepsItsReplicasUntilThereIsAnotherToTakeThem(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 2, func(t *testing.T, c *cluster) {
		c.config.Grace = 5 * time.Second
		c.boot()
		dead, spare := c.leader(0), c.newServer()
		c.crash(dead)
		if time.Sleep(3 * c.config.Grace); c.holds(dead) != 2 {
			t.Fatal("partitions were left with two replicas")
		}
		c.start(spare)
		c.must(c.changeServers(AddServer, spare))
		c.eventually("it held nothing", func() bool { return c.holds(dead) == 0 })
		c.must(c.changeServers(RemoveServer, dead))
	})
}
