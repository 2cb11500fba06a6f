package wait

import (
	"container/list"
	"sync"
	"time"
)

// UnderWay is a set of operations that have begun and not ended. One that hangs shows in it, however many others pass it.
type UnderWay struct {
	mu    sync.Mutex
	began list.List // of time.Time, the oldest first
}

// Begin adds an operation until end is called.
func (u *UnderWay) Begin() (end func()) {
	u.mu.Lock()
	defer u.mu.Unlock()
	operation := u.began.PushBack(time.Now())
	return func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.began.Remove(operation)
	}
}

// Longest returns the age of the oldest operation, or zero.
func (u *UnderWay) Longest() time.Duration {
	u.mu.Lock()
	defer u.mu.Unlock()
	if oldest := u.began.Front(); oldest != nil {
		return time.Since(oldest.Value.(time.Time))
	}
	return 0
}
