package reclaim_test

import (
	"math"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lab/sim"
)

func TestOnlyAnArenaWithVeryManyPiecesIsLentNoMore(t *testing.T) {
	run(t, func(c *sim.Cluster, a, b *sim.Mount) {
		const length, tiny = 5 << 20, 64
		c.Must(a.WriteFile("file", contents(1, length)))
		c.Must(a.Unmount())
		var owners []schema.Row[schema.Owner]
		c.Tamper(paddock.Control, func(tx kv.Tx) {
			owners = schema.Scan[schema.Owner](tx, schema.Owners.In(paddock.Control), math.MaxInt32)
		})
		id := schema.Number[paddock.ArenaID](owners[0].Key, 0)
		isSpareAfterASweep := func() (spare bool) {
			c.Tamper(paddock.Control, func(tx kv.Tx) { tx.Add(schema.SweepKey(id), 1) })
			time.Sleep(promptly)
			c.Tamper(paddock.Control, func(tx kv.Tx) {
				spare = tx.Get(schema.SpareKey(id)) != nil || schema.Get[schema.Arena](tx, schema.ArenaKey(id)).Sealed < block.ArenaBytes
			})
			return spare
		}
		if !isSpareAfterASweep() {
			t.Fatal("an arena with a few pieces was retired")
		}
		for at := uint64(0); at < length; at += 1024 * tiny {
			c.Tamper(paddock.Control, func(tx kv.Tx) {
				for i := range uint64(1024) {
					schema.Put(tx, schema.OwnerKey(paddock.Control, id, at+i*tiny), &schema.Owner{Inode: owners[0].Record.Inode, Length: tiny, Live: tiny})
				}
			})
		}
		if isSpareAfterASweep() {
			t.Error("the arena may still be lent")
		}
		expectFile(c, b, "file", contents(1, length))
	})
}
