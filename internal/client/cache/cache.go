// Package cache is a mount's side of package grant: the keys that it has been granted.
//
// It holds raw keys of the store, and offers them as a read-only transaction. The
// mount answers a call by running the very rule that a server would, and asks a
// server only if the rule needs a key that is not here. A mount's own changes get
// no special treatment: they recall its keys as anybody's do.
package cache

import (
	"context"
	"errors"
	"hash/maphash"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/route"
)

// maxKeys bounds the cache. A watch that would pass it starts afresh.
const maxKeys = 1 << 17

var errMiss = errors.New("not cached")

// A Cache is safe for concurrent use. A nil Cache holds nothing.
type Cache struct {
	router  *route.Router
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
	seed    maphash.Seed
	began   time.Time

	mu       sync.Mutex
	watches  map[paddock.Partition]*watch
	unsaid   []*watch // had lapsed, and were waiting out their loans, when the cache was closed
	keys     int
	sighted  []uint32 // see sightings.go
	recalled func(kv.Key) (heeded bool)
	reading  Tx // of the Read that holds mu
	// gathering has the call that polls to each server may still join.
	gathering map[string]*sharedCall
}

// New returns an empty cache. It sends nothing until a key is wanted.
func New(router *route.Router) *Cache {
	c := &Cache{router: router, seed: maphash.MakeSeed(), watches: map[paddock.Partition]*watch{}, recalled: func(kv.Key) bool { return true }}
	c.began, c.gathering = time.Now(), map[string]*sharedCall{}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c
}

// OnRecall names a function that must have returned for each recalled key before the recall is confirmed.
// It reports false if the borrower knows nothing of the key. That may be because
// the key is still on its way there, and it is then called again once Slack has passed.
func (c *Cache) OnRecall(recalled func(kv.Key) (heeded bool)) {
	if c != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.recalled = recalled
	}
}

// Close drops everything. Until ctx ends it tries to tell the servers, so that no
// change has to wait for this mount. Whoever was lent a key must be gone.
func (c *Cache) Close(ctx context.Context) {
	if c == nil {
		return
	}
	c.mu.Lock()
	c.cancel()
	watches := c.watches
	c.watches = nil
	c.mu.Unlock()
	c.running.Wait()
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	var goodbyes sync.WaitGroup
	for _, w := range slices.AppendSeq(c.unsaid, maps.Values(watches)) {
		goodbyes.Go(func() { w.sayGoodbye(ctx) })
	}
	goodbyes.Wait()
}

// Read runs rule on the cached keys, all as of one moment. If it reports false,
// the rule needed more than is here, and whatever it concluded is void. The rule must not keep the Tx.
func (c *Cache) Read(rule func(*Tx)) (hit bool) {
	if c == nil {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.reading = Tx{cache: c, now: time.Now()}
	rule(&c.reading)
	return c.reading.err == nil
}

// A Tx is a kv.Tx that can only get cached keys.
type Tx struct {
	cache *Cache
	now   time.Time
	err   error
	read  []*item
	// closes is the earliest end of a window that the reads rest on.
	closes time.Time
	first  [6]*item
	call   namespace.Call
}

// For returns a call on the Tx, which lasts as long as that does.
func (tx *Tx) For(caller api.Caller) *namespace.Call {
	tx.call = namespace.Call{Tx: tx, Caller: caller}
	return &tx.call
}

var _ schema.Keeper = (*Tx)(nil)

// Get implements kv.Tx.
func (tx *Tx) Get(k kv.Key) []byte {
	w := tx.cache.watches[k.Partition()]
	if w == nil || !w.open(tx.now) {
		tx.Fail(errMiss)
		return nil
	}
	it, value := w.find(k, tx.now)
	if it == nil {
		tx.Fail(errMiss)
		return nil
	}
	tx.note(w, it)
	return value
}

// note is for an item that a rule has read.
func (tx *Tx) note(w *watch, it *item) {
	if tx.read == nil {
		tx.read, tx.closes = tx.first[:0], w.closes
	} else if w.closes.Before(tx.closes) {
		tx.closes = w.closes
	}
	w.used, tx.read = tx.now, append(tx.read, it)
}

// Kept implements schema.Keeper. Only rules that read may be run on a cache.
func (tx *Tx) Kept() *any { return &tx.read[len(tx.read)-1].record }

// Fail implements kv.Tx.
func (tx *Tx) Fail(err error) { tx.err = err }

// Scan implements kv.Tx. Ranges are not cached.
func (tx *Tx) Scan(kv.Range, int) []kv.Pair { tx.Fail(errMiss); return nil }

// Put implements kv.Tx. Like every change, it needs a server.
func (tx *Tx) Put(kv.Key, []byte) { tx.Fail(errMiss) }

// Delete implements kv.Tx.
func (tx *Tx) Delete(kv.Key) { tx.Fail(errMiss) }

// Add implements kv.Tx.
func (tx *Tx) Add(kv.Key, int64) { tx.Fail(errMiss) }

// Max implements kv.Tx.
func (tx *Tx) Max(kv.Key, int64) { tx.Fail(errMiss) }

// MaxTime implements kv.Tx.
func (tx *Tx) MaxTime(kv.Key, int64) { tx.Fail(errMiss) }
