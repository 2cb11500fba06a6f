package sim

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/check"
)

func TestANewerBackupFindsItsFilesAfterAnOlderHasBeenRestored(t *testing.T) {
	t.Parallel()
	shape := Usual()
	shape.LogLevel = slog.LevelError
	Run(t, shape, func(c *Cluster) {
		m := c.Mounts[0]
		c.Must(m.WriteFile("old", []byte("old")))
		c.unmountAll()
		var salvages []func()
		for range 2 {
			salvages = append(salvages, c.backUpMetadata())
			c.repack()
			time.Sleep(10 * time.Second)
		}
		for _, salvage := range salvages {
			salvage()
			c.repairUntilClean()
			c.repack()
			time.Sleep(10 * time.Second)
		}
		c.remountAll()
		c.expectText(m, "old", "old")
	})
}

func TestRepairNamesAFileWhoseSalvagedInodeIsOlderThanOneOfItsNames(t *testing.T) {
	t.Parallel()
	shape := Usual()
	shape.LogLevel = slog.LevelError
	Run(t, shape, func(c *Cluster) {
		m := c.Mounts[0]
		c.Must(m.WriteFile("draft", []byte("first half")))
		inode := c.inodeOf(m, "draft")
		c.unmountAll()
		c.Tamper(inode.Partition(), func(tx kv.Tx) {
			// What is left of a rename if only its target's partition remembers it.
			record := schema.Get[schema.Inode](tx, schema.InodeKey(inode))
			tx.Put(schema.EntryKey(record.Links[0].Dir, "frame"), tx.Get(schema.EntryKey(record.Links[0].Dir, "draft")))
			schema.Salvaged.Set(tx, inode.Partition(), 1)
		})
		report, err := check.Fsck(c.ctx, c.router, c.pool, check.Options{Repair: true})
		if c.Must(err); !slices.Equal(report.DamagedPaths, []string{"/frame"}) {
			t.Fatalf("%q are listed", report.DamagedPaths)
		}
	})
}
