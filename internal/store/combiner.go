package store

import (
	"context"
	"sync"

	"github.com/paddockfs/paddock/internal/net/wire"
)

// Once crowdedSteps are queued, which is a few milliseconds of work, each connection may add only one more.
const crowdedSteps = 1024

// A combiner runs short steps under a lock, in the order of their arrival (flat combining).
//
// A step that comes alone runs at once, on its caller's goroutine. Those that come meanwhile are run
// together by one goroutine, so the lock is not left idle while each of their callers is woken in turn.
// A step must not wait for anything, nor use the combiner.
type combiner struct {
	lock  sync.Locker
	turns wire.Turns

	mu     sync.Mutex
	busy   bool // some goroutine is running steps, and will see to the queue
	queued []*queuedStep
}

type queuedStep struct {
	run  func()
	done sync.WaitGroup
}

// do returns once the step has run. The caller must not hold the lock.
func (c *combiner) do(ctx context.Context, run func()) {
	c.mu.Lock()
	if len(c.queued) >= crowdedSteps {
		c.mu.Unlock()
		release := c.turns.Take(ctx)
		// If the turn were kept once the crowd had gone, those behind it would still go one for each two wake-ups.
		if c.mu.Lock(); len(c.queued) < crowdedSteps {
			release()
		} else {
			defer release()
		}
	}
	if step := c.runOrQueue(run); step != nil {
		step.done.Wait()
	}
}

// post is do for a step that its caller need not wait for.
func (c *combiner) post(run func()) {
	c.mu.Lock()
	c.runOrQueue(run)
}

// runOrQueue returns nil if the step has run. It needs c.mu, and unlocks it.
func (c *combiner) runOrQueue(run func()) *queuedStep {
	if !c.busy {
		c.runAlone(run)
		return nil
	}
	step := &queuedStep{run: run}
	step.done.Add(1)
	c.queued = append(c.queued, step)
	c.mu.Unlock()
	return step
}

// runAlone needs c.mu, and unlocks it.
func (c *combiner) runAlone(run func()) {
	c.busy = true
	c.mu.Unlock()
	c.lock.Lock()
	run()
	c.lock.Unlock()
	if batch := c.takeBatch(); batch != nil {
		go c.drain(batch)
	}
}

func (c *combiner) drain(batch []*queuedStep) {
	for ; batch != nil; batch = c.takeBatch() {
		c.lock.Lock()
		for _, step := range batch {
			step.run()
		}
		c.lock.Unlock()
		for _, step := range batch {
			step.done.Done()
		}
	}
}

// takeBatch empties the queue. If it returns nil, the caller's duty is over.
func (c *combiner) takeBatch() (batch []*queuedStep) {
	c.mu.Lock()
	defer c.mu.Unlock()
	batch, c.queued = c.queued, nil
	c.busy = batch != nil
	return batch
}
