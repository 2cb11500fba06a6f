package sim

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client/snapshots"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/check"
	"github.com/paddockfs/paddock/internal/meta/reclaim"
	"github.com/paddockfs/paddock/internal/meta/snapshot"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// toBeFreed outlasts the census, and the discards that follow.
const toBeFreed = 15 * time.Second

func (c *Cluster) takeSnapshot(name string) {
	c.Helper()
	_, err := control(c, snapshot.Take, &snapshot.TakeRequest{Name: name, Nonce: c.fork().Uint64()})
	c.Must(err)
}

func (c *Cluster) snapshots() *snapshot.Listing {
	c.Helper()
	listing, err := control(c, snapshot.List, &wire.Empty{})
	c.Must(err)
	return listing
}

func (c *Cluster) readPast(snapshot, name string) ([]byte, error) {
	f, err := pastTree{c.Mounts[0], snapshot}.Open(name, 0)
	if err != nil {
		return nil, err
	}
	into := make([]byte, 4<<20)
	n, err := f.Read(into, 0)
	return into[:n], err
}

func (c *Cluster) expectPast(snapshot, name string, want []byte) {
	c.Helper()
	if got, err := c.readPast(snapshot, name); err != nil || !bytes.Equal(got, want) {
		c.Errorf("%s has %d bytes of %s, which are not its %d; error %v", snapshot, len(got), name, len(want), err)
	}
}

func (c *Cluster) overwrite(name string, data []byte, at int64) {
	c.Helper()
	f, err := c.Mounts[0].Open(name, os.O_WRONLY)
	c.Must(err)
	c.Must(errors.Join(f.Write(data, at), f.Close()))
}

func (c *Cluster) repackAll() {
	c.Helper()
	_, err := reclaim.Repack(c.ctx, c.router)
	c.Must(err)
}

func (c *Cluster) removeEverythingAndSnapshots() {
	c.Helper()
	c.CheckOffline()
	c.remountAll()
	c.RemoveEverything(c.DeleteSnapshots)
	c.CheckOffline()
}

func TestASnapshotKeepsBytesThatPassThroughTheTrashAndAreMoved(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		c.setTrash(a, ".", 4*time.Second)
		old := noiseOf("scene", 2_500_000)
		c.Must(a.WriteFile("scene", old))
		c.takeSnapshot("before")
		opened, err := pastTree{a, "before"}.Open("scene", 0)
		c.Must(err)
		c.Must(a.WriteFile("scene", []byte("new")))
		for range 2 { // in the trash, and then out of it
			c.repackAll()
			time.Sleep(toBeFreed)
			c.expectPast("before", "scene", old)
		}
		got := make([]byte, len(old))
		if _, err := opened.Read(got, 0); err != nil || !bytes.Equal(got, old) {
			t.Errorf("a file that was open through the moves gives other bytes; error %v", err)
		}
		if held := c.snapshots().Snapshots[0].HeldBytes; held != uint64(len(old)) {
			t.Errorf("it holds %d bytes", held)
		}
		c.setTrash(a, ".", 0)
		c.removeEverythingAndSnapshots()
	})
}

func TestAPieceIsSplitOnlyOnceNoSnapshotHasItsOldParts(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		old, patch := noiseOf("cache", 600_000), noiseOf("patch", 400_000)
		c.Must(a.WriteFile("cache", old))
		c.takeSnapshot("before")
		c.overwrite("cache", patch, 100_000)
		time.Sleep(toBeFreed)
		c.repackAll()
		time.Sleep(toBeFreed)
		c.expectPast("before", "cache", old)
		c.DeleteSnapshots()
		c.Await("the old parts are freed", time.Minute, func() bool { return c.LiveBytes() < 2*700_000 })
		c.expectBytes(a, "cache", slices.Concat(old[:100_000], patch, old[500_000:]))
		c.removeEverythingAndSnapshots()
	})
}

func TestASnapshotHoldsNothingThatItCannotShow(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		c.Must(errors.Join(a.Mkdir("scratch"), a.Mkdir("scratch/old"), a.Mkdir("kept")))
		c.setTrash(a, "kept", 5*time.Second)
		c.publish(a, "scratch/old/cache", "kept/deleted")
		c.Must(a.at("scratch", func(k *kernel, dir paddock.Inode) error { return snapshots.Exclude(k.ctx, k.client, root, dir) }))
		c.publish(a, "scratch/new")
		c.Must(a.Unlink("kept/deleted"))
		c.takeSnapshot("only")
		c.publish(a, "later")
		if err := a.Rename("scratch/old", "old", 0); !errors.Is(err, syscall.EXDEV) {
			t.Errorf("a directory left the scratch tree with %v", err)
		}
		c.Must(a.Rename("scratch/new", "new", 0))
		c.setTrash(a, "kept", 0)
		c.RemoveEverything()
	})
}

func TestADrainMendsTheRottenCopyOfBytesThatOnlyASnapshotHas(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		c.publish(a, "frame")
		copies := c.copiesOf(a, "frame")
		c.takeSnapshot("before")
		c.Must(a.Unlink("frame"))
		time.Sleep(toBeFreed)
		copies[0].Disk().Rot(patternOf("frame"))
		c.Must(c.setState(copies[1].Name, schema.Draining))
		c.awaitDrained(copies[1])
		defer copies[1].Kill()()
		c.expectPast("before", "frame", contentOf("frame"))
	})
}

func TestDeletingASnapshotGivesFullDisksRoom(t *testing.T) {
	shape := Usual()
	shape.DeviceBytes = smallDeviceBytes
	scenario(t, shape, func(c *Cluster, a, _ *Mount) {
		frame, written := noiseOf("frame", 1<<20), 0
		for ; a.WriteFile(fmt.Sprint(written), frame) == nil; written++ {
		}
		c.takeSnapshot("full")
		c.Must(a.RemoveAll("."))
		time.Sleep(toBeFreed)
		if err := a.WriteFile("more", bytes.Repeat(frame, written/2)); !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("a write beside the snapshot gave %v", err)
		}
		c.expectPast("full", "0", frame)
		c.DeleteSnapshots()
		c.Await("there is room", time.Minute, func() bool { return a.WriteFile("more", bytes.Repeat(frame, written/2)) == nil })
	})
}

func TestSnapshotsAreTakenAndDeletedWhileAMetadataDiskIsFull(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		c.publish(a, "frame")
		defer c.Metas[0].Fill()()
		time.Sleep(5 * time.Second)
		c.takeSnapshot("full")
		c.Must(a.Unlink("frame"))
		time.Sleep(toBeFreed)
		c.expectPast("full", "frame", contentOf("frame"))
		c.DeleteSnapshots()
		c.AwaitEmptyDisks()
	})
}

func TestARestoreBringsBackTheSnapshotsOfItsBackupAndPausesTheSchedule(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		c.publish(a, "frame")
		_, err := control(c, snapshot.SetSchedule, &schema.SnapshotSchedule{Every: time.Minute, Keep: 1})
		c.Must(err)
		c.Await("the schedule has taken one", time.Minute, func() bool { return len(c.snapshots().Snapshots) == 1 })
		name := c.snapshots().Snapshots[0].Name
		c.Must(a.Unlink("frame"))
		time.Sleep(toBeFreed)
		open, err := c.BeginBackup()
		c.Must(err)
		c.RestoreBackup(c.CopyBackup(open, func() {
			c.Await("it has expired", 2*time.Minute, func() bool { return c.snapshots().Snapshots[0].Name != name })
			time.Sleep(toBeFreed)
		}))
		c.remountAll()
		time.Sleep(2 * time.Minute)
		if listing := c.snapshots(); !listing.Schedule.Paused || len(listing.Snapshots) != 1 {
			t.Errorf("the list is %+v", listing)
		}
		c.expectPast(name, "frame", contentOf("frame"))
		c.removeEverythingAndSnapshots()
	})
}

func TestAWriteReplacesAVeryFragmentedRangeThatASnapshotHas(t *testing.T) {
	shape := Usual()
	shape.MetaDiskBytes = 100 << 30
	scenario(t, shape, func(c *Cluster, a, _ *Mount) {
		const extents = 14_000 // one transaction drops so many, but not with their history
		f, err := a.Open("table", os.O_WRONLY|os.O_CREATE)
		c.Must(err)
		old := make([]byte, 2*extents)
		for at := 1; at < len(old); at += 2 {
			old[at] = 'x'
			c.Must(f.Write(old[at:at+1], int64(at)))
		}
		c.Must(f.Close())
		c.takeSnapshot("before")
		c.overwrite("table", noiseOf("table", len(old)), 0)
		c.expectBytes(a, "table", noiseOf("table", len(old)))
		c.expectPast("before", "table", old)
	})
}

func TestAFileWithTheMostAttributesIsFreedBeneathASnapshot(t *testing.T) {
	shape := Usual()
	shape.MetaDiskBytes = 100 << 30
	scenario(t, shape, func(c *Cluster, a, _ *Mount) {
		c.publish(a, "frame")
		inode := c.inodeOf(a, "frame")
		for i := range 140 {
			c.Must(a.Client().SetXattr(c.ctx, root, api.SetXattrRequest{Inode: inode, Name: fmt.Sprint("user.", i), Value: make([]byte, 64<<10)}))
		}
		c.takeSnapshot("before")
		c.Must(a.Unlink("frame"))
		c.Await("it is freed", time.Minute, func() (isGone bool) {
			c.Tamper(inode.Partition(), func(tx kv.Tx) { isGone = tx.Get(schema.InodeKey(inode)) == nil })
			return isGone
		})
		names, err := snapshots.Node{Client: a.Client(), Snapshot: c.snapshots().Snapshots[0].Number, Inode: inode}.ListXattrs(c.ctx, root)
		if len(names) != 140 {
			t.Errorf("the snapshot has %d attributes; error %v", len(names), err)
		}
	})
}

func TestASalvagePausesTheScheduleAndRepairFindsWhatASnapshotHolds(t *testing.T) {
	t.Parallel()
	shape := Usual()
	shape.LogLevel = slog.LevelError
	Run(t, shape, func(c *Cluster) {
		m := c.Mounts[0]
		c.publish(m, "deleted", "kept")
		_, err := control(c, snapshot.SetSchedule, &schema.SnapshotSchedule{Every: time.Hour, Keep: 1})
		c.Must(err)
		c.takeSnapshot("before")
		c.Must(m.Unlink("deleted"))
		time.Sleep(toBeFreed)
		salvage := c.backUpMetadata()
		c.takeSnapshot("lost")
		lost := c.snapshots().Snapshots[2].Number
		c.unmountAll()
		time.Sleep(10 * time.Second)
		c.repackAll()
		salvage()
		if _, err := control(c, snapshot.Take, &snapshot.TakeRequest{Name: "early"}); !errors.Is(err, paddock.ErrDenied) {
			t.Errorf("a snapshot before the repair gave %v", err)
		}
		c.repairUntilClean()
		c.remountAll()
		c.expectPast("before", "deleted", contentOf("deleted"))
		c.expectPast("before", "kept", contentOf("kept"))
		c.takeSnapshot("after")
		if listing := c.snapshots(); !listing.Schedule.Paused || len(listing.Snapshots) != 3 || listing.Snapshots[2].Number <= lost {
			t.Errorf("the list is %+v, and the lost snapshot had the number %d", listing, lost)
		}
		c.removeEverythingAndSnapshots()
	})
}

func TestASnapshotThatOnePartitionHasLostIsListedAsDamagedAndCanBeDeleted(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		c.publishEverywhere(a, "frame")
		for p, name := range []string{"forgotten", "partial"} {
			c.takeSnapshot(name)
			n := c.snapshots().Snapshots[p].Number
			c.Tamper(paddock.Partition(p), func(tx kv.Tx) { tx.Delete(schema.SnapshotKey(paddock.Partition(p), n)) })
		}
		if s := c.snapshots().Snapshots; !s[0].Damaged || !s[1].Damaged || s[0].Name != fmt.Sprint("#", s[0].Number) || s[1].Name != "partial" {
			t.Errorf("the list is %+v", s)
		}
		if _, err := (pastTree{a, "partial"}).image(); err == nil {
			t.Error("a damaged snapshot was read whole")
		}
		c.removeEverythingAndSnapshots()
	})
}

func TestRepairMendsHistoryOrLeavesItUnreadable(t *testing.T) {
	each := func(tx kv.Tx, table schema.Table, do func(kv.Key)) {
		for _, k := range kv.ScanKeys(tx, table.In(paddock.Control), math.MaxInt32) {
			do(k)
		}
	}
	drop := func(tables ...schema.Table) func(kv.Tx) {
		return func(tx kv.Tx) {
			for _, table := range tables {
				each(tx, table, tx.Delete)
			}
		}
	}
	garble := func(table schema.Table) func(kv.Tx) {
		return func(tx kv.Tx) { each(tx, table, func(k kv.Key) { tx.Put(k, []byte("garbage")) }) }
	}
	for what, damage := range map[string]struct {
		do     func(kv.Tx)
		found  check.Kind
		isLoss bool
	}{
		"marks":        {drop(schema.HistoryIndex, schema.PieceReferences), check.WrongIndex, false},
		"head":         {garble(schema.SnapshotHeads), check.BadRecord, false},
		"reverse map":  {drop(schema.Owners), check.WrongOwner, false},
		"rows":         {garble(schema.History), check.UnusedHolder, true},
		"piece holder": {drop(schema.Owners, schema.Extents), check.LostHistory, true},
	} {
		t.Run(what, func(t *testing.T) {
			shape := Usual()
			shape.LogLevel = slog.LevelError
			scenario(t, shape, func(c *Cluster, a, _ *Mount) {
				c.publish(a, "frame")
				c.takeSnapshot("before")
				c.Must(a.Unlink("frame"))
				time.Sleep(toBeFreed)
				c.unmountAll()
				time.Sleep(toBeFreed)
				c.Tamper(paddock.Control, damage.do)
				report, err := check.Fsck(c.ctx, c.router, c.pool, check.Options{Repair: true})
				c.Must(err)
				if !slices.ContainsFunc(report.Findings, func(f check.Finding) bool {
					return f.Kind == damage.found && (f.Kind != check.LostHistory || strings.HasSuffix(f.Path, "/.snapshots/before/frame"))
				}) {
					t.Errorf("the checker found %v", report.Findings)
				}
				c.repairUntilClean()
				c.remountAll()
				if !damage.isLoss {
					c.expectPast("before", "frame", contentOf("frame"))
				} else if got, err := c.readPast("before", "frame"); paddock.Errno(err) != syscall.EIO && !bytes.Equal(got, contentOf("frame")) {
					t.Errorf("a read gave %d bytes and %v", len(got), err)
				}
				c.RemoveEverything(c.DeleteSnapshots)
				c.repairUntilClean()
			})
		})
	}
}

// A quarter of the writers keep transactions prepared across partitions. The time is virtual, so it counts messages and syncs.
func TestASnapshotTakesUnderASecondBesideBusyWriters(t *testing.T) {
	const writers = 32
	shape := Usual()
	shape.Partitions = 16
	scenario(t, shape, func(c *Cluster, a, _ *Mount) {
		var working sync.WaitGroup
		var stopped atomic.Bool
		for w := range writers {
			c.Must(a.Mkdir(fmt.Sprint(w)))
		}
		for w := range writers {
			working.Go(func() {
				for m, n := c.Mounts[w%2], 0; !stopped.Load(); n++ {
					dir := fmt.Sprint(w)
					if w%4 == 0 {
						dir = fmt.Sprint(w, "/d", n)
						c.Must(m.Mkdir(dir))
					}
					c.Must(errors.Join(m.WriteFile(dir+"/draft", []byte("frame")), m.Rename(dir+"/draft", fmt.Sprint(w, "/", n), 0)))
				}
			})
		}
		for n := range 4 {
			time.Sleep(100 * time.Millisecond)
			began := time.Now()
			c.within(time.Second, "a snapshot", func() { c.takeSnapshot(fmt.Sprint(n)) })
			t.Log(time.Since(began))
		}
		stopped.Store(true)
		working.Wait()
	})
}
