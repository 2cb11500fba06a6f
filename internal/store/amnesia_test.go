package store

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lab/simnet"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// expectSilence checks that for a long while no running server answers a read or commits a write.
func (c *cluster) expectSilence() {
	c.t.Helper()
	for _, s := range c.running() {
		for _, fn := range []func(kv.Tx) error{func(kv.Tx) error { return nil }, put(key(0, "k"), "wrong")} {
			if err := s.store().Update(within(c.t, 5*time.Second), 0, fn); !paddock.Transient(err) {
				c.t.Fatalf("%s answered: %v", s.name, err)
			}
		}
	}
}

func TestFoundersMayStartInAnyOrderAndALateOneIsNotTakenForEmptied(t *testing.T) {
	t.Parallel()
	for late := range 3 {
		simulate(t, 3, 3, func(t *testing.T, c *cluster) {
			for _, s := range c.except(c.servers[late]) {
				time.Sleep(7 * time.Second)
				c.start(s)
			}
			c.expectSilence() // the last one's disk may hold a filesystem
			c.start(c.servers[late])
			c.put(key(0, "k"), "v")
			// It can make a majority with just one other, so it must be a voter from the start.
			c.crash(c.except(c.servers[late])[0])
			c.expect(key(0, "k"), "v")
			if c.servers[late].count("snapshots") > 0 {
				t.Error("the late founder was copied afresh")
			}
		})
	}
}

// C is down, A and B commit, A is lost, and B comes back with C on a disk that lacks the commit.
func TestAServerWhoseDiskHasLostACommitDoesNotHelpToEraseIt(t *testing.T) {
	t.Parallel()
	disks := map[string]func(c *cluster, b *server) *vfs.MemFS{
		"empty": func(*cluster, *server) *vfs.MemFS { return vfs.NewCrashableMem() },
		"copied while it was stopped": func(c *cluster, b *server) *vfs.MemFS {
			c.stop(b)
			defer c.start(b)
			return b.copyDisk()
		},
		"copied while it ran": func(c *cluster, b *server) *vfs.MemFS {
			defer time.Sleep(1100 * time.Millisecond)
			defer c.put(key(0, "other"), "v")
			return b.copyDisk()
		},
	}
	for name, olderDisk := range disks {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, 1, func(t *testing.T, c *cluster) {
				c.boot()
				a, b, third := c.servers[0], c.servers[1], c.servers[2]
				c.put(key(0, "k"), "old")
				c.crash(third)
				older := olderDisk(c, b)
				c.put(key(0, "k"), "new")
				c.crash(a, b)
				b.fs = older
				c.start(b, third)
				c.expectSilence()
				c.crash(b) // what it has learned of its disk must outlast a restart
				c.start(b)
				c.expectSilence()
				c.start(a)
				c.expect(key(0, "k"), "new")
				c.awaitHealth()
				c.crash(a)
				c.expect(key(0, "k"), "new")
			})
		})
	}
}

// copyJustAfterAMark returns a copy that the witnesses will take for the disk itself, if the server stops within a second.
func (c *cluster) copyJustAfterAMark(s *server) *vfs.MemFS {
	time.Sleep(3 * time.Second)
	c.put(key(0, "k"), "old")
	time.Sleep(50 * time.Millisecond)
	return s.copyDisk()
}

func TestTheWitnessesHearAtOnceOfAnIdleServersFirstWrite(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.boot()
		a := c.leader(0)
		b, third := c.except(a)[0], c.except(a)[1]
		c.crash(third)
		time.Sleep(3 * time.Second)
		older := b.copyDisk()
		c.put(key(0, "k"), "new")
		time.Sleep(20 * time.Millisecond)
		c.crash(a, b)
		b.fs = older
		c.start(b, third)
		c.expectSilence()
	})
}

// loseACommit leaves only a with a confirmed change, and the other two stopped.
func (c *cluster) loseACommit() (a *server, others []*server) {
	first := c.leader(0)
	c.crash(first)
	a = c.leader(0)
	b := slices.DeleteFunc(c.except(a), func(s *server) bool { return s == first })[0]
	older := c.copyJustAfterAMark(b)
	c.put(key(0, "k"), "new")
	c.crash(b)
	b.fs = older
	time.Sleep(3 * time.Second)
	return a, []*server{first, b}
}

// loseACommitUnseen is loseACommit, with witnesses that know nothing of it either, since they have lost their ledgers.
func (c *cluster) loseACommitUnseen() (a *server, others []*server) {
	a, others = c.loseACommit()
	c.stop(a)
	c.must(a.fs.Remove("data/witness"))
	c.stopWitness()
	c.startWitness()
	c.start(a)
	time.Sleep(3 * time.Second)
	return a, others
}

func TestACopyTooRecentForTheWitnessesDoesNotOutvoteARunningReplica(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, 30 * time.Millisecond, 300 * time.Millisecond} {
		simulate(t, 3, 1, func(t *testing.T, c *cluster) {
			c.boot()
			a, others := c.loseACommitUnseen()
			c.crash(a)
			c.net.Delay(a.name, simnet.Everyone, delay)
			c.start(append(others, a)...)
			c.expect(key(0, "k"), "new")
		})
	}
}

func TestServersThatWaitForASilentVoterStillStandInTurn(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 6, func(t *testing.T, c *cluster) {
		c.boot()
		time.Sleep(10 * time.Second)
		before := c.status(c.servers[0]).Partitions
		c.crash(c.servers...)
		c.stopWitness() // so that the two end their waits together
		c.start(c.servers[:2]...)
		time.Sleep(250 * time.Millisecond)
		c.startWitness()
		for p, was := range before {
			if now := c.status(c.leader(paddock.Partition(p))).Partitions[p]; now.Term > was.Term+1 {
				t.Errorf("partition %d took %d elections", p, now.Term-was.Term)
			}
		}
	})
}

func TestAReplicaThatTheLeaderContradictsIsCopiedAfresh(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.boot()
		a, others := c.loseACommitUnseen()
		mend := c.net.Isolate(a.name)
		c.start(others...)
		c.put(key(0, "other"), "v")
		mend()
		c.eventually("it was copied afresh", func() bool { return a.count("snapshots") == 1 })
		c.awaitHealth()
		c.crash(c.leader(0))
		c.expect(key(0, "other"), "v")
	})
}

func TestACopyTooRecentForTheWitnessesIsCaughtByTheLeader(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.boot()
		b := c.except(c.leader(0))[0]
		older := c.copyJustAfterAMark(b)
		c.must(c.leader(0).store().Update(t.Context(), 0, put(key(0, "k"), "new")))
		time.Sleep(5 * time.Millisecond)
		c.crash(b)
		b.fs = older
		c.start(b)
		c.eventually("it was copied afresh", func() bool { return b.count("snapshots") == 1 })
		c.awaitHealth()
		c.crash(c.leader(0))
		c.expect(key(0, "k"), "new")
	})
}

func TestOfFiveReplicasTwoMayLoseTheirDisksAtOnce(t *testing.T) {
	t.Parallel()
	simulate(t, 5, 2, func(t *testing.T, c *cluster) {
		c.config.Replicas = 5
		c.boot()
		c.put(key(0, "k"), "v")
		for _, pair := range [][]*server{c.servers[:2], c.servers[2:4], c.servers[3:]} {
			c.crash(pair...)
			pair[0].fs, pair[1].fs = vfs.NewCrashableMem(), vfs.NewCrashableMem()
			c.start(pair...)
			c.awaitHealth()
		}
		c.crash(c.servers[:2]...)
		c.expect(key(0, "k"), "v")
	})
}

func TestAWitnessThatLosesItsOwnDiskIsToldAgain(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.boot()
		a, b, third := c.servers[0], c.servers[1], c.servers[2]
		c.stop(b)
		c.stopWitness()
		c.startWitness()
		time.Sleep(15 * time.Second)
		c.crash(a, third)
		b.fs, third.fs = vfs.NewCrashableMem(), vfs.NewCrashableMem()
		c.start(b, third) // each would take itself for a founder, but for the block servers
		c.expectSilence()
	})
}

func TestAfterPowerLossTwoServersComeBackWithoutTheThird(t *testing.T) {
	t.Parallel()
	for _, witnessed := range []bool{true, false} {
		simulate(t, 3, 3, func(t *testing.T, c *cluster) {
			c.boot()
			c.put(key(0, "k"), "v")
			if c.crash(c.servers...); !witnessed {
				c.stopWitness()
			}
			c.start(c.servers[1:]...)
			if !witnessed {
				c.expectSilence()
				for _, s := range c.running() {
					_, err := Vouch.Call(t.Context(), c.admin.To(s.name), &wire.Empty{})
					c.must(err)
				}
			}
			c.expect(key(0, "k"), "v")
		})
	}
}

func TestSalvageRestartsFromTheLastCopyAndTheOthersRefill(t *testing.T) {
	t.Parallel()
	for _, outOfDate := range []bool{false, true} {
		simulate(t, 3, 2, func(t *testing.T, c *cluster) {
			c.boot()
			last := c.servers[2]
			salvage := func() error {
				_, err := Salvage.Call(t.Context(), c.admin.To(last.name), &wire.Empty{})
				return err
			}
			if salvage() == nil {
				t.Fatal("a healthy store was salvaged")
			}
			c.put(key(1, "k"), "v")
			time.Sleep(10 * time.Millisecond)
			copied := last.copyDisk()
			time.Sleep(3 * time.Second)
			if c.crash(c.servers...); outOfDate {
				last.fs = copied
			}
			for _, s := range c.except(last) {
				s.fs = vfs.NewCrashableMem()
			}
			c.start(c.servers...)
			c.expectSilence()
			c.must(salvage())
			c.awaitHealth()
			c.crash(last)
			c.expect(key(1, "k"), "v")
		})
	}
}

func TestSalvageLeavesAPartitionToTheSurvivorWithTheLatestCopy(t *testing.T) {
	t.Parallel()
	simulate(t, 4, 1, func(t *testing.T, c *cluster) {
		c.boot()
		c.put(key(0, "k"), "old")
		leader, leaver := c.drainAFollower()
		c.eventually("the leaver has left", func() bool { return !slices.Contains(c.status(leader).Partitions[0].Replicas, leaver.name) })
		c.put(key(0, "k"), "new")
		time.Sleep(time.Second)
		members := c.except(leaver)
		survivor, lost := members[0], members[1:]
		c.crash(lost...)
		for _, s := range lost {
			s.fs = vfs.NewCrashableMem()
		}
		c.start(lost...)
		c.expectSilence()
		if _, err := Salvage.Call(t.Context(), c.admin.To(leaver.name), &wire.Empty{}); err == nil || !strings.Contains(err.Error(), survivor.name+" has a later copy") {
			t.Fatalf("salvaging the old copy gave %v", err)
		}
		_, err := Salvage.Call(t.Context(), c.admin.To(survivor.name), &wire.Empty{})
		c.must(err)
		c.awaitReplicas()
		c.expect(key(0, "k"), "new")
	})
}

// A replica's state is deleted before its log, which may then go further than any whole copy.
func TestSalvageTakesAHalfDeletedReplicaForNoCopy(t *testing.T) {
	t.Parallel()
	simulate(t, 4, 1, func(t *testing.T, c *cluster) {
		for _, s := range c.servers {
			s.usage.Store(&vfs.DiskUsage{TotalBytes: 1 << 20, AvailBytes: 1 << 20}) // a small disk keeps a short log
		}
		c.boot()
		c.put(key(0, "k"), "v")
		leader := c.leader(0)
		older := leader.copyDisk()
		fill(c, 0, 256<<10) // so that the logs lose their beginnings
		_, leaver := c.drainAFollower()
		var beforeLastSync atomic.Pointer[vfs.MemFS]
		leaver.onSync.Store(new(func() error {
			beforeLastSync.Store(leaver.fs.CrashClone(vfs.CrashCloneCfg{}))
			return nil
		}))
		time.Sleep(30 * time.Second)
		leaver.onSync.Store(nil)
		c.crash(c.servers...)
		for _, s := range c.servers {
			s.fs = vfs.NewCrashableMem()
		}
		leaver.fs = beforeLastSync.Load()
		c.start(c.servers...)
		c.expectSilence()
		if _, err := Salvage.Call(t.Context(), c.admin.To(leaver.name), &wire.Empty{}); err == nil || !strings.Contains(err.Error(), "holds no partition") {
			t.Fatalf("salvaging what was half deleted gave %v", err)
		}
		c.stop(leader)
		leader.fs = older
		c.start(leader)
		c.expectSilence()
		_, err := Salvage.Call(t.Context(), c.admin.To(leader.name), &wire.Empty{})
		c.must(err)
		c.awaitReplicas()
		c.expect(key(0, "k"), "v")
	})
}

func TestADamagedFileIsNoticedAndItsReplicasAreRebuilt(t *testing.T) {
	t.Parallel()
	const bytes = 256 << 10
	for _, file := range []string{"state/.sst", "state/MANIFEST", "log/.log", "log/.sst"} {
		t.Run(file, func(t *testing.T) {
			simulate(t, 3, 1, func(t *testing.T, c *cluster) {
				c.boot()
				s := c.leader(0)
				fill(c, 0, bytes)
				c.stop(s)
				damage(c, s, file)
				c.start(s)
				// The damage may be met at the start, or only when the server leads and reads.
				c.eventually("the damage was mended", func() bool {
					s.store().View(within(t, time.Second), 0, func(tx kv.Tx) error { tx.Scan(table(0), bytes); return nil })
					return s.count("snapshots") > 0
				})
				c.expectOnlyFrom(s, 0, bytes)
			})
		})
	}
}

func TestDamageInAFollowersColdTableIsFoundThoughNobodyReadsIt(t *testing.T) {
	t.Parallel()
	const bytes = 256 << 10
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.boot()
		s := c.except(c.leader(0))[0]
		fill(c, 0, bytes)
		c.stop(s)
		c.start(s)
		time.Sleep(30 * time.Second)
		damage(c, s, "state/.sst")
		c.eventually("the damage was mended", func() bool { return s.count("snapshots") > 0 })
		c.awaitHealth()
		c.crash(c.leader(0))
		c.put(key(0, "k"), "v")
	})
}

// damage flips the bytes of every file in a directory whose name contains something.
func damage(c *cluster, s *server, pattern string) {
	dir, part, _ := strings.Cut(pattern, "/")
	names, err := s.fs.List("data/" + dir)
	c.must(err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, part) || strings.HasPrefix(name, "marker") })
	if len(names) == 0 {
		c.t.Fatal("there is nothing to damage")
	}
	for _, name := range names {
		contents, err := s.fs.UnsafeGetFileDataBuffer(fmt.Sprint("data/", dir, "/", name))
		c.must(err)
		for i := 20; i < len(contents); i += 1000 {
			contents[i] ^= 0x55
		}
	}
}

func TestAnothersDirectoryIsRefusedUntouched(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 3, func(t *testing.T, c *cluster) {
		c.boot()
		a, b := c.servers[0], c.servers[1]
		refused := func(s *server, why string) {
			t.Helper()
			before := s.fs.String()
			if err := c.tryStart(s); err == nil || !strings.Contains(err.Error(), why) {
				t.Errorf("got %v, want %q", err, why)
			} else if s.fs.String() != before {
				t.Errorf("refusing with %q changed the directory", err)
			}
		}
		c.stop(a)
		c.stop(b)
		refused(&server{name: b.name, fs: a.fs}, "belongs to meta1, not meta2")
		c.config.Partitions++
		refused(a, "was made for 3 partitions")
		c.config.Filesystem = "another"
		refused(a, "belongs to another filesystem")
		c.config.Dir = "data/log"
		refused(a, "is not a metadata server's directory")
	})
}
