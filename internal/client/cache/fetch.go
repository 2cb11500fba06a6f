package cache

import (
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/grant"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// maxWanted bounds what waits to be fetched from one partition.
	maxWanted = 4 * grant.MaxFetch
	// refusalPause keeps a key that is wanted at every call, and never granted, from doubling the calls.
	refusalPause = 20 * time.Millisecond
)

// someKeys stands for the one fetch of single keys that a watch makes at a time. No directory has this number.
const someKeys paddock.Inode = 0

// A fetch is a call that is under way. The cache's lock guards it.
type fetch struct {
	// overtaken has the keys that were recalled meanwhile. The reply may have their old values.
	overtaken map[kv.Key]struct{}
	over      chan struct{}
}

// Want fetches the key in the background, if it is not here. See grant.Wanted for evenIfNew.
func (c *Cache) Want(k kv.Key, evenIfNew bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if w := c.watchOn(k.Partition()); w != nil && w.items[k] == nil && w.churning[k].IsZero() && len(w.wanted) < maxWanted {
		w.wanted[k] = grant.Wanted{Key: string(k), EvenIfNew: evenIfNew}
		w.wake.Ring()
	}
}

// Churns reports whether a server has lately refused the key because it keeps changing. Want then does nothing.
func (c *Cache) Churns(k kv.Key) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	w := c.watches[k.Partition()]
	return w != nil && !w.churning[k].IsZero()
}

// watchOn starts a watch if there is none. It returns nil if the cache is closed, and needs the lock.
func (c *Cache) watchOn(p paddock.Partition) *watch {
	if c.ctx.Err() == nil && c.watches[p] == nil {
		c.watches[p] = newWatch(c, p)
		c.running.Go(c.watches[p].run)
	}
	return c.watches[p]
}

// fetchWanted makes one call at a time. Whatever is wanted meanwhile shares the next.
func (w *watch) fetchWanted() {
	for {
		select {
		case <-w.wake:
		case <-w.ctx.Done():
			return
		}
		request := w.nextKeys()
		if request == nil {
			continue
		}
		reply, err := route.Call(w.ctx, w.cache.router, w.partition, grant.Fetch, request)
		w.endFetch(someKeys, err, func(f *fetch) {
			for _, granted := range reply.Granted {
				w.keep(f, granted)
			}
			for _, k := range reply.Churning {
				w.churning[kv.Key(k)] = time.Now()
			}
		})
		if err != nil || len(reply.Granted)+len(reply.Churning) == 0 {
			wait.For(w.ctx, refusalPause)
		}
	}
}

// nextKeys begins a fetch, unless it returns nil.
func (w *watch) nextKeys() *grant.FetchRequest {
	w.cache.mu.Lock()
	defer w.cache.mu.Unlock()
	request := &grant.FetchRequest{Partition: w.partition, Watch: w.id}
	for k, wanted := range w.wanted {
		if len(request.Keys) == grant.MaxFetch {
			w.wake.Ring()
			break
		}
		delete(w.wanted, k)
		if it, _ := w.find(k, time.Now()); it == nil {
			request.Keys = append(request.Keys, wanted)
		}
	}
	if len(request.Keys) == 0 {
		return nil
	}
	w.beginFetch(someKeys)
	return request
}

// beginFetch needs the lock.
func (w *watch) beginFetch(of paddock.Inode) {
	w.fetches[of] = &fetch{overtaken: map[kv.Key]struct{}{}, over: make(chan struct{})}
}

// endFetch calls keep, under the lock, unless the fetch failed or the watch is over.
func (w *watch) endFetch(of paddock.Inode, err error, keep func(*fetch)) {
	w.cache.mu.Lock()
	defer w.cache.mu.Unlock()
	f := w.fetches[of]
	if err == nil && w.ctx.Err() == nil {
		keep(f)
	}
	delete(w.fetches, of)
	close(f.over)
}

// keep returns the key's item, and whether it is new. It returns nil if a recall came first, or there is no room.
func (w *watch) keep(f *fetch, granted grant.Granted) (it *item, isNew bool) {
	k := kv.Key(granted.Key)
	if _, recalled := f.overtaken[k]; recalled {
		return nil, false
	}
	if it := w.items[k]; it != nil {
		return it, false
	}
	if w.cache.keys >= maxKeys {
		w.full = true
		return nil, false
	}
	w.cache.keys++
	it = &item{granted: time.Now()}
	if len(granted.Value) > 0 {
		it.value = granted.Value
	}
	w.items[k] = it
	return it, true
}
