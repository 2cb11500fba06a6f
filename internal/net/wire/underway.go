package wire

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// A connection with this much under way is told ErrBusy, so that one runaway peer cannot starve the rest.
	maxCallsPerConnection = 2048
	maxBytesPerConnection = 128 << 20
	// Each method may have this much under way even on a connection that is full. Calls wait for calls
	// of other methods, as a read of a prepared key does for the call that finishes its transaction.
	// If waiters could take all the room, two servers would refuse each other the calls that end the wait.
	reservedCallsPerMethod = 128
	reservedBytesPerMethod = 2 << 20
	// A reply of file data takes up to 1 MiB, however short its request. Only this many are made or waiting to leave at once.
	maxBulkRepliesPerConnection = maxBytesPerConnection >> 20
	// A call that was given up has cancelGrace to finish. Cancelling is for calls that wait, and the rest are better left to end whole.
	cancelGrace = time.Second
)

// A load is how much some calls hold of a server.
type load struct{ calls, bytes int }

func (l load) plus(calls, bytes int) load { return load{l.calls + calls, l.bytes + bytes} }

// A caller is an accepted connection, and its calls that the server has admitted and not yet answered.
type caller struct {
	peer    Peer
	serial  uint32
	link    *link
	workers *wait.Workers[*task]
	tasks   sync.WaitGroup
	share   share
	// bulkReplies holds a value for each call that may have a reply of file data in memory.
	bulkReplies chan struct{}

	mu       sync.Mutex
	total    load
	byMethod map[uint16]load               // of those that the peer may call
	cancels  map[uint32]context.CancelFunc // by call number
}

type callerKey struct{}

func newCaller(serving context.Context, conn net.Conn, peer Peer, serial uint32, workers *wait.Workers[*task]) *caller {
	c := &caller{peer: peer, serial: serial, workers: workers, byMethod: map[uint16]load{}, cancels: map[uint32]context.CancelFunc{},
		bulkReplies: make(chan struct{}, maxBulkRepliesPerConnection)}
	c.link = newLink(context.WithValue(serving, callerKey{}, c), conn)
	return c
}

// callerOf returns nil unless ctx is a handler's.
func callerOf(ctx context.Context) *caller {
	c, _ := ctx.Value(callerKey{}).(*caller)
	return c
}

// admit gives the task its context, or reports false if there is no room. Remove must follow.
func (c *caller) admit(t *task) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	own := c.byMethod[t.method.ID].plus(1, len(t.body.bytes))
	fitsBytes := c.total.bytes < maxBytesPerConnection
	fitsShared := fitsBytes && c.total.calls < maxCallsPerConnection
	fitsReserve := c.mayCall(t.method) && own.calls <= reservedCallsPerMethod && (fitsBytes || own.bytes <= reservedBytesPerMethod)
	if !fitsShared && !fitsReserve {
		return false
	}
	t.ctx, t.cancel = context.WithCancel(c.link.ctx)
	c.cancels[t.header.number] = t.cancel
	c.count(t.method, 1, len(t.body.bytes))
	c.tasks.Add(1)
	return true
}

func (c *caller) remove(t *task) {
	defer c.tasks.Done()
	t.cancel()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.count(t.method, -1, -len(t.body.bytes))
	delete(c.cancels, t.header.number)
}

func (c *caller) count(m *method, calls, bytes int) {
	if c.total = c.total.plus(calls, bytes); c.mayCall(m) {
		c.byMethod[m.ID] = c.byMethod[m.ID].plus(calls, bytes)
	}
}

func (c *caller) mayCall(m *method) bool { return m.Roles&c.peer.Role != 0 }

// cancel ends the context of a call that has been given up. It may have been answered already.
func (c *caller) cancel(number uint32) {
	c.mu.Lock()
	cancel := c.cancels[number]
	c.mu.Unlock()
	if cancel != nil {
		time.AfterFunc(cancelGrace, cancel)
	}
}

// Lasting returns, for the context of a handler, one that ends only with the caller's connection.
// It is for work that must not stop half done just because its caller has given up.
func Lasting(ctx context.Context) context.Context {
	if from := callerOf(ctx); from != nil {
		return from.link.ctx
	}
	return ctx
}
