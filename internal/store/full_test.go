package store

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/store/disk"
)

func TestANearlyFullServerTakesASnapshotOnlyIfThatShrinksItsState(t *testing.T) {
	t.Parallel()
	const bytes = 4 << 20
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.boot()
		behind, noise := c.servers[0], make([]byte, 32<<10)
		rand.NewChaCha8([32]byte{}).Read(noise)
		c.put(key(0, "gone"), string(noise))
		time.Sleep(time.Second)
		c.stop(behind)
		c.update(0, func(tx kv.Tx) error { tx.Delete(key(0, "gone")); return nil })
		fill(c, 0, bytes)
		time.Sleep(time.Second)
		behind.usage.Store(&vfs.DiskUsage{TotalBytes: 16 << 20, AvailBytes: 3 << 20})
		c.start(behind)
		time.Sleep(5 * time.Second)
		if behind.count("snapshots") != 0 {
			t.Error("it took a snapshot that is larger than what it had")
		}
		c.update(0, func(tx kv.Tx) error {
			for i := range bytes >> 14 {
				tx.Delete(key(0, fmt.Sprint("filler", i)))
			}
			return nil
		})
		c.eventually("it took the deletes", func() bool { return behind.count("snapshots") == 1 })
	})
}

// tableBytes returns the size of the files that hold the server's state.
func (s *server) tableBytes() uint64 { return s.tableBytesIn("data/state/") }

func (s *server) tableBytesIn(dir string) (bytes uint64) {
	names, _ := s.fs.List(dir)
	for _, name := range names {
		if info, err := s.fs.Stat(dir + name); err == nil && strings.HasSuffix(name, ".sst") {
			bytes += uint64(info.Size())
		}
	}
	return bytes
}

func TestAServerWithNoRoomForTwoStatesDropsItsOldOneButOnlyBesideAllOtherVoters(t *testing.T) {
	t.Parallel()
	const rows, rowBytes, diskBytes = 32, 32 << 10, 1100 << 10
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		for _, s := range c.servers {
			s.usage.Store(&vfs.DiskUsage{TotalBytes: 1 << 20, AvailBytes: 1 << 20}) // a small disk keeps a short log
		}
		c.boot()
		random, noise := rand.NewChaCha8([32]byte{}), make([]byte, rowBytes)
		for i := range rows {
			random.Read(noise)
			c.put(key(0, i), string(noise))
		}
		followers := c.except(c.leader(0))
		behind, third := followers[0], followers[1]
		behind.usage.Store(&vfs.DiskUsage{TotalBytes: diskBytes, AvailBytes: 1}) // so that it flushes its state
		time.Sleep(5 * time.Second)
		c.stop(behind)
		for i := range rows / 2 {
			c.update(0, func(tx kv.Tx) error { tx.Delete(key(0, i)); return nil })
		}
		fill(c, 0, 512<<10) // so that the logs lose their beginnings
		time.Sleep(5 * time.Second)
		c.stop(third)

		hasCaughtUp := func() bool {
			behind.usage.Store(&vfs.DiskUsage{TotalBytes: diskBytes, AvailBytes: diskBytes - min(behind.tableBytes(), diskBytes-1)})
			return behind.life.Load() != nil && behind.count("snapshots") > 0
		}
		hasCaughtUp()
		c.start(behind)
		if time.Sleep(10 * time.Second); hasCaughtUp() || behind.tableBytes() < rows*rowBytes {
			t.Fatalf("with a voter down, it has %d bytes of state and took %v snapshots", behind.tableBytes(), behind.count("snapshots"))
		}
		c.start(third)
		c.eventually("it caught up", hasCaughtUp)
		c.awaitHealth()
		c.stop(third)
		c.put(key(0, "new"), "v")
		c.expect(key(0, 0), "")
		c.expect(key(0, rows-1), string(noise))
	})
}

func TestALostServerThatReturnsFullIsGivenNoShareUntilItHasRoom(t *testing.T) {
	t.Parallel()
	simulate(t, 4, 4, func(t *testing.T, c *cluster) {
		c.config.Replicas, c.config.Grace = 3, 5*time.Second
		c.boot()
		spare := c.servers[3]
		isLost := func() bool { return c.status(c.servers[0]).Members[3].Lost }
		c.crash(spare)
		c.eventually("it was lost", isLost)
		spare.usage.Store(&vfs.DiskUsage{TotalBytes: 16 << 20, AvailBytes: 3 << 20})
		c.start(spare)
		time.Sleep(30 * time.Second)
		if err := c.changeServers(AddServer, spare); err == nil || !isLost() {
			t.Fatalf("it was given a share, and adding it gave %v", err)
		}
		spare.usage.Store(nil)
		c.eventually("it was given a share", func() bool { return !isLost() })
	})
}

func TestNoLogIsKeptForAFollowerWhoseDiskHangs(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.boot()
		leader := c.leader(0)
		hung, recovered := c.except(leader)[0], make(chan struct{})
		hung.onSync.Store(new(func() error { <-recovered; return nil }))
		c.put(key(0, "k"), "v")
		time.Sleep(3 * time.Second)
		fill(c, 0, 6<<20)
		time.Sleep(time.Second)
		c.stop(leader)
		if bytes := c.logBytes(leader); bytes > minMemoryBytes {
			t.Errorf("the leader keeps %d bytes of log", bytes)
		}
		close(recovered)
		c.start(leader)
		c.awaitHealth()
	})
}

func TestANearlyFullServerTakesTheLogsThatItMissedALittleAtATime(t *testing.T) {
	t.Parallel()
	const partitions, missedBytes = 16, 32 << 10
	simulate(t, 3, partitions, func(t *testing.T, c *cluster) {
		c.boot()
		behind := c.servers[2]
		c.stop(behind)
		for p := range paddock.Partition(partitions) {
			fill(c, p, missedBytes)
		}
		behind.usage.Store(&vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: partitions * missedBytes / 2})
		c.start(behind)
		for c.logBytes(behind) < missedBytes {
			time.Sleep(50 * time.Millisecond)
		}
		time.Sleep(200 * time.Millisecond)
		if bytes := c.logBytes(behind); bytes > partitions*missedBytes/2 {
			t.Errorf("it took %d bytes at once, which is more than was free", bytes)
		}
		c.eventually("it has them all", func() bool { return c.logBytes(behind) >= partitions*missedBytes })
	})
}

// logBytes returns the size of the rows in a server's log.
func (c *cluster) logBytes(s *server) (bytes int) {
	d, err := disk.Open(disk.Config{FS: s.copyDisk(), Dir: "data", MemoryBytes: minMemoryBytes, Log: slog.New(slog.DiscardHandler)})
	c.must(err)
	defer d.Close()
	rows, err := d.Log.NewIter(nil)
	c.must(err)
	defer rows.Close()
	for rows.First(); rows.Valid(); rows.Next() {
		bytes += len(rows.Value())
	}
	return bytes
}

func TestALogGivesBackItsRoomOnADiskThatIsFilling(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.boot()
		leader := c.leader(0)
		hung, recovered := c.except(leader)[0], make(chan struct{})
		hung.onSync.Store(new(func() error { <-recovered; return nil }))
		fill(c, 0, 6<<20) // much of it before the follower knows that it is unwell
		leader.usage.Store(&vfs.DiskUsage{TotalBytes: 256 << 20, AvailBytes: 6 << 20})
		time.Sleep(5 * time.Second)
		if bytes := leader.tableBytesIn("data/log/"); bytes > minMemoryBytes {
			t.Errorf("the leader's log takes %d bytes", bytes)
		}
		leader.usage.Store(nil)
		close(recovered)
		c.awaitHealth()
	})
}

func TestALogIsKeptOnlyWhileSomeMemberLacksIt(t *testing.T) {
	t.Parallel()
	const written = 6 << 20
	for _, isOneDown := range []bool{false, true} {
		simulate(t, 3, 1, func(t *testing.T, c *cluster) {
			c.config.MemoryBytes = 16 << 20 // of which half is for the log
			c.boot()
			leader := c.leader(0)
			if isOneDown {
				c.stop(c.except(leader)[0])
			}
			fill(c, 0, written)
			time.Sleep(time.Second)
			c.stop(leader)
			if bytes := c.logBytes(leader); bytes >= written != isOneDown {
				t.Errorf("the leader keeps %d bytes of %d; that a follower is down is %v", bytes, written, isOneDown)
			}
		})
	}
}

func TestABusyPartitionKeepsTheLogThatIdleOnesLeaveUnused(t *testing.T) {
	t.Parallel()
	const memory = 16 << 20 // of which half is for the logs
	for _, written := range []int{memory / 4, memory} {
		simulate(t, 3, 8, func(t *testing.T, c *cluster) {
			c.config.MemoryBytes = memory
			c.boot()
			leader := c.leader(0)
			c.stop(c.except(leader)[0])
			fill(c, 0, written)
			time.Sleep(time.Second)
			c.stop(leader)
			if bytes := c.logBytes(leader); bytes < memory/4 || bytes > memory*5/8 {
				t.Errorf("the leader keeps %d bytes of %d", bytes, written)
			}
		})
	}
}
