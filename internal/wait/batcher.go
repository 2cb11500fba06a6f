package wait

import (
	"context"
	"sync"
	"time"

	"github.com/paddockfs/paddock"
)

// A Batcher lets calls share one piece of work, which then costs the same however many callers there are.
// A call that comes alone does not wait. Batches may overlap, so one that hangs holds up no later one.
type Batcher[Item any] struct {
	// Pause is the least time between the starts of two batches, unless the first of them has Most items.
	Pause time.Duration
	Most  int
	// Do begins after each of its items was handed in. Its context ends once all their callers have given up.
	Do func(context.Context, []Item) error

	mu        sync.Mutex
	gathering *batch[Item]
	began     time.Time // the last batch
}

type batch[Item any] struct {
	items   []Item
	callers int
	cancel  context.CancelFunc
	done    chan struct{}
	err     error
}

// Join returns the outcome of the item's batch. If ctx ends first, Do may still be using the item.
func (b *Batcher[Item]) Join(ctx context.Context, item Item) error {
	joined := b.add(item)
	select {
	case <-joined.done:
		return joined.err
	case <-ctx.Done():
	}
	if b.leave(joined) {
		joined.cancel()
		<-joined.done // so that no work outlasts all its callers
	}
	return paddock.Interrupted(ctx)
}

func (b *Batcher[Item]) add(item Item) *batch[Item] {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.gathering == nil || len(b.gathering.items) == b.Most {
		ctx, cancel := context.WithCancel(context.Background())
		b.gathering = &batch[Item]{cancel: cancel, done: make(chan struct{})}
		go b.run(ctx, b.gathering, b.began.Add(b.Pause))
	}
	b.gathering.items = append(b.gathering.items, item)
	b.gathering.callers++
	return b.gathering
}

// leave reports whether the caller was the last.
func (b *Batcher[Item]) leave(left *batch[Item]) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if left.callers--; left.callers == 0 && b.gathering == left {
		b.gathering = nil
	}
	return left.callers == 0
}

func (b *Batcher[Item]) run(ctx context.Context, own *batch[Item], due time.Time) {
	defer close(own.done)
	defer own.cancel()
	if !Until(ctx, due) {
		return
	}
	b.mu.Lock()
	if b.began = time.Now(); b.gathering == own {
		b.gathering = nil
	}
	b.mu.Unlock()
	own.err = b.Do(ctx, own.items)
}
