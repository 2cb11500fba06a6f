package sim

import (
	"bytes"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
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
)

func patternOf(name string) []byte { return contentOf(name)[100:132] }

func (c *Cluster) blockStatus() *arena.Status {
	c.Helper()
	status, err := control(c, arena.GetStatus, &wire.Empty{})
	c.Must(err)
	return status
}

// expectSoundCopies reads the listed copies themselves, since a reader would mend them. The file must be one piece, and the first in its arena.
func (c *Cluster) expectSoundCopies(m *Mount, name string, content []byte) {
	c.Helper()
	_, pool := c.Admin()
	var sound []string
	for _, b := range c.copiesOf(m, name) {
		reply, err := block.Read.Call(c.ctx, pool.To(b.Name), &block.ReadRequest{Arena: c.arenaOf(m, name), Length: uint32(len(content))})
		if err == nil && bytes.Equal(reply.Data, content) {
			sound = append(sound, b.Name)
		}
	}
	if len(sound) != c.Shape.Copies {
		c.Fatalf("%s is sound on %v, and the status is %+v", name, sound, c.blockStatus())
	}
}

func (c *Cluster) awaitDrained(b *BlockServer) {
	c.Helper()
	c.Await(b.Name+" is drained", 2*time.Minute, func() bool { s, _ := c.statusOf(b); return s.Drained })
}

// restartEmpty restarts a server on an empty disk, and returns what restarts it on its own.
func restartEmpty(b *BlockServer) (putBack func()) {
	restart, restore := b.Kill(), b.BackUp()
	b.Wipe()
	restart()
	return func() {
		restart := b.Kill()
		restore()
		restart()
	}
}

func TestServerHasNotCaughtUpUntilItsBytesAreRight(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		c.publish(a, "frame")
		torn := c.copiesOf(a, "frame")[0]
		restart := torn.Kill()
		torn.Disk().Rot(patternOf("frame"))
		restart()
		c.AwaitHealth()
		c.expectSoundCopies(a, "frame", contentOf("frame"))
	})
}

func TestTwoEmptyDisksDoNotCatchUpFromEachOther(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		c.publish(a, "frame")
		copies := c.copiesOf(a, "frame")
		mend := c.Net.Partition(Names(copies[:1]), Names(copies[1:]))
		restartEmpty(copies[0])
		putBack := restartEmpty(copies[1])
		mend()
		time.Sleep(30 * time.Second)
		c.Leader(paddock.Control).Kill()()
		if s := c.blockStatus(); len(s.CatchingUp()) < 2 {
			c.Errorf("no server has the file, and the status is %+v", s)
		}
		putBack()
		c.AwaitHealth()
		c.expectSoundCopies(a, "frame", contentOf("frame"))
	})
}

func TestOnlyCopyThatReturnsEmptyIsNotCalledCaughtUpUntilItsFilesAreGivenUp(t *testing.T) {
	shape := Usual()
	shape.Copies = 1
	scenario(t, shape, func(c *Cluster, a, _ *Mount) {
		c.publish(a, "frame")
		only := c.copiesOf(a, "frame")[0]
		restartEmpty(only)
		time.Sleep(30 * time.Second)
		if s := c.blockStatus(); !slices.Contains(s.CatchingUp(), only.Name) || !strings.Contains(s.HeldUp, "frame") {
			c.Errorf("the file is lost, and the status is %+v", s)
		}
		report, err := check.ScrubOnce(c.ctx, c.router, check.Options{})
		if c.Must(err); report.DamagedFiles != 1 {
			c.Errorf("the scrubber found %+v", report)
		}
		c.Must(a.Unlink("frame"))
		c.AwaitHealth()
	})
}

func TestRepairRecordsALossWithoutWaitingForItsServerToCatchUp(t *testing.T) {
	shape := Usual()
	shape.Copies = 1
	scenario(t, shape, func(c *Cluster, a, _ *Mount) {
		c.publish(a, "frame")
		restartEmpty(c.copiesOf(a, "frame")[0])
		c.unmountAll()
		c.within(time.Minute, "the repair", func() {
			_, err := check.Fsck(c.ctx, c.router, c.pool, check.Options{Repair: true})
			c.Must(err)
		})
		c.AwaitHealth()
	})
}

func TestCopyThatALateMergeLeavesBehindIsDropped(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		c.publish(a, "frame")
		copies, before := c.copiesOf(a, "frame"), c.LiveBytes()
		third := c.Blocks[slices.IndexFunc(c.Blocks, func(b *BlockServer) bool { return !slices.Contains(copies, b) })]
		_, pool := c.Admin()
		_, err := block.Merge.Call(c.ctx, pool.To(third.Name), &block.MergeRequest{Arena: c.arenaOf(a, "frame"), Version: 1, Sources: Names(copies)})
		c.Must(err)
		c.Await("it is dropped", 2*time.Minute, func() bool { return c.LiveBytes() == before })
	})
}

func TestServerThatHasDiscardedWhatAFileOwnsIsNotCalledCaughtUp(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		c.publish(a, "frame")
		ahead := c.copiesOf(a, "frame")[0]
		_, pool := c.Admin()
		frame := block.ArenaRanges{Arena: c.arenaOf(a, "frame"), Ranges: []block.Range{{To: uint64(len(contentOf("frame")))}}}
		_, err := block.Discard.Call(c.ctx, pool.To(ahead.Name), &block.DiscardRequest{Arenas: []block.ArenaRanges{frame}})
		c.Must(err)
		ahead.Kill()()
		time.Sleep(30 * time.Second)
		if s, _ := c.statusOf(ahead); !s.CatchingUp {
			c.Errorf("the file has one copy, and the status is %+v", c.blockStatus())
		}
		c.unmountAll()
		c.repairUntilClean()
		c.AwaitHealth()
	})
}

func TestWriterSealsAgainWhatARestoreHasForgotten(t *testing.T) {
	Run(t, Usual(), func(c *Cluster) {
		c.AwaitHealth()
		c.publish(c.Mounts[0], "frame")
		restore := c.backUpAllBut(c.Blocks[slices.IndexFunc(c.Blocks, func(b *BlockServer) bool { return !slices.Contains(c.copiesOf(c.Mounts[0], "frame"), b) })])
		restore()()
		c.AwaitHealth()
	})
}

func TestServerOnTheWrongDiskIsNotDrained(t *testing.T) {
	shape := Usual()
	shape.Copies = 1
	scenario(t, shape, func(c *Cluster, a, _ *Mount) {
		c.publish(a, "frame")
		only := c.copiesOf(a, "frame")[0]
		putBack := restartEmpty(only)
		c.Must(c.setState(only.Name, schema.Draining))
		time.Sleep(time.Minute)
		if s, _ := c.statusOf(only); s.Drained {
			c.Errorf("its own disk has the only copy, and its status is %+v", s)
		}
		putBack()
		c.awaitDrained(only)
		c.expectSoundCopies(a, "frame", contentOf("frame"))
	})
}

func TestDrainOfARottenCopyLeavesSoundOnes(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		c.publish(a, "frame")
		rotten := c.copiesOf(a, "frame")[0]
		rotten.Disk().Rot(patternOf("frame"))
		c.Must(c.setState(rotten.Name, schema.Draining))
		c.awaitDrained(rotten)
		c.expectSoundCopies(a, "frame", contentOf("frame"))
	})
}

func TestRebuildFromARottenCopyIsMendedFromASoundOne(t *testing.T) {
	for _, state := range []schema.ServerState{schema.Removing, schema.Abandoned} {
		shape := Usual()
		shape.Block, shape.Copies = 4, 3
		scenario(t, shape, func(c *Cluster, a, _ *Mount) {
			c.publish(a, "frame")
			copies := c.copiesOf(a, "frame")
			copies[0].Disk().Rot(patternOf("frame"))
			copies[2].Kill()
			c.Must(c.setState(copies[2].Name, state))
			c.awaitForgotten(copies[2], time.Minute)
			c.Await("all have caught up", time.Minute, func() bool { return len(c.blockStatus().CatchingUp()) == 0 })
			c.expectSoundCopies(a, "frame", contentOf("frame"))
		})
	}
}

func TestCopiesThatAreRottenInDifferentPlacesMakeSoundOnes(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		content := make([]byte, 3*schema.SumBytes)
		rand.NewChaCha8([32]byte{}).Read(content)
		c.Must(a.WriteFile("frame", content))
		copies := c.copiesOf(a, "frame")
		copies[0].Disk().Rot(content[:32])
		copies[1].Disk().Rot(content[2*schema.SumBytes:][:32])
		c.Must(c.setState(copies[0].Name, schema.Draining))
		c.awaitDrained(copies[0])
		c.expectSoundCopies(a, "frame", content)
	})
}

func TestOnlySoundCopyIsNeitherDroppedNorCalledDrainedWhileItCannotBeRead(t *testing.T) {
	for _, published := range []bool{true, false} {
		scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
			c.publish(a, "first")
			copies, before := c.copiesOf(a, "first"), c.LiveBytes()
			sound, content := copies[0], slices.Concat(contentOf("frame"), bytes.Repeat([]byte{1}, schema.MaxPieceBytes))
			f, err := a.Open("frame", os.O_WRONLY|os.O_CREATE)
			c.Must(err)
			c.Must(f.Write(content, 0))
			c.Await("a piece is stored", time.Second, func() bool { return c.LiveBytes() >= before+2*schema.MaxPieceBytes })
			if time.Sleep(100 * time.Millisecond); published {
				c.Must(f.Sync())
			}
			copies[1].Disk().Rot(patternOf("frame"))
			sound.Disk().Scratch(patternOf("frame"))
			c.Must(c.setState(sound.Name, schema.Draining))
			c.awaitRebuild(a, "first", sound)
			time.Sleep(time.Second)
			c.Must(f.Close())
			time.Sleep(20 * time.Second)
			if s, _ := c.statusOf(sound); s.Drained || !s.CatchingUp {
				c.Errorf("published is %v, and the server with the only sound copy has the status %+v", published, s)
			}
			sound.Disk().Scratch(nil)
			c.awaitDrained(sound)
			sound.Kill()
			c.expectBytes(b, "frame", content)
		})
	}
}

// atFirstProof calls do when the first copy has been read for a proof.
func (c *Cluster) atFirstProof(do func()) (awaitIt func()) {
	first, done := make(chan struct{}, 1), make(chan struct{})
	first <- struct{}{}
	stop := c.Watch(func(a Answer) {
		if a.Method != block.Verify.Name {
			return
		}
		select {
		case <-first:
			do()
			close(done)
		default:
		}
	})
	return func() { <-done; stop() }
}

func TestServerIsNeitherDrainedNorForgottenUntilTheCopiesThatReplaceItsOwnAreProved(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		c.publish(a, "frame")
		copies := c.copiesOf(a, "frame")
		leaving, other := copies[0], copies[1]
		var restart func()
		awaitProof := c.atFirstProof(func() { restart = other.Kill() })
		c.Must(c.setState(leaving.Name, schema.Draining))
		awaitProof()
		time.Sleep(10 * time.Second)
		if s, _ := c.statusOf(leaving); s.Drained {
			c.Errorf("nothing is proved, and the status is %+v", s)
		}
		leaving.Kill()
		c.Must(c.setState(leaving.Name, schema.Removing))
		time.Sleep(10 * time.Second)
		c.expectStillNeeded(leaving)
		restart()
		c.awaitForgotten(leaving, time.Minute)
	})
}

func TestCopyThatLosesAPieceAfterItsMergeIsRefilledBeforeAnotherIsDropped(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		c.publish(a, "frame")
		leaving, id := c.copiesOf(a, "frame")[0], c.arenaOf(a, "frame")
		c.Must(a.Unmount())
		time.Sleep(5 * time.Second) // for the arena to be taken back
		_, pool := c.Admin()
		merges := 0
		defer c.Watch(func(answer Answer) {
			if answer.Method != block.Merge.Name {
				return
			}
			// The first fills the new copy, and the third is the last of the leaving one's offers.
			if merges++; merges == 3 {
				block.Drop.Call(c.ctx, pool.To(answer.Server), &block.DropRequest{Arena: id})
			}
		})()
		c.Must(c.setState(leaving.Name, schema.Draining))
		c.awaitDrained(leaving)
		c.expectSoundCopies(c.Mounts[1], "frame", contentOf("frame"))
	})
}

// changeOwner applies change to the reverse map's row for a file that is the first piece of its arena.
func (c *Cluster) changeOwner(m *Mount, name string, change func(*schema.Owner)) {
	p := c.inodeOf(m, name).Partition()
	key := schema.OwnerKey(p, c.arenaOf(m, name), 0)
	c.Tamper(p, func(tx kv.Tx) {
		owner := schema.Get[schema.Owner](tx, key)
		change(owner)
		schema.Put(tx, key, owner)
	})
}

func TestPieceThatWasGivenUpAndCameBackIsNoLongerLost(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		c.publish(a, "frame")
		c.changeOwner(a, "frame", func(owner *schema.Owner) { owner.Lost = true })
		c.copiesOf(a, "frame")[0].Kill()()
		c.AwaitHealth()
		c.changeOwner(a, "frame", func(owner *schema.Owner) {
			if owner.Lost {
				c.Error("proofs would go on excusing the piece")
			}
		})
	})
}

func TestPieceThatWasGivenUpOverAReadErrorStillKeepsItsServer(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		c.publish(a, "frame")
		c.changeOwner(a, "frame", func(owner *schema.Owner) { owner.Lost = true })
		copies := c.copiesOf(a, "frame")
		copies[0].Disk().Rot(patternOf("frame"))
		copies[1].Kill()
		c.Must(c.setState(copies[1].Name, schema.Removing))
		time.Sleep(time.Minute)
		c.expectStillNeeded(copies[1])
	})
}

func TestArenaThatListsTooFewServersIsGivenItsCopies(t *testing.T) {
	for name, list := range map[string]func([]string) []string{
		"one":            func(names []string) []string { return names[:1] },
		"none":           func([]string) []string { return nil },
		"one twice":      func(names []string) []string { return []string{names[0], names[0]} },
		"one and nobody": func(names []string) []string { return []string{names[0], "nobody"} },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
				c.publish(a, "frame")
				id := c.arenaOf(a, "frame")
				c.Must(a.Unmount())
				time.Sleep(5 * time.Second) // for the arena to be taken back
				c.Tamper(paddock.Control, func(tx kv.Tx) {
					record := schema.Get[schema.Arena](tx, schema.ArenaKey(id))
					record.Copies = schema.WholeCopies(list(record.Listed())...)
					schema.PutArena(tx, id, record)
				})
				time.Sleep(2 * time.Minute)
				c.AwaitHealth()
				if names := Names(c.copiesOf(b, "frame")); len(names) != 2 || names[0] == names[1] {
					c.Fatalf("it is on %v", names)
				}
				c.expectSoundCopies(b, "frame", contentOf("frame"))
				c.CheckOffline()
			})
		})
	}
}

func TestProofBlamesNoFileWhileTheListedCopiesAreDown(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		c.publish(a, "frame")
		copies := c.copiesOf(a, "frame")
		c.Must(a.Unmount())
		time.Sleep(5 * time.Second) // for the arena to be taken back
		awaitProof := c.atFirstProof(func() {
			for _, b := range c.Blocks {
				b.Kill()
			}
		})
		copies[0].Kill()
		c.Must(c.setState(copies[0].Name, schema.Removing))
		awaitProof()
		for range 20 {
			if time.Sleep(time.Second); strings.Contains(c.blockStatus().HeldUp, "frame") {
				c.Fatalf("no copy was read, and yet: %s", c.blockStatus().HeldUp)
			}
		}
	})
}

func TestRepackGoesByTheLongestCopy(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		c.publish(a, "first")
		copies := c.copiesOf(a, "first")
		goBack := waysToSpoil()["an older disk"](copies[0])
		c.publish(a, "second")
		defer c.Net.Partition(Names(copies[:1]), Names(copies[1:]))() // so that it cannot catch up
		goBack(nil)
		time.Sleep(time.Second)
		moved, err := reclaim.Repack(c.ctx, c.router)
		if c.Must(err); moved != uint64(2*len(contentOf("first"))) {
			c.Errorf("it moved %d bytes", moved)
		}
	})
}
