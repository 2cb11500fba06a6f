package client

import (
	"context"
	"math/bits"
	"sync"

	"golang.org/x/sync/semaphore"
)

// Buffers come in powers of two, from a page to a whole piece.
const (
	minBufferShift = 12
	maxBufferShift = 20
)

// buffers lends memory for written bytes, up to a limit.
type buffers struct {
	room *semaphore.Weighted
	free [maxBufferShift + 1]sync.Pool
}

func newBuffers(limitBytes int64) *buffers { return &buffers{room: semaphore.NewWeighted(limitBytes)} }

func shiftFor(size int) int { return min(max(bits.Len(uint(size-1)), minBufferShift), maxBufferShift) }

// take waits for an empty buffer that has room for size bytes, or else for a whole piece.
func (b *buffers) take(ctx context.Context, size int) ([]byte, error) {
	shift := shiftFor(size)
	if b.room.Acquire(ctx, 1<<shift) != nil {
		return nil, gaveUp(ctx)
	}
	return b.get(shift), nil
}

// tryTake is take, but returns nil where take would wait.
func (b *buffers) tryTake(size int) []byte {
	shift := shiftFor(size)
	if !b.room.TryAcquire(1 << shift) {
		return nil
	}
	return b.get(shift)
}

func (b *buffers) get(shift int) []byte {
	if buffer, ok := b.free[shift].Get().(*[]byte); ok {
		return (*buffer)[:0]
	}
	return make([]byte, 0, 1<<shift)
}

func (b *buffers) giveBack(buffer []byte) {
	b.free[shiftFor(cap(buffer))].Put(&buffer)
	b.room.Release(int64(cap(buffer)))
}
