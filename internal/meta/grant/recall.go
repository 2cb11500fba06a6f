package grant

import (
	"context"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// enter stops new grants of the keys until leave. It recalls those that are out, and at the same time the holdings that they are in.
func (l *ledger) enter(ctx context.Context, keys []kv.Key, origin uint64) (leave func(), err error) {
	l.changed.add(time.Now(), keys)
	own := l.gate.push(&passage{keys: keys})
	leave = func() { l.leave(own) }
	isPlain := origin == 0 && !slices.ContainsFunc(keys, mayChurn) // a Pass, and churn, must hear even of keys that nobody holds
	if isPlain && !l.gate.mayBeOut(keys) {
		return leave, nil
	}
	l.mu.Lock()
	if origin != Unseen {
		if spoilt := l.holdingsSpoiltBy(keys, origin); len(spoilt) > 0 {
			holdings := l.gate.push(&passage{keys: spoilt})
			keys, leave = slices.Concat(keys, spoilt), func() { l.leave(own); l.leave(holdings) }
		}
	}
	owed := l.recall(keys)
	if owed == nil && isPlain {
		l.gate.misled++
	}
	l.mu.Unlock()
	if owed == nil {
		return leave, nil
	}
	for w, recalls := range owed {
		if err := l.await(ctx, w, recalls); err != nil {
			leave()
			return nil, err
		}
	}
	l.settle(keys)
	return leave, nil
}

// recall tells every possible holder of the keys, and returns how far each must get. It needs the lock.
func (l *ledger) recall(keys []kv.Key) (owed map[*watch]uint64) {
	for _, k := range keys {
		l.noteChurn(k)
		loan := l.loans[k]
		if loan == nil {
			continue
		}
		if owed == nil {
			owed = map[*watch]uint64{}
		}
		for w := range loan.holders {
			owed[w] = w.recall(k)
		}
		if loan.on != nil {
			l.recallShelved(loan.on, k, owed)
		} else if len(loan.holders) > 0 && schema.TableOf(k) == schema.ChangeTimes {
			l.distrust(k)
		}
		if loan.inherited {
			for _, w := range l.watches {
				if w.inherited && !w.over {
					owed[w] = w.recall(k)
				}
			}
		}
	}
	return owed
}

// await returns once the watch has confirmed that many recalls, or is over.
func (l *ledger) await(ctx context.Context, w *watch, recalls uint64) error {
	for {
		l.mu.Lock()
		done := w.done >= recalls || !l.stands(w, time.Now())
		progress, closes := w.progress.next(), w.closes
		if !done && w.isSilent() {
			l.awaitsSilent.Ring()
		}
		l.mu.Unlock()
		if done {
			return nil
		}
		select {
		case <-progress:
		case <-time.After(time.Until(closes)):
		case <-ctx.Done():
			return ctx.Err()
		case <-l.ctx.Done():
			return paddock.ErrNotLeader
		}
	}
}

// settle notes that the keys have been recalled from everybody.
func (l *ledger) settle(keys []kv.Key) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, k := range keys {
		if loan := l.loans[k]; loan != nil {
			loan.inherited = false
			l.unshelve(k)
			l.returned[k] = struct{}{}
		}
	}
}
