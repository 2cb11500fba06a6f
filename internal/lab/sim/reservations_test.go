package sim

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

const (
	reservedBytes = 20 << 20
	punchHole     = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE
)

func onSmallDevices(servers int) Shape {
	shape := Usual()
	shape.Block, shape.DeviceBytes = servers, 80<<20
	return shape
}

func (c *Cluster) tryAllocate(m *Mount, name string, mode uint32, offset, length uint64) error {
	f, err := m.Open(name, os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return err
	}
	return errors.Join(f.(*openFile).handle.Allocate(c.ctx, client.Caller{}, mode, offset, length), f.Close())
}

// writeReserved writes the file in calls of that size, and reads it back.
func (c *Cluster) writeReserved(m *Mount, name string, length, callBytes int) {
	c.Helper()
	f, err := m.Open(name, os.O_WRONLY)
	c.Must(err)
	content := bytes.Repeat(contentOf(name), length/len(contentOf(name))+1)[:length]
	for offset := 0; offset < length; offset += callBytes {
		c.Must(f.Write(content[offset:min(offset+callBytes, length)], int64(offset)))
	}
	c.Must(f.Close())
	c.expectBytes(m, name, content)
}

func (c *Cluster) awaitNothingKept() {
	c.Helper()
	c.Await("the block servers keep no room", time.Minute, func() bool { return c.blockStatus().KeptBytes == 0 })
}

func TestReservedBytesCanBeWrittenFromAnyNodeWhileOthersFillTheDisks(t *testing.T) {
	for name, trouble := range map[string]func(c *Cluster, a *Mount){
		"no fault": func(*Cluster, *Mount) {},
		"block servers restart": func(c *Cluster, _ *Mount) {
			Together(c.Blocks, (*Node).Kill)()
		},
		"all servers lose power": func(c *Cluster, _ *Mount) {
			Together(c.Servers(), (*Node).CutPower)()
		},
		"the leader is paused, and wakes": func(c *Cluster, _ *Mount) {
			time.AfterFunc(5*time.Second, c.Leader(paddock.Control).Pause())
		},
		"the reserving node dies": func(c *Cluster, a *Mount) {
			restart := a.Kill()
			time.Sleep(2 * c.Shape.Lease)
			restart()
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, onSmallDevices(2), func(c *Cluster, a, b *Mount) {
				c.Must(c.tryAllocate(a, "cache", 0, 0, reservedBytes))
				trouble(c, a)
				c.fillThrough(b)
				c.writeReserved(b, "cache", reservedBytes, 1<<20)
				c.awaitNothingKept()
			})
		})
	}
}

func TestTheMostThatCanBeReservedCanBeWrittenInSmallCalls(t *testing.T) {
	for _, servers := range []int{2, 3, 5} {
		scenario(t, onSmallDevices(servers), func(c *Cluster, a, b *Mount) {
			const step = 4 << 20
			length := uint64(0)
			for c.tryAllocate(a, "cache", unix.FALLOC_FL_KEEP_SIZE, length, step) == nil {
				length += step
			}
			if least := uint64(max(servers-1, 2)) * uint64(c.Shape.DeviceBytes) / 4; length < least {
				c.Fatalf("only %d bytes could be reserved, want %d", length, least)
			}
			c.fillThrough(b)
			c.writeReserved(a, "cache", int(length), 50_000)
		})
	}
}

func TestAReservationServesAFileThatWasOpenBeforeItAndNoOtherBytes(t *testing.T) {
	scenario(t, onSmallDevices(2), func(c *Cluster, a, b *Mount) {
		f, err := b.Open("cache", os.O_WRONLY|os.O_CREATE)
		c.Must(err)
		c.Must(c.tryAllocate(a, "cache", 0, 0, reservedBytes))
		c.fillThrough(a)
		time.Sleep(c.Shape.Lease)
		piece := make([]byte, schema.MaxPieceBytes)
		c.Must(f.Write(piece, 0))
		c.Must(f.Sync())
		if err := f.(*openFile).handle.WriteAt(c.ctx, slices.Repeat(piece, 8), reservedBytes); !errors.Is(err, syscall.ENOSPC) {
			c.Errorf("a write beyond the reservation gave %v, want ENOSPC", err)
		}
		for offset := len(piece); offset < reservedBytes; offset += len(piece) {
			c.Must(f.Write(piece, int64(offset)))
		}
		c.Must(f.Close())
	})
}

func TestARerunWaitsForTheReservedRoomThatADeadWriterFilled(t *testing.T) {
	scenario(t, onSmallDevices(2), func(c *Cluster, a, b *Mount) {
		c.Must(c.tryAllocate(a, "cache", 0, 0, reservedBytes))
		c.fillThrough(b)
		f, err := a.Open("cache", os.O_WRONLY)
		c.Must(err)
		call := &client.Call{Returned: func() bool { return false }}
		for offset := uint64(0); offset < reservedBytes*3/4; offset += 1 << 20 {
			c.Must(f.(*openFile).handle.WritePart(c.ctx, client.Part{Data: make([]byte, 1<<20), Offset: offset, Call: call}))
		}
		time.Sleep(time.Second)
		defer a.Kill()()
		c.writeReserved(b, "cache", reservedBytes, 1<<20)
	})
}

// churnReservations allocates, writes, punches and deletes until it is stopped. Any call may fail.
func (c *Cluster) churnReservations(m *Mount, dirs []string, stopped *atomic.Bool, random *rand.Rand) {
	for ; !stopped.Load(); time.Sleep(100 * time.Millisecond) {
		name, offset, length := fmt.Sprint(pick(random, dirs...), "/", random.IntN(2)), random.Uint64N(1<<20), 1+random.Uint64N(1<<20)
		switch random.IntN(6) {
		case 0:
			_ = m.Unlink(name)
		case 1, 2:
			if f, err := m.Open(name, os.O_WRONLY); err == nil {
				_ = f.Write(make([]byte, length/16+1), int64(offset))
				_ = f.Truncate(int64(offset + length))
				_ = f.Close()
			}
		default:
			_ = c.tryAllocate(m, name, pick[uint32](random, 0, 0, unix.FALLOC_FL_KEEP_SIZE, unix.FALLOC_FL_ZERO_RANGE, punchHole), offset, length)
		}
	}
}

func TestReservationsOutlastAStormOfFaultsAndLeakNothing(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			shape, random := onSmallDevices(3), rand.New(rand.NewPCG(seed, 0))
			shape.Seed = seed
			scenario(t, shape, func(c *Cluster, a, b *Mount) {
				c.Must(c.tryAllocate(a, "cache", 0, 0, reservedBytes))
				s, dirs := &schedule{Cluster: c}, c.dirsInEachPartition(a, "shot")
				s.underLoad(40_000, func() {
					var stopped atomic.Bool
					var churning sync.WaitGroup
					for i, m := range c.Mounts {
						churning.Go(func() { c.churnReservations(m, dirs, &stopped, rand.New(rand.NewPCG(seed, uint64(i+1)))) })
					}
					s.storm(random, pick(random, Anything, Anything, Fences))
					stopped.Store(true)
					churning.Wait()
				})
				c.AwaitHealth()
				c.CheckOffline(s.plantedKinds()...)
				c.remountAll()
				c.fillThrough(a)
				c.writeReserved(b, "cache", reservedBytes, 1<<20)
				c.RemoveEverything()
				c.awaitNothingKept()
			})
		})
	}
}

func TestOfManyAllocationsAtOnceThoseThatFitSucceedAndTheRestReserveNothing(t *testing.T) {
	shape := onSmallDevices(2)
	shape.Mounts = 8
	scenario(t, shape, func(c *Cluster, a, _ *Mount) {
		dirs, errs := c.dirsInEachPartition(a, "shot"), make([]error, len(c.Mounts))
		nameOf := func(i int) string { return fmt.Sprint(dirs[i%len(dirs)], "/cache", i) }
		var calls sync.WaitGroup
		for i, m := range c.Mounts {
			calls.Go(func() { errs[i] = c.tryAllocate(m, nameOf(i), 0, 0, reservedBytes) })
		}
		calls.Wait()
		c.fillThrough(a)
		granted := 0
		for i, m := range c.Mounts {
			if errs[i] == nil {
				granted++
				calls.Go(func() { c.writeReserved(m, nameOf(i), reservedBytes, 1<<20) })
			} else if info, _ := m.Stat(nameOf(i)); !errors.Is(errs[i], syscall.ENOSPC) || info.Size != 0 {
				c.Errorf("%s: got %v and a size of %d", nameOf(i), errs[i], info.Size)
			}
		}
		if calls.Wait(); granted != 3 {
			c.Errorf("%d allocations succeeded, and three fit", granted)
		}
		c.awaitNothingKept()
	})
}

func TestEachEndOfAReservationGivesItsRoomBack(t *testing.T) {
	scenario(t, onSmallDevices(2), func(c *Cluster, a, b *Mount) {
		const most = 50 << 20
		c.Must(a.Mkdir("kept"))
		c.setTrash(a, "kept", 24*time.Hour)
		for _, end := range []struct {
			name string
			do   func(name string) error
		}{
			{"punched", func(name string) error {
				return c.tryAllocate(b, name, punchHole, 0, most)
			}},
			{"emptied", func(name string) error {
				f, err := b.Open(name, os.O_WRONLY|os.O_TRUNC)
				c.Must(err)
				return f.Close()
			}},
			{"deleted", b.Unlink},
			{"kept/deleted", b.Unlink},
		} {
			c.Must(c.tryAllocate(a, end.name, 0, 0, most))
			space, err := b.Client().Space(c.ctx)
			if c.Must(err); space.UsedBytes < most*uint64(space.Copies) {
				c.Errorf("df shows only %d bytes as used", space.UsedBytes)
			}
			c.Must(end.do(end.name))
			c.awaitNothingKept()
		}
		c.CheckOffline()
	})
}

func TestAFileInTheTrashKeepsItsReservationWhileItIsOpen(t *testing.T) {
	scenario(t, onSmallDevices(2), func(c *Cluster, a, b *Mount) {
		c.Must(a.Mkdir("kept"))
		c.setTrash(a, "kept", 24*time.Hour)
		f, err := a.Open("kept/scratch", os.O_WRONLY|os.O_CREATE)
		c.Must(err)
		c.Must(a.Unlink("kept/scratch"))
		c.Must(f.(*openFile).handle.Allocate(c.ctx, client.Caller{}, 0, 0, reservedBytes))
		time.Sleep(time.Minute)
		c.fillThrough(b)
		c.Must(f.Write(make([]byte, reservedBytes/2), 0))
		c.Must(f.Close())
		c.awaitNothingKept()
		c.CheckOffline()
	})
}

func TestRoomThatNoFileTakesLapses(t *testing.T) {
	scenario(t, onSmallDevices(2), func(c *Cluster, a, _ *Mount) {
		restart := c.Leader(paddock.Control).Kill()
		c.Must(c.tryAllocate(a, "cache", 0, 0, reservedBytes))
		restart()
		c.Tamper(paddock.Control, func(tx kv.Tx) { schema.KeptFor(1).Set(tx, paddock.Control, reservedBytes) }) // as a call whose server died leaves it
		c.Must(a.Unlink("cache"))
		c.awaitNothingKept()
	})
}

func TestAReservationOutlastsTheLossOfAServerIfTheOthersHaveRoom(t *testing.T) {
	scenario(t, onSmallDevices(3), func(c *Cluster, a, b *Mount) {
		c.Must(c.tryAllocate(a, "cache", 0, 0, reservedBytes/2))
		defer c.Blocks[0].Kill()()
		c.Must(c.tryAllocate(a, "cache", 0, 0, reservedBytes))
		time.Sleep(2 * time.Minute)
		c.fillThrough(b)
		c.writeReserved(a, "cache", reservedBytes, 1<<20)
	})
}

func TestManyNodesFillTheirReservationsOnFullDevices(t *testing.T) {
	const frameBytes = 1100 << 10
	shape := onSmallDevices(2)
	shape.Mounts = 14
	scenario(t, shape, func(c *Cluster, a, _ *Mount) {
		for _, m := range c.Mounts {
			c.Must(c.tryAllocate(a, m.Name, 0, 0, frameBytes))
		}
		c.fillThrough(a)
		var writers sync.WaitGroup
		for _, m := range c.Mounts {
			writers.Go(func() {
				f, err := m.Open(m.Name, os.O_WRONLY)
				if err == nil {
					err = errors.Join(f.Write(noiseOf(m.Name, frameBytes), 0), f.Close())
				}
				if err != nil {
					c.Errorf("%s: %v", m.Name, err)
				}
			})
		}
		writers.Wait()
		for _, m := range c.Mounts {
			c.expectBytes(a, m.Name, noiseOf(m.Name, frameBytes))
		}
	})
}

func TestSmallSyncedWritesFitTheirReservation(t *testing.T) {
	const records, recordBytes = 2000, 100
	scenario(t, onSmallDevices(2), func(c *Cluster, a, b *Mount) {
		c.Must(c.tryAllocate(a, "log", unix.FALLOC_FL_KEEP_SIZE, 0, records*recordBytes))
		c.fillThrough(a)
		f, err := a.Open("log", os.O_WRONLY)
		c.Must(err)
		content := noiseOf("log", records*recordBytes)
		for at := 0; at < len(content); at += recordBytes {
			c.Must(f.Write(content[at:][:recordBytes], int64(at)))
			c.Must(f.Sync())
		}
		c.Must(f.Close())
		c.expectBytes(b, "log", content)
	})
}

func TestCompactionLeavesKeptRoomWhereItWas(t *testing.T) {
	const pieces, pieceBytes = 900, 20_500
	shape := onSmallDevices(3)
	shape.Mounts = 3
	scenario(t, shape, func(c *Cluster, a, b *Mount) {
		for _, m := range c.Mounts { // so that the servers fill evenly
			c.Must(m.WriteFile(m.Name, []byte("first")))
			time.Sleep(time.Second)
		}
		for _, m := range c.Mounts {
			f, err := m.Open(m.Name, os.O_WRONLY)
			c.Must(err)
			for i := range int64(pieces) {
				c.Must(errors.Join(f.Write(make([]byte, pieceBytes), i*pieceBytes), f.Sync()))
			}
			c.Must(f.Close())
		}
		length := uint64(0)
		for c.tryAllocate(a, "cache", unix.FALLOC_FL_KEEP_SIZE, length, 1<<20) == nil {
			length += 1 << 20
		}
		c.fillThrough(b)
		c.unmountAll()
		before := c.blockStatus().UsedBytes
		time.Sleep(3 * time.Minute)
		if c.blockStatus().UsedBytes == before {
			c.Error("nothing was compacted") // which adds a note to each piece
		}
		c.remountAll()
		c.writeReserved(c.Mounts[0], "cache", int(length), 1<<20)
	})
}
