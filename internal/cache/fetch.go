package cache

import (
	"context"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/grant"
	"github.com/paddockfs/paddock/internal/route"
	"github.com/paddockfs/paddock/internal/store"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// maxWanted bounds what waits to be fetched from one partition.
	maxWanted = 4 * grant.MaxFetch
	// refusalPause keeps a key that is wanted at every call, and never granted, from doubling the calls.
	refusalPause = 20 * time.Millisecond
)

// Want fetches the key in the background, if it is not here. See grant.Wanted for evenIfNew.
func (c *Cache) Want(k store.Key, evenIfNew bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if w := c.watchOn(k.Partition()); w != nil && w.items[k] == nil && len(w.wanted) < maxWanted {
		w.wanted[k] = grant.Wanted{Key: string(k), EvenIfNew: evenIfNew}
		w.wake.Ring()
	}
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
func (w *watch) fetchWanted(ctx context.Context) {
	for {
		select {
		case <-w.wake:
		case <-ctx.Done():
			return
		}
		if request := w.nextShelf(); request != nil {
			reply, _ := route.Call(ctx, w.cache.router, w.partition, grant.FetchShelf, request)
			w.keepShelf(request.Dir, reply)
		}
		if request := w.nextKeys(); request != nil {
			reply, _ := route.Call(ctx, w.cache.router, w.partition, grant.Fetch, request)
			if !w.keepKeys(reply) {
				wait.For(ctx, refusalPause)
			}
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
	w.overtaken = map[store.Key]struct{}{}
	return request
}

// keepKeys ends a fetch, whose reply is nil if it failed, and reports whether anything was granted.
func (w *watch) keepKeys(reply *grant.FetchReply) bool {
	w.cache.mu.Lock()
	defer w.cache.mu.Unlock()
	defer w.endFetch()
	if reply == nil {
		return false
	}
	for _, granted := range reply.Granted {
		w.keep(granted)
	}
	return len(reply.Granted) > 0
}

func (w *watch) endFetch() { w.overtaken = nil }

// keep returns the key's item, and whether it is new. It returns nil if a recall came first, or there is no room.
func (w *watch) keep(granted grant.Granted) (it *item, isNew bool) {
	k := store.Key(granted.Key)
	if _, recalled := w.overtaken[k]; recalled {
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
	if w.items[k] = (&item{granted: time.Now()}); len(granted.Value) > 0 {
		w.items[k].value = granted.Value
	}
	return w.items[k], true
}
