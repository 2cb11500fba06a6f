package store

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lab/simnet"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store/host"
)

// A farmLoad is offered to five servers with twenty partitions. The round trip and the sync are means.
type farmLoad struct {
	roundTrip, sync                  time.Duration
	changesPerSecond, readsPerSecond float64
}

// A farmCost is what one second of that took, in virtual time.
type farmCost struct {
	mu      sync.Mutex
	commits []time.Duration
	// counts has the syncs of the logs, and the messages by their methods.
	counts map[string]int
}

func (cost *farmCost) count(what string) {
	cost.mu.Lock()
	defer cost.mu.Unlock()
	cost.counts[what]++
}

func (load farmLoad) offer(t *testing.T) (result *farmCost) {
	simulate(t, 5, 20, func(t *testing.T, c *cluster) {
		cost := &farmCost{counts: map[string]int{}}
		c.prepare = func(_ *server, s *Store) {
			s.config.Server.Observe = func(method string, _ wire.Peer, _ time.Duration, _ error) { cost.count(method) }
		}
		c.boot()
		defer c.net.Delay(simnet.Everyone, simnet.Everyone, load.roundTrip)()
		for _, s := range c.servers {
			s.onSync.Store(new(func() error {
				cost.count("syncs")
				time.Sleep(load.sync/2 + rand.N(load.sync))
				return nil
			}))
		}
		load.run(c, cost, 200*time.Millisecond)
		cost.mu.Lock()
		cost.commits, cost.counts = nil, map[string]int{}
		cost.mu.Unlock()
		load.run(c, cost, time.Second)
		cost.mu.Lock()
		defer cost.mu.Unlock()
		result = &farmCost{commits: slices.Sorted(slices.Values(cost.commits)), counts: maps.Clone(cost.counts)}
	})
	return result
}

func (load farmLoad) run(c *cluster, cost *farmCost, length time.Duration) {
	var calls sync.WaitGroup
	defer calls.Wait()
	rate := load.changesPerSecond + load.readsPerSecond
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(time.Duration(rand.ExpFloat64() / rate * float64(time.Second))) {
		p := paddock.Partition(rand.N(c.config.Partitions))
		leader, began, k := c.leader(p).store(), time.Now(), key(p, rand.Int())
		calls.Go(func() {
			if rand.Float64() < load.readsPerSecond/rate {
				if err := leader.View(kv.TrustingClocks(context.Background()), p, func(tx kv.Tx) error { tx.Get(k); return nil }); err != nil {
					c.t.Error(err)
				}
			} else if err := leader.Update(context.Background(), p, put(k, "v")); err != nil {
				c.t.Error(err)
			} else {
				cost.mu.Lock()
				defer cost.mu.Unlock()
				cost.commits = append(cost.commits, time.Since(began))
			}
		})
	}
}

func (cost *farmCost) String() string {
	var median, slow time.Duration
	if n := len(cost.commits); n > 0 {
		median, slow = cost.commits[n/2], cost.commits[n*99/100]
	}
	return fmt.Sprintf("a commit takes %.2f ms, the slowest 1%% %.2f; %d syncs, %d envelopes, %d probes",
		median.Seconds()*1000, slow.Seconds()*1000, cost.counts["syncs"], cost.counts["host.Deliver"], cost.counts["host.AskTerms"])
}

// The round trip and the sync are those of a farm of virtual machines.
func TestPartitionsThatAreBeingChangedNeedNoProbesForReads(t *testing.T) {
	t.Parallel()
	cost := farmLoad{2300 * time.Microsecond, 1200 * time.Microsecond, 3000, 1000}.offer(t)
	if t.Log(cost); len(cost.commits) < 2500 || cost.counts["host.AskTerms"] > 400 {
		t.Errorf("%d commits: %v", len(cost.commits), cost)
	}
}

// The followers' answers are held up for so long that they could have elected another leader since.
func TestALateCommitConfirmsNoRead(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.boot()
		old := c.leader(0)
		c.put(key(0, "k"), "old")
		release := c.net.Stall(simnet.Everyone, old.name)
		committed := make(chan error, 1)
		go func() { committed <- old.store().Update(within(t, time.Minute), 0, put(key(0, "other"), "v")) }()
		time.Sleep(3 * host.Interregnum / 2)
		defer c.net.Cut(old.name, simnet.Everyone)()
		release()
		c.must(<-committed)
		if err := old.store().View(kv.TrustingClocks(within(t, 10*time.Millisecond)), 0, func(tx kv.Tx) error { tx.Get(key(0, "k")); return nil }); err == nil {
			t.Error("the leader answered a read on the word of followers that it had last asked before an interregnum")
		}
	})
}
