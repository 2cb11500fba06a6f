package arena_test

import (
	"testing"
	"time"

	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/meta/arena"
)

func TestADrainKeepsToItsServersRateAndMovesFewArenasAtOnce(t *testing.T) {
	const arenas, bytesPerSecond = 24, 1 << 20
	inFarm(t, 8, 2, func(f *farm) {
		f.start("block1", f.kill("block1"), func(c *block.Config) { c.MergeBytesPerSecond = bytesPerSecond })
		f.awaitHealth()
		m := f.mount("mount1")
		for range arenas {
			m.write(m.take("block3", "block4", "block5", "block6", "block7", "block8"), noise(bytesPerSecond/2))
		}
		m.fence()
		began := time.Now()
		must(f, arena.SetState, arena.SetStateRequest{Name: "block1", State: schema.Draining})
		f.await("it is drained", func() bool {
			moving := 0
			for _, piece := range f.pieces {
				moving += len(f.record(piece.Arena).In(schema.Filling))
			}
			if moving > arenas/3 {
				f.Fatalf("%d arenas are half moved", moving)
			}
			return f.server("block1").Drained
		})
		if took := time.Since(began); took < (arenas/2-1)*time.Second || took > arenas*time.Second {
			f.Errorf("%d MiB left in %v", arenas/2, took)
		}
		f.checkEveryCopy()
	})
}
