package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/arena"
)

// startLate restarts the servers together on empty disks, and returns what restarts them together on their own.
func startLate(servers ...*BlockServer) (mountDisks func()) {
	together := func(meanwhile func(int, *BlockServer)) {
		for i, b := range servers {
			defer b.Kill()()
			meanwhile(i, b)
		}
	}
	restores := make([]func(), len(servers))
	together(func(i int, b *BlockServer) { restores[i] = b.BackUp(); b.Wipe() })
	return func() { together(func(i int, _ *BlockServer) { restores[i]() }) }
}

func TestWritesWaitWhileEveryDiskIsLate(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		c.publish(a, "before") // one server has none of it, and so lacks nothing
		mountDisks := startLate(c.Blocks...)
		time.Sleep(5 * time.Second)
		c.Leader(paddock.Control).Kill()()
		written := inBackground(func() error { c.publish(a, "meanwhile"); return nil })
		time.Sleep(10 * time.Second)
		mountDisks()
		<-written
		c.expect(b, "before", "meanwhile")
		c.AwaitHealth()
	})
}

// startBare is startLate for servers that can see that nothing is mounted.
func startBare(servers ...*BlockServer) (mountDisks func()) {
	for _, b := range servers {
		b.unmounted = true
	}
	restart := startLate(servers...)
	return func() {
		for _, b := range servers {
			b.unmounted = false
		}
		restart()
	}
}

func TestBareMountPointsTakeNoFileOfAFilesystemThatHasNone(t *testing.T) {
	for _, contained := range []bool{false, true} {
		t.Run(fmt.Sprint("contained=", contained), func(t *testing.T) {
			scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
				c.AwaitHealth()
				for _, server := range c.Blocks {
					server.contained = contained
				}
				mountDisks := startBare(c.Blocks...)
				time.Sleep(5 * time.Second)
				written := inBackground(func() error { c.publish(a, "meanwhile"); return nil })
				time.Sleep(10 * time.Second)
				mountDisks()
				<-written
				c.expect(b, "meanwhile")
				c.AwaitHealth()
			})
		})
	}
}

func TestExactCopiesOnBareMountPointsTakeNoFile(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		c.publish(a, "before")
		c.AwaitHealth()
		disks := make([]func(), len(c.Blocks))
		restartAll := func(meanwhile func(int, *BlockServer)) {
			for i, server := range c.Blocks {
				defer server.Kill()()
				meanwhile(i, server)
			}
		}
		restartAll(func(i int, server *BlockServer) { disks[i], server.unmounted = server.BackUp(), true })
		time.Sleep(5 * time.Second)
		written := inBackground(func() error { c.publish(a, "meanwhile"); return nil })
		time.Sleep(10 * time.Second)
		restartAll(func(i int, server *BlockServer) { disks[i](); server.unmounted = false })
		<-written
		c.expect(b, "before", "meanwhile")
		c.AwaitHealth()
	})
}

func TestAServerIsNotForgottenWhileOnlyMountPointsHaveItsCopies(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		c.AwaitHealth()
		sure, mountOne, mountOther := c.Blocks[0], startBare(c.Blocks[1]), startBare(c.Blocks[2])
		time.Sleep(5 * time.Second)
		c.publish(a, "frame")
		sure.Kill()
		c.Must(c.setState(sure.Name, schema.Removing))
		time.Sleep(2 * time.Minute)
		c.expectStillNeeded(sure)
		mountOne()
		c.awaitForgotten(sure, time.Minute)
		mountOther()
		c.expect(b, "frame")
	})
}

func TestARebuildGivesARefilledDiskAnOlderPartner(t *testing.T) {
	shape := Usual()
	shape.Block, shape.Mounts, shape.Grace = 4, 16, 10*time.Second
	scenario(t, shape, func(c *Cluster, a, b *Mount) {
		mountDisks := startLate(c.Blocks[2:]...)
		time.Sleep(5 * time.Second)
		c.AwaitHealth()
		var names []string
		for _, m := range c.Mounts {
			names = append(names, m.Name)
			c.publish(m, m.Name)
		}
		defer c.Blocks[0].Kill()()
		time.Sleep(30 * time.Second)
		mountDisks()
		c.expect(b, names...)
	})
}

func (c *Cluster) copyBlockDisks() (putBack func()) {
	var restores []func()
	for _, server := range c.Blocks {
		restores = append(restores, server.BackUp())
	}
	return func() {
		for i, server := range c.Blocks {
			defer server.Kill()()
			restores[i]()
		}
	}
}

func TestWritesWaitWhileEveryDiskIsAnOldCopy(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		c.publish(a, "early")
		attachOld := c.copyBlockDisks()
		c.publish(a, "before")
		time.Sleep(65 * time.Second) // one server has had nothing to write
		attachRight := c.copyBlockDisks()
		attachOld()
		c.Leader(paddock.Control).Kill()()
		written := inBackground(func() error { c.publish(a, "meanwhile"); return nil })
		time.Sleep(10 * time.Second)
		attachRight()
		<-written
		c.expect(b, "early", "before", "meanwhile")
		c.AwaitHealth()
	})
}

func TestWritesWaitWhileEveryDiskLacksTheLastFile(t *testing.T) {
	shape := Usual()
	shape.Block, shape.Mounts = 2, 3
	for _, writerLeaves := range []bool{false, true} {
		scenario(t, shape, func(c *Cluster, a, b *Mount) {
			c.publish(a, "early")
			time.Sleep(5 * time.Second)
			attachOld := c.copyBlockDisks()
			c.publish(a, "last")
			if writerLeaves {
				c.Must(a.Unmount())
				time.Sleep(50 * time.Millisecond) // for its arena to become a spare
			}
			attachRight := c.copyBlockDisks()
			attachOld()
			written := inBackground(func() error { c.publish(b, "meanwhile"); return nil })
			time.Sleep(10 * time.Second)
			attachRight()
			<-written
			c.expect(c.Mounts[2], "early", "last", "meanwhile")
			c.AwaitHealth()
		})
	}
}

func TestWritesWaitWhileEveryDiskLacksTheLastFileOfARetiredArena(t *testing.T) {
	shape := Usual()
	shape.Block, shape.Mounts = 2, 3
	scenario(t, shape, func(c *Cluster, a, b *Mount) {
		c.publish(a, "early")
		time.Sleep(5 * time.Second)
		attachOld := c.copyBlockDisks()
		c.publish(a, "last")
		c.Must(a.Unmount())
		time.Sleep(50 * time.Millisecond) // for its arena to become a spare
		c.Tamper(paddock.Control, func(tx kv.Tx) {
			for _, spare := range tx.Scan(schema.Spares.In(paddock.Control), 100) {
				id := schema.Number[paddock.ArenaID](spare.Key, 0)
				record := schema.Get[schema.Arena](tx, schema.ArenaKey(id))
				arena.Retire(tx, id, record)
				schema.PutArena(tx, id, record)
			}
		})
		attachRight := c.copyBlockDisks()
		attachOld()
		written := inBackground(func() error { c.publish(b, "meanwhile"); return nil })
		time.Sleep(10 * time.Second)
		attachRight()
		<-written
		c.expect(c.Mounts[2], "early", "last", "meanwhile")
		c.AwaitHealth()
	})
}

func TestAServerThatReturnsKeepsTheOnlyCopyOnAnOlderDisk(t *testing.T) {
	shape := Usual()
	shape.Grace = 5 * time.Second
	scenario(t, shape, func(c *Cluster, a, b *Mount) {
		mountDisks := startLate(c.Blocks[1:]...)
		time.Sleep(5 * time.Second)
		c.publish(a, "frame")
		restart := c.Blocks[0].Kill()
		time.Sleep(15 * time.Second)
		restart()
		time.Sleep(10 * time.Second)
		c.AwaitHealth()
		mountDisks()
		c.expect(b, "frame")
	})
}

func TestDisksThatWereRefilledTogetherShareNoNewArena(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		mountDisks := startLate(c.Blocks[1:]...)
		c.AwaitHealth()
		c.Await("none stands in", time.Minute, func() bool {
			return !slices.ContainsFunc(c.blockStatus().Servers, func(s arena.ServerStatus) bool { return s.StandIn })
		})
		var names []string
		for i := range 10 {
			names = append(names, fmt.Sprint("frame", i))
			c.publish(a, names[i])
			a.Kill()() // so that the next has a tenure of its own
			c.AwaitMounts()
		}
		names = append(names, c.publishEverywhere(a, "more")...)
		mountDisks()
		c.expect(b, names...)
	})
}

func TestAnEmptyDiskIsRefilledWhileAThirdCopyIsDown(t *testing.T) {
	shape := Usual()
	shape.Copies = 3
	scenario(t, shape, func(c *Cluster, a, b *Mount) {
		c.publish(a, "frame")
		defer c.Blocks[0].Kill()()
		restartEmpty(c.Blocks[1])
		time.Sleep(10 * time.Second)
		defer c.Blocks[2].Kill()()
		c.expect(b, "frame")
	})
}
