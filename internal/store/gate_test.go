package store

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
)

// recallTime is how long a busyGate takes to get its key back.
const recallTime = 2500 * time.Millisecond

// A busyGate has a key that mounts are granted again whenever no change to it is in the gate.
type busyGate struct {
	key    kv.Key
	inside atomic.Int32
}

func (g *busyGate) Enter(_ context.Context, _ <-chan struct{}, _ paddock.Partition, keys []kv.Key, _ uint64) (func(), error) {
	if !slices.Contains(keys, g.key) {
		return func() {}, nil
	}
	if g.inside.Add(1) == 1 {
		time.Sleep(recallTime)
	}
	return func() { g.inside.Add(-1) }, nil
}

func TestAChangeToABusyKeyWaitsForOneRecall(t *testing.T) {
	t.Parallel()
	for name, changed := range map[string][]kv.Key{
		"at home":              {key(0, "k")},
		"in another":           {key(1, "k")},
		"in one of two others": {key(1, "k"), key(2, "k")},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, 3, func(t *testing.T, c *cluster) {
				gate := &busyGate{key: changed[0]}
				c.config.Gate = gate
				c.boot()
				s := c.leader(0).store()
				defer hammer(1, func(ctx context.Context, name string) {
					s.Update(ctx, 0, put(key(0, "read"), name))
					time.Sleep(100 * time.Millisecond)
				})()
				c.must(s.Update(within(t, recallTime+time.Second), 0, func(tx kv.Tx) error {
					tx.Get(key(0, "read"))
					for _, k := range changed {
						tx.Put(k, []byte("new"))
					}
					return nil
				}))
				if c.expect(gate.key, "new"); gate.inside.Load() != 0 {
					t.Error("the change is over, and its key is still kept from the caches")
				}
			})
		})
	}
}

func TestAChangeThatIsNotTriedAgainLeavesTheGate(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		gate := &busyGate{key: key(0, "k")}
		c.config.Gate = gate
		c.boot()
		c.update(0, func(tx kv.Tx) error {
			if tx.Get(key(0, "read")) == nil {
				c.put(key(0, "read"), "spoiled")
				tx.Put(gate.key, []byte("new"))
			}
			return nil
		})
		c.eventually("the key could be cached again", func() bool { return gate.inside.Load() == 0 })
	})
}
