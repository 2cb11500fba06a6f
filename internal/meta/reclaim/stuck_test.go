package reclaim_test

import (
	"fmt"
	"log/slog"
	"math"
	"os"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lab/sim"
	"github.com/paddockfs/paddock/internal/meta/check"
)

func TestAFileThatCannotBeFreedIsNamedAndKeepsNoOther(t *testing.T) {
	run(t, func(c *sim.Cluster, a, b *sim.Mount) {
		const files, length = 20, 1000
		for i := range files {
			c.Must(a.WriteFile(fmt.Sprint(i), contents(byte(i), length)))
		}
		var victim kv.Key
		c.Tamper(paddock.Control, func(tx kv.Tx) { victim = tx.Scan(schema.Extents.In(paddock.Control), math.MaxInt32)[7].Key })
		c.Tamper(paddock.Control, func(tx kv.Tx) { tx.Put(victim, []byte("garbage")) })
		c.Must(b.RemoveAll("."))
		awaitLive(c, promptly, length)
		c.Await("the file is named", promptly, func() bool { return len(c.StuckJobs()) > 0 })
		time.Sleep(10 * time.Minute)
		stuck := c.StuckJobs()
		if want := fmt.Sprint("inode ", schema.Number[uint64](victim, 0)); len(stuck) != 1 || stuck[0].Items != 1 || stuck[0].Item != want || !strings.Contains(stuck[0].Error, paddock.ErrCorrupt.Error()) {
			t.Errorf("%s cannot be freed, but these are stuck: %+v", want, stuck)
		}

		c.Must(a.Unmount())
		c.Must(b.Unmount())
		router, pool := c.Admin()
		_, err := check.Fsck(c.Context(), router, pool, check.Options{Repair: true})
		if c.Must(err); len(c.StuckJobs()) > 0 {
			t.Errorf("after the repair, these are stuck: %+v", c.StuckJobs())
		}
		awaitLive(c, promptly, 0)
	})
}

func TestSweepsWaitForAnAbsentCopyAndDelayNoOther(t *testing.T) {
	const writers, length = 6, 5000
	shape := sim.Usual()
	shape.LogLevel, shape.Mounts, shape.Grace = slog.LevelError, writers+2, time.Hour
	sim.Run(t, shape, func(c *sim.Cluster) {
		deleter, dead := c.Mounts[writers], c.Mounts[writers+1]
		for i, m := range c.Mounts[:writers] {
			for j := range 3 {
				c.Must(m.WriteFile(fmt.Sprint(i, "-", j), contents(byte(i), length)))
			}
		}
		for _, m := range c.Mounts[:writers] {
			c.Must(m.Unmount())
		}
		time.Sleep(promptly)
		var listings atomic.Int64
		c.Watch(func(a sim.Answer) {
			if a.Method == "reclaim.ListPieces" && reflect.ValueOf(a.Request).Elem().FieldByName("ToFree").Bool() { // and so not the scrubber's
				listings.Add(1)
			}
		})
		restart := c.Blocks[0].Kill()
		for i := range writers {
			c.Must(deleter.Unlink(fmt.Sprint(i, "-0")))
		}
		time.Sleep(time.Minute) // for the sweeps that the server's death asks for
		listings.Store(0)
		for i := range writers {
			c.Must(deleter.Unlink(fmt.Sprint(i, "-1")))
		}
		time.Sleep(11 * time.Minute)
		if stuck := c.StuckJobs(); listings.Load() > 0 || len(stuck) != 1 || !strings.Contains(stuck[0].Error, c.Blocks[0].Name) {
			t.Errorf("beside a server that is down, pieces were listed %d times, and these are stuck: %+v", listings.Load(), stuck)
		}

		f, err := dead.Open("stranded", os.O_WRONLY|os.O_CREATE)
		c.Must(err)
		c.Must(f.Write(contents(2, 2*schema.MaxPieceBytes), 0))
		isFreed := func() bool {
			_, pool := c.Admin()
			reply, err := block.List.Call(c.Context(), pool.To(c.Blocks[1].Name), &block.ListRequest{})
			c.Must(err)
			return !slices.ContainsFunc(reply.Copies, func(held block.Listed) bool { return held.LiveBytes >= schema.MaxPieceBytes })
		}
		c.Await("the bytes are stored", promptly, func() bool { return !isFreed() })
		dead.Kill()
		c.Await("the dead writer's orphans are freed", c.Shape.Lease+promptly, isFreed)

		restart()
		c.AwaitHealth()
		c.Await("the server that was down has heard of the deletes", promptly, func() bool {
			return c.LiveBytes() == uint64(copies*(writers*length+notesAfter(c, length))) && len(c.StuckJobs()) == 0
		})
	})
}
