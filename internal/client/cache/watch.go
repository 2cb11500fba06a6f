package cache

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"maps"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/grant"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// maxIdle is how long a watch is kept up while none of its keys is read.
	maxIdle = 2 * time.Minute
	// A poll that takes longer than this has outlived any window.
	pollTimeout = 5 * time.Second
)

// A watch is the keys of one partition, and the polling that keeps them good. The cache's lock guards it.
type watch struct {
	cache     *Cache
	partition paddock.Partition
	id        grant.WatchID
	ctx       context.Context // ends when it is no longer polled
	cancel    context.CancelFunc
	wake      wait.Bell // keys are wanted

	items  map[kv.Key]*item
	closes time.Time // of the window
	used   time.Time
	full   bool
	// confirms says that the next poll has recalls to confirm. Only run uses it.
	confirms bool

	shelves map[kv.Key]*shelf
	wanted  map[kv.Key]grant.Wanted
	// churning says when the server last said so of each key.
	churning map[kv.Key]time.Time
	// held has the holding of each inode that is in one.
	holdings []*holding
	held     map[paddock.Inode]*holding
	// begun is closed once the server knows the watch, and keys can be fetched.
	begun chan struct{}
	// The fetches that are under way, by the directory whose shelf they are for, or under someKeys.
	fetches map[paddock.Inode]*fetch
}

func newWatch(c *Cache, p paddock.Partition) *watch {
	// The id is not drawn from a seed, which a restarted process might repeat.
	var id [8]byte
	rand.Read(id[:])
	ctx, cancel := context.WithCancel(c.ctx)
	return &watch{cache: c, ctx: ctx, cancel: cancel, partition: p, id: grant.WatchID(binary.LittleEndian.Uint64(id[:])), wake: wait.NewBell(),
		items: map[kv.Key]*item{}, used: time.Now(), shelves: map[kv.Key]*shelf{}, held: map[paddock.Inode]*holding{},
		wanted: map[kv.Key]grant.Wanted{}, churning: map[kv.Key]time.Time{}, begun: make(chan struct{}), fetches: map[paddock.Inode]*fetch{}}
}

// open reports whether the window is. It asks the wall clock too, because the
// steady one stands still while a machine is suspended.
func (w *watch) open(now time.Time) bool {
	return now.Before(w.closes) && now.UnixNano() < w.closes.UnixNano()
}

// run polls until the watch lapses, is no longer worth keeping, or the cache is closed.
func (w *watch) run() {
	request := &grant.PollRequest{Partition: w.partition, Watch: w.id, Stage: grant.Begin}
	for w.poll(w.ctx, request) {
		if request.Stage == grant.Begin {
			request.Stage = grant.Continue
			close(w.begun)
			w.cache.running.Go(w.fetchWanted)
		}
	}
	w.cancel()
	lentUntil, mine := w.dropAll()
	if mine && wait.Until(w.cache.ctx, lentUntil) {
		w.sayGoodbye(w.cache.ctx)
	}
	if mine && w.cache.ctx.Err() != nil {
		w.cache.mu.Lock()
		defer w.cache.mu.Unlock()
		w.cache.unsaid = append(w.cache.unsaid, w)
	}
}

// poll makes one call and carries out its recalls. It reports whether to go on.
func (w *watch) poll(ctx context.Context, request *grant.PollRequest) bool {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	reply, sent, err := w.send(ctx, request, w.confirms || len(request.Unwanted) > 0)
	if err != nil || reply.Lapsed {
		return false
	}
	w.confirms = len(reply.Recalled) > 0
	dropped, keep := w.heed(reply, sent, request.Stage == grant.Begin)
	request.Done, request.Unwanted = reply.Position, append(w.idleShelves(), w.idleHoldings()...)
	return keep && w.cache.takeBack(dropped)
}

// heed drops what the reply recalls and extends the window, in one step. If the window
// closed before the reply came, changes may have gone ahead unannounced, so it stays closed.
// What goes with a recalled shelf is added to the reply's recalls.
func (w *watch) heed(reply *grant.PollReply, sent time.Time, first bool) (dropped map[kv.Key]*item, keep bool) {
	c := w.cache
	c.mu.Lock()
	defer c.mu.Unlock()
	dropped = map[kv.Key]*item{}
	now := time.Now()
	maps.DeleteFunc(w.churning, func(_ kv.Key, said time.Time) bool { return now.Sub(said) > grant.ChurnTime })
	for _, k := range reply.Recalled {
		if it := w.items[kv.Key(k)]; it != nil && now.Sub(it.granted) > steadyAfter {
			c.noteSteady(kv.Key(k))
		}
	}
	reply.Recalled = w.withShelved(reply.Recalled)
	for _, k := range reply.Recalled {
		if it := w.drop(kv.Key(k)); it != nil {
			dropped[kv.Key(k)] = it
		}
	}
	if !first && !w.open(now) {
		return dropped, false
	}
	w.closes = later(w.closes, sent.Add(reply.Window))
	return dropped, !w.full && now.Sub(w.used) < maxIdle
}

func (w *watch) drop(k kv.Key) *item {
	for _, f := range w.fetches {
		f.overtaken[k] = struct{}{}
	}
	it := w.items[k]
	if it == nil {
		return nil
	}
	if it.shelf != nil {
		delete(it.shelf.keys, k)
	}
	if voucher := w.completing(k); voucher != nil {
		voucher.complete = false // or the entry would pass for absent
	}
	delete(w.shelves, k)
	delete(w.items, k)
	w.cache.keys--
	return it
}

// dropAll takes the watch out of the cache, unless Close has, and says when its last loan ends.
func (w *watch) dropAll() (lentUntil time.Time, mine bool) {
	c := w.cache
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.watches[w.partition] != w {
		return lentUntil, false
	}
	delete(c.watches, w.partition)
	c.keys -= len(w.items)
	return w.used.Add(maxLoan + Slack), true
}

// sayGoodbye spares later changes the wait for this watch's window. It tries until ctx ends:
// an outage lapses every watch of the farm, and the leader after it can learn that in no other way.
func (w *watch) sayGoodbye(ctx context.Context) {
	route.Call(ctx, w.cache.router, w.partition, grant.Poll, &grant.PollRequest{Partition: w.partition, Watch: w.id, Stage: grant.End})
}
