package cache

import (
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/grant"
	"github.com/paddockfs/paddock/internal/net/route"
)

// A shelf is given back once nothing has been read from it for shelfLife, or for crowdedShelfLife
// if the cache is half full. So a walk over a large tree does not push out what is in use.
const shelfLife, crowdedShelfLife = 30 * time.Second, 500 * time.Millisecond

// maxFetches bounds the calls that a watch has under way.
const maxFetches = 64

// A shelf is the keys that came with a grant.ShelfKey, and must go with it.
type shelf struct {
	keys map[kv.Key]struct{}
	used time.Time
}

// WantShelf fetches a directory's inode in the background, with its entries and the inodes of their files
// if the server will grant them. The channel is closed when that is over.
func (c *Cache) WantShelf(request grant.ShelfRequest) (over <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.fetchFor(request.Dir, func(w *watch) {
		request.Watch = w.id
		reply, err := route.Call(w.ctx, c.router, w.partition, grant.FetchShelf, &request)
		w.endFetch(request.Dir, err, func(f *fetch) { w.keepShelf(f, &request, reply) })
	})
}

// fetchFor runs a fetch in the background, unless one for the directory is under way. It needs the lock.
func (c *Cache) fetchFor(dir paddock.Inode, fetch func(*watch)) (over <-chan struct{}) {
	c.watchAllIfMany()
	w := c.watchOn(dir.Partition())
	if w == nil || w.ctx.Err() != nil || len(w.fetches) >= maxFetches || dir == someKeys {
		none := make(chan struct{})
		close(none)
		return none
	}
	if w.fetches[dir] == nil {
		w.beginFetch(dir)
		c.running.Go(func() {
			select {
			case <-w.begun:
			case <-w.ctx.Done():
			}
			fetch(w)
		})
	}
	return w.fetches[dir].over
}

// watchAllIfMany begins the watches together that would otherwise be waited for one by one. Directories
// are spread evenly, so a mount that has come to a few partitions will soon have come to most.
func (c *Cache) watchAllIfMany() {
	if all := c.router.Partitions(); len(c.watches) < all && len(c.watches) > max(all/8, 2) {
		for p := range all {
			c.watchOn(paddock.Partition(p))
		}
	}
}

// find returns k's value and the item that vouches for it, which is nil if there is none.
func (w *watch) find(k kv.Key, now time.Time) (it *item, value []byte) {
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
func (w *watch) completing(k kv.Key) *item {
	if schema.TableOf(k) == schema.Entries {
		if it := w.items[grant.CompleteKey(k)]; it != nil && it.complete {
			return it
		}
	}
	return nil
}

// keepShelf keeps the directory's inode and counters, which are granted by themselves, and the rest only if the shelf's own key stands.
func (w *watch) keepShelf(f *fetch, request *grant.ShelfRequest, reply *grant.FetchReply) {
	own, inode := grant.ShelfKey(request.Dir), schema.InodeKey(request.Dir)
	stands := false
	for _, granted := range reply.Granted {
		if k := kv.Key(granted.Key); k == own || k == inode || request.Times && schema.TableOf(k) != schema.Entries && grant.InodeOf(k) == request.Dir {
			it, _ := w.keep(f, granted)
			stands = stands || k == own && it != nil
		}
	}
	if !stands {
		return
	}
	if w.shelves[own] == nil {
		w.shelves[own] = &shelf{keys: map[kv.Key]struct{}{}}
	}
	s, complete := w.shelves[own], reply.Complete
	s.used = time.Now()
	for _, granted := range reply.Granted {
		it, isNew := w.keep(f, granted)
		complete = complete && it != nil
		if isNew {
			it.shelf, s.keys[kv.Key(granted.Key)] = s, struct{}{}
		}
	}
	if k := grant.CompleteKey(own); complete {
		w.items[k].complete, w.items[k].shelf, s.keys[k] = true, s, struct{}{}
	}
}

// withShelved adds to recalled keys those that must go with them.
func (w *watch) withShelved(recalled []string) []string {
	for _, k := range recalled {
		if s := w.shelves[kv.Key(k)]; s != nil {
			for shelved := range s.keys {
				recalled = append(recalled, string(shelved))
			}
		}
	}
	return recalled
}

// idleShelves returns the keys to give back so that the shelves which nobody reads go.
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
		keys = append(keys, string(k))
		if w.completing(k) != nil {
			keys = append(keys, string(grant.CompleteKey(k)))
		}
	}
	return keys
}
