package reclaim_test

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lab/bubble"
	"github.com/paddockfs/paddock/internal/lab/history"
	"github.com/paddockfs/paddock/internal/lab/sim"
	"github.com/paddockfs/paddock/internal/meta/reclaim"
	"github.com/paddockfs/paddock/internal/net/route"
)

const (
	copies = 2
	// promptly is the "within seconds" in which deleted space comes back.
	promptly = 10 * time.Second
)

// The clusters run on virtual time, one at a time, and more threads only contend.
func TestMain(m *testing.M) {
	runtime.GOMAXPROCS(2)
	bubble.Main(m)
}

func run(t *testing.T, test func(c *sim.Cluster, a, b *sim.Mount)) {
	shape := sim.Usual()
	shape.LogLevel = slog.LevelError
	sim.Run(t, shape, func(c *sim.Cluster) { test(c, c.Mounts[0], c.Mounts[1]) })
}

func contents(seed byte, length int) []byte {
	data := make([]byte, length)
	rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func awaitLive(c *sim.Cluster, limit time.Duration, bytes int) {
	c.Helper()
	c.Await(fmt.Sprint("the block servers hold ", bytes, " bytes twice"), limit, func() bool { return c.LiveBytes() == uint64(copies*bytes) })
}

func expectFile(c *sim.Cluster, m *sim.Mount, name string, want []byte) {
	c.Helper()
	if got, err := m.ReadFile(name); err != nil || !bytes.Equal(got, want) {
		c.Errorf("%s has %d bytes, not the same %d; error %v", name, len(got), len(want), err)
	}
}

// notesAfter returns the bytes that moves have added to the pieces of all files, which were written with that length.
func notesAfter(c *sim.Cluster, length int) (total int) {
	for p := range paddock.Partition(c.Shape.Partitions) {
		var rows []schema.Row[schema.Extent]
		c.Tamper(p, func(tx kv.Tx) { rows = schema.Scan[schema.Extent](tx, schema.Extents.In(p), math.MaxInt32) })
		for _, row := range rows {
			total += int(row.Record.Piece.Length) - length
		}
	}
	return total
}

// strand stores the bytes on the block servers, and does not publish them.
func strand(c *sim.Cluster, m *sim.Mount, name string, data []byte) history.File {
	c.Helper()
	before := c.LiveBytes()
	f, err := m.Open(name, os.O_WRONLY|os.O_CREATE)
	c.Must(err)
	c.Must(f.Write(data, 0))
	c.Await("the bytes are stored", promptly, func() bool { return c.LiveBytes() >= before+copies*schema.MaxPieceBytes })
	return f
}

func TestDeletedTruncatedAndOverwrittenBytesComeBack(t *testing.T) {
	run(t, func(c *sim.Cluster, a, b *sim.Mount) {
		for i, name := range []string{"deleted", "truncated", "overwritten", "replaced", "kept"} {
			c.Must(a.WriteFile(name, contents(byte(i), 50_000)))
		}
		c.Must(b.Unlink("deleted"))
		c.Must(b.WriteFile("truncated", contents(5, 10)))
		f, err := b.Open("overwritten", os.O_WRONLY)
		c.Must(err)
		c.Must(f.Write(contents(6, 50_000), 0))
		c.Must(f.Close())
		c.Must(b.Rename("kept", "replaced", 0))
		awaitLive(c, promptly, 10+2*50_000)
		expectFile(c, a, "replaced", contents(4, 50_000))
		expectFile(c, a, "overwritten", contents(6, 50_000))
	})
}

func TestEndlessCreateAndDeleteHoldsLittleBeyondTheLiveData(t *testing.T) {
	const perSecond, standing, length = 10, 100, 5000
	run(t, func(c *sim.Cluster, a, _ *sim.Mount) {
		for i := range 3 * standing {
			c.Must(a.WriteFile(fmt.Sprint(i), contents(byte(i), length)))
			if i >= standing {
				c.Must(a.Unlink(fmt.Sprint(i - standing)))
			}
			if held, live := c.LiveBytes(), uint64(copies*standing*length); held > live*7/5 {
				t.Fatalf("after %d files, %d bytes are held for %d", i, held, live)
			}
			time.Sleep(time.Second / perSecond)
		}
	})
}

func TestAnOpenFileOutlivesItsNameAndHoldsUpNoOther(t *testing.T) {
	run(t, func(c *sim.Cluster, a, b *sim.Mount) {
		c.Must(a.WriteFile("held", contents(1, 5000)))
		c.Must(a.WriteFile("other", contents(2, 7000)))
		held, err := b.Open("held", os.O_RDONLY)
		c.Must(err)
		c.Must(a.Unlink("held"))
		c.Must(a.Unlink("other"))
		awaitLive(c, promptly, 5000)
		c.Leader(paddock.Control).Kill()()
		time.Sleep(time.Minute)
		got := make([]byte, 5000)
		if _, err := held.Read(got, 0); err != nil || !bytes.Equal(got, contents(1, 5000)) {
			t.Fatalf("the open file has changed; error %v", err)
		}
		c.Must(held.Close())
		awaitLive(c, promptly, 0)
	})
}

func TestADeadWritersOrphansComeBackAndALiveOnesDoNot(t *testing.T) {
	run(t, func(c *sim.Cluster, dead, live *sim.Mount) {
		slow := contents(3, 2*schema.MaxPieceBytes)
		c.Must(dead.WriteFile("published", contents(1, 5000)))
		strand(c, dead, "stranded", contents(2, 2*schema.MaxPieceBytes))
		dead.Kill()
		f := strand(c, live, "slow", slow)
		time.Sleep(c.Shape.Lease + promptly)
		c.Must(f.Close())
		awaitLive(c, time.Second, 5000+len(slow))
		expectFile(c, live, "published", contents(1, 5000))
		expectFile(c, live, "slow", slow)
	})
}

func TestASweepThatCannotReadTheWholeReverseMapFreesNothing(t *testing.T) {
	run(t, func(c *sim.Cluster, dead, reader *sim.Mount) {
		c.Must(dead.WriteFile("published", contents(1, 5000)))
		var owner kv.Pair
		c.Tamper(paddock.Control, func(tx kv.Tx) {
			owner = tx.Scan(schema.Owners.In(paddock.Control), 1)[0]
			tx.Put(owner.Key, []byte("garbage"))
		})
		dead.Kill()
		time.Sleep(time.Minute)
		expectFile(c, reader, "published", contents(1, 5000))
	})
}

func TestASlowSweepDoesNotClearALaterRequest(t *testing.T) {
	run(t, func(c *sim.Cluster, a, _ *sim.Mount) {
		c.Must(a.WriteFile("kept", contents(1, 5000)))
		c.Must(a.Unmount())
		time.Sleep(promptly)
		var id paddock.ArenaID
		ask := func(tx kv.Tx) {
			id = schema.Number[paddock.ArenaID](tx.Scan(schema.Owners.In(paddock.Control), 1)[0].Key, 0)
			tx.Add(schema.SweepKey(id), 1)
		}
		c.Tamper(paddock.Control, ask)
		var slowed atomic.Bool
		defer c.Watch(func(answer sim.Answer) {
			if answer.Method == "block.Discard" && !slowed.Swap(true) {
				time.Sleep(3 * time.Second) // the leader's own sweep answers the first request
				c.Tamper(paddock.Control, ask)
			}
		})()
		router, _ := c.Admin()
		_, err := route.Call(c.Context(), router, paddock.Control, reclaim.Sweep, &reclaim.SweepRequest{Arena: id})
		c.Must(err)
		c.Tamper(paddock.Control, func(tx kv.Tx) {
			if tx.Get(schema.SweepKey(id)) == nil {
				t.Error("the second request is gone, though no sweep has begun since it was made")
			}
		})
	})
}

func TestACopyThatIsDownNeitherHoldsUpADiscardNorMissesIt(t *testing.T) {
	run(t, func(c *sim.Cluster, a, _ *sim.Mount) {
		c.Must(a.WriteFile("kept", contents(1, 5000)))
		c.Must(a.WriteFile("deleted", contents(2, 500_000)))
		letDisksSettle()
		holders := slices.SortedFunc(slices.Values(c.Blocks), func(a, b *sim.BlockServer) int { return cmp.Compare(b.Disk().Allocated(), a.Disk().Allocated()) })
		// A cut, and not a restart, so that no catching up does the sweep's work.
		mend, full := c.Net.Isolate(holders[0].Name), holders[1].Disk().Allocated()
		c.Must(a.Unlink("deleted"))
		c.Await("the other copy is discarded", promptly, func() bool { return holders[1].Disk().Allocated() < full-400_000 })
		time.Sleep(promptly)
		c.Leader(paddock.Control).Kill()()
		mend()
		awaitLive(c, 3*promptly, 5000)
		expectFile(c, a, "kept", contents(1, 5000))
	})
}

func TestAnOldDiskGivesUpArenasThatWereDroppedSince(t *testing.T) {
	run(t, func(c *sim.Cluster, a, b *sim.Mount) {
		c.Must(a.WriteFile("deleted", contents(1, 500_000)))
		c.Must(a.Unmount())
		var restores []func()
		for _, server := range c.Blocks {
			restores = append(restores, server.BackUp())
		}
		c.Must(b.Unlink("deleted"))
		time.Sleep(promptly)
		restart := sim.Together(c.Blocks, (*sim.Node).Kill)
		for _, restore := range restores {
			restore()
		}
		restart()
		c.AwaitHealth()
		c.AwaitEmptyDisks()
	})
}

func TestCompactionPacksScatteredPiecesBesideReadersAndWriters(t *testing.T) {
	const files, length = 400, 100
	run(t, func(c *sim.Cluster, a, b *sim.Mount) {
		for i := range files {
			c.Must(a.WriteFile(fmt.Sprint(i), contents(byte(i), length)))
		}
		held, err := b.Open("7", os.O_RDONLY)
		c.Must(err)
		defer held.Close()
		letDisksSettle()
		scattered := allocated(c)
		c.Must(a.Unmount())

		// Rewrite files at the very moment that the compactor has their old bytes in hand.
		var rewritten atomic.Bool
		defer c.Watch(func(answer sim.Answer) {
			if answer.Method == "block.Fetch" && !rewritten.Swap(true) {
				c.Must(b.WriteFile("3", []byte("newer")))
				c.Must(b.Unlink("4"))
			}
		})()
		c.Await("the pieces are packed", time.Minute, func() bool { return allocated(c) < scattered-copies*files*3000 })
		got := make([]byte, length)
		if _, err := held.Read(got, 0); err != nil || !bytes.Equal(got, contents(7, length)) {
			t.Fatalf("a reader with the old extent got other bytes, or error %v", err)
		}
		expectFile(c, b, "3", []byte("newer"))
		for i := 5; i < files; i++ {
			expectFile(c, b, fmt.Sprint(i), contents(byte(i), length))
		}
		awaitLive(c, promptly, (files-2)*(length+schema.NoteBytes)+len("newer"))
	})
}

func TestRepackingMovesEveryPieceOnceThoughItsWriterCarriesOn(t *testing.T) {
	run(t, func(c *sim.Cluster, a, b *sim.Mount) {
		large := contents(1, 3*schema.MaxPieceBytes)
		c.Must(a.WriteFile("large", large))
		c.Must(b.WriteFile("small", contents(2, 5000)))
		unpublished := strand(c, a, "slow", large)
		router, _ := c.Admin()
		if moved, err := reclaim.Repack(c.Context(), router); err != nil || moved != uint64(len(large)+5000) {
			t.Fatalf("it moved %d bytes; error %v", moved, err)
		}
		c.Must(unpublished.Close())
		awaitLive(c, promptly, 2*len(large)+5000+schema.NoteBytes)
		expectFile(c, b, "large", large)
		expectFile(c, b, "slow", large)
		expectFile(c, a, "small", contents(2, 5000))
	})
}

func TestRepackingDoesNotFollowAnArenaThatKeepsGrowing(t *testing.T) {
	run(t, func(c *sim.Cluster, a, _ *sim.Mount) {
		const length, enough = 5000, 20
		c.Must(a.WriteFile("first", contents(0, length)))
		var written atomic.Int64
		defer c.Watch(func(answer sim.Answer) {
			if answer.Method == block.Fetch.Name && written.Load() < enough {
				if err := a.WriteFile(fmt.Sprint("later", written.Add(1)), contents(1, length)); err != nil {
					t.Error(err)
				}
			}
		})()
		router, _ := c.Admin()
		if moved, err := reclaim.Repack(c.Context(), router); err != nil || moved != length {
			t.Fatalf("it moved %d bytes; error %v", moved, err)
		}
	})
}

// Each call is a round trip, so one for every piece would hold compaction to a few hundred files a second.
func TestRepackingMakesNoCallForEachPiece(t *testing.T) {
	run(t, func(c *sim.Cluster, a, b *sim.Mount) {
		const dirs, files, length = 8, 400, 100
		name := func(i int) string { return fmt.Sprint(i%dirs, "/", i) }
		for i := range dirs {
			c.Must(a.Mkdir(fmt.Sprint(i)))
		}
		for i := range files {
			c.Must(a.WriteFile(name(i), contents(byte(i), length)))
		}
		var calls atomic.Int64
		stop := c.Watch(func(answer sim.Answer) {
			if !strings.HasPrefix(answer.Method, "host.") { // those are Raft's
				calls.Add(1)
			}
		})
		router, _ := c.Admin()
		moved, err := reclaim.Repack(c.Context(), router)
		if stop(); err != nil || moved != files*length || calls.Load() > files/2 {
			t.Fatalf("it moved %d bytes in %d calls; error %v", moved, calls.Load(), err)
		}
		for i := range files {
			expectFile(c, b, name(i), contents(byte(i), length))
		}
	})
}

// letDisksSettle waits for block servers to give back the room that they keep ready while they are written to.
func letDisksSettle() { time.Sleep(time.Second) }

func allocated(c *sim.Cluster) (total int64) {
	for _, server := range c.Blocks {
		total += server.Disk().Allocated()
	}
	return total
}

// Each step of reclaiming is a call, and its caller or its server may lose power before the answer leaves.
func TestReclaimingSurvivesAPowerCutAtAnyStep(t *testing.T) {
	for _, method := range []string{"Census", "reclaim.DiscardDead", "reclaim.ListPieces", "block.Discard", "block.Fetch", "TakeArena", "block.Pack", "reclaim.Relocate", "block.Drop"} {
		for side, name := range []string{"caller", "server"} {
			t.Run(method+"/"+name, func(t *testing.T) {
				run(t, func(c *sim.Cluster, a, b *sim.Mount) {
					const files, length = 12, 100
					c.Must(a.Mkdir("dir"))
					for i := range files {
						c.Must(a.WriteFile(fmt.Sprint("dir/", i), contents(byte(i), length)))
					}
					// Restarts retire the arena, and what is left in it is then too little to keep it for.
					sim.Together(c.Blocks, (*sim.Node).Kill)()
					c.AwaitHealth()
					over := strikeOnce(c, method, side)
					c.Must(a.Unmount())
					c.Must(b.Unlink("dir/0"))
					c.Await("the power has gone and come back", 2*time.Minute, over.Load)
					c.AwaitHealth()
					c.Await("the block servers hold the files and their notes twice", time.Minute, func() bool {
						return c.LiveBytes() == uint64(copies*((files-1)*length+notesAfter(c, length)))
					})
					for i := 1; i < files; i++ {
						expectFile(c, b, fmt.Sprint("dir/", i), contents(byte(i), length))
					}
					c.Must(b.RemoveAll("."))
					c.CheckOffline()
					c.AwaitEmptyDisks()
				})
			})
		}
	}
}

func strikeOnce(c *sim.Cluster, method string, side int) (over *atomic.Bool) {
	struck, over := new(atomic.Bool), new(atomic.Bool)
	c.Watch(func(a sim.Answer) {
		if a.Method == method && !struck.Swap(true) {
			restart := c.Node([]string{a.Caller, a.Server}[side]).CutPower()
			time.AfterFunc(time.Second, func() {
				restart()
				over.Store(true)
			})
		}
	})
	return over
}
