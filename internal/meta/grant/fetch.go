package grant

import (
	"context"
	"fmt"
	"syscall"
	"time"

	"github.com/paddockfs/paddock/internal/kv"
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
	lent, churning := l.lend(ctx, r)
	reply, err := l.read(lent, nil)
	if err == nil {
		reply.Churning = append(reply.Churning, churning...)
	}
	return reply, err
}

// A lending is the keys of one fetch. Those that have yet to be marked for its watch have a marking.
type lending map[kv.Key]*marking

type marking struct {
	loan *loan
	by   WatchID
	made mark
}

func (lent lending) add(k kv.Key, loan *loan, by WatchID) {
	if lent[k] = nil; !loan.mark.covers(by) {
		lent[k] = &marking{loan: loan, by: by}
	}
}

// read marks the keys and returns their values. If isComplete is not nil, it is asked in the same transaction as those.
// The marks come first, since a read may have to wait, as that of a new directory does for the last step of its mkdir.
func (l *ledger) read(lent lending, isComplete func(kv.Tx) bool) (*FetchReply, error) {
	reply := &FetchReply{}
	if len(lent) == 0 {
		return reply, nil
	}
	if err := l.mark(lent); err != nil {
		return nil, err
	}
	err := l.db.View(kv.TrustingClocks(l.ctx), l.partition, func(tx kv.Tx) error {
		reply.Granted, reply.Churning = make([]Granted, 0, len(lent)), nil
		for k := range lent {
			if value := tx.Get(k); len(value) <= MaxValueBytes {
				reply.Granted = append(reply.Granted, Granted{Key: string(k), Value: value})
			} else {
				reply.Churning = append(reply.Churning, string(k))
			}
		}
		reply.Complete = isComplete != nil && isComplete(tx)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return reply, nil
}

func (l *ledger) mark(lent lending) error {
	var keys []kv.Key
	for k, unmarked := range lent {
		if unmarked != nil {
			keys = append(keys, k)
		}
	}
	if keys == nil {
		return nil
	}
	err := l.db.Update(kv.TrustingClocks(l.ctx), l.partition, func(tx kv.Tx) error {
		for _, k := range keys {
			lent[k].made = widenMark(tx, k, lent[k].by)
		}
		return nil
	})
	if err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, k := range keys {
		if m := lent[k]; !m.loan.mark.covers(m.by) {
			m.loan.mark = m.made
		}
	}
	return nil
}

// lend makes the watch a holder of those keys that are fit to be cached.
func (l *ledger) lend(ctx context.Context, r *FetchRequest) (lent lending, churning []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	w := l.find(ctx, r.Watch)
	if w == nil {
		return nil, nil
	}
	lent, changed := lending{}, l.changed.asOf(time.Now())
	for _, wanted := range r.Keys {
		switch k := kv.Key(wanted.Key); {
		case l.isOwn(k) && l.churns(k):
			churning = append(churning, wanted.Key)
		case (wanted.EvenIfNew || !changed.has(k)) && l.lendable(k):
			l.hold(w, k, lent)
		}
	}
	return lent, churning
}

func (l *ledger) hold(w *watch, k kv.Key, lent lending) *loan {
	loan := l.loanOf(k)
	if loan.holders == nil {
		loan.holders = map[*watch]uint64{}
	}
	if _, holds := loan.holders[w]; !holds {
		l.holdings++
	}
	loan.holders[w], w.held[k] = w.recalls(), struct{}{}
	if len(loan.holders) > maxNamed {
		lent.add(k, loan, anybody)
	} else {
		lent.add(k, loan, w.id)
	}
	return loan
}

func (l *ledger) loanOf(k kv.Key) *loan {
	if l.loans[k] == nil {
		l.loans[k] = &loan{}
	}
	return l.loans[k]
}

// isOwn reports whether k, which a mount may have made up, is a cacheable key of this partition.
func (l *ledger) isOwn(k kv.Key) bool {
	return len(k) >= 3 && len(k) <= maxKeyBytes && k.Partition() == l.partition && Cacheable(k)
}

// lendable should be the last thing asked of a key, since each change to that then takes the lock for a while.
func (l *ledger) lendable(k kv.Key) bool {
	if !l.isOwn(k) || !l.hasRoom() || !l.gate.claim(k, k) {
		return false
	}
	if loan := l.loans[k]; loan != nil {
		return !loan.unmarking
	}
	return len(l.loans) < maxLoans
}
