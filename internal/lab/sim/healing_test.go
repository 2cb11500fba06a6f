package sim

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/arena"
	"github.com/paddockfs/paddock/internal/meta/check"
)

func noiseOf(name string, length int) []byte {
	var seed [32]byte
	copy(seed[:], name)
	content := make([]byte, length)
	rand.NewChaCha8(seed).Read(content)
	return content
}

// quietBytes is too much for an arena to be compacted.
const quietBytes = 5 << 20

// publishQuiet writes each file to a retired arena of its own, and waits until the stored tallies count them all.
func (c *Cluster) publishQuiet(count int) (names []string) {
	for i := range count {
		m := c.Mounts[0]
		names = append(names, fmt.Sprint("frame", i))
		f, err := m.Open(names[i], os.O_WRONLY|os.O_CREATE)
		c.Must(err)
		for at, content := 0, noiseOf(names[i], quietBytes); at < quietBytes; at += schema.MaxPieceBytes {
			c.Must(f.Write(content[at:][:schema.MaxPieceBytes], int64(at)))
			c.Must(f.Sync()) // so that the pieces lie in order
		}
		c.Must(f.Close())
		id := c.arenaOf(m, names[i])
		c.unmountAll()
		time.Sleep(time.Second)
		c.Tamper(paddock.Control, func(tx kv.Tx) {
			record := schema.Get[schema.Arena](tx, schema.ArenaKey(id))
			arena.Retire(tx, id, record)
			schema.PutArena(tx, id, record)
		})
		c.remountAll()
	}
	time.Sleep(130 * time.Second)
	return names
}

// expectWholeCopies reads every listed copy of each file itself, since a reader would mend them.
func (c *Cluster) expectWholeCopies(names ...string) {
	c.Helper()
	_, pool := c.Admin()
	for _, name := range names {
		id, copies := c.arenaOf(c.Mounts[0], name), c.copiesOf(c.Mounts[0], name)
		var request block.VerifyRequest
		for data := range slices.Chunk(noiseOf(name, quietBytes), schema.MaxPieceBytes) {
			request.Pieces = append(request.Pieces, schema.Piece{Arena: id, Offset: uint64(len(request.Pieces)) * schema.MaxPieceBytes, Length: uint32(len(data)), Sums: schema.Sums(data)})
		}
		for _, b := range copies {
			if reply, err := block.Verify.Call(c.ctx, pool.To(b.Name), &request); err != nil || len(reply.Corrupt)+len(reply.Missing) > 0 {
				c.Errorf("%s on %s: %+v, %v", name, b.Name, reply, err)
			}
		}
		if len(copies) != c.Shape.Copies {
			c.Errorf("%s is on %v", name, Names(copies))
		}
	}
}

func (c *Cluster) blockBytesRead() (total int64) {
	for _, b := range c.Blocks {
		total += b.Disk().ReadBytes()
	}
	return total
}

func twoBlockServers() Shape {
	shape := Usual()
	shape.Block = 2
	return shape
}

func TestRestartReadsNoMoreOfALargerServer(t *testing.T) {
	const most = 16 << 20 // the label, the journal, the sample, and the pieces of the last sync
	for _, mib := range []int{20, 200} {
		t.Run(fmt.Sprint(mib, " MiB"), func(t *testing.T) {
			scenario(t, twoBlockServers(), func(c *Cluster, a, b *Mount) {
				content := noiseOf("frame", mib<<20)
				c.Must(a.WriteFile("frame", content))
				expectLittleRead := func(after string, servers int64, restart func()) {
					before, began := c.blockBytesRead(), time.Now()
					restart()
					c.AwaitHealth()
					read := c.blockBytesRead() - before
					if c.Logf("after %s, %d bytes were read in %v", after, read, time.Since(began)); read > servers*most || time.Since(began) > 10*time.Second {
						c.Error("that is too much")
					}
				}
				// The first leaves no server that can say what the writer may yet publish.
				expectLittleRead("a power cut of both", 2, Together(c.Blocks, (*Node).CutPower))
				expectLittleRead("a kill", 1, c.Blocks[0].Kill())
				expectLittleRead("a power cut", 1, c.Blocks[0].CutPower())
				c.expectBytes(b, "frame", content)
			})
		})
	}
}

func TestRestartLooksOnlyAtTheArenasThatDiffer(t *testing.T) {
	scenario(t, twoBlockServers(), func(c *Cluster, a, _ *Mount) {
		names := c.publishQuiet(4)
		// The tally does not show this loss, so only the other copy's ranges can.
		lacking := c.arenaOf(a, names[1])
		_, pool := c.Admin()
		_, err := block.Drop.Call(c.ctx, pool.To(c.Blocks[0].Name), &block.DropRequest{Arena: lacking})
		c.Must(err)
		merges := c.overhear(block.Merge.Name)
		c.Blocks[0].CutPower()()
		c.AwaitHealth()
		if got := merges(); len(got) != 1 || got[0].Request.(*block.MergeRequest).Arena != lacking {
			c.Errorf("the merges were %v", got)
		}
		c.expectWholeCopies(names...)
	})
}

func TestRestartNoticesThatBothCopiesLackAnArena(t *testing.T) {
	scenario(t, twoBlockServers(), func(c *Cluster, a, _ *Mount) {
		lacking := c.arenaOf(a, c.publishQuiet(2)[0])
		_, pool := c.Admin()
		for _, b := range c.Blocks {
			_, err := block.Drop.Call(c.ctx, pool.To(b.Name), &block.DropRequest{Arena: lacking})
			c.Must(err)
		}
		c.Blocks[0].Kill()()
		if time.Sleep(20 * time.Second); len(c.blockStatus().CatchingUp()) != 2 {
			c.Errorf("no server has the file, and the status is %+v", c.blockStatus())
		}
	})
}

func TestBlockServerFindsRotAndHasItMended(t *testing.T) {
	scenario(t, twoBlockServers(), func(c *Cluster, _, _ *Mount) {
		_, err := control(c, check.Scrub, &check.ScrubRequest{Paused: new(true)})
		c.Must(err)
		names := c.publishQuiet(2)
		c.Blocks[0].Disk().Rot(noiseOf(names[0], 32))
		mends := c.overhear(block.Mend.Name)
		c.Await("the piece is mended", 11*time.Minute, func() bool { return len(mends()) > 0 })
		c.AwaitHealth()
		c.expectWholeCopies(names...)
	})
}

func TestRefillCarriesOnAfterAnElection(t *testing.T) {
	scenario(t, twoBlockServers(), func(c *Cluster, _, _ *Mount) {
		const arenas = 24
		names, emptied := c.publishQuiet(arenas), c.Blocks[0]
		var mu sync.Mutex
		proved := map[paddock.ArenaID]int{}
		defer c.Watch(func(a Answer) {
			if request, ok := a.Request.(*block.VerifyRequest); ok && a.Server == emptied.Name && request.Pieces[0].Offset == 0 {
				mu.Lock()
				defer mu.Unlock()
				proved[request.Pieces[0].Arena]++
			}
		})()
		count := func() (arenas, proofs int) {
			mu.Lock()
			defer mu.Unlock()
			for _, n := range proved {
				arenas, proofs = arenas+1, proofs+n
			}
			return arenas, proofs
		}
		restartEmpty(emptied)
		for done := 0; done < arenas*2/3; done, _ = count() {
			time.Sleep(time.Millisecond)
		}
		c.Leader(paddock.Control).Kill()()
		c.AwaitHealth()
		const underWay = 4
		if _, proofs := count(); proofs > arenas+underWay {
			c.Errorf("%d arenas took %d proofs", arenas, proofs)
		}
		c.expectWholeCopies(names...)
	})
}

// Each kind of healing is run again and again, and is struck one call later each time, until it ends unstruck.
// One copy is rotten throughout, so a step that is skipped or taken too early leaves a file unsound.
func TestHealingOutlastsAFaultAtEachStep(t *testing.T) {
	causes := map[string]func(c *Cluster, sound, rotten *BlockServer){
		"a restart":     func(_ *Cluster, _, rotten *BlockServer) { rotten.CutPower()() },
		"an empty disk": func(_ *Cluster, _, rotten *BlockServer) { restartEmpty(rotten) },
		"a drain of the sound copy": func(c *Cluster, sound, _ *BlockServer) {
			c.Must(c.setState(sound.Name, schema.Draining))
			c.awaitDrained(sound)
		},
		"a rebuild without the sound copy": func(c *Cluster, sound, _ *BlockServer) {
			restart := sound.Kill()
			time.Sleep(3 * c.Shape.Grace)
			restart()
		},
	}
	victims := map[string]func(*Cluster, Answer) *Node{
		"the leader": func(c *Cluster, _ Answer) *Node { return c.lastLeader(paddock.Control).Node },
		"the server": func(c *Cluster, a Answer) *Node { return c.Node(a.Server) },
	}
	shape := Usual()
	shape.Grace = 3 * time.Second
	for cause, begin := range causes {
		for victim, choose := range victims {
			t.Run(cause+", "+victim, func(t *testing.T) {
				t.Parallel()
				for step, struck := int32(1), true; struck && !t.Failed(); step++ {
					scenario(t, shape, func(c *Cluster, a, _ *Mount) {
						c.publish(a, "frame")
						copies := c.copiesOf(a, "frame")
						copies[1].Disk().Rot(patternOf("frame"))
						var calls atomic.Int32
						stop := c.Watch(func(answer Answer) {
							if slices.Contains(healingCalls(), answer.Method) && calls.Add(1) == step {
								time.AfterFunc(time.Second, choose(c, answer).CutPower())
							}
						})
						begin(c, copies[0], copies[1])
						c.AwaitHealth()
						stop()
						time.Sleep(2 * time.Second)
						c.AwaitHealth()
						if struck = calls.Load() >= step; !struck {
							c.Logf("there were %d steps", step-1)
						}
						c.expectSoundCopies(a, "frame", contentOf("frame"))
						c.CheckOffline()
					})
				}
			})
		}
	}
}
