package sim

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client/snapshots"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/check"
	"github.com/paddockfs/paddock/internal/meta/snapshot"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store"
	"github.com/paddockfs/paddock/internal/store/host"
)

// onSets runs a test on two fixed sets. The first has the even partitions, and the second the odd ones.
func onSets(t *testing.T, test func(c *Cluster, m *Mount, sets [2][]*MetaServer)) {
	shape := Usual()
	shape.putOnSets()
	shape.LogLevel, shape.NotesStay = slog.LevelError+1, true
	Run(t, shape, func(c *Cluster) { test(c, c.Mounts[0], [2][]*MetaServer{c.Metas[:3], c.Metas[3:6]}) })
}

// loseSet gives the set empty disks, but for what putBack does, and salvages it from its first server.
func (c *Cluster) loseSet(set []*MetaServer, putBack func()) {
	c.Helper()
	c.unmountAll()
	time.Sleep(3 * time.Second)
	restart := Together(set, (*Node).Kill)
	for _, m := range set {
		m.Wipe()
	}
	putBack()
	restart()
	time.Sleep(4 * time.Second)
	ctx, cancel := context.WithTimeout(c.ctx, time.Minute)
	defer cancel()
	_, err := store.Salvage.Call(ctx, c.pool.To(set[0].Name), &wire.Empty{})
	c.Must(err)
	c.AwaitHealth()
}

func (c *Cluster) backUpSet(set []*MetaServer) (salvage func()) {
	time.Sleep(3 * time.Second)
	putBack := set[0].BackUp()
	return func() { c.loseSet(set, putBack) }
}

// copyStopped copies the disks of servers that are stopped for it.
func (c *Cluster) copyStopped(servers []*MetaServer) (putBack func()) {
	time.Sleep(3 * time.Second)
	restart := Together(c.Metas, (*Node).Kill)
	var copies []func()
	for _, m := range servers {
		copies = append(copies, m.BackUp())
	}
	restart()
	c.AwaitHealth()
	return all(copies...)
}

// repair returns the damaged paths, and wants the next check to find no problem.
func (c *Cluster) repair() (damaged []string, next *check.Report) {
	c.Helper()
	report, err := check.Fsck(c.ctx, c.router, c.pool, check.Options{Repair: true, VerifyData: true})
	c.Must(err)
	next, err = check.Fsck(c.ctx, c.router, c.pool, check.Options{VerifyData: true})
	if c.Must(err); report.Remaining > 0 || next.Problems > 0 {
		c.Fatalf("the repair left %d problems, and the next check finds %v", report.Remaining, next.Findings)
	}
	return slices.Sorted(slices.Values(report.DamagedPaths)), next
}

func (c *Cluster) awaitsRepair() bool {
	c.Helper()
	state, err := control(c, check.GetState, &wire.Empty{})
	c.Must(err)
	return state.AwaitsRepair
}

func (c *Cluster) hasFoundLoss() bool {
	c.Helper()
	state, err := control(c, check.Scrub, &check.ScrubRequest{})
	c.Must(err)
	return state.FoundLoss
}

func TestARestoreThatIsRunAgainKnowsThatTheSetsAreOfDifferentMoments(t *testing.T) {
	t.Parallel()
	for _, lastCall := range []string{"host.Restore", "host.TakeOver"} {
		t.Run(lastCall, func(t *testing.T) {
			onSets(t, func(c *Cluster, m *Mount, sets [2][]*MetaServer) {
				earlier := c.copyStopped(sets[0])
				c.publishEverywhere(m, "frame")
				later := c.copyStopped(sets[1])
				c.publishEverywhere(m, "undone")
				c.startOn(all(earlier, later))
				ctx, interrupt := context.WithTimeout(c.ctx, time.Minute)
				defer interrupt()
				stopWatching := c.Watch(func(a Answer) {
					if a.Method == lastCall {
						interrupt()
					}
				})
				if _, err := host.Restore(ctx, c.pool, Names(c.Metas), host.RestoreOptions{}); err == nil || !strings.Contains(err.Error(), "cut short") {
					c.Fatalf("the first restore gave %v", err)
				}
				stopWatching()
				time.Sleep(10 * time.Second)
				Together(c.Metas, (*Node).CutPower)()
				restored, err := c.restoreTo("", false)
				c.Must(err)
				if c.AwaitHealth(); !restored.Uneven || !c.awaitsRepair() {
					c.Errorf("the second restore gave %+v, and the servers await a repair: %v", restored, c.awaitsRepair())
				}
				c.repair()
				putBack := c.copyStopped(c.Metas)
				c.startOn(putBack)
				if restored, err := c.restoreTo("", false); err != nil || restored.Uneven {
					c.Errorf("a later restore from one moment gave %+v, %v", restored, err)
				}
			})
		})
	}
}

func TestARestoreRefusesASetThatWasNotPutBack(t *testing.T) {
	t.Parallel()
	for i := range 2 {
		onSets(t, func(c *Cluster, m *Mount, sets [2][]*MetaServer) {
			names := c.publishEverywhere(m, "frame")
			forgotten, putBack := c.copyStopped(sets[i]), c.copyStopped(sets[1-i])
			c.publishEverywhere(m, "undone")
			time.Sleep(3 * time.Second)
			c.startOn(putBack)
			_, err := c.restoreTo("", false)
			if !slices.ContainsFunc(Names(sets[i]), func(name string) bool { return strings.HasPrefix(fmt.Sprint(err), name+" has not been put back") }) {
				c.Fatalf("the restore gave %v", err)
			}
			c.startOn(forgotten)
			_, err = c.restoreTo("", false)
			c.Must(err)
			c.AwaitHealth()
			c.repair()
			c.remountAll()
			c.expect(m, names...)
		})
	}
}

func TestALostSetIsSalvagedFromItsPartOfABackup(t *testing.T) {
	t.Parallel()
	for i := range 2 {
		onSets(t, func(c *Cluster, m *Mount, sets [2][]*MetaServer) {
			names := c.publishEverywhere(m, "frame")
			c.beginBackup() // which stays open, so that the block servers could go back to it
			putBack := sets[i][0].BackUp()
			later := c.dirsInEachPartition(m, "later")[1-i] + "/file"
			c.publish(m, later)
			inode := c.numberOf(later)
			c.loseSet(sets[i], func() {
				putBack()
				names, err := sets[i][0].disk.List("store/state")
				c.Must(err)
				for _, name := range names { // as a copy lacks a file that vanished under it
					if strings.HasPrefix(name, "MANIFEST") {
						c.Must(sets[i][0].disk.Remove("store/state/" + name))
					}
				}
			})
			if !c.awaitsRepair() {
				c.Error("no repair is asked for")
			}
			if damaged, _ := c.repair(); len(damaged) > 0 && i == 0 {
				c.Errorf("%q are damaged", damaged)
			}
			c.remountAll()
			c.expect(m, names...)
			if attr, err := m.Client().GetAttr(c.ctx, inode); err != nil || attr.Size != uint64(len(contentOf(later))) {
				c.Errorf("the other set's later file gives %+v, %v", attr, err)
			}
		})
	}
}

func TestNothingIsCalledLostOrDrainedBetweenTheSalvageOfASetAndItsRepair(t *testing.T) {
	t.Parallel()
	onSets(t, func(c *Cluster, m *Mount, sets [2][]*MetaServer) {
		names := c.publishEverywhere(m, "frame")
		c.unmountAll()
		salvage := c.backUpSet(sets[1])
		c.repack()
		time.Sleep(toBeFreed)
		salvage()
		report, err := check.ScrubOnce(c.ctx, c.router, check.Options{})
		if c.Must(err); !report.AwaitsRepair || !c.awaitsRepair() || c.hasFoundLoss() {
			c.Errorf("the scrub says %+v; the servers await a repair: %v, and know of a loss: %v", report, c.awaitsRepair(), c.hasFoundLoss())
		}
		leaving := c.Blocks[2].Name
		c.Must(c.setState(leaving, schema.Draining))
		if time.Sleep(75 * time.Second); c.isDrained(leaving) {
			c.Error("a server is drained, and fsck has not searched it")
		}
		if damaged, _ := c.repair(); len(damaged) > 0 || c.awaitsRepair() || c.hasFoundLoss() {
			c.Errorf("%q are damaged; the servers await a repair: %v, and know of a loss: %v", damaged, c.awaitsRepair(), c.hasFoundLoss())
		}
		c.Await("it is drained", time.Minute, func() bool { return c.isDrained(leaving) })
		c.remountAll()
		c.expect(m, names...)
	})
}

// makeShow returns directories that each lie in the one before. The first is in the given partition, and they reach every other.
func (c *Cluster) makeShow(m *Mount, p paddock.Partition) []string {
	dirs, reached := []string{c.dirsInEachPartition(m, "show")[p]}, map[paddock.Partition]bool{}
	for len(reached) < c.Shape.Partitions {
		dir := dirs[len(dirs)-1] + "/d"
		c.Must(m.Mkdir(dir))
		dirs, reached[c.numberOf(dir).Partition()] = append(dirs, dir), true
	}
	return dirs
}

func TestATrashPolicyHoldsEverywhereOrNowhereAfterTheSalvageOfASet(t *testing.T) {
	t.Parallel()
	for _, isForgotten := range []bool{false, true} {
		onSets(t, func(c *Cluster, m *Mount, sets [2][]*MetaServer) {
			dirs, lost := c.makeShow(m, 1), sets[0]
			if isForgotten {
				lost = sets[1]
			}
			salvage := c.backUpSet(lost)
			c.setTrash(m, dirs[0], 24*time.Hour)
			salvage()
			c.repair()
			c.remountAll()
			var want []string
			for _, dir := range dirs {
				c.publish(m, dir+"/frame")
				if c.Must(m.Unlink(dir + "/frame")); !isForgotten {
					want = append(want, dir+"/frame")
				}
			}
			if got := slices.Sorted(slices.Values(c.trashed(m))); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
				c.Errorf("the trash has %q, and not %q", got, want)
			}
		})
	}
}

func TestAFullQuotaHoldsEverywhereAfterTheSalvageOfASet(t *testing.T) {
	t.Parallel()
	onSets(t, func(c *Cluster, m *Mount, sets [2][]*MetaServer) {
		dirs := c.makeShow(m, 1)
		c.publish(m, dirs[0]+"/frame")
		salvage := c.backUpSet(sets[0])
		c.Must(m.setQuota(dirs[0], schema.Quota{Bytes: 1000, Files: 1}))
		salvage()
		c.repair()
		c.remountAll()
		for _, dir := range dirs {
			c.expectOverQuota("a new file in "+dir, m.WriteFile(dir+"/more", []byte("more")))
		}
		c.expectOverQuota("a longer file", m.writeAt(dirs[0]+"/frame", 1000, 1<<20))
	})
}

func TestNewSnapshotsAreWholeAfterASalvageHasForgottenAScratchDirectory(t *testing.T) {
	t.Parallel()
	onSets(t, func(c *Cluster, m *Mount, sets [2][]*MetaServer) {
		dirs := c.makeShow(m, 1)
		salvage := c.backUpSet(sets[1])
		c.Must(m.at(dirs[0], func(k *kernel, dir paddock.Inode) error { return snapshots.Exclude(k.ctx, k.client, root, dir) }))
		salvage()
		c.repair()
		c.remountAll()
		c.takeSnapshot("after")
		_, err := pastTree{m, "after"}.image()
		c.Must(err)
	})
}

func TestRepairNamesASnapshotThatASalvagedSetHasLost(t *testing.T) {
	t.Parallel()
	onSets(t, func(c *Cluster, m *Mount, sets [2][]*MetaServer) {
		c.publishEverywhere(m, "frame")
		c.takeSnapshot("whole")
		salvage := c.backUpSet(sets[1])
		c.takeSnapshot("partial")
		salvage()
		want := []string{"/.snapshots/partial"}
		if damaged, next := c.repair(); !slices.Equal(damaged, want) || !slices.Equal(next.LostPaths, want) || next.DamagedFiles > 0 {
			c.Errorf("the repair lists %q, and the next check %+v", damaged, next)
		}
	})
}

func TestASnapshotThatPartitionZeroHasLostKeepsItsPiecesUntilItIsDeleted(t *testing.T) {
	t.Parallel()
	onSets(t, func(c *Cluster, m *Mount, sets [2][]*MetaServer) {
		edit := c.publishEverywhere(m, "edit")[1]
		salvage := c.backUpSet(sets[0])
		c.takeSnapshot("forgotten")
		c.overwrite(edit, []byte("patch"), 0)
		salvage()
		c.repair()
		c.remountAll()
		c.takeSnapshot("brief")
		_, err := control(c, snapshot.Delete, &snapshot.DeleteRequest{Number: c.snapshots().Snapshots[1].Number})
		c.Must(err)
		c.Must(m.Unlink(edit))
		time.Sleep(toBeFreed)
		c.removeEverythingAndSnapshots()
	})
}

func TestRepairFencesTheEpochsThatOneSetHasForgotten(t *testing.T) {
	t.Parallel()
	for i := range 2 {
		onSets(t, func(c *Cluster, m *Mount, sets [2][]*MetaServer) {
			program := c.publishEverywhere(m, "bin")[1]
			inode := c.numberOf(program)
			var salvage func()
			restartMount := func() {}
			if i == 0 {
				c.unmountAll()
				salvage = c.backUpSet(sets[0])
				c.remountAll()
			}
			epoch := m.Client().Epoch()
			c.Tamper(1, func(tx kv.Tx) { // what a mount leaves that runs the program
				tx.Put(schema.RunnerKey(inode, 0), kv.CounterValue(1))
				tx.Put(schema.RunnerKey(inode, epoch), kv.CounterValue(int64(api.Running)))
			})
			if i == 0 { // the mount ends while nobody can fence it
				c.Must(c.Mounts[1].Unmount())
				restart := Together(sets[0], (*Node).Kill)
				restartMount = m.Kill()
				for _, server := range sets[0] {
					server.Wipe()
				}
				restart()
			} else {
				salvage = c.backUpSet(sets[1])
				c.unmountAll()
				c.Tamper(paddock.Control, func(tx kv.Tx) { tx.Delete(schema.EpochKey(epoch)) }) // as happens after an hour
			}
			salvage()
			c.repair()
			restartMount()
			c.remountAll()
			c.Must(c.Mounts[1].WriteFile(program, []byte("new")))
		})
	}
}
