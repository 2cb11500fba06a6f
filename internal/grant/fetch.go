package grant

import (
	"context"
	"fmt"
	"syscall"
	"time"

	"github.com/paddockfs/paddock/internal/schema"
	"github.com/paddockfs/paddock/internal/store"
)

// maxKeyBytes is more than an entry with the longest name needs.
const maxKeyBytes = 512

// fetch lends the keys first and reads them after. A change that reaches the gate
// later therefore recalls them, and one that reached it earlier is either over,
// and seen by the read, or still there, and keeps its keys from being lent.
func (l *ledger) fetch(ctx context.Context, r *FetchRequest) (*FetchReply, error) {
	if len(r.Keys) > MaxFetch {
		return nil, fmt.Errorf("%d keys in one fetch: %w", len(r.Keys), syscall.EINVAL)
	}
	lent, unmarked := l.lend(ctx, r)
	reply := &FetchReply{Granted: make([]Granted, len(lent))}
	if len(lent) == 0 {
		return reply, nil
	}
	err := l.db.Update(l.ctx, l.partition, func(tx store.Tx) error {
		for i, k := range lent {
			reply.Granted[i] = Granted{Key: string(k), Value: tx.Get(k)}
		}
		for k := range unmarked {
			tx.Put(schema.GrantMarkKey(k), []byte{1})
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, loan := range unmarked {
		loan.marked = true
	}
	return reply, nil
}

// lend makes the watch a holder of those keys that are fit to be cached.
func (l *ledger) lend(ctx context.Context, r *FetchRequest) (lent []store.Key, unmarked map[store.Key]*loan) {
	l.mu.Lock()
	defer l.mu.Unlock()
	w := l.find(ctx, r.Watch)
	if w == nil {
		return nil, nil
	}
	l.changed.age(time.Now())
	unmarked = map[store.Key]*loan{}
	for _, wanted := range r.Keys {
		k := store.Key(wanted.Key)
		if !l.lendable(k) || !wanted.OnPath && l.changed.has(k) {
			continue
		}
		if l.loans[k] == nil {
			l.loans[k] = &loan{}
		}
		loan := l.loans[k]
		if loan.holders == nil {
			loan.holders = map[*watch]uint64{}
		}
		loan.holders[w], w.held[k] = w.recalls(), struct{}{}
		if lent = append(lent, k); !loan.marked {
			unmarked[k] = loan
		}
	}
	return lent, unmarked
}

func (l *ledger) lendable(k store.Key) bool {
	if len(k) < 3 || len(k) > maxKeyBytes || k.Partition() != l.partition || !Cacheable(k) || l.changing[k] > 0 {
		return false
	}
	if loan := l.loans[k]; loan != nil {
		return !loan.unmarking
	}
	return len(l.loans) < maxLoans
}
