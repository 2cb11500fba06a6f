package slru_test

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/paddockfs/paddock/internal/client/slru"
)

const limit, entryBytes = 1 << 20, 4 << 10

func TestAScanLeavesTheBusyEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const busy = 100
		c := slru.New[int, int](limit)
		for k := range busy {
			c.Add(k, k, entryBytes)
			time.Sleep(time.Second)
			c.Get(k)
		}
		for k := busy; k < 10_000; k++ {
			c.Add(k, k, entryBytes)
			time.Sleep(time.Millisecond)
			c.Get(k)
		}
		for k := range busy {
			if got, ok := c.Get(k); !ok || got != k {
				t.Fatalf("entry %d gives %d, %v", k, got, ok)
			}
		}
	})
}

func TestItKeepsOnlyLatestValuesAndWithinItsLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keys = 50
		c, random, latest := slru.New[int, int](limit), rand.New(rand.NewPCG(1, 2)), map[int]int{}
		for range 1000 {
			k, bytes := random.IntN(keys), 1+random.IntN(limit>>random.IntN(8))
			if c.Add(k, bytes, bytes); random.IntN(10) == 0 {
				c.Remove(k)
				bytes = 0
			}
			latest[k] = bytes
			time.Sleep(300 * time.Millisecond)
			total := 0
			for k := range keys {
				got, ok := c.Get(k)
				if total += got; ok && got != latest[k] || total > limit {
					t.Fatalf("entry %d is %d, and was last set to %d; %d bytes are kept", k, got, latest[k], total)
				}
			}
		}
	})
}
