package sim

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/arena"
	"github.com/paddockfs/paddock/internal/meta/check"
	"github.com/paddockfs/paddock/internal/meta/reclaim"
)

// backUpBlockServers copies their disks. Restore stops every server, and starts them again in turn, with those copies or any later ones.
func (c *Cluster) backUpBlockServers() (restore func(later ...func())) {
	time.Sleep(3 * time.Second)
	var restores []func()
	for _, b := range c.Blocks {
		restores = append(restores, b.BackUp())
	}
	return func(later ...func()) {
		var restarts []func()
		for _, b := range c.Blocks {
			restarts = append(restarts, b.Kill())
		}
		restartMetas := Together(c.Metas, (*Node).Kill)
		all(restores...)()
		all(later...)()
		restartMetas()
		for _, restart := range restarts {
			restart()
			time.Sleep(20 * time.Second)
		}
	}
}

func (c *Cluster) repack() {
	c.Helper()
	_, err := reclaim.Repack(c.ctx, c.router)
	c.Must(err)
}

func (c *Cluster) retireSpares() {
	c.Tamper(paddock.Control, func(tx kv.Tx) {
		kv.ScanAll(tx, schema.Spares.In(paddock.Control), func(k kv.Key, _ []byte) {
			id := schema.Number[paddock.ArenaID](k, 0)
			record := schema.Get[schema.Arena](tx, schema.ArenaKey(id))
			tx.Delete(k)
			arena.Retire(tx, id, record)
			schema.PutArena(tx, id, record)
		})
	})
}

func TestRepairFindsTheOriginalsOfWhatWasMovedSinceTheBlockServersBackup(t *testing.T) {
	t.Parallel()
	shape := Usual()
	shape.LogLevel = slog.LevelError
	Run(t, shape, func(c *Cluster) {
		noise := make([]byte, schema.MaxPieceBytes)
		rand.NewChaCha8([32]byte{}).Read(noise)
		files := map[string][]byte{
			"small": []byte("old"), "a note across two checksums": noise[:schema.SumBytes-5],
			"room for one note": noise[30:], "twin 1": noise, "twin 2": noise,
		}
		m := c.Mounts[0]
		for name, content := range files {
			c.Must(m.WriteFile(name, content))
		}
		c.unmountAll()
		c.repack() // so that the backup has pieces with notes
		restore := c.backUpBlockServers()
		for range 3 {
			c.retireSpares() // so that each move is to a new arena, and the old one is deleted
			c.repack()
			time.Sleep(10 * time.Second)
		}
		restore()
		c.repairUntilClean()
		c.AwaitHealth()
		c.remountAll()
		for name, content := range files {
			c.expectBytes(m, name, content)
		}
		c.RemoveEverything()
	})
}

func TestAnOriginalThatIsStillListedAsDeadIsKeptWhileItsCopyIsMissing(t *testing.T) {
	t.Parallel()
	shape := Usual()
	shape.LogLevel = slog.LevelError
	Run(t, shape, func(c *Cluster) {
		m := c.Mounts[0]
		c.Must(m.WriteFile("old", []byte("old")))
		inode, original := c.extentOf(m, "old")
		c.unmountAll()
		restore := c.backUpBlockServers()
		c.repack()
		time.Sleep(10 * time.Second)
		restore()
		c.Tamper(inode.Partition(), func(tx kv.Tx) {
			k := schema.DeadKey(inode.Partition(), original.Arena, original.Offset)
			schema.Put(tx, k, schema.SignedDead(k, original.Length))
		})
		time.Sleep(10 * time.Second)
		c.repairUntilClean()
		// The partition may have read that row before the repair.
		late := &reclaim.DeadRequest{Partition: inode.Partition(), Arenas: []block.ArenaRanges{{Arena: original.Arena, Ranges: []block.Range{{From: original.Offset, To: original.End()}}}}}
		_, err := control(c, reclaim.DiscardDead, late)
		c.Must(err)
		c.remountAll()
		c.expectText(m, "old", "old")
		c.RemoveEverything()
	})
}

func TestAMovedPieceThatIsGivenUpForLostKeepsNoSpace(t *testing.T) {
	t.Parallel()
	shape := Usual()
	shape.LogLevel = slog.LevelError
	Run(t, shape, func(c *Cluster) {
		m := c.Mounts[0]
		c.Must(m.WriteFile("deleted", []byte("deleted")))
		restore := c.backUpBlockServers()
		c.Must(m.WriteFile("new", []byte("new")))
		c.Must(m.Unlink("deleted"))
		c.unmountAll()
		time.Sleep(30 * time.Second)
		c.repack()
		restore()
		report, err := check.Fsck(c.ctx, c.router, c.pool, check.Options{Repair: true})
		if c.Must(err); !slices.Equal(report.DamagedPaths, []string{"/new"}) {
			t.Fatalf("%q are listed", report.DamagedPaths)
		}
		c.Await("the deleted file's bytes are freed", time.Minute, func() bool { return c.LiveBytes() == 0 })
	})
}

func TestRepairFindsAnOriginalThatOnlyTheOldestDiskOfABackupHas(t *testing.T) {
	t.Parallel()
	shape := Usual()
	shape.Block, shape.LogLevel = 3, slog.LevelError
	Run(t, shape, func(c *Cluster) {
		m := c.Mounts[0]
		c.Must(m.WriteFile("old", []byte("old")))
		late := c.copiesOf(m, "old")[0]
		c.unmountAll()
		restore := c.backUpBlockServers()
		c.retireSpares()
		restart := late.Kill() // so that the copy is made on the other two
		time.Sleep(5 * time.Second)
		c.repack()
		restart()
		c.AwaitHealth()
		time.Sleep(30 * time.Second)
		c.remountAll()
		if slices.Contains(c.copiesOf(m, "old"), late) {
			t.Fatal("the copy is on the disk that is backed up last")
		}
		c.unmountAll()
		restoreLate := late.BackUp()
		restore(restoreLate)
		c.repairUntilClean()
		c.AwaitHealth()
		c.remountAll()
		c.expectSoundCopies(m, "old", []byte("old"))
		c.RemoveEverything()
	})
}
