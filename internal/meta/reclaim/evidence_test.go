package reclaim_test

import (
	"os"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lab/sim"
)

func firstOwner(tx kv.Tx) (kv.Key, *schema.Owner) {
	row := schema.Scan[schema.Owner](tx, schema.Owners.In(paddock.Control), 1)[0]
	return row.Key, row.Record
}

// expectStored looks at the disks, since a mount's cache could hide a loss.
func expectStored(c *sim.Cluster, bytes int) {
	c.Helper()
	if live := c.LiveBytes(); live < uint64(copies*bytes) {
		c.Errorf("the block servers hold %d bytes, not %d twice", live, bytes)
	}
}

func TestOneWrongRowFreesNothingThatAFileHas(t *testing.T) {
	deadKey := func(owner kv.Key, p paddock.Partition, skip uint64) kv.Key {
		return schema.DeadKey(p, schema.Number[paddock.ArenaID](owner, 0), schema.Number[uint64](owner, 1)+skip)
	}
	for name, damage := range map[string]func(kv.Tx, kv.Key, *schema.Owner){
		"missing owner": func(tx kv.Tx, k kv.Key, _ *schema.Owner) { tx.Delete(k) },
		"short owner": func(tx kv.Tx, k kv.Key, owner *schema.Owner) {
			owner.Length = 10
			schema.Put(tx, k, owner)
		},
		"dead bytes inside a piece": func(tx kv.Tx, k kv.Key, _ *schema.Owner) {
			schema.Put(tx, deadKey(k, paddock.Control, 100), &schema.Dead{Length: 100})
		},
		"dead bytes in another partition": func(tx kv.Tx, k kv.Key, owner *schema.Owner) {
			schema.Put(tx, deadKey(k, 1, 0), &schema.Dead{Length: owner.Length})
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(c *sim.Cluster, writer, reader *sim.Mount) {
				c.Must(writer.WriteFile("published", contents(1, 5000)))
				c.Tamper(paddock.Control, func(tx kv.Tx) {
					k, owner := firstOwner(tx)
					damage(tx, k, owner)
				})
				time.Sleep(promptly)
				c.Must(writer.Unmount())
				time.Sleep(time.Minute)
				expectStored(c, 5000)
				expectFile(c, reader, "published", contents(1, 5000))
			})
		})
	}
}

func TestACountThatIsTooLowCondemnsNoPiece(t *testing.T) {
	run(t, func(c *sim.Cluster, writer, reader *sim.Mount) {
		want := contents(1, 5000)
		c.Must(writer.WriteFile("published", want))
		c.Tamper(paddock.Control, func(tx kv.Tx) {
			k, owner := firstOwner(tx)
			owner.Live = 1
			schema.Put(tx, k, owner)
		})
		file, err := writer.Open("published", os.O_WRONLY)
		c.Must(err)
		c.Must(file.Write(want[100:200], 100))
		c.Must(file.Close())
		time.Sleep(promptly)
		expectStored(c, 5000)
		expectFile(c, reader, "published", want)
	})
}

func TestASealThatIsTooHighCostsALiveWriterNothing(t *testing.T) {
	run(t, func(c *sim.Cluster, writer, reader *sim.Mount) {
		want := contents(1, schema.MaxPieceBytes+1)
		file := strand(c, writer, "draft", want)
		c.Tamper(paddock.Control, func(tx kv.Tx) {
			for _, row := range schema.Scan[schema.Arena](tx, schema.Arenas.In(paddock.Control), 100) {
				row.Record.Sealed = block.ArenaBytes
				schema.Put(tx, row.Key, row.Record)
				tx.Add(schema.SweepKey(schema.Number[paddock.ArenaID](row.Key, 0)), 1)
			}
		})
		time.Sleep(2 * time.Second)
		c.Must(file.Close())
		expectFile(c, reader, "draft", want)
	})
}

// Servers of earlier versions write such rows.
func TestTheBytesOfAnUnsignedDeadRowComeBack(t *testing.T) {
	run(t, func(c *sim.Cluster, writer, _ *sim.Mount) {
		c.Must(writer.WriteFile("published", contents(1, 5000)))
		c.Tamper(paddock.Control, func(tx kv.Tx) {
			k, owner := firstOwner(tx)
			tx.Delete(k)
			tx.Delete(schema.ExtentKey(owner.Inode, 5000))
			schema.Put(tx, schema.DeadKey(paddock.Control, schema.Number[paddock.ArenaID](k, 0), schema.Number[uint64](k, 1)), &schema.Dead{Length: 5000})
		})
		c.Must(writer.Unmount())
		awaitLive(c, promptly, 0)
	})
}

// After a restore, fsck can give a file a part of a piece whose Dead row is still pending.
func TestADeadPieceIsKeptWhileAFileHasAPartOfIt(t *testing.T) {
	run(t, func(c *sim.Cluster, writer, reader *sim.Mount) {
		c.Must(writer.WriteFile("first", contents(2, 5000)))
		c.Must(writer.WriteFile("published", contents(1, 5000)))
		c.Tamper(paddock.Control, func(tx kv.Tx) {
			part := schema.Scan[schema.Owner](tx, schema.Owners.In(paddock.Control), 2)[1].Key
			k := schema.DeadKey(paddock.Control, schema.Number[paddock.ArenaID](part, 0), schema.Number[uint64](part, 1)-1)
			schema.Put(tx, k, schema.SignedDead(k, 5001))
		})
		time.Sleep(promptly)
		expectStored(c, 10000)
		expectFile(c, reader, "published", contents(1, 5000))
	})
}
