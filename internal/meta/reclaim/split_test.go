package reclaim_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lab/sim"
	"github.com/paddockfs/paddock/internal/meta/reclaim"
)

// overwrite changes both the file and the model of it.
func overwrite(c *sim.Cluster, m *sim.Mount, name string, model []byte, data []byte, offsets ...int) {
	c.Helper()
	f, err := m.Open(name, os.O_WRONLY)
	c.Must(err)
	for _, offset := range offsets {
		copy(model[offset:], data)
		c.Must(f.Write(data, int64(offset)))
	}
	c.Must(f.Close())
}

func TestAnyOverwritesLeaveLittleMoreThanTheLiveData(t *testing.T) {
	const size = 4 << 20
	for _, length := range []int{4096, 10_000, 300_000} {
		t.Run(fmt.Sprint(length), func(t *testing.T) {
			run(t, func(c *sim.Cluster, a, b *sim.Mount) {
				model, random := contents(1, size), rand.New(rand.NewPCG(1, 2))
				c.Must(a.WriteFile("cache", model))
				held, err := b.Open("cache", os.O_RDONLY)
				c.Must(err)
				defer held.Close()
				for pass := range 4 {
					var offsets []int
					for range size / length / 3 {
						offsets = append(offsets, random.IntN((size-length)/4096)*4096)
					}
					overwrite(c, a, "cache", model, contents(byte(2+pass), length), offsets...)
					expectFile(c, b, "cache", model)
					c.Await("the overwritten bytes are back", promptly, func() bool { return c.LiveBytes() <= copies*size*9/8 })
					expectFile(c, b, "cache", model)
				}
				c.CheckOffline()
			})
		})
	}
}

func TestAPieceThatChangesWhileItIsSplitKeepsItsBytes(t *testing.T) {
	for name, change := range map[string]func(*sim.Cluster, *sim.Mount, []byte){
		"overwritten": func(c *sim.Cluster, m *sim.Mount, model []byte) {
			overwrite(c, m, "cache", model, contents(3, 250_000), 0, 600_000)
		},
		"moved": func(c *sim.Cluster, _ *sim.Mount, _ []byte) {
			router, _ := c.Admin()
			_, err := reclaim.Repack(c.Context(), router)
			c.Must(err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(c *sim.Cluster, a, b *sim.Mount) {
				model := contents(1, 1_000_000)
				c.Must(a.WriteFile("cache", model))
				var begun atomic.Bool
				changed := make(chan struct{})
				defer c.Watch(func(answer sim.Answer) {
					if answer.Method == block.Resum.Name && !begun.Swap(true) {
						change(c, b, model)
						close(changed)
					}
				})()
				overwrite(c, a, "cache", model, contents(2, 300_000), 200_000)
				<-changed
				c.Await("the overwritten bytes are back", promptly, func() bool { return c.LiveBytes() <= copies*1_000_100 })
				expectFile(c, a, "cache", model)
				c.CheckOffline()
			})
		})
	}
}

func TestAPieceIsNotSplitOnTheWordOfOneMap(t *testing.T) {
	run(t, func(c *sim.Cluster, a, _ *sim.Mount) {
		model := contents(1, 500_000)
		c.Must(a.WriteFile("cache", model))
		overwrite(c, a, "cache", model, contents(2, 100_000), 200_000)
		c.Tamper(paddock.Control, func(tx kv.Tx) {
			_, owner := firstOwner(tx)
			tx.Delete(schema.ExtentKey(owner.Inode, 500_000))
		})
		time.Sleep(promptly)
		expectStored(c, 600_000)
	})
}
