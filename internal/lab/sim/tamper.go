package sim

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// emptyDiskBytes is what a block server's label and the first megabyte of its journal take.
const emptyDiskBytes = 1<<20 + 64<<10

// Admin returns an administrator's connections.
func (c *Cluster) Admin() (*route.Router, *wire.Pool) { return c.router, c.pool }

// Tamper runs a transaction behind the back of every rule, as only a bug could.
func (c *Cluster) Tamper(home paddock.Partition, change func(kv.Tx)) {
	c.Helper()
	c.Await(fmt.Sprint("partition ", home, " has a leader"), time.Minute, func() bool {
		err := c.Leader(home).store.Load().Update(c.ctx, home, func(tx kv.Tx) error {
			change(tx)
			return nil
		})
		if errors.Is(err, paddock.ErrNotLeader) { // it has just handed over, and did nothing
			return false
		}
		c.Must(err)
		return true
	})
}

// CheckDigests fails if a digest that counts as kept differs from the extents. A sweep would put that right, and hide the cause.
func (c *Cluster) CheckDigests() {
	c.Helper()
	for p := range paddock.Partition(c.Shape.Partitions) {
		var kept bool
		var excess map[paddock.ArenaID]int64
		c.Tamper(p, func(tx kv.Tx) {
			kept, excess = schema.AreDigestsKept(tx, p), map[paddock.ArenaID]int64{}
			kv.ScanAll(tx, schema.Digests.In(p), func(k kv.Key, value []byte) { excess[schema.Number[paddock.ArenaID](k, 0)] = kv.Counter(value) })
			for _, row := range schema.Scan[schema.Extent](tx, schema.Extents.In(p), math.MaxInt32) {
				excess[row.Record.Piece.Arena] -= row.Record.Piece.Digest(int64(row.Record.Length))
			}
		})
		for arena, amount := range excess {
			if kept && amount != 0 {
				c.Errorf("partition %d's digest of arena %d differs from its extents", p, arena)
			}
		}
	}
}

// AwaitEmptyDisks returns once the block servers hold nothing, and have given the room back to their disks.
func (c *Cluster) AwaitEmptyDisks() {
	c.Helper()
	c.Await("the block servers hold nothing", time.Minute, func() bool { return c.LiveBytes() == 0 })
	if c.Shape.DeviceBytes > 0 {
		return // a device is never trimmed
	}
	for _, b := range c.Blocks {
		c.Await(b.Name+"'s disk is empty", time.Minute, func() bool { return b.Disk().Allocated() <= emptyDiskBytes })
	}
}
