package store

import (
	"context"
	"time"

	"github.com/paddockfs/paddock/internal/kv"
)

// The gate may take seconds, and what a transaction has read is often stale by then. If it
// left the gate to run again, mounts would be granted its keys at once, and every attempt would
// wait as long and lose in the same way. So a part that has waited stays in the gate for its
// next attempt. That holds up no read and no change: it only keeps the keys out of caches.
const (
	// longWait is how long a part must have been at the gate, or in it, to stay.
	longWait = 250 * time.Millisecond
	// longestStay outlasts the usual wait at another partition's gate.
	longestStay = 3 * time.Second
)

// A pass is a part's place in the gate.
type pass struct {
	id    passID
	since time.Time // zero if there was nothing to pass
	leave func()
}

// A passID is the first and the last key that a part changes, by which its next attempt is recognized. A mistake costs only a wait.
type passID struct{ first, last kv.Key }

func (p *part) passID() passID {
	if len(p.Changes) == 0 {
		return passID{}
	}
	return passID{p.Changes[0].Key, p.Changes[len(p.Changes)-1].Key}
}

// enterGate takes the place of the part's last attempt, if that has stayed.
func (l *leader) enterGate(ctx context.Context, p *part, origin uint64) (entered pass, err error) {
	gate := l.store.config.Gate
	if gate == nil || len(p.Changes) == 0 {
		return pass{leave: func() {}}, nil
	}
	keys := make([]kv.Key, len(p.Changes))
	for i := range keys {
		keys[i] = p.Changes[i].Key
	}
	entered = pass{id: p.passID(), since: time.Now()}
	if entered.leave, err = gate.Enter(ctx, l.ctx.Done(), p.Partition, keys, origin); err != nil {
		return pass{}, err
	}
	if earlier := l.endStay(entered.id); earlier != nil {
		entered.since = earlier.since
	}
	return entered, nil
}

// stayOrLeave is for a part that may have to pass the gate again.
func (l *leader) stayOrLeave(entered pass) {
	if entered.since.IsZero() || time.Since(entered.since) < longWait {
		entered.leave()
		return
	}
	stay := new(entered)
	if other, replaced := l.stays.Swap(stay.id, stay); replaced {
		other.(*pass).leave()
	}
	time.AfterFunc(longestStay, func() {
		if l.stays.CompareAndDelete(stay.id, stay) {
			stay.leave()
		}
	})
}

// endStay returns the pass that it made leave, or nil.
func (l *leader) endStay(id passID) *pass {
	stay, found := l.stays.LoadAndDelete(id)
	if !found {
		return nil
	}
	stay.(*pass).leave()
	return stay.(*pass)
}
