package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store"
)

// partitionsLedApart returns two partitions with different leaders, once there are such.
func (c *Cluster) partitionsLedApart() (one, other paddock.Partition) {
	c.Await("the leaders have spread", time.Minute, func() bool {
		one = one%paddock.Partition(c.Shape.Partitions-1) + 1 // never other, whose leader may change between two looks
		return c.Leader(one) != c.Leader(other)
	})
	return one, other
}

func TestRenameAcrossPartitionsIsAtomicWhenALeaderDiesAtAnyStep(t *testing.T) {
	for _, victim := range []string{"coordinator", "participant"} {
		t.Run(victim, func(t *testing.T) {
			scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
				dirs := c.dirsInEachPartition(a, "shot")
				c.atEveryStep(func(step int, delay time.Duration) bool {
					home, away := c.partitionsLedApart()
					from, to := fmt.Sprint(dirs[home], "/", step), fmt.Sprint(dirs[away], "/", step)
					c.publish(a, from)
					leader := map[string]*MetaServer{"coordinator": c.Leader(home), "participant": c.Leader(away)}[victim]
					renamed := inBackground(func() error { return a.Rename(from, to, 0) })
					time.Sleep(delay)
					// The mount dies too, so that no retry finishes the work.
					interrupted, restart := len(renamed) == 0, all(leader.CutPower(), a.Kill())
					c.within(maxStall, "looking at both names", func() {
						b.Stat(from)
						b.Stat(to)
					})
					restart()
					c.AwaitMounts()
					c.AwaitHealth()
					_, atFrom := b.Stat(from)
					_, atTo := b.Stat(to)
					if (atFrom == nil) == (atTo == nil) || atTo != nil && !interrupted {
						c.Fatalf("after %v the old name gives %v and the new one %v", delay, atFrom, atTo)
					}
					return interrupted
				})
				c.CheckOffline()
			})
		})
	}
}

func TestDirectoriesMovedIntoEachOtherMakeNoLoop(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		dirs := c.dirsInEachPartition(a, "shot")
		for round := range 40 {
			x, y := fmt.Sprint(dirs[round%4], "/x", round), fmt.Sprint(dirs[round/4%4], "/y", round)
			c.Must(errors.Join(a.Mkdir(x), b.Mkdir(y)))
			first := inBackground(func() error { return a.Rename(x, y+"/x", 0) })
			second := inBackground(func() error { return b.Rename(y, x+"/y", 0) })
			if one, other := <-first, <-second; (one == nil) == (other == nil) {
				c.Fatalf("the renames gave %v and %v", one, other)
			}
		}
		c.CheckOffline()
	})
}

func TestPartitionWithoutAMajorityStopsOnlyTheCallsThatNeedIt(t *testing.T) {
	shape := Usual()
	shape.Meta, shape.Partitions = 6, 6
	scenario(t, shape, func(c *Cluster, a, b *Mount) {
		names := c.publishEverywhere(a, "shot")
		status, err := control(c, store.GetStatus, &wire.Empty{})
		c.Must(err)
		doomed := slices.DeleteFunc(status.Partitions[3].Replicas, func(name string) bool {
			return slices.Contains(status.Partitions[paddock.Control].Replicas, name)
		})[:2]
		restart := all(c.Node(doomed[0]).Kill(), c.Node(doomed[1]).Kill())
		stopped := inBackground(func() error { return a.Unlink(names[3]) })
		c.within(maxStall, "a call elsewhere", func() { c.publish(b, names[paddock.Control]+".new") })
		if time.Sleep(30 * time.Second); len(stopped) > 0 {
			c.Fatalf("a partition without a majority answered: %v", <-stopped)
		}
		restart()
		c.Must(<-stopped)
	})
}
