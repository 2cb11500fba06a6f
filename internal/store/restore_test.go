package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/store/host"
)

func (c *cluster) restore() (*host.Restored, error) {
	return host.Restore(within(c.t, 20*time.Second), c.admin, c.founders(), host.RestoreOptions{})
}

func (c *cluster) mustRestore() {
	c.t.Helper()
	if restored, err := c.restore(); err != nil || restored.Uneven {
		c.t.Fatalf("the restore gave %+v, %v", restored, err)
	}
}

func (c *cluster) putEverywhere(value string) {
	c.t.Helper()
	for p := range paddock.Partition(c.config.Partitions) {
		c.put(key(p, "k"), value)
	}
}

func (c *cluster) expectEverywhere(value string) {
	c.t.Helper()
	for p := range paddock.Partition(c.config.Partitions) {
		c.expect(key(p, "k"), value)
	}
}

// backUp copies every disk at one moment. PutBack stops every server, and gives some their copies and the block server an empty disk.
func (c *cluster) backUp() (putBack func(...*server)) {
	running, copies := c.running(), map[*server]*server{}
	c.crash(running...)
	for _, s := range c.servers {
		copies[s] = &server{fs: s.copyDisk()}
	}
	c.start(running...)
	return func(servers ...*server) {
		c.crash(c.servers...)
		c.stopWitness()
		c.startWitness()
		for _, s := range servers {
			s.fs = copies[s].copyDisk()
		}
	}
}

// withBackup runs a test on servers that keep notes, and have carried on since a backup.
func withBackup(t *testing.T, founders, partitions int, test func(t *testing.T, c *cluster, putBack func(...*server))) {
	simulate(t, founders, partitions, func(t *testing.T, c *cluster) {
		c.keepsNotes = true
		c.boot()
		c.putEverywhere("saved")
		putBack := c.backUp()
		c.putEverywhere("undone")
		test(t, c, putBack)
	})
}

func TestDisksThatAllWentBackWaitForTheRightOnes(t *testing.T) {
	t.Parallel()
	withBackup(t, 3, 2, func(t *testing.T, c *cluster, putBack func(...*server)) {
		c.crash(c.servers...)
		var mounts []func()
		for _, s := range c.servers {
			mounts = append(mounts, c.unmount(s))
		}
		putBack(c.servers...)
		c.start(c.servers...)
		c.expectSilence()
		for _, mount := range mounts {
			mount()
		}
		c.expectEverywhere("undone")
	})
}

// putAllBackBy makes changes, and restarts every server on a copy of its disk from before them.
func (c *cluster) putAllBackBy(beforehand func(), values ...string) {
	c.keepsNotes, c.config.BlockServers = true, nil
	c.boot()
	c.put(key(0, "k"), "old")
	time.Sleep(6 * time.Second)
	c.put(key(0, "k"), "old")
	time.Sleep(100 * time.Millisecond)
	var copies []*vfs.MemFS
	for _, s := range c.servers {
		copies = append(copies, s.copyDisk())
	}
	beforehand()
	c.noteTime.Store(int64(50 * time.Millisecond))
	for _, value := range values {
		c.put(key(0, "k"), value)
	}
	c.noteTime.Store(0)
	c.crash(c.servers...)
	for i, s := range c.servers {
		s.fs = copies[i]
	}
	c.start(c.servers...)
}

// This is also what a power cut leaves, if it lets every note through and no log.
func TestDisksThatAllWentBackByOneChangeGetItFromTheirNotes(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.putAllBackBy(func() {}, "new")
		c.expect(key(0, "k"), "new")
		c.awaitHealth()
	})
}

func TestDisksThatAllWentBackByTwoChangesServeNothing(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.putAllBackBy(func() {}, "new", "newer")
		c.expectSilence()
	})
}

func TestDisksThatAllWentBackByOneChangeServeNothingIfItCouldNotBeCopied(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.putAllBackBy(func() {
			for _, s := range c.servers {
				dir, err := s.notes.OpenDir("")
				c.must(errors.Join(err, s.notes.Remove("last"), dir.Sync()))
			}
		}, "new")
		c.expectSilence()
	})
}

func TestACommitWaitsForTheLogAndTheNoteAtOnce(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		const each = 10 * time.Millisecond
		c.keepsNotes = true
		c.boot()
		c.slowSyncs(each)
		c.noteTime.Store(int64(each))
		began := time.Now()
		for i := range 20 {
			c.put(key(0, "k"), fmt.Sprint(i))
		}
		if took := time.Since(began); took > 20*each*3/2 {
			t.Errorf("20 changes took %v of virtual time", took)
		}
	})
}

func TestAServerWhoseNoteFailsStopsNoChange(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.keepsNotes = true
		c.boot()
		c.put(key(0, "k"), "before")
		s := c.leader(0)
		s.noteFails.Store(true)
		began := time.Now()
		for range 100 {
			c.put(key(0, "k"), "meanwhile")
		}
		if took := time.Since(began); took > 3*time.Second {
			t.Errorf("the changes took %v of virtual time", took)
		}
		time.Sleep(30 * time.Second)
		own := c.status(s).Members[slices.Index(c.servers, s)]
		if _, err := host.DescribeBackup.Call(t.Context(), c.admin.To(s.addr), &host.BackupRequest{}); err == nil || !own.NoteHung {
			t.Errorf("a backup is told %v, and the status is %+v", err, own)
		}
		s.noteFails.Store(false)
		c.awaitHealth()
	})
}

func TestNothingIsConfirmedAheadOfTheNotes(t *testing.T) {
	t.Parallel()
	for _, hangs := range []bool{false, true} {
		simulate(t, 3, 1, func(t *testing.T, c *cluster) {
			const outage = time.Minute
			c.keepsNotes = true
			c.boot()
			c.put(key(0, "k"), "before")
			leader := c.leader(0)
			for _, s := range c.servers {
				s.noteFails.Store(!hangs)
			}
			if hangs {
				c.noteTime.Store(int64(outage))
			}
			if err := leader.store().Update(within(t, outage/2), 0, put(key(0, "k"), "meanwhile")); err == nil {
				t.Error("a change was confirmed")
			}
			c.noteTime.Store(0)
			for _, s := range c.servers {
				s.noteFails.Store(false)
			}
			time.Sleep(outage)
			c.put(key(0, "k"), "after")
		})
	}
}

func TestARestoreByABareMajorityTakesTheLatestCopyAndRefillsTheLateServer(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 3, func(t *testing.T, c *cluster) {
		c.keepsNotes = true
		c.boot()
		lagging, whole, late := c.servers[0], c.servers[1], c.servers[2]
		c.crash(lagging)
		c.putEverywhere("saved")
		putBack := c.backUp()
		c.putEverywhere("undone")
		putBack(c.servers...)
		c.start(lagging, whole)
		c.mustRestore()
		c.expectEverywhere("saved")
		c.putEverywhere("new")
		c.start(late)
		c.awaitHealth()
		c.crash(whole)
		c.expectEverywhere("new")
	})
}

func TestARestoreChangesNothingWhileAPartitionLacksItsMajority(t *testing.T) {
	t.Parallel()
	withBackup(t, 5, 5, func(t *testing.T, c *cluster, putBack func(...*server)) {
		putBack(c.servers...)
		c.start(c.servers[:3]...)
		if _, err := c.restore(); err == nil || !strings.Contains(err.Error(), "start meta") {
			t.Fatalf("the restore gave %v", err)
		}
		c.start(c.servers[3:]...)
		c.expectSilence()
		c.mustRestore()
		c.expectEverywhere("saved")
		c.awaitHealth()
	})
}

func TestARestoreRefusesARunningServerThatWasNotPutBack(t *testing.T) {
	t.Parallel()
	withBackup(t, 3, 1, func(t *testing.T, c *cluster, putBack func(...*server)) {
		time.Sleep(time.Second)
		putBack(c.servers[:2]...)
		c.start(c.servers...)
		if _, err := c.restore(); err == nil || !strings.Contains(err.Error(), "meta3 has not been put back") {
			t.Fatalf("the restore gave %v", err)
		}
		c.stop(c.servers[2])
		c.servers[2].fs = vfs.NewCrashableMem()
		c.start(c.servers[2])
		c.mustRestore()
		c.expectEverywhere("saved")
		c.awaitHealth()
	})
}

func TestASecondRestoreOutranksTheFirstThoughItsDisksKnowNothingOfIt(t *testing.T) {
	t.Parallel()
	withBackup(t, 3, 2, func(t *testing.T, c *cluster, putBack func(...*server)) {
		c.crash(c.servers...)
		c.servers[0].highWater.Load().Incarnation = uint64(time.Now().Add(time.Hour).Unix()) // the first restore is ahead of the clock
		for i, restored := range [][]*server{c.servers, c.servers[1:]} {
			putBack(restored...)
			c.start(restored...)
			c.mustRestore()
			c.putEverywhere(fmt.Sprint("restore ", i+1))
		}
		c.start(c.servers[0])
		c.awaitHealth()
		c.crash(c.servers[1])
		c.expectEverywhere("restore 2")
	})
}

func TestARestoreThatAPowerCutEndsAnywhereCanBeRunAgain(t *testing.T) {
	t.Parallel()
	for after, ended := time.Duration(0), false; !ended && !t.Failed(); after += 2 * time.Millisecond {
		withBackup(t, 3, 2, func(t *testing.T, c *cluster, putBack func(...*server)) {
			putBack(c.servers...)
			c.start(c.servers...)
			time.Sleep(time.Second)
			c.slowSyncs(time.Millisecond)
			ctx, cancel := context.WithTimeout(t.Context(), after)
			defer cancel()
			_, err := host.Restore(ctx, c.admin, c.founders(), host.RestoreOptions{})
			ended = err == nil
			c.crash(c.servers...)
			c.start(c.servers...)
			time.Sleep(time.Second)
			_, err = c.restore()
			c.must(err)
			c.expectEverywhere("saved")
			c.awaitHealth()
		})
	}
}
