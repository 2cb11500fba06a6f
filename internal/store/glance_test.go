package store

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/wait"
)

// repeat runs each step over and over on a goroutine of its own, for that long.
func repeat(t *testing.T, length time.Duration, steps ...func()) {
	ctx, cancel := context.WithTimeout(t.Context(), length)
	defer cancel()
	var all sync.WaitGroup
	for _, step := range steps {
		all.Go(func() {
			for !t.Failed() && wait.For(ctx, rand.N(time.Millisecond)) {
				step()
			}
		})
	}
	all.Wait()
}

func TestAGlanceAtABusyStemIsOfOneMomentAndFresh(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		const writers, each = 12, 50
		c.boot()
		s, stem, moves := c.leader(0).store(), ownKey(0, 'e', []byte("one stem")...), key(0, "moves")
		row := func(name uint64) kv.Key { return stem + kv.Key(fmt.Sprint(name)) }
		var confirmed atomic.Int64
		var steps []func()
		for range writers {
			names, counts := make([]uint64, each), make([]int64, each)
			c.update(0, func(tx kv.Tx) error {
				for i := range names {
					names[i] = rand.Uint64()
					tx.Put(row(names[i]), kv.CounterValue(0))
				}
				return nil
			})
			steps = append(steps, func() {
				i, name := rand.N(each), rand.Uint64()
				c.must(s.Update(t.Context(), 0, func(tx kv.Tx) error {
					tx.Delete(row(names[i]))
					tx.Put(row(name), kv.CounterValue(counts[i]+1))
					tx.Add(moves, 1)
					tx.Put(key(0, fmt.Sprint("ballast", i)), []byte(strings.Repeat("x", 1<<10))) // to age the window
					return nil
				}))
				names[i], counts[i] = name, counts[i]+1
				confirmed.Add(1)
			})
		}
		glance := func() {
			least, pause := confirmed.Load(), time.Duration(rand.N(2))*rand.N(time.Millisecond)
			var counted int64
			var rows []kv.Pair
			c.must(s.View(kv.Glancing(t.Context()), 0, func(tx kv.Tx) error {
				counted = kv.Counter(tx.Get(moves))
				time.Sleep(pause)
				rows = tx.Scan(kv.Prefix(stem), longScan)
				rows = append(rows, tx.Scan(kv.Prefix(stem).After(rows[len(rows)-1].Key), writers*each)...)
				return nil
			}))
			var sum int64
			for _, row := range rows {
				sum += kv.Counter(row.Value)
			}
			if len(rows) != writers*each || sum != counted || counted < least {
				t.Errorf("%d rows have had %d moves, the counter has %d, and %d were confirmed before", len(rows), sum, counted, least)
			}
		}
		repeat(t, 2*time.Second, append(steps, glance, glance, glance)...)
		if l := s.leader(0); l.mirrorOf(read{From: stem, To: kv.Prefix(stem).To}, longScan) == nil || l.window.floor.load() == 0 {
			t.Error("the stem was not mirrored, or the window never aged")
		}
	})
}

func TestAGlanceThatSeesAnEffectSeesItsCauseInAnotherPartition(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 2, func(t *testing.T, c *cluster) {
		c.boot()
		s, cause, effect := c.leader(0).store(), key(0, "cause"), key(0, "effect")
		write := func() {
			c.update(1, func(tx kv.Tx) error { tx.Add(key(1, "home"), 1); tx.Add(cause, 1); return nil })
			c.update(0, func(tx kv.Tx) error { tx.Add(effect, 1); return nil })
			time.Sleep(10 * time.Millisecond)
		}
		glance := func() {
			var causes, effects int64
			c.must(s.View(kv.Glancing(t.Context()), 0, func(tx kv.Tx) error {
				causes = kv.Counter(tx.Get(cause))
				time.Sleep(rand.N(8 * time.Millisecond))
				effects = kv.Counter(tx.Get(effect))
				time.Sleep(rand.N(3 * time.Millisecond))
				return nil
			}))
			if effects > causes {
				t.Errorf("saw %d effects of %d causes", effects, causes)
			}
		}
		repeat(t, 5*time.Second, write, glance, glance, glance, glance, glance, glance)
	})
}

// Nobody sleeps here, so on several threads the reads fall among the steps of admissions, ageings and applies.
func TestGlancesBesideRunningWritersAreOfOneMomentAndFresh(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 2, func(t *testing.T, c *cluster) {
		const accounts, writers, readers, rounds = 64, 6, 4, 400
		c.boot()
		s := c.leader(0).store()
		// Each account has the same number in two rows and a counter.
		row := func(account int, table byte) kv.Key {
			return ownKey(0, 0)[:2] + kv.Key(fmt.Sprintf("%c%08d.", table, account))
		}
		var confirmed [accounts]atomic.Int64
		var writing, reading sync.WaitGroup
		for range writers {
			writing.Go(func() {
				for range rounds {
					account, home, n := rand.N(accounts), paddock.Partition(rand.N(8)/7), int64(0)
					c.must(s.Update(t.Context(), home, func(tx kv.Tx) error {
						n = kv.Counter(tx.Get(row(account, 'a'))) + 1
						tx.Put(row(account, 'a'), kv.CounterValue(n))
						tx.Put(key(home, fmt.Sprint("ballast", rand.N(100))), make([]byte, 1+rand.N(8<<10)))
						tx.Put(row(account, 'b'), kv.CounterValue(n))
						tx.Add(row(account, 'c'), 1)
						return nil
					}))
					confirmed[account].Store(n)
				}
			})
		}
		var isOver atomic.Bool
		for range readers {
			reading.Go(func() {
				for i := 0; i < 10*rounds && !isOver.Load() && !t.Failed(); i++ { // bounded, since they keep time from passing
					runtime.Gosched()
					account := rand.N(accounts)
					least, got := confirmed[account].Load(), [3]int64{}
					c.must(s.View(kv.Glancing(t.Context()), 0, func(tx kv.Tx) error {
						for _, i := range rand.Perm(3) {
							path := []string{"get", "scan"}[rand.N(2)]
							got[i] = kv.Counter(readPaths(row(account, "abc"[i]))[path](tx))
						}
						return nil
					}))
					if got[0] != got[1] || got[1] != got[2] || got[0] < least {
						t.Errorf("wrong read: %v, after %d was confirmed", got, least)
					}
				}
			})
		}
		writing.Wait()
		isOver.Store(true)
		reading.Wait()
		if s.leader(0).window.floor.load() == 0 {
			t.Error("the window never aged")
		}
	})
}
