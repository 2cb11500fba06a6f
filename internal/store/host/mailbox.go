package host

import (
	"sync"

	"github.com/paddockfs/paddock/internal/wait"
)

// A mailbox is a queue that never makes its senders wait, and whose one reader takes
// all that has gathered. Raft's flow control is what bounds it.
type mailbox[T any] struct {
	wait.Bell

	mu    sync.Mutex
	items []T
}

func newMailbox[T any]() *mailbox[T] { return &mailbox[T]{Bell: wait.NewBell()} }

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
