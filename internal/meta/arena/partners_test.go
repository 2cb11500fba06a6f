package arena_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lab/memdisk"
	"github.com/paddockfs/paddock/internal/meta/arena"
	"github.com/paddockfs/paddock/internal/net/wire"
)

func (f *farm) margin() *arena.Margin { return must(f, arena.GetMargin, wire.Empty{}) }

func TestCopiesStayInFewSetsThroughALossAndANewServer(t *testing.T) {
	const servers, arenas, mostSets = 40, 800, 7 * 40 // chance alone would use 500 of the 780 pairs
	inFarm(t, servers, 2, func(f *farm) {
		m := f.mount("mount1")
		for range arenas {
			m.write(m.take(), noise(100))
		}
		m.fence()
		expectFewSets := func(when string) {
			f.awaitHealth()
			if sets := f.margin().Sets; sets > mostSets {
				f.Errorf("%s, the copies are in %d sets", when, sets)
			}
		}
		expectFewSets("at first")
		for _, s := range f.status().Servers {
			if share := uint64(2 * arenas * 100 / servers); s.UsedBytes < share*3/4 || s.UsedBytes > share*5/4 {
				f.Errorf("%s holds %d bytes, and its share is %d", s.Name, s.UsedBytes, share)
			}
		}
		f.kill("block7")
		time.Sleep(2 * grace)
		expectFewSets("after a rebuild")
		f.start("block41", memdisk.New(diskBytes))
		f.await("it has joined", func() bool { return f.server("block41").Up })
		expectFewSets("with a new server")
		if used, share := f.server("block41").UsedBytes, uint64(2*arenas*100/servers); used < share*3/4 {
			f.Errorf("the new server holds %d bytes, and its share is %d", used, share)
		}
		f.checkEveryCopy()
	})
}

func TestTheMarginNamesExactlyTheServersThatHaveALastCopy(t *testing.T) {
	inFarm(t, 5, 2, func(f *farm) {
		f.update(func(tx kv.Tx) {
			for i, set := range [][]string{{"block1", "block2"}, {"block3", "block1"}, {"block4", "block5"}, {"block2", "block4"}} {
				schema.PutArena(tx, paddock.ArenaID(i+1), &schema.Arena{Copies: schema.WholeCopies(set...), Sealed: block.ArenaBytes, Version: 1})
			}
			schema.LastArena.Set(tx, paddock.Control, 4)
		})
		expect := func(failures int, safe ...string) {
			f.Helper()
			if got := f.margin(); got.Failures != failures || !slices.Equal(got.SafeToStop, safe) {
				f.Errorf("the margin is %+v, want %d and %v", got, failures, safe)
			}
		}
		expect(1, "block1", "block2", "block3", "block4", "block5")
		first := f.kill("block1")
		time.Sleep(2 * time.Second)
		expect(0, "block4", "block5")
		second := f.kill("block2")
		time.Sleep(2 * time.Second)
		expect(0)
		f.start("block1", first)
		f.start("block2", second)
		f.awaitHealth()
		expect(1, "block1", "block2", "block3", "block4", "block5")
	})
}

func TestAServerThatIsBeingRefilledCountsForNothingInTheMargin(t *testing.T) {
	inFarm(t, 2, 2, func(f *farm) {
		m := f.mount("mount1")
		tenure := m.take()
		for range 8 {
			m.write(tenure, noise(schema.MaxPieceBytes))
		}
		m.fence()
		f.kill("block1")
		f.start("block1", memdisk.New(diskBytes), func(c *block.Config) { c.MergeBytesPerSecond = 1 << 20 })
		for range 20 {
			if got := f.margin(); got.Failures > 0 || slices.Contains(got.SafeToStop, "block2") {
				f.Fatalf("the margin is %+v", got)
			}
			time.Sleep(200 * time.Millisecond)
		}
		f.awaitHealth()
		if got := f.margin(); got.Failures != 1 {
			f.Errorf("the margin is %+v", got)
		}
	})
}

func TestTheNumberOfCopiesCanBeRaised(t *testing.T) {
	inFarm(t, 4, 1, func(f *farm) {
		// These come first, so that the audit would not reach the others for minutes.
		f.storeBare(2000, func(tx kv.Tx, id paddock.ArenaID, record *schema.Arena) {
			record.Copies = schema.WholeCopies("block1", "block2", "block3")
			schema.PutArena(tx, id, record)
		})
		m := f.mount("mount1")
		m.fill(20)
		m.fence()
		for f.copies < 3 {
			f.copies++
			f.restartMeta()
			began := time.Now()
			f.await("every arena has its copies", func() bool { return f.margin().Failures == f.copies-1 })
			if took := time.Since(began); took > 30*time.Second {
				f.Errorf("that took %v", took)
			}
			f.checkEveryCopy()
			f.mount(fmt.Sprint("mount", f.copies)).fill(1)
		}
	})
}
