package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/meta/arena"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store"
	"github.com/paddockfs/paddock/internal/store/host"
)

// stopCosts is how long the stop of a server that was safe to stop may hold up a change.
const stopCosts = 10 * time.Second

// playMargins takes status at its word. A few faults that ask nobody come first, and nothing that is stopped returns.
func playMargins(t *testing.T, random *rand.Rand, shape Shape) {
	shape.Meta, shape.Spares, shape.Block, shape.Copies = pick(random, 3, 3, 4, 5, 6, 7), 0, 2+random.IntN(4), 2
	shape.Mounts, shape.Patience, shape.Dawdle, shape.Replicas = 1, time.Minute, 0, pick(random, 3, min((shape.Meta-1)/2*2+1, 5))
	if random.IntN(4) == 0 {
		shape.putOnSets()
		shape.Meta += random.IntN(2)
	}
	t.Logf("%+v", shape)
	Run(t, shape, func(c *Cluster) {
		c.AwaitHealth()
		mount := c.Mounts[0]
		dirs := c.dirsInEachPartition(mount, "shot")
		for _, dir := range dirs {
			c.Must(mount.WriteFile(dir+"/frame", []byte(dir)))
		}
		pair := random.Perm(shape.Meta)
		pick(random,
			func() {},
			func() { c.Metas[pair[0]].Kill() },
			func() { c.Metas[pair[0]].Stall(); time.Sleep(7 * time.Second) },
			func() { c.Net.ClosePort(c.Metas[pair[0]].Name, c.Metas[pair[1]].Name); time.Sleep(3 * time.Second) },
			func() { c.drainAndStop(c.Blocks[:random.IntN(shape.Block-1)]) },
		)()
		for round := 0; ; round++ {
			time.Sleep(time.Duration(random.Int64N(int64(5 * time.Second))))
			safe, metaFailures := c.margin()
			if len(safe) == 0 {
				return
			}
			victims := []*Node{pick(random, safe...)}
			if metaFailures > 1 && random.IntN(2) == 0 {
				victims = slices.DeleteFunc(nodesOf(c.Metas), (*Node).isDown)
				random.Shuffle(len(victims), func(i, j int) { victims[i], victims[j] = victims[j], victims[i] })
				victims = victims[:metaFailures]
			}
			Together(victims, pick(random, (*Node).Kill, (*Node).CutPower))
			began := time.Now()
			for _, dir := range dirs {
				err := mount.Link(dir+"/frame", fmt.Sprint(dir, "/link", round))
				if err != nil || time.Since(began) > stopCosts {
					t.Fatalf("unsafe: %v were safe to stop, and a change then gave %v after %v", Names(victims), err, time.Since(began))
				}
			}
			for _, dir := range dirs {
				if data, err := mount.ReadFile(dir + "/frame"); err != nil || string(data) != dir {
					t.Fatalf("unsafe: %v were safe to stop, and a read then gave %q and %v", Names(victims), data, err)
				}
			}
		}
	})
}

func (c *Cluster) drainAndStop(servers []*BlockServer) {
	for _, b := range servers {
		c.Must(c.setState(b.Name, schema.Draining))
	}
	c.Await("the drains have ended", time.Minute, func() bool {
		fleet, err := control(c, arena.GetStatus, &wire.Empty{})
		return err == nil && !slices.ContainsFunc(fleet.Servers, func(s arena.ServerStatus) bool { return s.State != "active" && s.UsedBytes > 0 })
	})
	Together(servers, (*Node).Kill)
}

// views asks every metadata server, as status does.
func (c *Cluster) views() host.Views {
	ctx, cancel := context.WithTimeout(c.ctx, 700*time.Millisecond)
	defer cancel()
	answers := make([]*store.Status, len(c.Metas))
	var calls sync.WaitGroup
	for i, m := range c.Metas {
		calls.Go(func() { answers[i], _ = store.GetStatus.Call(ctx, c.pool.To(m.Name), &wire.Empty{}) })
	}
	calls.Wait()
	views := host.Views{}
	for i, view := range answers {
		if view != nil {
			views[c.Metas[i].Name] = view
		}
	}
	return views
}

// margin returns the servers that are safe to stop, and how many metadata servers may fail.
func (c *Cluster) margin() (safe []*Node, metaFailures int) {
	c.Helper()
	data, err := control(c, arena.GetMargin, &wire.Empty{})
	c.Must(err)
	views := c.views()
	margin := views.Margin(Names(slices.DeleteFunc(nodesOf(c.Blocks), (*Node).isDown)))
	return slices.DeleteFunc(c.Servers(), func(n *Node) bool {
		return views[n.Name] == nil && !slices.Contains(data.SafeToStop, n.Name) || margin.Needs(n.Name)
	}), margin.Failures
}
