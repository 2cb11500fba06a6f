package wire

import (
	"context"
	"sync"
)

// Turns lets connections take turns at a mutex. A server that is short of processors is slow to hand a mutex
// on, and one peer may have thousands of calls queueing for it. With Turns, the others wait behind one of them.
// Connections that share a lane also share its turn.
type Turns struct{ lanes [64]sync.Mutex }

// Lock locks mu, for the handler whose context that is.
func (t *Turns) Lock(ctx context.Context, mu interface {
	Lock()
	TryLock() bool
}) {
	if mu.TryLock() {
		return
	}
	defer t.Take(ctx)()
	mu.Lock()
}

// Take waits until no other call of the handler's connection has the turn.
func (t *Turns) Take(ctx context.Context) (release func()) {
	from := callerOf(ctx)
	if from == nil {
		return func() {}
	}
	lane := &t.lanes[from.serial%uint32(len(t.lanes))]
	lane.Lock()
	return lane.Unlock
}
