package reclaim_test

import (
	"fmt"
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lab/sim"
	"github.com/paddockfs/paddock/internal/meta/reclaim"
)

// recounts rises with each recount of digests, in any partition.
func recounts(c *sim.Cluster) (total int64) {
	for p := range paddock.Partition(c.Shape.Partitions) {
		var edits int64
		c.Tamper(p, func(tx kv.Tx) { edits = schema.DigestEdits.Read(tx, p) })
		total += edits
	}
	return total
}

// dieInMidFile leaves a megabyte of orphans in the mount's arena.
func dieInMidFile(c *sim.Cluster, m *sim.Mount) {
	strand(c, m, "draft", contents(9, schema.MaxPieceBytes+1))
	m.Kill()
}

func TestTheOrphansOfManyDeadWritersCostNoScanOfTheExtents(t *testing.T) {
	shape := sim.Usual()
	shape.LogLevel, shape.Mounts = slog.LevelError, 24
	sim.Run(t, shape, func(c *sim.Cluster) {
		c.AwaitHealth()
		for _, m := range c.Mounts {
			c.Must(m.Mkdir(m.Name))
			c.Must(m.WriteFile(m.Name+"/kept", contents(1, 5000)))
			c.Must(m.WriteFile(m.Name+"/deleted", contents(2, 5000)))
			c.Must(m.Unlink(m.Name + "/deleted"))
			f, err := m.Open(m.Name+"/draft", os.O_WRONLY|os.O_CREATE)
			c.Must(err)
			c.Must(f.Write(contents(1, 1<<20+1), 0))
		}
		time.Sleep(50 * time.Millisecond)
		expectStored(c, shape.Mounts<<20)
		before := recounts(c)
		for _, m := range c.Mounts {
			defer m.Kill()()
		}
		awaitLive(c, time.Minute, shape.Mounts*5000)
		if more := recounts(c) - before; more > 0 {
			t.Errorf("%d dead writers cost %d recounts", shape.Mounts, more)
		}
	})
}

func forgetDigests(tx kv.Tx, p paddock.Partition) {
	kv.ScanAll(tx, schema.Digests.In(p), func(k kv.Key, _ []byte) { tx.Delete(k) })
}

func TestOrphansAreFreedThoughTheDigestsAreWrongOrOfAnOlderFormat(t *testing.T) {
	for _, isOlder := range []bool{false, true} {
		run(t, func(c *sim.Cluster, writer, reader *sim.Mount) {
			c.Must(writer.WriteFile("kept", contents(1, 5000)))
			c.Must(writer.WriteFile("deleted", contents(2, 5000)))
			c.Tamper(paddock.Control, func(tx kv.Tx) {
				if forgetDigests(tx, paddock.Control); isOlder {
					tx.Delete(schema.DigestsRightAt.Key(paddock.Control))
				}
			})
			c.Must(writer.Unlink("deleted"))
			dieInMidFile(c, writer)
			awaitLive(c, time.Minute, 5000)
			expectFile(c, reader, "kept", contents(1, 5000))
			c.CheckDigests()
		})
	}
}

// With no digest and no Owner, the two would agree on nothing.
func TestAnOlderFormatsMissingOwnerFreesNothingAndCostsFewRecounts(t *testing.T) {
	run(t, func(c *sim.Cluster, writer, reader *sim.Mount) {
		c.Must(writer.WriteFile("kept", contents(1, 5000)))
		c.Tamper(paddock.Control, func(tx kv.Tx) {
			k, _ := firstOwner(tx)
			tx.Delete(k)
			tx.Delete(schema.DigestsRightAt.Key(paddock.Control))
			forgetDigests(tx, paddock.Control)
		})
		before := recounts(c)
		c.Must(writer.Unmount())
		time.Sleep(2 * time.Minute)
		expectStored(c, 5000)
		expectFile(c, reader, "kept", contents(1, 5000))
		if more := recounts(c) - before; more > 4 {
			t.Errorf("one missing row cost %d recounts", more)
		}
	})
}

func TestDigestsFollowEveryKindOfChange(t *testing.T) {
	run(t, func(c *sim.Cluster, a, _ *sim.Mount) {
		for i := range 4 {
			c.Must(a.WriteFile(fmt.Sprint(i), contents(byte(i), 300_000)))
		}
		before := recounts(c)
		f, err := a.Open("0", os.O_WRONLY)
		c.Must(err)
		c.Must(f.Write(contents(5, 100), 1000))
		c.Must(f.Close())
		c.Must(a.WriteFile("1", contents(6, 10)))
		c.Must(a.Rename("2", "3", 0))
		router, _ := c.Admin()
		_, err = reclaim.Repack(c.Context(), router)
		c.Must(err)
		c.CheckDigests()
		c.Must(a.RemoveAll("."))
		c.AwaitEmptyDisks()
		c.CheckDigests()
		if more := recounts(c) - before; more > 0 {
			t.Errorf("there were %d recounts", more)
		}
	})
}
