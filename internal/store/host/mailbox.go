package host

import "sync"

// A bell wakes one goroutine. Rings that it has not yet heard count as one.
type bell chan struct{}

func newBell() bell { return make(bell, 1) }

func (b bell) ring() {
	select {
	case b <- struct{}{}:
	default:
	}
}

// A mailbox is a queue that never makes its senders wait, and whose one reader takes
// all that has gathered. Raft's flow control is what bounds it.
type mailbox[T any] struct {
	bell

	mu    sync.Mutex
	items []T
}

func newMailbox[T any]() *mailbox[T] { return &mailbox[T]{bell: newBell()} }

// add queues an item without waking the reader.
func (m *mailbox[T]) add(item T) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.items = append(m.items, item)
}

// take returns the queued items. The reader hands back its last slice, to be used again.
func (m *mailbox[T]) take(spent []T) []T {
	clear(spent)
	m.mu.Lock()
	defer m.mu.Unlock()
	items := m.items
	m.items = spent[:0]
	return items
}
