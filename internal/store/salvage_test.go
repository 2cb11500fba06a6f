package store

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/wire"
)

func (c *cluster) salvage(s *server) error {
	_, err := Salvage.Call(within(c.t, time.Minute), c.admin.To(s.name), &wire.Empty{})
	return err
}

// loseDisks restarts the servers with empty disks, and waits until the others have noticed.
func (c *cluster) loseDisks(servers ...*server) {
	c.crash(servers...)
	for _, s := range servers {
		s.fs = vfs.NewCrashableMem()
	}
	c.start(servers...)
	time.Sleep(3 * time.Second)
}

// disksDuring returns what a loss of power would leave of the server's disk at each of the syncs that work causes.
func (s *server) disksDuring(work func()) (disks []*vfs.MemFS) {
	var mu sync.Mutex
	s.onSync.Store(new(func() error {
		mu.Lock()
		defer mu.Unlock()
		disks = append(disks, s.fs.CrashClone(vfs.CrashCloneCfg{}), s.copyDisk())
		return nil
	}))
	work()
	s.onSync.Store(nil)
	mu.Lock()
	defer mu.Unlock()
	return slices.Clone(disks)
}

func TestASalvageThatLosesPowerAtAnyStepCanBeRunAgain(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 2, func(t *testing.T, c *cluster) {
		c.boot()
		c.put(key(0, "k"), "v")
		c.put(key(1, "k"), "v")
		time.Sleep(time.Second)
		last := c.servers[2]
		c.loseDisks(c.except(last)...)
		disks := last.disksDuring(func() { c.must(c.salvage(last)) })
		for _, disk := range disks {
			c.crash(c.servers...)
			c.stopWitness()
			c.startWitness() // so that the disk is believed, as it would have been
			last.fs = disk
			for _, s := range c.except(last) {
				s.fs = vfs.NewCrashableMem()
			}
			c.start(last)
			time.Sleep(time.Second)
			_, err := Vouch.Call(t.Context(), c.admin.To(last.name), &wire.Empty{})
			c.must(err)
			time.Sleep(3 * time.Second)
			c.salvage(last) // it fails if the first had finished
			c.expect(key(0, "k"), "v")
			c.expect(key(1, "k"), "v")
		}
	})
}

func TestOfTwoSalvagesAtOnceOneIsRefused(t *testing.T) {
	t.Parallel()
	simulate(t, 5, 4, func(t *testing.T, c *cluster) {
		c.config.Replicas = 5
		c.boot()
		c.put(key(0, "k"), "v")
		time.Sleep(time.Second)
		c.loseDisks(c.servers[:3]...)
		var first, second error
		var both sync.WaitGroup
		both.Go(func() { first = c.salvage(c.servers[3]) })
		both.Go(func() { second = c.salvage(c.servers[4]) })
		both.Wait()
		if (first == nil) == (second == nil) {
			t.Fatalf("the two salvages gave %v and %v", first, second)
		}
		c.awaitHealth()
		c.expect(key(0, "k"), "v")
	})
}

func TestSalvagesThatCannotSeeEachOtherEndInOneHistory(t *testing.T) {
	t.Parallel()
	simulate(t, 5, 2, func(t *testing.T, c *cluster) {
		c.config.Replicas = 5
		c.boot()
		c.put(key(0, "k"), "v")
		time.Sleep(time.Second)
		mend := c.net.Isolate(c.servers[4].name)
		c.loseDisks(c.servers[:3]...)
		for _, s := range c.servers[3:] {
			_, err := s.store().host.Salvage(t.Context())
			c.must(err)
		}
		for _, s := range c.servers[3:] {
			c.must(s.store().Update(within(t, time.Minute), 0, put(key(0, "by"), s.name)))
		}
		time.Sleep(5 * time.Second)
		mend()
		time.Sleep(5 * time.Second)
		c.awaitHealth()
		c.expect(key(0, "by"), "meta5")
		c.crash(c.servers[4])
		c.expect(key(0, "by"), "meta5")
		c.expect(key(0, "k"), "v")
	})
}

func TestTwoSalvagesOfOneBackupLeapToDifferentNumbers(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		counter := key(0, "counter")
		c.config.Salvaged = func(tx kv.Tx, _ paddock.Partition, leap kv.Leap, _ bool) {
			tx.Max(counter, leap(kv.Counter(tx.Get(counter))))
		}
		c.boot()
		c.put(key(0, "k"), "v")
		time.Sleep(time.Second)
		last := c.servers[2]
		backup := &server{fs: last.copyDisk()}
		var before int64
		for range 2 {
			c.crash(last)
			last.fs = backup.copyDisk()
			c.start(last)
			c.loseDisks(c.except(last)...)
			c.must(c.salvage(last))
			c.awaitHealth()
			var now int64
			c.update(0, func(tx kv.Tx) error { now = kv.Counter(tx.Get(counter)); return nil })
			if now < before+1<<20 || now >= 1<<53 {
				t.Fatalf("the counter leapt to %d, after %d", now, before)
			}
			before = now
			c.crash(c.except(last)...)
		}
	})
}

func TestADamagedStoreThatIsTheLastCopyIsNotSetAside(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.boot()
		fill(c, 0, 256<<10)
		last := c.servers[2]
		c.loseDisks(c.except(last)...)
		c.stop(last)
		damage(c, last, "state/MANIFEST")
		node := c.net.Node(last.name, paddock.RoleServer)
		defer node.Kill()
		config := c.config
		config.Name, config.FS, config.Pool, config.Server = last.name, last.fs, wire.NewPool(node), wire.NewServer(node)
		defer config.Pool.Close()
		if s, err := Open(within(t, time.Minute), config); err == nil {
			ctx, stop := context.WithCancel(t.Context())
			stop()
			s.Run(ctx)
			t.Error("the server started afresh")
		}
		if names, _ := last.fs.List("data"); slices.Contains(names, "damaged") || !slices.Contains(names, "state") {
			t.Errorf("its directory holds %v", names)
		}
	})
}

func (c *cluster) memberNames(s *server) (names []string) {
	for _, m := range c.status(s).Members {
		names = append(names, m.Name)
	}
	return names
}

func TestServersCanBeAddedAfterASalvageOfAnOlderRoster(t *testing.T) {
	t.Parallel()
	for _, awayMeanwhile := range []bool{false, true} {
		simulate(t, 3, 4, func(t *testing.T, c *cluster) {
			c.boot()
			c.put(key(0, "k"), "v")
			time.Sleep(time.Second)
			founders, backup := slices.Clone(c.servers), c.servers[0].copyDisk()
			add := func() {
				s := c.newServer()
				c.start(s)
				c.must(c.changeServers(AddServer, s))
				c.awaitReplicas()
			}
			add()
			forgotten := c.servers[3]
			c.crash(c.servers...)
			founders[0].fs, founders[1].fs, founders[2].fs = backup, vfs.NewCrashableMem(), vfs.NewCrashableMem()
			c.start(founders...)
			time.Sleep(3 * time.Second)
			c.must(c.salvage(founders[0]))
			c.awaitReplicas()
			if awayMeanwhile {
				add()
				c.start(forgotten)
				time.Sleep(5 * time.Second)
				c.must(c.changeServers(AddServer, forgotten))
			} else {
				c.start(forgotten)
				time.Sleep(5 * time.Second)
				add()
			}
			c.eventually("every server knew of all five", func() bool {
				return !slices.ContainsFunc(c.servers, func(s *server) bool { return len(c.memberNames(s)) != 5 })
			})
			c.awaitHealth()
			c.crash(founders[0])
			c.expect(key(0, "k"), "v")
		})
	}
}
