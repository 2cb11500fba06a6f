package grant

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// maxWindow is the longest window that any leader gives, whatever its lease.
const maxWindow = 4 * time.Second

// Window returns how long grants outlast the last word from their holder, which is always less than a lease.
func Window(lease time.Duration) time.Duration { return min(maxWindow, lease*3/4) }

// Cacheable reports whether k is of a table that mounts may cache.
func Cacheable(k kv.Key) bool {
	switch schema.TableOf(k) {
	case schema.Inodes, schema.Entries, schema.ChangeTimes, schema.Subdirectories:
		return true
	}
	return false
}

// A Grantor gives out and recalls the grants of the partitions that one server leads. It is the store's Gate.
type Grantor struct {
	window time.Duration
	budget *budget

	// ledgers has a *ledger for each paddock.Partition. One is added only with mu.
	ledgers sync.Map
	mu      sync.Mutex
	opened  chan struct{} // closed, and replaced, when a ledger is added
}

// NewGrantor returns a grantor whose methods are on the server, and which keeps to its share of the server's memory.
func NewGrantor(server *wire.Server, window time.Duration, memoryBytes int64) *Grantor {
	g := &Grantor{window: window, budget: newBudget(memoryBytes), opened: make(chan struct{})}
	Poll.Handle(server, func(ctx context.Context, r *PollRequest) (*PollReply, error) {
		if l, _ := g.ledger(r.Partition); l != nil {
			return l.poll(ctx, r, nil)
		}
		return nil, paddock.ErrNotLeader
	})
	Polls.Handle(server, g.polls)
	Fetch.Handle(server, func(ctx context.Context, r *FetchRequest) (*FetchReply, error) {
		if l, _ := g.ledger(r.Partition); l != nil {
			return l.fetch(ctx, r)
		}
		return nil, paddock.ErrNotLeader
	})
	FetchShelf.Handle(server, func(ctx context.Context, r *ShelfRequest) (*FetchReply, error) {
		if l, _ := g.ledger(r.Dir.Partition()); l != nil {
			return l.fetchShelf(ctx, r)
		}
		return nil, paddock.ErrNotLeader
	})
	Hold.Handle(server, func(ctx context.Context, r *HoldRequest) (*HoldReply, error) {
		if l, _ := g.ledger(r.Dir.Partition()); l != nil {
			return l.holdDir(ctx, r)
		}
		return nil, paddock.ErrNotLeader
	})
	return g
}

// Lead keeps p's grants until ctx ends. Run it for each term of leadership, since no cacheable key changes without it.
func (g *Grantor) Lead(ctx context.Context, db kv.DB, p paddock.Partition) {
	l := newLedger(ctx, db, p, g.window)
	l.budget = g.budget
	g.budget.ledgers.Add(1)
	defer l.giveUpBudget()
	for l.inherit() != nil || l.inheritHoldings() != nil {
		if !l.pause() {
			return
		}
	}
	l.tidyGate()
	g.mu.Lock()
	if ctx.Err() == nil {
		g.ledgers.Store(p, l)
		close(g.opened)
		g.opened = make(chan struct{})
	}
	g.mu.Unlock()

	var duties sync.WaitGroup
	defer duties.Wait()
	duties.Go(l.storeSilences)
	for l.pause() {
		l.tidyHoldings()
		l.tidyGate()
		l.tidy()
	}

	g.ledgers.CompareAndDelete(p, l)
}

// ledger returns the ledger of the present term, or else a channel that says when to look again.
func (g *Grantor) ledger(p paddock.Partition) (*ledger, <-chan struct{}) {
	if l := g.present(p); l != nil {
		return l, nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.present(p), g.opened
}

func (g *Grantor) present(p paddock.Partition) *ledger {
	if l, ok := g.ledgers.Load(p); ok && l.(*ledger).ctx.Err() == nil {
		return l.(*ledger)
	}
	return nil
}

// IsWaiting reports whether p has a watch that may be dead, and for which a new leader would wait a whole window.
func (g *Grantor) IsWaiting(p paddock.Partition) bool {
	l, _ := g.ledger(p)
	if l == nil {
		return true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, w := range l.watches { // one that is over stays here until its mark has gone
		if w.over || time.Since(w.heard) > PollHold*3/2 {
			return true
		}
	}
	return false
}

// Enter implements kv.Gate. It returns once no mount can still use the keys.
func (g *Grantor) Enter(ctx context.Context, term <-chan struct{}, p paddock.Partition, keys []kv.Key, origin uint64) (leave func(), err error) {
	cacheable := spoiledBy(keys)
	if len(cacheable) == 0 {
		return func() {}, nil
	}
	for {
		l, opened := g.ledger(p)
		if l != nil {
			return l.enter(ctx, cacheable, origin)
		}
		select {
		case <-opened:
		case <-term:
			return nil, paddock.ErrNotLeader
		case <-time.After(time.Second):
			return nil, fmt.Errorf("the grants of partition %d are not known here: %w", p, paddock.ErrNotLeader)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// spoiledBy returns the cacheable keys that a change spoils. A repair changes entries without stamping their directory.
func spoiledBy(changed []kv.Key) []kv.Key {
	spoiled := make([]kv.Key, 0, len(changed)+1)
	for _, k := range changed {
		if Cacheable(k) {
			spoiled = append(spoiled, k)
		}
		if schema.TableOf(k) == schema.Entries {
			spoiled = append(spoiled, CompleteKey(k))
		}
	}
	slices.Sort(spoiled)
	return slices.Compact(spoiled)
}
