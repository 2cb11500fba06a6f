package wire_test

import (
	"context"
	"sync"
	"testing"

	"github.com/paddockfs/paddock/internal/lab/simnet"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// A takenMutex says who has come to wait for it, and lets everybody through once it is freed.
type takenMutex struct {
	caller string
	queue  chan<- string
	freed  <-chan struct{}
}

func (takenMutex) TryLock() bool { return false }

func (m takenMutex) Lock() {
	m.queue <- m.caller
	<-m.freed
}

// It is on real time, since virtual time stands still while anything waits for a mutex.
func TestAFloodOfCallsTakesOnePlaceInTheQueueForAMutex(t *testing.T) {
	const flood = 1000
	var (
		turns          wire.Turns
		callers        sync.WaitGroup
		entered, queue = make(chan struct{}, flood+1), make(chan string, flood+1)
		freed          = make(chan struct{})
	)
	r := &rig{net: simnet.New()}
	r.startServer(t)
	other.Handle(r.server, func(ctx context.Context, b *blob) (*blob, error) {
		entered <- struct{}{}
		turns.Lock(ctx, takenMutex{wire.PeerOf(ctx).Name, queue, freed})
		return b, nil
	})
	defer callers.Wait()
	defer close(freed)
	for name, calls := range map[string]int{"runaway": flood, "quiet": 1} {
		client := r.connect(t, name)
		for range calls {
			callers.Go(func() { other.Call(t.Context(), client, &blob{}) })
		}
	}
	for range flood + 1 {
		<-entered
	}
	if first, second := <-queue, <-queue; first == second || len(queue) > 0 {
		t.Errorf("the queue has %s, %s and %d more", first, second, len(queue))
	}
}
