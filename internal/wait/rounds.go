package wait

import "sync"

// Rounds lets callers share work that takes long, and of which one round runs at a time. Those who come during a round share the next.
type Rounds[Item, Result any] struct {
	mu      sync.Mutex
	next    func() Result // that has yet to begin
	items   []Item
	running sync.Mutex
}

// Join returns the result of a round that began after this call, and had these items among its own.
// Every caller must pass the same work, and leave its result unchanged.
func (r *Rounds[Item, Result]) Join(work func([]Item) Result, items ...Item) Result {
	r.mu.Lock()
	if r.items = append(r.items, items...); r.next == nil {
		r.next = sync.OnceValue(func() Result {
			r.running.Lock()
			defer r.running.Unlock()
			r.mu.Lock()
			items := r.items
			r.next, r.items = nil, nil
			r.mu.Unlock()
			return work(items)
		})
	}
	round := r.next
	r.mu.Unlock()
	return round()
}
