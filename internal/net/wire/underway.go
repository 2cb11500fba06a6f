package wire

import (
	"context"
	"sync"
	"time"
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

// underWay has the calls of one connection that a server has admitted, and not yet answered.
type underWay struct {
	mu       sync.Mutex
	total    load
	byMethod map[uint16]load
	cancels  map[uint32]context.CancelFunc // by call number
	share    share
	// bulkReplies holds a value for each call that may have a reply of file data in memory.
	bulkReplies chan struct{}
}

func newUnderWay() *underWay {
	return &underWay{byMethod: map[uint16]load{}, cancels: map[uint32]context.CancelFunc{},
		bulkReplies: make(chan struct{}, maxBulkRepliesPerConnection)}
}

// admit returns the context for a call's handler and a function that ends the call, or false if there is no room.
func (u *underWay) admit(connection context.Context, h header, bytes int, hasReserve bool) (_ context.Context, end func(), ok bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	own := u.byMethod[h.method].plus(1, bytes)
	fitsBytes := u.total.bytes < maxBytesPerConnection
	fitsShared := fitsBytes && u.total.calls < maxCallsPerConnection
	fitsReserve := hasReserve && own.calls <= reservedCallsPerMethod && (fitsBytes || own.bytes <= reservedBytesPerMethod)
	if !fitsShared && !fitsReserve {
		return nil, nil, false
	}
	ctx, cancel := context.WithCancel(connection)
	u.total, u.byMethod[h.method], u.cancels[h.number] = u.total.plus(1, bytes), own, cancel
	return ctx, func() {
		cancel()
		u.remove(h, bytes)
	}, true
}

func (u *underWay) remove(h header, bytes int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.total = u.total.plus(-1, -bytes)
	u.byMethod[h.method] = u.byMethod[h.method].plus(-1, -bytes)
	if u.byMethod[h.method].calls == 0 {
		delete(u.byMethod, h.method)
	}
	delete(u.cancels, h.number)
}

// cancel ends the context of a call whose caller has given up. It may have been answered already.
func (u *underWay) cancel(number uint32) {
	u.mu.Lock()
	cancel := u.cancels[number]
	u.mu.Unlock()
	if cancel != nil {
		time.AfterFunc(cancelGrace, cancel)
	}
}

type connectionKey struct{}

// Lasting returns, for the context of a handler, one that ends only with the caller's connection.
// It is for work that must not stop half done just because its caller has given up.
func Lasting(ctx context.Context) context.Context {
	if connection, ok := ctx.Value(connectionKey{}).(context.Context); ok {
		return connection
	}
	return ctx
}
