package lease

import (
	"context"
	"sync"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
)

// slots are an epoch's places for receipts. Each partition has api.MaxSlots of its own,
// so that changes which wait for one partition do not keep those of the others from starting.
type slots struct {
	mu       sync.Mutex
	pools    map[paddock.Partition]*slotPool
	sequence uint64
}

type slotPool struct {
	turns chan struct{} // holds a value for each slot in use
	free  []uint16      // a stack, so that few receipts are kept
	made  uint16
}

func (s *slots) of(p paddock.Partition) *slotPool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.pools == nil {
		s.pools = map[paddock.Partition]*slotPool{}
	}
	if s.pools[p] == nil {
		s.pools[p] = &slotPool{turns: make(chan struct{}, api.MaxSlots)}
	}
	return s.pools[p]
}

// take waits for a free slot in p, and returns it with a sequence number greater than any before.
func (s *slots) take(ctx context.Context, p paddock.Partition) (slot uint16, sequence uint64, _ error) {
	pool := s.of(p)
	select {
	case pool.turns <- struct{}{}:
	case <-ctx.Done():
		return 0, 0, paddock.Interrupted(ctx)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if last := len(pool.free) - 1; last >= 0 {
		slot, pool.free = pool.free[last], pool.free[:last]
	} else {
		slot = pool.made
		pool.made++
	}
	s.sequence++
	return slot, s.sequence, nil
}

func (s *slots) release(p paddock.Partition, slot uint16) {
	pool := s.of(p)
	s.mu.Lock()
	pool.free = append(pool.free, slot)
	s.mu.Unlock()
	<-pool.turns
}
