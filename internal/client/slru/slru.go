// Package slru is a segmented LRU cache, bounded in bytes.
//
// A new entry is on probation, and is protected once it is used again. Those on
// probation are evicted first, so a scan does not flush the entries that are busy.
package slru

import (
	"math"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const (
	// A use within correlatedFor of the first is taken for part of the same scan.
	correlatedFor = time.Second
	// overheadBytes allows for an entry's key and bookkeeping.
	overheadBytes = 256
)

// A Cache is safe for concurrent use.
type Cache[K comparable, V any] struct {
	limit int64

	mu                   sync.Mutex
	probation, protected segment[K, V]
}

type entry[V any] struct {
	value V
	bytes int64
	added time.Time
}

type segment[K comparable, V any] struct {
	*simplelru.LRU[K, entry[V]]
	bytes int64
}

func (s *segment[K, V]) init() {
	s.LRU, _ = simplelru.NewLRU(math.MaxInt, func(_ K, e entry[V]) { s.bytes -= e.bytes }) // fails only for a size below 1
}

// add needs a key that is not there.
func (s *segment[K, V]) add(k K, e entry[V]) {
	s.Add(k, e)
	s.bytes += e.bytes
}

// New returns a cache that holds no more than so many bytes.
func New[K comparable, V any](limitBytes int64) *Cache[K, V] {
	c := &Cache[K, V]{limit: limitBytes}
	c.probation.init()
	c.protected.init()
	return c
}

// Limit returns what New was given.
func (c *Cache[K, V]) Limit() int64 { return c.limit }

// Get counts as a use.
func (c *Cache[K, V]) Get(k K) (V, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e, ok := c.protected.Get(k); ok {
		return e.value, true
	}
	e, ok := c.probation.Get(k)
	if ok && time.Since(e.added) >= correlatedFor {
		c.probation.Remove(k)
		c.protected.add(k, e)
		for c.protected.bytes > c.limit/4*3 {
			oldest, demoted, _ := c.protected.RemoveOldest()
			c.probation.add(oldest, demoted)
		}
	}
	return e.value, ok
}

// Add replaces the key's value with one that takes so many bytes. One that would not fit on probation is left out.
func (c *Cache[K, V]) Add(k K, value V, bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.remove(k)
	if e := (entry[V]{value, int64(bytes) + overheadBytes, time.Now()}); e.bytes <= c.limit/4 {
		c.probation.add(k, e)
	}
	for c.probation.bytes+c.protected.bytes > c.limit {
		c.probation.RemoveOldest()
	}
}

// Remove does nothing if the key is not there.
func (c *Cache[K, V]) Remove(k K) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.remove(k)
}

func (c *Cache[K, V]) remove(k K) {
	c.probation.Remove(k)
	c.protected.Remove(k)
}
