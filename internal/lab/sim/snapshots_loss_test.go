package sim

import (
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

func withLosses(t *testing.T, test func(c *Cluster, m *Mount)) {
	t.Parallel()
	shape := Usual()
	shape.LogLevel = slog.LevelError + 1
	Run(t, shape, func(c *Cluster) { test(c, c.Mounts[0]) })
}

// expectRepairNames wants the repair to list the damaged paths, and the next check those that stay lost.
func (c *Cluster) expectRepairNames(damaged, lost []string) {
	c.Helper()
	got, next := c.repair()
	if slices.Sort(next.LostPaths); !slices.Equal(got, damaged) || !slices.Equal(next.LostPaths, lost) {
		c.Errorf("the repair lists %q, and the next check %q", got, next.LostPaths)
	}
}

func (c *Cluster) rotEverywhere(pattern []byte) {
	for _, b := range c.Blocks {
		b.Disk().Rot(pattern)
	}
}

func TestRepairNamesASnapshotsFileWhosePieceWasSplitSinceTheSalvagedCopy(t *testing.T) {
	withLosses(t, func(c *Cluster, m *Mount) {
		c.Must(m.WriteFile("edit", noiseOf("edit", 500_000)))
		c.takeSnapshot("monday")
		c.overwrite("edit", noiseOf("patch", 200_000), 100_000)
		c.unmountAll()
		salvage := c.backUpMetadata()
		c.DeleteSnapshots()
		time.Sleep(toBeFreed)
		salvage()
		c.expectRepairNames([]string{"/.snapshots/monday/edit", "/edit"}, []string{"/.snapshots/monday/edit"})
	})
}

func TestRepairNamesEachVersionOfAFileThatHasALostPiece(t *testing.T) {
	withLosses(t, func(c *Cluster, m *Mount) {
		edit, plate := noiseOf("edit", 500_000), noiseOf("plate", 3<<20)
		c.Must(m.WriteFile("edit", edit))
		c.Must(m.WriteFile("plate", plate))
		c.takeSnapshot("monday")
		c.overwrite("edit", noiseOf("patch", 200_000), 300_000)
		c.Must(m.Unlink("plate"))
		time.Sleep(toBeFreed)
		c.unmountAll()
		for _, pattern := range [][]byte{edit[400_000:], plate[1000:], plate[2<<20+1000:]} {
			c.rotEverywhere(pattern[:32])
		}
		want := []string{"/.snapshots/monday/edit", "/.snapshots/monday/plate", "/edit"}
		c.expectRepairNames(want, want)
	})
}

func TestRepairNamesASnapshotsFileWhoseLostPieceATruncationHasHidden(t *testing.T) {
	withLosses(t, func(c *Cluster, m *Mount) {
		c.publish(m, "seen")
		c.takeSnapshot("monday")
		c.publish(m, "unseen")
		inodes := []paddock.Inode{c.numberOf("seen"), c.numberOf("unseen")}
		c.unmountAll()
		c.Tamper(paddock.Control, func(tx kv.Tx) { // what the first step of a long truncation leaves
			for _, id := range inodes {
				record := schema.Get[schema.Inode](tx, schema.InodeKey(id))
				record.Cut = &schema.Cut{To: 1 << 40, Shortens: true}
				schema.Put(tx, schema.InodeKey(id), record)
			}
		})
		c.rotEverywhere(patternOf("seen"))
		c.rotEverywhere(patternOf("unseen"))
		want := []string{"/.snapshots/monday/seen"}
		c.expectRepairNames(want, want)
	})
}

func TestRepairGivesASnapshotTheOriginalsOfWhatWasMovedSinceTheBlockServersBackup(t *testing.T) {
	withLosses(t, func(c *Cluster, m *Mount) {
		c.publish(m, "frame")
		c.unmountAll()
		restore := c.backUpBlockServers()
		for range 2 {
			c.retireSpares()
			c.repack()
			time.Sleep(10 * time.Second)
		}
		c.remountAll()
		c.takeSnapshot("monday")
		c.Must(m.Unlink("frame"))
		time.Sleep(toBeFreed)
		c.unmountAll()
		restore()
		c.expectRepairNames(nil, nil)
		c.remountAll()
		c.expectPast("monday", "frame", contentOf("frame"))
		c.removeEverythingAndSnapshots()
	})
}

func TestARestoreReadsTheBytesOfALivePieceThatOnlyASnapshotUses(t *testing.T) {
	withLosses(t, func(c *Cluster, m *Mount) {
		edit := noiseOf("edit", 500_000)
		c.Must(m.WriteFile("edit", edit))
		c.takeSnapshot("monday")
		c.overwrite("edit", noiseOf("patch", 300_000), 200_000)
		c.startOn(all(c.CopyBackup(c.beginBackup()), func() { c.rotEverywhere(edit[400_000:][:32]) }))
		if _, err := c.restore(false); err == nil || !strings.Contains(err.Error(), "no block server has") {
			c.Errorf("the restore gave %v", err)
		}
	})
}

func TestABackupBeginsOnceALostFileIsGoneFromAllButItsOldVersions(t *testing.T) {
	for name, keep := range map[string]func(*Cluster, *Mount){
		"deleted beneath a snapshot":   func(c *Cluster, _ *Mount) { c.takeSnapshot("monday") },
		"rewritten beneath a snapshot": func(c *Cluster, _ *Mount) { c.takeSnapshot("monday") },
		"rewritten beneath a trash":    func(c *Cluster, m *Mount) { c.setTrash(m, ".", time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			withLosses(t, func(c *Cluster, m *Mount) {
				c.publish(m, "rotten")
				keep(c, m)
				copies := c.copiesOf(m, "rotten")
				c.unmountAll()
				restart := Together(copies, (*Node).Kill)
				c.rotEverywhere(patternOf("rotten"))
				restart()
				c.Await("the file is named", time.Minute, func() bool { return strings.Contains(c.blockStatus().HeldUp, `"/rotten"`) })
				if c.remountAll(); strings.HasPrefix(name, "deleted") {
					c.Must(m.Unlink("rotten"))
				} else {
					c.Must(m.WriteFile("rotten", []byte("again")))
				}
				c.AwaitHealth()
				if c.beginBackup(); !c.hasFoundLoss() {
					c.Error("no loss is on record")
				}
			})
		})
	}
}
