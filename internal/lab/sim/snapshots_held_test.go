package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client/trash"
	"github.com/paddockfs/paddock/internal/fs/history"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/snapshot"
)

// expectHeld is given a figure for each snapshot, from the oldest.
func (c *Cluster) expectHeld(when string, want ...int) {
	c.Helper()
	time.Sleep(toBeFreed)
	var held []int
	for _, s := range c.snapshots().Snapshots {
		held = append(held, int(s.HeldBytes))
	}
	if !slices.Equal(held, want) {
		c.Errorf("%s, the snapshots hold %v bytes, and not %v", when, held, want)
	}
}

func TestASnapshotHoldsTruncatedBytesOnlyOnceNoFileOrLaterSnapshotHasThem(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		const size = 2_500_000
		c.setTrash(a, ".", time.Hour)
		for _, name := range []string{"purged", "restored"} {
			c.Must(a.WriteFile(name, noiseOf(name, size)))
		}
		c.takeSnapshot("first")
		for _, name := range []string{"purged", "restored"} {
			c.Must(a.WriteFile(name, []byte("new")))
		}
		c.expectHeld("while the trash has the bytes", 0)
		_, err := c.purge(a, "purged")
		c.Must(err)
		c.expectHeld("after a purge", size)
		_, err = trash.Restore(c.ctx, trashOn{a}, "/restored", trash.Options{As: "again"})
		c.Must(err)
		c.takeSnapshot("second")
		c.setTrash(a, ".", 0)
		c.Must(a.Unlink("again"))
		c.expectHeld("after a restored file is deleted", size, size)
		_, err = control(c, snapshot.Delete, &snapshot.DeleteRequest{Number: c.snapshots().Snapshots[1].Number})
		c.Must(err)
		c.expectHeld("after the later snapshot is deleted", 2*size)
		c.expectPast("first", "restored", noiseOf("restored", size))
		c.removeEverythingAndSnapshots()
	})
}

func TestTheScheduleGoesOnWhenTheListIsFull(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, _, _ *Mount) {
		c.Tamper(paddock.Control, func(tx kv.Tx) {
			for n := range snapshot.MaxSnapshots {
				history.Take(tx, c.Shape.Partitions, history.Number(n), &schema.Snapshot{Name: fmt.Sprint(n)})
			}
		})
		_, err := control(c, snapshot.SetSchedule, &schema.SnapshotSchedule{Every: time.Second, Keep: 2})
		c.Must(err)
		seen := map[string]bool{}
		c.Await("it has taken four", time.Minute, func() bool {
			if listed := c.snapshots().Snapshots; strings.HasPrefix(listed[len(listed)-1].Name, "auto-") {
				seen[listed[len(listed)-1].Name] = true
			}
			return len(seen) == 4
		})
		if _, err := control(c, snapshot.Take, &snapshot.TakeRequest{Name: "more"}); err == nil {
			t.Error("one more was taken by hand")
		}
	})
}

func TestPruningSlowsDownForAnyNearlyFullDiskAndEnds(t *testing.T) {
	shape := Usual()
	shape.MetaDiskBytes, shape.Partitions = 1<<30, 1
	for name, isFilled := range map[string]func(c *Cluster, m *MetaServer) bool{
		"none":         func(*Cluster, *MetaServer) bool { return false },
		"the leader's": func(c *Cluster, m *MetaServer) bool { return m == c.Leader(0) },
		"followers'":   func(c *Cluster, m *MetaServer) bool { return m != c.Leader(0) },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, shape, func(c *Cluster, a, _ *Mount) {
				c.mkdirs("show")
				for n := range 600 {
					c.Must(a.WriteFile(fmt.Sprint("show/", n), []byte("frame")))
				}
				c.takeSnapshot("nightly")
				c.Must(a.RemoveAll("show"))
				time.Sleep(toBeFreed)
				for _, m := range slices.DeleteFunc(slices.Clone(c.Metas), func(m *MetaServer) bool { return !isFilled(c, m) }) {
					defer m.Fill()()
				}
				time.Sleep(5 * time.Second)
				began := time.Now()
				_, err := control(c, snapshot.Delete, &snapshot.DeleteRequest{Number: c.snapshots().Snapshots[0].Number})
				c.Must(err)
				c.Await("it is pruned", time.Minute, func() bool { return !c.snapshots().Pruning })
				if took := time.Since(began); took > time.Second != (name != "none") {
					t.Errorf("it took %v", took)
				}
				t.Log(time.Since(began))
			})
		})
	}
}
