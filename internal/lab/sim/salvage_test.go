package sim

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/arena"
	"github.com/paddockfs/paddock/internal/meta/check"
	"github.com/paddockfs/paddock/internal/meta/reclaim"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store"
)

// backUpMetadata copies the first server's disk. Salvage loses every disk, and starts again from that copy.
func (c *Cluster) backUpMetadata() (salvage func()) {
	time.Sleep(3 * time.Second)
	restore := c.Metas[0].BackUp()
	return func() {
		c.Helper()
		time.Sleep(3 * time.Second)
		restart := Together(c.Metas, (*Node).Kill)
		for _, m := range c.Metas {
			m.Wipe()
		}
		restore()
		restart()
		time.Sleep(4 * time.Second)
		_, err := store.Salvage.Call(c.ctx, c.pool.To(c.Metas[0].Name), &wire.Empty{})
		c.Must(err)
		c.AwaitHealth()
	}
}

func (c *Cluster) extentOf(m *Mount, name string) (inode paddock.Inode, piece schema.Piece) {
	c.Helper()
	attr, err := m.Client().Lookup(c.ctx, root, paddock.Root, name)
	c.Must(err)
	c.Tamper(attr.Inode.Partition(), func(tx kv.Tx) {
		piece = schema.Scan[schema.Extent](tx, schema.Extents.Of(attr.Inode), 1)[0].Record.Piece
	})
	return attr.Inode, piece
}

func (c *Cluster) controlCounter(counter schema.Counter) (value int64) {
	c.Tamper(paddock.Control, func(tx kv.Tx) { value = counter.Read(tx, paddock.Control) })
	return value
}

func (c *Cluster) expectText(m *Mount, name, want string) {
	c.Helper()
	if got, err := m.ReadFile(name); err != nil || string(got) != want {
		c.Fatalf("%s holds %q, not %q; error %v", name, got, want, err)
	}
}

func (c *Cluster) repairUntilClean() {
	c.Helper()
	for _, repair := range []bool{true, false} {
		report, err := check.Fsck(c.ctx, c.router, c.pool, check.Options{Repair: repair, VerifyData: true})
		if c.Must(err); !repair && report.Problems > 0 {
			c.Fatalf("after its repair the checker finds %v", report.Findings)
		}
	}
}

func TestNoNumberOfTheHistoryThatASalvageLosesIsUsedAgain(t *testing.T) {
	t.Parallel()
	Run(t, Usual(), func(c *Cluster) {
		m := c.Mounts[0]
		c.Must(m.WriteFile("old", []byte("old")))
		c.unmountAll() // which leaves a spare arena
		salvage := c.backUpMetadata()
		c.remountAll()
		c.Must(m.WriteFile("in the spare", []byte("lost")))
		c.Must(c.Mounts[1].WriteFile("in a new arena", []byte("lost")))
		lostInode, lost := c.extentOf(m, "in a new arena")
		lostEpoch, lostToken := c.controlCounter(schema.LastEpoch), c.controlCounter(schema.LastToken)
		c.unmountAll()
		before := c.LiveBytes()
		salvage()

		if token := c.controlCounter(schema.LastToken); token < lostToken {
			t.Errorf("the tokens are back at %d, from %d", token, lostToken)
		}
		c.remountAll()
		c.Must(m.WriteFile("new", []byte("new")))
		if inode, piece := c.extentOf(m, "new"); inode <= lostInode || piece.Arena <= lost.Arena || int64(m.Client().Epoch()) <= lostEpoch {
			t.Fatalf("inode %d, arena %d and epoch %d follow %d, %d and %d", inode, piece.Arena, m.Client().Epoch(), lostInode, lost.Arena, lostEpoch)
		}
		time.Sleep(5 * time.Second)
		if now, kept := c.LiveBytes(), before+2*uint64(len("new")); now != kept {
			t.Errorf("the block servers hold %d bytes, not %d: only fsck may free what was forgotten", now, kept)
		}
		c.unmountAll()
		c.repairUntilClean()
		_, err := reclaim.Repack(c.ctx, c.router)
		c.Must(err)
		c.remountAll()
		c.expectText(m, "old", "old")
		c.expectText(m, "new", "new")
		c.RemoveEverything()
	})
}

func TestASalvageFencesTheEpochsThatSeemLive(t *testing.T) {
	t.Parallel()
	Run(t, Usual(), func(c *Cluster) {
		e := c.Mounts[0].Client().Epoch()
		c.backUpMetadata()()
		c.awaitFence(e)
	})
}

func TestAServerDropsACopyThatItWasGivenInTheHistoryThatASalvageLoses(t *testing.T) {
	t.Parallel()
	Run(t, Usual(), func(c *Cluster) {
		m := c.Mounts[0]
		c.Must(m.WriteFile("old", []byte("old")))
		_, piece := c.extentOf(m, "old")
		c.unmountAll()
		salvage := c.backUpMetadata()
		copies := func() (names []string) {
			c.Tamper(paddock.Control, func(tx kv.Tx) { names = schema.Get[schema.Arena](tx, schema.ArenaKey(piece.Arena)).Listed() })
			return names
		}
		first := copies()[0]
		c.Must(c.setState(first, schema.Draining))
		c.Await("the copy has moved", time.Minute, func() bool { return copies()[0] != first })
		salvage()
		c.Await("the two listed copies alone are left", 15*time.Second, func() bool { return c.LiveBytes() == 2*uint64(len("old")) && c.holdsBytes(first) })
	})
}

func TestAnOldDescriptorReachesNoNewFileAfterEveryServerIsRestored(t *testing.T) {
	t.Parallel()
	shape := Usual()
	shape.Partitions = 1
	Run(t, shape, func(c *Cluster) {
		restartAll := func(meanwhile func()) {
			restart := Together(c.Servers(), (*Node).Kill)
			meanwhile()
			restart()
			c.AwaitHealth()
		}
		var restores []func()
		restartAll(func() {
			for i := range c.Metas {
				restores = append(restores, c.Metas[i].BackUp(), c.Blocks[i].BackUp())
			}
		})
		log, err := c.Mounts[0].Open("log", os.O_WRONLY|os.O_CREATE)
		c.Must(err)
		lost, err := c.Mounts[0].Client().Lookup(c.ctx, root, paddock.Root, "log")
		c.Must(err)
		time.Sleep(time.Second)
		restartAll(all(restores...))
		c.Mounts[1].Kill()()
		c.AwaitMounts()
		c.Must(c.Mounts[1].WriteFile("frame", []byte("pixels")))
		if frame, _ := c.extentOf(c.Mounts[1], "frame"); frame <= lost.Inode {
			t.Errorf("inode %d follows %d, which a mount of an older release could still write to", frame, lost.Inode)
		}
		log.Write([]byte("a line"), 0) // either may fail
		log.Close()
		c.expectText(c.Mounts[1], "frame", "pixels")
	})
}

func (c *Cluster) holdsBytes(server string) bool {
	reply, err := block.List.Call(c.ctx, c.pool.To(server), &block.ListRequest{})
	c.Must(err)
	return slices.ContainsFunc(reply.Copies, func(l block.Listed) bool { return l.LiveBytes > 0 })
}

func TestCountersThatWereDamagedGiveOutNoEpochOrArenaTwice(t *testing.T) {
	t.Parallel()
	Run(t, Usual(), func(c *Cluster) {
		m := c.Mounts[0]
		c.Must(m.WriteFile("old", []byte("old")))
		_, old := c.extentOf(m, "old")
		c.Tamper(paddock.Control, func(tx kv.Tx) { tx.Delete(schema.LastArena.Key(paddock.Control)) })
		c.Must(c.Mounts[1].WriteFile("new", []byte("new")))
		if _, piece := c.extentOf(m, "new"); piece.Arena == old.Arena {
			t.Fatalf("arena %d was made twice", old.Arena)
		}
		c.unmountAll()
		last := c.controlCounter(schema.LastEpoch)
		c.Tamper(paddock.Control, func(tx kv.Tx) { tx.Delete(schema.LastEpoch.Key(paddock.Control)) })
		c.remountAll()
		if e := m.Client().Epoch(); int64(e) <= last {
			t.Fatalf("epoch %d follows %d", e, last)
		}
		c.expectText(m, "old", "old")
	})
}

func TestCompactionGoesOnBesideADownReplicaOnceRoomIsShort(t *testing.T) {
	t.Parallel()
	shape := Usual()
	shape.Block = 2
	Run(t, shape, func(c *Cluster) {
		m := c.Mounts[0]
		c.Must(m.WriteFile("old", []byte("old")))
		c.Must(c.Mounts[1].WriteFile("large", bytes.Repeat([]byte("pixel"), 8<<20)))
		_, piece := c.extentOf(m, "old")
		small := c.Blocks[0].Disk()
		small.SetCapacity(small.Allocated() + 24<<20)
		defer c.Metas[2].Kill()()
		c.unmountAll()
		c.Tamper(paddock.Control, func(tx kv.Tx) { // a small arena that is retired is worth compacting
			record := schema.Get[schema.Arena](tx, schema.ArenaKey(piece.Arena))
			record.Owner = 0
			arena.Retire(tx, piece.Arena, record)
			schema.PutArena(tx, piece.Arena, record)
		})
		c.remountAll()
		c.Await("the file is moved", time.Minute, func() bool {
			_, now := c.extentOf(m, "old")
			return now.Arena != piece.Arena
		})
	})
}

func TestCompactionMovesNoOldFileBehindTheBackOfAReplicaThatIsDown(t *testing.T) {
	t.Parallel()
	Run(t, Usual(), func(c *Cluster) {
		m, survivor := c.Mounts[0], c.Metas[2]
		c.Must(m.WriteFile("old", []byte("old")))
		_, piece := c.extentOf(m, "old")
		time.Sleep(time.Second)
		restart := survivor.Kill()
		c.unmountAll()
		c.Tamper(paddock.Control, func(tx kv.Tx) { // a small arena that is retired is worth compacting
			record := schema.Get[schema.Arena](tx, schema.ArenaKey(piece.Arena))
			record.Owner = 0
			arena.Retire(tx, piece.Arena, record)
			schema.PutArena(tx, piece.Arena, record)
		})
		time.Sleep(45 * time.Second)
		restartLost := Together(c.Metas[:2], (*Node).Kill)
		c.Metas[0].Wipe()
		c.Metas[1].Wipe()
		all(restart, restartLost)()
		time.Sleep(4 * time.Second)
		_, err := store.Salvage.Call(c.ctx, c.pool.To(survivor.Name), &wire.Empty{})
		c.Must(err)
		c.AwaitHealth()
		c.remountAll()
		c.expectText(m, "old", "old")
		c.Await("the file is moved at last", time.Minute, func() bool {
			_, now := c.extentOf(m, "old")
			return now.Arena != piece.Arena
		})
	})
}

func TestRepairFindsWhatWasMovedBehindTheBackOfTheReplicaThatIsSalvaged(t *testing.T) {
	t.Parallel()
	shape := Usual()
	shape.LogLevel = slog.LevelError
	Run(t, shape, func(c *Cluster) {
		m, survivor := c.Mounts[0], c.Metas[2]
		c.Must(m.WriteFile("old", []byte("old")))
		c.Must(c.Mounts[1].WriteFile("older", []byte("older")))
		c.unmountAll()
		time.Sleep(time.Second)
		restart := survivor.Kill()
		time.Sleep(5 * time.Second)
		for range 2 { // the second moves the notes of the first
			_, err := reclaim.Repack(c.ctx, c.router)
			c.Must(err)
			time.Sleep(5 * time.Second)
		}
		restartLost := Together(c.Metas[:2], (*Node).Kill)
		c.Metas[0].Wipe()
		c.Metas[1].Wipe()
		all(restart, restartLost)()
		time.Sleep(4 * time.Second)
		_, err := store.Salvage.Call(c.ctx, c.pool.To(survivor.Name), &wire.Empty{})
		c.Must(err)
		time.Sleep(15 * time.Second) // for any sweep that would free the copies
		var writes atomic.Int64
		stopWatching := c.Watch(func(a Answer) {
			if a.Method == "block.Write" {
				writes.Add(1)
			}
		})
		report, err := check.Fsck(c.ctx, c.router, c.pool, check.Options{Repair: true})
		if c.Must(err); report.DamagedFiles > 0 || report.Remaining > 0 {
			t.Fatalf("%v are damaged, and %d problems are left", report.DamagedPaths, report.Remaining)
		}
		if stopWatching(); writes.Load() > 0 {
			t.Fatal("the repair needed room, which is short whenever compaction goes on without a replica")
		}
		c.remountAll()
		c.expectText(m, "old", "old")
		c.expectText(m, "older", "older")
		c.RemoveEverything()
	})
}

func TestNotesOfMovesGoWithTheirPieces(t *testing.T) {
	t.Parallel()
	Run(t, Usual(), func(c *Cluster) {
		c.Must(c.Mounts[0].WriteFile("old", []byte("old")))
		c.unmountAll()
		_, err := reclaim.Repack(c.ctx, c.router)
		c.Must(err)
		c.Await("the file and its note are left", time.Minute, func() bool { return c.LiveBytes() == 2*uint64(len("old")+schema.NoteBytes) })
		if report, err := check.Fsck(c.ctx, c.router, c.pool, check.Options{}); err != nil || report.Problems > 0 {
			t.Fatalf("the checker says %+v; error %v", report, err)
		}
		c.remountAll()
		c.RemoveEverything()
	})
}

func TestRepairFindsWhatWasMovedSinceTheBackupThatIsSalvaged(t *testing.T) {
	t.Parallel()
	shape := Usual()
	shape.LogLevel = slog.LevelError
	Run(t, shape, func(c *Cluster) {
		noise := make([]byte, schema.MaxPieceBytes)
		rand.NewChaCha8([32]byte{}).Read(noise)
		files := map[string][]byte{
			"small": []byte("old"), "a note across two checksums": noise[:schema.SumBytes-5],
			"too long for a note": noise[7:], "twin 1": noise, "twin 2": noise,
			"zeros 1": make([]byte, len(noise)), "zeros 2": make([]byte, len(noise)),
		}
		m := c.Mounts[0]
		for name, content := range files {
			c.Must(m.WriteFile(name, content))
			if _, piece := c.extentOf(m, name); int(piece.Length) != len(content) {
				t.Fatalf("%q is not in one piece", name)
			}
		}
		repack := func() {
			_, err := reclaim.Repack(c.ctx, c.router)
			c.Must(err)
		}
		repack() // so that the backup has pieces with notes
		salvage := c.backUpMetadata()
		c.Must(m.Unlink("twin 1")) // whose bytes are still those of the other
		c.unmountAll()
		time.Sleep(10 * time.Second)
		repack()
		repack()
		salvage()
		c.repairUntilClean()
		c.remountAll()
		for name, content := range files {
			if got, err := m.ReadFile(name); err != nil || !bytes.Equal(got, content) {
				t.Errorf("%q has %d bytes, which are not its own; error %v", name, len(got), err)
			}
		}
		c.RemoveEverything()
	})
}

func TestNoServerHasCaughtUpAfterASalvageUntilMovedCopiesAreBack(t *testing.T) {
	t.Parallel()
	shape := Usual()
	shape.Block = 4
	Run(t, shape, func(c *Cluster) {
		m := c.Mounts[0]
		c.Must(m.WriteFile("old", []byte("old")))
		_, piece := c.extentOf(m, "old")
		c.unmountAll()
		salvage := c.backUpMetadata()
		var holders []string
		c.Tamper(paddock.Control, func(tx kv.Tx) { holders = schema.Get[schema.Arena](tx, schema.ArenaKey(piece.Arena)).Listed() })
		for _, name := range holders {
			c.Must(c.setState(name, schema.Draining))
			c.Await("the copy has moved", time.Minute, func() bool { return !c.holdsBytes(name) })
		}
		var slowed atomic.Bool
		defer c.Watch(func(a Answer) {
			if a.Method == "block.List" && !slowed.Load() {
				time.Sleep(10 * time.Second)
				slowed.Store(true)
			}
		})()
		salvage() // which waits until none is catching up
		if slowed.Store(true); !c.holdsBytes(holders[0]) || !c.holdsBytes(holders[1]) {
			t.Fatal("every server has caught up, and the listed ones lack the file")
		}
	})
}

func TestCatchingUpEndsAfterASalvageThatBringsBackADeletedFile(t *testing.T) {
	t.Parallel()
	shape := Usual()
	shape.Block = 2
	Run(t, shape, func(c *Cluster) {
		c.Must(c.Mounts[0].WriteFile("deleted", []byte("deleted")))
		c.unmountAll()
		salvage := c.backUpMetadata()
		c.remountAll()
		c.RemoveEverything()
		c.unmountAll()
		time.Sleep(5 * time.Second)
		c.Blocks[0].Kill()()
		salvage() // which waits until none is catching up
		report, err := check.Fsck(c.ctx, c.router, c.pool, check.Options{Repair: true})
		if c.Must(err); !slices.Equal(report.DamagedPaths, []string{"/deleted"}) {
			t.Fatalf("%q are listed", report.DamagedPaths)
		}
	})
}

func TestAServerThatIsDownSinceASalvageIsForgottenOnlyByForce(t *testing.T) {
	t.Parallel()
	Run(t, Usual(), func(c *Cluster) {
		c.unmountAll()
		c.backUpMetadata()()
		away := c.Blocks[2]
		defer away.Kill()()
		isKnown := func() (known bool) {
			c.Tamper(paddock.Control, func(tx kv.Tx) { known = tx.Get(schema.BlockServerKey(away.Name)) != nil })
			return known
		}
		c.Must(c.setState(away.Name, schema.Removing))
		if time.Sleep(15 * time.Second); !isKnown() {
			t.Fatal("it is forgotten, and nobody has asked what it holds")
		}
		c.Must(c.setState(away.Name, schema.Abandoned))
		c.Await("it is forgotten", time.Minute, func() bool { return !isKnown() })
	})
}

func TestABlockServerThatASalvageForgetsRegistersAgain(t *testing.T) {
	t.Parallel()
	Run(t, Usual(), func(c *Cluster) {
		c.unmountAll()
		newer := c.Blocks[2]
		c.Must(c.setState(newer.Name, schema.Removing))
		c.Await("the server is removed", time.Minute, func() bool { return c.setState(newer.Name, schema.Removing) != nil })
		restart := newer.Kill()
		salvage := c.backUpMetadata()
		restart()
		c.AwaitHealth()
		salvage() // which waits until every block server is known
	})
}

func TestASweepAfterASalvageSparesMovedPiecesThatNoListedCopyHolds(t *testing.T) {
	t.Parallel()
	shape := Usual()
	shape.Block, shape.LogLevel = 4, slog.LevelError
	Run(t, shape, func(c *Cluster) {
		m, survivor := c.Mounts[0], c.Metas[2]
		c.Must(m.WriteFile("old", []byte("old")))
		_, piece := c.extentOf(m, "old")
		c.unmountAll() // which leaves a spare arena, for the repack to write in
		time.Sleep(time.Second)
		restart := survivor.Kill()
		time.Sleep(5 * time.Second)
		_, err := reclaim.Repack(c.ctx, c.router)
		c.Must(err)
		var listed []string
		c.Tamper(paddock.Control, func(tx kv.Tx) { listed = schema.Get[schema.Arena](tx, schema.ArenaKey(piece.Arena)).Listed() })
		for _, name := range listed {
			c.Must(c.setState(name, schema.Draining))
			c.Await("the copy has moved", time.Minute, func() bool { return !c.holdsBytes(name) })
		}
		time.Sleep(time.Second)
		holders := slices.DeleteFunc(slices.Clone(c.Blocks), func(n *BlockServer) bool { return slices.Contains(listed, n.Name) })
		restartHolders, restartLost := all(holders[0].Kill(), holders[1].Kill()), Together(c.Metas[:2], (*Node).Kill)
		c.Metas[0].Wipe()
		c.Metas[1].Wipe()
		all(restart, restartLost)()
		time.Sleep(4 * time.Second)
		_, err = store.Salvage.Call(c.ctx, c.pool.To(survivor.Name), &wire.Empty{})
		c.Must(err)
		time.Sleep(15 * time.Second) // for the sweep of the spare
		restartHolders()
		c.AwaitHealth()
		c.repairUntilClean()
		c.remountAll()
		c.expectText(m, "old", "old")
	})
}

// It may hold arenas that the salvage forgot, with old files' moved pieces in them, and fsck searches only the servers that are known.
func TestAServerThatIsRemovedAfterASalvageIsKeptUntilTheRepair(t *testing.T) {
	t.Parallel()
	Run(t, Usual(), func(c *Cluster) {
		c.unmountAll()
		c.backUpMetadata()()
		time.Sleep(time.Minute) // for every block server to register again
		leaving := c.Blocks[2].Name
		isKnown := func() (known bool) {
			c.Tamper(paddock.Control, func(tx kv.Tx) { known = tx.Get(schema.BlockServerKey(leaving)) != nil })
			return known
		}
		c.Must(c.setState(leaving, schema.Removing))
		if time.Sleep(15 * time.Second); !isKnown() {
			t.Fatal("it is forgotten, and fsck has not searched it")
		}
		c.repairUntilClean()
		c.Await("it is forgotten", time.Minute, func() bool { return !isKnown() })
	})
}

func TestNoServerIsDrainedBetweenASalvageAndItsRepair(t *testing.T) {
	t.Parallel()
	shape := Usual()
	shape.Block = 4
	Run(t, shape, func(c *Cluster) {
		c.unmountAll()
		c.backUpMetadata()()
		up, down := c.Blocks[2], c.Blocks[3]
		restart := down.Kill()
		c.Must(c.setState(up.Name, schema.Draining))
		c.Must(c.setState(down.Name, schema.Draining))
		if time.Sleep(75 * time.Second); c.isDrained(up.Name) || c.isDrained(down.Name) {
			t.Fatal("it is drained, and fsck has not searched it")
		}
		restart()
		c.repairUntilClean()
		c.Await("both are drained", time.Minute, func() bool { return c.isDrained(up.Name) && c.isDrained(down.Name) })
	})
}

func TestNoServerIsDrainedWhileItHoldsAnArenaThatHasLostItsRecord(t *testing.T) {
	t.Parallel()
	Run(t, Usual(), func(c *Cluster) {
		m := c.Mounts[0]
		c.Must(m.WriteFile("old", []byte("old")))
		_, piece := c.extentOf(m, "old")
		c.unmountAll()
		time.Sleep(5 * time.Second)
		var holder string
		c.Tamper(paddock.Control, func(tx kv.Tx) {
			holder = schema.Get[schema.Arena](tx, schema.ArenaKey(piece.Arena)).Listed()[0]
			arena.Delete(tx, piece.Arena)
		})
		c.Must(c.setState(holder, schema.Draining))
		if time.Sleep(15 * time.Second); c.isDrained(holder) {
			t.Fatal("it is drained, and has one of the file's two copies")
		}
		_, err := check.Fsck(c.ctx, c.router, c.pool, check.Options{Repair: true})
		c.Must(err)
		c.Await("it is drained", time.Minute, func() bool { return c.isDrained(holder) })
		if c.holdsBytes(holder) {
			t.Fatal("it is drained, and still has its copy")
		}
	})
}

func (c *Cluster) isDrained(server string) bool {
	return slices.ContainsFunc(c.blockStatus().Servers, func(s arena.ServerStatus) bool { return s.Name == server && s.Drained })
}

func TestWritesFollowASalvageThatLosesTheTokensOfAFastClock(t *testing.T) {
	t.Parallel()
	Run(t, Usual(), func(c *Cluster) {
		m := c.Mounts[0]
		c.unmountAll()
		salvage := c.backUpMetadata()
		c.Tamper(paddock.Control, func(tx kv.Tx) { schema.LastToken.Set(tx, paddock.Control, time.Now().Add(time.Hour).Unix()<<20) })
		c.remountAll()
		for i, mount := range c.Mounts {
			c.Must(mount.WriteFile(fmt.Sprint("lost", i), []byte("lost")))
		}
		c.unmountAll()
		salvage()
		c.repairUntilClean() // which drops the forgotten arenas
		c.remountAll()
		c.Must(m.WriteFile("new", []byte("new")))
		c.expectText(c.Mounts[1], "new", "new")
	})
}

func TestRepairFreesAForgottenArenaThoughItsSweepIsDue(t *testing.T) {
	t.Parallel()
	Run(t, Usual(), func(c *Cluster) {
		c.unmountAll()
		salvage := c.backUpMetadata()
		c.remountAll()
		c.Must(c.Mounts[0].WriteFile("lost", []byte("lost")))
		_, piece := c.extentOf(c.Mounts[0], "lost")
		c.unmountAll()
		salvage()
		stopAsking := c.Watch(func(a Answer) {
			if a.Method == "block.List" {
				c.Tamper(paddock.Control, func(tx kv.Tx) { tx.Add(schema.SweepKey(piece.Arena), 1) })
			}
		})
		_, err := check.Fsck(c.ctx, c.router, c.pool, check.Options{Repair: true})
		stopAsking()
		if c.Must(err); c.LiveBytes() != 0 {
			t.Fatalf("the repair has left %d bytes", c.LiveBytes())
		}
	})
}

func TestRepairFindsWhatAnEarlierRepairMovedSinceTheBackup(t *testing.T) {
	t.Parallel()
	shape := Usual()
	shape.LogLevel = slog.LevelError
	Run(t, shape, func(c *Cluster) {
		m := c.Mounts[0]
		c.Must(m.WriteFile("old", []byte("old")))
		_, piece := c.extentOf(m, "old")
		c.unmountAll()
		salvage := c.backUpMetadata()
		dead := block.ArenaRanges{Arena: piece.Arena, Ranges: []block.Range{{From: piece.Offset, To: piece.End()}}}
		_, err := block.Discard.Call(c.ctx, c.pool.To(c.holderOf(piece.Arena).Name), &block.DiscardRequest{Arenas: []block.ArenaRanges{dead}})
		c.Must(err)
		c.repairUntilClean() // which cannot mend that copy, and moves the piece
		time.Sleep(30 * time.Second)
		salvage()
		c.repairUntilClean()
		c.remountAll()
		c.expectText(m, "old", "old")
	})
}
