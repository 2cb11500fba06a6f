package cache

import (
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/grant"
	"github.com/paddockfs/paddock/internal/schema"
	"github.com/paddockfs/paddock/internal/store"
)

// A shelf is given back once nothing has been read from it for shelfLife, or for crowdedShelfLife
// if the cache is half full. So a walk over a large tree does not push out what is in use.
const shelfLife, crowdedShelfLife = 30 * time.Second, 500 * time.Millisecond

// A shelf is the keys that came with a grant.ShelfKey, and must go with it.
type shelf struct {
	keys map[store.Key]struct{}
	used time.Time
}

// WantShelf fetches entries of a directory in the background, with the inodes of their files.
func (c *Cache) WantShelf(request grant.ShelfRequest) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if w := c.watchOn(request.Dir.Partition()); w != nil && len(w.wantedShelves) < maxWanted {
		request.Watch = w.id
		w.wantedShelves[request.Dir] = request
		w.wake.Ring()
	}
}

// find returns k's value and the item that vouches for it, which is nil if there is none.
func (w *watch) find(k store.Key, now time.Time) (it *item, value []byte) {
	if it = w.items[k]; it != nil {
		value = it.value
	} else if it = w.completing(k); it == nil {
		return nil, nil
	}
	if it.shelf != nil {
		it.shelf.used = now
	}
	return it, value
}

// completing returns the item which says that all the entries beside k are here, or nil.
func (w *watch) completing(k store.Key) *item {
	if schema.TableOf(k) == schema.Entries {
		if it := w.items[grant.CompleteKey(k)]; it != nil && it.complete {
			return it
		}
	}
	return nil
}

// nextShelf begins a fetch, unless it returns nil.
func (w *watch) nextShelf() *grant.ShelfRequest {
	w.cache.mu.Lock()
	defer w.cache.mu.Unlock()
	for dir, request := range w.wantedShelves {
		if delete(w.wantedShelves, dir); len(w.wantedShelves) > 0 {
			w.wake.Ring()
		}
		if request.From == "" || w.items[schema.EntryKey(dir, request.From)] == nil {
			w.overtaken = map[store.Key]struct{}{}
			return &request
		}
	}
	return nil
}

// keepShelf ends a fetch, whose reply is nil if it failed.
func (w *watch) keepShelf(dir paddock.Inode, reply *grant.FetchReply) {
	w.cache.mu.Lock()
	defer w.cache.mu.Unlock()
	defer w.endFetch()
	if reply == nil || len(reply.Granted) == 0 {
		return
	}
	own := grant.ShelfKey(dir)
	if it, _ := w.keep(grant.Granted{Key: string(own)}); it == nil {
		return
	}
	if w.shelves[own] == nil {
		w.shelves[own] = &shelf{keys: map[store.Key]struct{}{}}
	}
	s, complete := w.shelves[own], reply.Complete
	s.used = time.Now()
	for _, granted := range reply.Granted {
		it, isNew := w.keep(granted)
		if complete = complete && it != nil; isNew {
			it.shelf, s.keys[store.Key(granted.Key)] = s, struct{}{}
		}
	}
	if complete {
		k := grant.CompleteKey(own)
		w.items[k].complete, w.items[k].shelf, s.keys[k] = true, s, struct{}{}
	}
}

// withShelved adds to recalled keys those that must go with them.
func (w *watch) withShelved(recalled []string) []string {
	for _, k := range recalled {
		if s := w.shelves[store.Key(k)]; s != nil {
			for shelved := range s.keys {
				recalled = append(recalled, string(shelved))
			}
		}
	}
	return recalled
}

func (w *watch) idleShelves() (keys []string) {
	w.cache.mu.Lock()
	defer w.cache.mu.Unlock()
	life := shelfLife
	if w.cache.keys > maxKeys/2 {
		life = crowdedShelfLife
	}
	now := time.Now()
	for k, s := range w.shelves {
		if now.Sub(s.used) < life || len(keys) >= maxWanted {
			continue
		}
		if keys = append(keys, string(k)); w.completing(k) != nil {
			keys = append(keys, string(grant.CompleteKey(k)))
		}
	}
	return keys
}
