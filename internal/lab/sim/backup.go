package sim

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/paddockfs/paddock/internal/lab/memdisk"
	"github.com/paddockfs/paddock/internal/meta/backup"
	"github.com/paddockfs/paddock/internal/meta/reclaim"
	"github.com/paddockfs/paddock/internal/store/host"
)

// A slowCopy is made of a running server's disk. Each part of it is from one of the moments at which look was called.
type slowCopy struct {
	look func()
	// putBack is for a server that is down.
	putBack func(*rand.Rand)
}

func (b *BlockServer) copySlowly() slowCopy {
	var moments []*memdisk.Disk
	return slowCopy{
		look:    func() { moments = append(moments, b.Disk().Clone()) },
		putBack: func(random *rand.Rand) { b.replaceDisk(memdisk.Mix(random, moments)) },
	}
}

func (m *MetaServer) copySlowly() slowCopy {
	var moments []*vfs.MemFS
	return slowCopy{
		look: func() {
			m.mu.Lock()
			defer m.mu.Unlock()
			moments = append(moments, copyOf(m.disk))
		},
		putBack: func(random *rand.Rand) {
			mixed := vfs.NewCrashableMem()
			mixFiles(random, moments, mixed, "store")
			m.replaceDisk(copyOf(mixed), vfs.NewCrashableMem())
		},
	}
}

// mixFiles lists each directory at the first moment, as rsync does, and passes over a file that has gone by its turn.
func mixFiles(random *rand.Rand, moments []*vfs.MemFS, into *vfs.MemFS, path string) {
	if info, err := moments[0].Stat(path); err != nil || !info.IsDir() {
		vfs.CopyAcrossFS(pick(random, moments...), path, into, path)
		return
	}
	into.MkdirAll(path, 0o700)
	names, _ := moments[0].List(path)
	for _, name := range slices.Sorted(slices.Values(names)) {
		mixFiles(random, moments, into, path+"/"+name)
	}
}

// BeginBackup returns once the disks may be copied.
func (c *Cluster) BeginBackup() (*backup.Status, error) {
	return control(c, backup.Begin, &backup.BeginRequest{Nonce: c.fork().Int64()})
}

// CopyBackup copies the servers of an open backup, before and after each of the steps, and ends it.
// PutBack is for when all servers are down. It leaves empty those that were not copied.
func (c *Cluster) CopyBackup(open *backup.Status, steps ...func()) (putBack func()) {
	c.Helper()
	var copies []slowCopy
	for _, name := range open.Servers {
		copies = append(copies, c.Node(name).program.(disk).copySlowly())
	}
	for _, step := range append([]func(){func() {}}, steps...) {
		step()
		for _, made := range copies {
			made.look()
		}
	}
	_, err := control(c, backup.End, &backup.EndRequest{Backup: open.Backup})
	c.Must(err)
	return func() {
		for _, n := range c.Servers() {
			n.program.(disk).Wipe()
		}
		for _, made := range copies {
			made.putBack(c.fork())
		}
	}
}

// RestoreBackup stops everything, puts the copies in place, and restores. It leaves the mounts stopped.
func (c *Cluster) RestoreBackup(putBack func()) {
	c.Helper()
	c.startOn(putBack)
	_, err := c.restore(false)
	c.Must(err)
	c.AwaitHealth()
}

func (c *Cluster) startOn(putBack func()) {
	c.unmountAll()
	restart := Together(c.Servers(), (*Node).Kill)
	putBack()
	restart()
}

// restore says that the copies are of running servers, since these keep no notes that would.
func (c *Cluster) restore(acceptLoss bool) (*host.Restored, error) {
	return c.restoreTo(host.ToBackup, acceptLoss)
}

func (c *Cluster) restoreTo(to host.Point, acceptLoss bool, unlisted ...string) (*host.Restored, error) {
	data := backup.DataCheck{Pool: c.pool, Blocks: map[string]string{}, AcceptLoss: acceptLoss}
	for _, name := range Names(c.Blocks[:c.Shape.Block]) {
		if !slices.Contains(unlisted, name) {
			data.Blocks[name] = name
		}
	}
	ctx, cancel := context.WithTimeout(c.ctx, 3*time.Minute) // as the command does
	defer cancel()
	return host.Restore(ctx, c.pool, Names(c.Metas[:c.Shape.Meta]), host.RestoreOptions{To: to, CheckData: data.Check})
}

// stormWithBackup takes a backup at some point of the storm. While that is open, old files are deleted, and every
// other piece is moved. Restore goes back to the backup, and wants those files again, and nothing for the checker to mend.
func (s *schedule) stormWithBackup(random *rand.Rand, mix Mix) (restore func()) {
	x, old := &strike{s, s.fork()}, map[string][]byte{}
	for i := range 4 {
		name := fmt.Sprint("backed-up", i)
		old[name] = bytes.Repeat([]byte(name), 1+x.random.IntN(20_000))
		s.Must(x.anyMount().WriteFile(name, old[name]))
	}
	// A disk that is lost before it has been copied may take a part of the backup with it.
	s.metaDiskLost.Store(true)
	s.blockDiskLost.Store(true)
	var storming sync.WaitGroup
	defer storming.Wait()
	storming.Go(func() { s.storm(random, mix) })
	putBack := s.CopyBackup(x.insistOnBackup(),
		func() {
			for name := range old {
				x.anyMount().Unlink(name) // faults may keep any of this from happening
			}
		},
		x.waitAWhile, func() { reclaim.Repack(s.ctx, s.router) }, x.waitAWhile)
	return func() {
		s.startOn(putBack)
		_, err := s.restore(false)
		s.Must(err)
		x.undoRestoredRemovals()
		s.AwaitHealth()
		s.CheckOffline()
		s.remountAll()
		for name, want := range old {
			if got, err := s.Mounts[0].ReadFile(name); err != nil || !bytes.Equal(got, want) {
				s.Fatalf("after the restore, %s gives %d of %d bytes: %v", name, len(got), len(want), err)
			}
		}
	}
}

func (x *strike) insistOnBackup() (open *backup.Status) {
	time.Sleep(time.Duration(x.random.Int64N(int64(stormLength))))
	x.Await("a backup begins", 2*time.Minute, func() bool {
		x.load.Hurry()
		var err error
		x.backedUpAt = time.Now()
		open, err = x.BeginBackup()
		x.log.Info("BACKUP", "status", open, "err", err)
		return err == nil
	})
	return open
}

func (x *strike) interruptBackup() {
	x.ambushAfter(pick(x.random, "block.GetPin", "store.Cut", "block.SetPin", "store.Resume", "host.DescribeBackup", "host.SealBackup"))
}
