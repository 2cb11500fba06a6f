package cache

import (
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/grant"
	"github.com/paddockfs/paddock/internal/net/route"
)

// holdingLife is how long a directory is held after this mount's last change in it.
// Until then another mount's first change there costs a recall, and a window if this one has died.
const holdingLife = 10 * time.Second

// A holding is a directory that this mount has been granted as its only writer. See meta/grant/holding.go. The cache's lock guards it.
//
// Its keys are never lent, and nobody is told when they change. So it only stands in for a server's answer.
type holding struct {
	id  api.HoldingID
	dir paddock.Inode
	// It stands while the watch has this item under this key, unless it is spoilt.
	key     kv.Key
	voucher *item
	spoilt  bool

	items   map[kv.Key]*heldItem
	emptied []kv.Key // whose items are kept only to shut out older news
	busy    map[paddock.Inode]int
	changed time.Time
}

type heldItem struct {
	item
	number uint64 // of its news
}

// Hold asks for a directory in the background. The channel is closed when that is over.
func (c *Cache) Hold(dir paddock.Inode) (over <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.fetchFor(dir, func(w *watch) {
		reply, err := route.Call(w.ctx, c.router, w.partition, grant.Hold, &grant.HoldRequest{Dir: dir, Watch: w.id})
		w.endFetch(dir, err, func(f *fetch) { w.keepHolding(f, dir, reply) })
	})
}

func (w *watch) keepHolding(f *fetch, dir paddock.Inode, reply *grant.HoldReply) {
	if reply.Holding == 0 {
		return
	}
	key := grant.HoldingKey(dir)
	if voucher, _ := w.keep(f, grant.Granted{Key: string(key)}); voucher != nil {
		h := &holding{id: reply.Holding, dir: dir, key: key, voucher: voucher, items: map[kv.Key]*heldItem{}, busy: map[paddock.Inode]int{}, changed: time.Now()}
		w.holdings, w.held[dir] = append(w.holdings, h), h
		w.learn(h, &reply.News)
	}
}

func (w *watch) learn(h *holding, news *api.News) {
	for _, update := range news.Updates {
		k := kv.Key(update.Key)
		if last := h.items[k]; update.Holding != h.id || last != nil && last.number >= news.Number {
			continue
		}
		it := &heldItem{number: news.Number}
		if h.items[k] = it; len(update.Value) > 0 {
			it.value, w.held[grant.InodeOf(k)] = update.Value, h
		} else {
			h.emptied = append(h.emptied, k)
		}
	}
	h.spoilt = h.spoilt || len(h.items) > grant.MaxHeld
}

// holdingOf returns the holding that has the inode's keys, or nil.
func (w *watch) holdingOf(inode paddock.Inode) *holding {
	if h := w.held[inode]; h != nil && !h.spoilt && w.items[h.key] == h.voucher {
		return h
	}
	return nil
}

// BeginChange returns what a change is to name as busy, of its subject and of other files in the same partition.
// End must be given the reply's news, or nil. If busy is empty, so is end.
func (c *Cache) BeginChange(subject paddock.Inode, files []paddock.Inode) (busy []api.Busy, end func(*api.News)) {
	if c == nil {
		return nil, nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	w, inodes := c.watches[subject.Partition()], append([]paddock.Inode{subject}, files...)
	var holdings []*holding
	for i := 0; w != nil && i < len(inodes); i++ {
		if h := w.holdingOf(inodes[i]); h != nil {
			h.busy[inodes[i]]++
			busy, holdings = append(busy, api.Busy{Holding: h.id, Inode: inodes[i]}), append(holdings, h)
		}
	}
	if len(busy) == 0 {
		return nil, nil
	}
	return busy, func(news *api.News) {
		c.mu.Lock()
		defer c.mu.Unlock()
		for i, h := range holdings {
			w.endChange(h, busy[i].Inode, news)
		}
	}
}

func (w *watch) endChange(h *holding, inode paddock.Inode, news *api.News) {
	if h.spoilt = h.spoilt || news == nil; w.holdingOf(h.dir) != h {
		return
	}
	w.learn(h, news)
	if h.busy[inode]--; h.busy[inode] == 0 {
		delete(h.busy, inode)
	}
	if h.changed = time.Now(); len(h.busy) > 0 {
		return
	}
	for _, k := range h.emptied {
		if it := h.items[k]; it != nil && it.value == nil {
			w.forgetHeld(h, k)
		}
	}
	h.emptied = h.emptied[:0]
}

func (w *watch) forgetHeld(h *holding, k kv.Key) {
	if inode := grant.InodeOf(k); inode != h.dir && w.held[inode] == h {
		delete(w.held, inode)
	}
	delete(h.items, k)
}

// idleHoldings forgets those that no longer stand or serve, and returns the keys to give back.
func (w *watch) idleHoldings() (keys []string) {
	w.cache.mu.Lock()
	defer w.cache.mu.Unlock()
	w.holdings = slices.DeleteFunc(w.holdings, func(h *holding) bool {
		if w.holdingOf(h.dir) == h && time.Since(h.changed) < holdingLife {
			return false
		}
		if h.spoilt = true; w.items[h.key] == h.voucher {
			keys = append(keys, string(h.key))
		}
		for k := range h.items {
			w.forgetHeld(h, k)
		}
		if w.held[h.dir] == h {
			delete(w.held, h.dir)
		}
		return true
	})
	return keys
}

// ReadHeld is Read with the holdings too, for a rule about an inode that one of them has.
func (c *Cache) ReadHeld(inode paddock.Inode, caller api.Caller, rule func(*namespace.Call)) (hit bool) {
	return c.Read(func(tx *Tx) {
		if w := c.watches[inode.Partition()]; w == nil || w.holdingOf(inode) == nil {
			tx.Fail(errMiss)
		} else {
			call := tx.For(caller)
			call.Tx = heldTx{tx}
			rule(call)
		}
	})
}

type heldTx struct{ *Tx }

// Get implements kv.Tx.
func (tx heldTx) Get(k kv.Key) []byte {
	w := tx.cache.watches[k.Partition()]
	if w == nil || !w.open(tx.now) || !grant.Cacheable(k) {
		return tx.Tx.Get(k)
	}
	inode := grant.InodeOf(k)
	h := w.holdingOf(inode)
	if h == nil || h.busy[h.dir] > 0 || h.busy[inode] > 0 {
		return tx.Tx.Get(k)
	}
	switch it := h.items[k]; {
	case it != nil && it.value != nil:
		tx.note(w, &it.item)
		return it.value
	case inode == h.dir && schema.TableOf(k) != schema.Inodes:
		tx.note(w, h.voucher)
		return nil
	}
	return tx.Tx.Get(k)
}
