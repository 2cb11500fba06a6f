package sim

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lease"
	"github.com/paddockfs/paddock/internal/meta/arena"
	"github.com/paddockfs/paddock/internal/meta/check"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// statusOf returns what "paddock status" says of a block server, unless it has been forgotten.
func (c *Cluster) statusOf(b *BlockServer) (_ arena.ServerStatus, known bool) {
	c.Helper()
	status, err := control(c, arena.GetStatus, &wire.Empty{})
	c.Must(err)
	for _, s := range status.Servers {
		if s.Name == b.Name {
			return s, true
		}
	}
	return arena.ServerStatus{}, false
}

func (c *Cluster) awaitRebuild(m *Mount, name string, without *BlockServer) {
	c.Helper()
	c.Await("the copy is rebuilt", 2*time.Minute, func() bool { return !slices.Contains(c.copiesOf(m, name), without) })
}

func (c *Cluster) awaitForgotten(b *BlockServer, limit time.Duration) {
	c.Helper()
	c.Await(b.Name+" is forgotten", limit, func() bool { _, known := c.statusOf(b); return !known })
}

func (c *Cluster) expectStillNeeded(b *BlockServer) {
	c.Helper()
	if s, known := c.statusOf(b); !s.CatchingUp {
		c.Errorf("%s has the only sound copy, yet known is %v, and its status %+v", b.Name, known, s)
	}
}

// A spoiler is prepared before some bytes are written, and then takes them from the server.
type spoiler func(*BlockServer) (spoil func(written []byte))

func waysToSpoil() map[string]spoiler {
	return map[string]spoiler{
		"rot": func(b *BlockServer) func([]byte) {
			return func(written []byte) { b.Disk().Rot(written[100:132]) }
		},
		"an older disk": func(b *BlockServer) func([]byte) {
			restore := b.BackUp()
			return func([]byte) {
				restart := b.Kill()
				restore()
				restart()
			}
		},
	}
}

// withOneSoundCopy runs the test after both copies of the file "only" were confirmed, one server was killed, and the other copy spoilt.
func withOneSoundCopy(t *testing.T, prepare spoiler, test func(c *Cluster, m *Mount, away *BlockServer, restart func())) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		c.publish(a, "first")
		copies := c.copiesOf(a, "first")
		spoil := prepare(copies[0])
		c.publish(a, "only")
		restart := copies[1].Kill()
		spoil(contentOf("only"))
		test(c, b, copies[1], restart)
	})
}

func TestRemovedServerIsNotForgottenWhileItHasTheOnlySoundCopy(t *testing.T) {
	for name, prepare := range waysToSpoil() {
		for when, delay := range map[string]time.Duration{"at once": 0, "after the rebuild": 5 * time.Minute} {
			t.Run(name+", removed "+when, func(t *testing.T) {
				withOneSoundCopy(t, prepare, func(c *Cluster, m *Mount, away *BlockServer, restart func()) {
					time.Sleep(delay)
					c.Must(c.setState(away.Name, schema.Removing))
					c.awaitRebuild(m, "only", away)
					c.Leader(paddock.Control).Kill()()
					time.Sleep(5 * time.Minute)
					c.expectStillNeeded(away)
					time.AfterFunc(5*time.Second, restart)
					c.expect(m, "only")
					c.awaitForgotten(away, 10*time.Second)
					c.CheckOffline()
				})
			})
		}
	}
}

func TestOnlySoundCopyIsGivenUpWhenTheOperatorInsists(t *testing.T) {
	withOneSoundCopy(t, waysToSpoil()["rot"], func(c *Cluster, m *Mount, away *BlockServer, _ func()) {
		c.awaitRebuild(m, "only", away)
		c.Must(c.setState(away.Name, schema.Abandoned))
		c.awaitForgotten(away, 10*time.Second)
		c.expect(m, "first")
	})
}

// withOneSoundCopyUnpublished spoils one copy of an open file's first piece, and has the arena rebuilt without the other.
// The test must publish the file, and see that the server comes back.
func withOneSoundCopyUnpublished(t *testing.T, prepare spoiler, test func(c *Cluster, away *BlockServer, restart func(), publish func() error)) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		c.publish(a, "first")
		copies, before := c.copiesOf(a, "first"), c.LiveBytes()
		spoil, away := prepare(copies[0]), copies[1]
		content := slices.Concat(contentOf("late"), bytes.Repeat([]byte{1}, schema.MaxPieceBytes))
		f, err := a.Open("late", os.O_WRONLY|os.O_CREATE)
		c.Must(err)
		c.Must(f.Write(content, 0))
		c.Await("a piece is stored", time.Second, func() bool { return c.LiveBytes() >= before+2*schema.MaxPieceBytes })
		time.Sleep(100 * time.Millisecond) // for its confirmation to arrive
		restart := away.Kill()
		spoil(content)
		c.Must(c.setState(away.Name, schema.Removing))
		c.awaitRebuild(a, "first", away)
		time.Sleep(time.Second)
		test(c, away, restart, f.Close)
		c.expectBytes(b, "late", content)
		c.awaitForgotten(away, 10*time.Second)
	})
}

func TestRemovedServerIsNotForgottenWhileItHasTheOnlySoundCopyOfWhatIsYetToBePublished(t *testing.T) {
	for name, prepare := range waysToSpoil() {
		t.Run(name, func(t *testing.T) {
			withOneSoundCopyUnpublished(t, prepare, func(c *Cluster, away *BlockServer, restart func(), publish func() error) {
				c.Must(publish())
				c.expectStillNeeded(away)
				time.AfterFunc(5*time.Second, restart)
			})
		})
	}
}

func TestSoundCopyThatReturnsIsKeptUntilItsPieceIsPublished(t *testing.T) {
	withOneSoundCopyUnpublished(t, waysToSpoil()["rot"], func(c *Cluster, _ *BlockServer, restart func(), publish func() error) {
		restart()
		time.Sleep(time.Second)
		c.Must(publish())
	})
}

func TestSoundCopyIsNotDroppedForARottenOneThatAnEarlierMoveLeftBehind(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		c.publish(a, "frame")
		copies := c.copiesOf(a, "frame")
		rotten, sound := copies[0], copies[1]
		rotten.Disk().Rot(contentOf("frame")[100:132])
		restarts := make(chan func(), 1)
		var killed atomic.Bool
		defer c.Watch(func(a Answer) {
			if a.Method == block.Merge.Name && !killed.Swap(true) {
				restarts <- rotten.Kill()
			}
		})()
		c.Must(c.setState(rotten.Name, schema.Draining))
		c.awaitRebuild(a, "frame", rotten)
		c.Must(c.setState(rotten.Name, schema.Active))
		// The order is stored by hand, because it is refused while the other server is down.
		c.Tamper(paddock.Control, func(tx kv.Tx) {
			record := schema.BlockServerIn(tx.Get(schema.BlockServerKey(sound.Name)))
			record.State, record.Orders = schema.Draining, record.Orders+1
			schema.Put(tx, schema.BlockServerKey(sound.Name), record)
		})
		c.statusOf(sound) // which has the leader read it
		(<-restarts)()
		c.awaitRebuild(a, "frame", sound)
		c.AwaitHealth()
		c.expect(b, "frame")
	})
}

func TestDeadServerIsRemovedWithoutWaitingForAnIdleWriter(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		names := c.publishEverywhere(a, "frame")
		dead := c.copiesOf(a, names[0])[0]
		dead.Kill()
		c.Must(c.setState(dead.Name, schema.Removing))
		c.awaitForgotten(dead, 2*time.Second)
		c.expect(b, names...)
	})
}

// The copy that is left has restarted, so it cannot say that the writer has nothing more to publish.
func TestIdleWriterIsAskedToSealWhenHealingWaitsForIt(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		c.publish(a, "frame")
		copies := c.copiesOf(a, "frame")
		copies[0].Kill()
		copies[1].Kill()()
		c.Must(c.setState(copies[0].Name, schema.Removing))
		c.awaitForgotten(copies[0], 15*time.Second)

		seals := c.overhear(api.Seal.Name)
		c.publish(a, "later")
		if time.Sleep(10 * time.Second); len(seals()) > 0 {
			c.Errorf("the writer went on sealing: %v", seals())
		}
		c.expect(b, "frame", "later")
	})
}

func TestServerThatNeverReturnsFromAPowerCutIsNotNeededForLong(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		c.publish(a, "frame")
		copies := c.copiesOf(a, "frame")
		copies[0].CutPower()
		copies[1].CutPower()()
		c.Await("it is not needed", 3*time.Minute, func() bool { s, _ := c.statusOf(copies[0]); return !s.CatchingUp })
		copies[1].CutPower()
		c.expect(b, "frame")
	})
}

func TestScrubberBlamesNoCopyWhenAMissedServerReturnsBetweenItsLooks(t *testing.T) {
	for look := range int32(10) {
		t.Run(fmt.Sprint("after answer ", look+1), func(t *testing.T) {
			withOneSoundCopy(t, waysToSpoil()["an older disk"], func(c *Cluster, m *Mount, away *BlockServer, restart func()) {
				c.awaitRebuild(m, "only", away)
				time.Sleep(5 * time.Second)
				first, merged, scrubbed := c.copiesOf(m, "only")[0], make(chan struct{}), make(chan struct{})
				restart, noteMerge := sync.OnceFunc(restart), sync.OnceFunc(func() { close(merged) })
				var looks atomic.Int32
				defer c.Watch(func(a Answer) {
					if a.Method == block.Merge.Name && a.Server == first.Name {
						noteMerge()
						<-scrubbed
					} else if a.Method == block.Verify.Name && looks.Add(1) == look+1 {
						restart()
						<-merged
					}
				})()
				report, err := check.ScrubOnce(c.ctx, c.router, check.Options{})
				looks.Add(look + 1)
				close(scrubbed)
				if c.Must(err); report.Problems > 0 {
					c.Errorf("the scrubber found %v", report.Findings)
				}
				restart()
				c.AwaitHealth()
			})
		})
	}
}

func TestCopyFilledFromAnOlderDiskIsNotTakenForWhole(t *testing.T) {
	withOneSoundCopy(t, waysToSpoil()["an older disk"], func(c *Cluster, m *Mount, away *BlockServer, restart func()) {
		c.awaitRebuild(m, "only", away)
		time.Sleep(5 * time.Second)
		c.expectStillNeeded(away)

		// The scrubber comes when the first of the listed copies has been given the piece, and the second has not.
		first, scrubbed := c.copiesOf(m, "only")[0], make(chan struct{})
		var merged atomic.Bool
		defer c.Watch(func(a Answer) {
			if a.Method == block.Merge.Name && a.Server == first.Name {
				merged.Store(true)
				<-scrubbed
			}
		})()
		restart()
		c.Await("the first copy is whole", 10*time.Second, merged.Load)
		report, err := check.ScrubOnce(c.ctx, c.router, check.Options{})
		close(scrubbed)
		if c.Must(err); report.Problems > 0 {
			c.Errorf("the scrubber found %v", report.Findings)
		}
		c.AwaitHealth()
		c.CheckOffline()
	})
}

func TestServerThatReturnsWhileItsLossIsBeingStoredIsCaughtUpAtOnce(t *testing.T) {
	shape := Usual()
	shape.Meta, shape.Replicas, shape.Grace = 1, 1, 3*time.Second
	scenario(t, shape, func(c *Cluster, _, _ *Mount) {
		away := c.Blocks[0]
		mend := c.Net.Isolate(away.Name)
		time.Sleep(shape.Grace - time.Second)
		resume := c.Metas[0].Stall()
		time.Sleep(3 * time.Second)
		mend()
		time.Sleep(2 * time.Second)
		lists := c.overhear(block.List.Name)
		resume()
		// Asking for the status would wake the healer.
		c.Await("its copies are looked over", 2*time.Second, func() bool {
			return slices.ContainsFunc(lists(), func(a Answer) bool { return a.Server == away.Name })
		})
	})
}

func TestRebuildDoesNotWaitForTheProofOfAnEarlierOne(t *testing.T) {
	shape := Usual()
	shape.Replicas, shape.Block = 1, 4
	scenario(t, shape, func(c *Cluster, a, b *Mount) {
		c.publish(a, "frame")
		copies := c.copiesOf(a, "frame")
		c.Must(a.Unmount())
		time.Sleep(5 * time.Second) // for the arena to be taken back
		other, _ := c.partitionsLedApart()
		restart := c.Leader(other).Kill() // a proof needs every partition
		for _, lost := range copies {
			lost.Kill()
			c.awaitRebuild(b, "frame", lost)
		}
		c.expectStillNeeded(copies[0])
		restart()
		c.Await("the copies are proved", 2*time.Minute, func() bool { s, _ := c.statusOf(copies[0]); return !s.CatchingUp })
		c.expect(b, "frame")
	})
}

func TestRebuildDoesNotQueueBehindADrainThatNeedsEveryPartition(t *testing.T) {
	shape := Usual()
	shape.Replicas, shape.Block, shape.Grace = 1, 4, 10*time.Second
	scenario(t, shape, func(c *Cluster, a, b *Mount) {
		drained, lost := c.Blocks[0], c.Blocks[2]
		other, _ := c.partitionsLedApart()
		filler, err := lease.Take(c.ctx, c.router, lease.Request{Name: "filler", Purpose: schema.ForUpkeep})
		c.Must(err)
		defer filler.Abandon()
		_, pool := c.Admin()
		copiesLeft := func() int {
			list, err := block.List.Call(c.ctx, pool.To(drained.Name), &block.ListRequest{})
			c.Must(err)
			return len(list.Copies)
		}
		for range 100 {
			tenure, err := control(c, api.TakeArena, &api.TakeArenaRequest{Epoch: filler.Epoch(), Avoid: Names(c.Blocks[2:])})
			c.Must(err)
			data := contentOf("filler")
			for _, addr := range tenure.Addrs {
				_, err := block.Write.Call(c.ctx, pool.To(addr), &block.WriteRequest{Arena: tenure.Arena, Token: tenure.Token, Data: data, Sums: schema.Sums(data)})
				c.Must(err)
			}
		}
		c.publish(a, "frame")
		if copies := c.copiesOf(a, "frame"); slices.Contains(copies, drained) || !slices.Contains(copies, lost) {
			c.Fatalf("the newest arena is on %v, and not on the idle servers", Names(copies))
		}
		restart := c.Leader(other).Kill()
		c.Must(c.setState(drained.Name, schema.Draining))
		lost.Kill()
		c.awaitRebuild(b, "frame", lost)
		if left := copiesLeft(); left != 100 {
			c.Errorf("the drained server has %d of its 100 copies, though none can have been checked", left)
		}
		restart()
		c.Await("they are checked and dropped", 2*time.Minute, func() bool { return copiesLeft() == 0 })
		c.expect(b, "frame")
	})
}

func TestProofThatFailedReadsOnlyWhatItFailedOn(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		for i := range 100 {
			c.publish(a, fmt.Sprint("sound", i))
		}
		c.publish(a, "only")
		copies := c.copiesOf(a, "only")
		restart := copies[1].Kill()
		copies[0].Disk().Rot(contentOf("only")[100:132])
		c.awaitRebuild(b, "only", copies[1])
		time.Sleep(30 * time.Second) // for the seal, and the first proof
		var proofs, others atomic.Int64
		stop := c.Watch(func(a Answer) {
			if request, ok := a.Request.(*block.VerifyRequest); ok {
				proofs.Add(1)
				others.Add(int64(len(request.Pieces) - 1))
			}
		})
		time.Sleep(time.Minute)
		if stop(); proofs.Load() == 0 || others.Load() > 0 {
			c.Errorf("%d calls read %d sound pieces again", proofs.Load(), others.Load())
		}
		c.expectStillNeeded(copies[1])
		c.Must(a.Unlink("only"))
		c.Await("the rest is proved", 30*time.Second, func() bool { s, _ := c.statusOf(copies[1]); return !s.CatchingUp })
		restart()
	})
}

func TestArenaThatAnEarlierVersionStoredIsDropped(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		c.publish(a, "frame")
		key := schema.ArenaKey(c.arenaOf(a, "frame"))
		c.Must(a.Unmount())
		time.Sleep(5 * time.Second) // for the arena to be taken back
		c.Tamper(paddock.Control, func(tx kv.Tx) {
			r := schema.Get[schema.Arena](tx, key)
			sixFields, err := msgp.AppendIntf([]byte{1}, []any{r.Listed(), uint64(r.Owner), uint64(r.Token), r.Sealed, r.Version, ""})
			c.Must(err)
			tx.Put(key, schema.Migrate(1, key, sixFields))
		})
		c.expect(b, "frame")
		c.Must(b.Unlink("frame"))
		c.Await("its record is gone", time.Minute, func() (gone bool) {
			c.Tamper(paddock.Control, func(tx kv.Tx) { gone = tx.Get(key) == nil })
			return gone
		})
	})
}

func TestOnlySoundCopyIsOfferedBeforeItsServersOtherCopiesAreLookedOver(t *testing.T) {
	withOneSoundCopy(t, waysToSpoil()["rot"], func(c *Cluster, m *Mount, away *BlockServer, restart func()) {
		c.awaitRebuild(m, "only", away)
		read := make(chan struct{})
		defer c.Watch(func(a Answer) {
			if a.Method == block.List.Name && a.Server == away.Name {
				<-read // on a full disk, this takes hours
			}
		})()
		defer close(read)
		restart()
		c.expect(m, "only")
	})
}

// The writer's last request for an arena stored a tenure and then failed, so it knows of no token that high.
func TestTenureThatItsWriterNeverHeardOfIsSealedOnRequest(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		opens := c.overhear(block.Open.Name)
		makeRoom := Together(c.Blocks, func(n *Node) func() { return n.program.(*BlockServer).Fill() })
		if a.WriteFile("frame", contentOf("frame")) == nil {
			c.Fatal("a write to full disks succeeded")
		}
		makeRoom()
		time.Sleep(5 * time.Second)
		dead := c.Node(opens()[len(opens())-1].Server).program.(*BlockServer)
		dead.Kill()
		c.Must(c.setState(dead.Name, schema.Removing))
		c.awaitForgotten(dead, 15*time.Second)
		c.publish(a, "later")
		c.expect(b, "later")
	})
}

func TestScrubberFindsRotWhileAnotherFileWaitsForAMissedServer(t *testing.T) {
	withOneSoundCopy(t, waysToSpoil()["an older disk"], func(c *Cluster, m *Mount, away *BlockServer, _ func()) {
		c.awaitRebuild(m, "only", away)
		c.Must(m.WriteFile("big", bytes.Repeat([]byte{1}, 64*schema.MaxPieceBytes))) // so that the next is in a later batch
		c.publish(m, "other")
		c.copiesOf(m, "other")[0].Disk().Rot(contentOf("other")[100:132])
		report, err := check.ScrubOnce(c.ctx, c.router, check.Options{})
		if c.Must(err); report.Problems == 0 {
			c.Errorf("the scrubber missed the rot: %+v", report)
		}
	})
}

func TestScrubberReportsALossOnceTheMissedServerCannotHelp(t *testing.T) {
	for name, giveUp := range map[string]func(c *Cluster, away *BlockServer, restart func()){
		"abandoned":   func(c *Cluster, away *BlockServer, _ func()) { c.Must(c.setState(away.Name, schema.Abandoned)) },
		"back, empty": func(_ *Cluster, away *BlockServer, restart func()) { away.Wipe(); restart() },
	} {
		t.Run(name, func(t *testing.T) {
			withOneSoundCopy(t, waysToSpoil()["an older disk"], func(c *Cluster, m *Mount, away *BlockServer, restart func()) {
				c.awaitRebuild(m, "only", away)
				giveUp(c, away, restart)
				time.Sleep(20 * time.Second)
				report, err := check.ScrubOnce(c.ctx, c.router, check.Options{})
				if c.Must(err); len(report.Findings) != 1 || report.Findings[0].Kind != check.LostData {
					c.Errorf("the scrubber found %v", report.Findings)
				}
			})
		})
	}
}
