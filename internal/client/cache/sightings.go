package cache

import (
	"hash/maphash"
	"time"

	"github.com/paddockfs/paddock/internal/kv"
)

const (
	// sightings is how many things are remembered of keys that are not here. They may be forgotten at any time.
	sightings = 1 << 15
	// A key was steady if it stayed here for this long.
	steadyAfter = time.Second
)

// Repeats notes that a server had to be asked about k, and reports whether it gave
// the same answer last time. A key that is asked for only once, or that keeps
// changing, costs more to cache than it saves.
func (c *Cache) Repeats(k kv.Key, answer uint64) bool {
	if c == nil {
		return false
	}
	hash := maphash.String(c.seed, string(k))
	sighting := uint32(maphash.Comparable(c.seed, hash^answer)) | 1
	c.mu.Lock()
	defer c.mu.Unlock()
	last := c.slot(hash)
	if *last == sighting {
		*last = 0
		return true
	}
	*last = sighting
	return false
}

// WasSteady reports, once, whether k had been here for a while when it was last recalled.
func (c *Cache) WasSteady(k kv.Key) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	slot, sign := c.steadySlot(k)
	if *slot != sign {
		return false
	}
	*slot = 0
	return true
}

// noteSteady needs the lock.
func (c *Cache) noteSteady(k kv.Key) {
	slot, sign := c.steadySlot(k)
	*slot = sign
}

func (c *Cache) steadySlot(k kv.Key) (slot *uint32, sign uint32) {
	hash := maphash.String(c.seed, string(k))
	return c.slot(^hash), uint32(hash>>32) | 1
}

func (c *Cache) slot(hash uint64) *uint32 {
	if c.sighted == nil {
		c.sighted = make([]uint32, sightings)
	}
	return &c.sighted[hash%sightings]
}
