package fusedev

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/semaphore"
)

// Any number of threads may be in a read or a write, and each such request needs up to a megabyte. So those beyond a budget wait, and take none of the process's memory until their turn.
// The device is read all the while, since whatever the others wait for may be in it. Loads and write-backs never wait: the kernel bounds them, and recalls need them.
// Nor does a write that a recall waits for, since those that have the room may be waiting for another node's recalls, and that node's for ours.

const (
	// spareBytes is for requests whose callers are being killed, and which are served only to be refused.
	spareBytes = 4 * largeBytes
	// Once fewWrites are in hand, a short one is copied out of its large buffer.
	fewWrites = 4
	// Short requests have one part in shortShare on top of the budget.
	shortShare = 8
)

// GivenUp is the channel of interrupts of a request whose Patience has ended already.
var GivenUp = func() chan struct{} { c := make(chan struct{}); close(c); return c }()

// ErrUrged is the cause with which a Patience ends if the request is to be served at once, beyond the budget.
var ErrUrged = errors.New("a recall waits for the request")

// A Patience returns a context that ends if the request's caller is not to wait any longer, and a function to call after the wait.
type Patience func(interrupted <-chan struct{}, h *fuse.InHeader, writes bool) (context.Context, func())

// A room is a budget. Short requests that find it full have a smaller one to themselves, so that they do not queue behind long ones, which may be waiting for anything.
type room struct {
	*semaphore.Weighted
	short *semaphore.Weighted
}

func newRoom(bytes int64) room {
	return room{semaphore.NewWeighted(bytes), semaphore.NewWeighted(bytes / shortShare)}
}

type rooms struct {
	reads, writes room
	spare         *semaphore.Weighted
	patience      Patience
	writesInHand  atomic.Int32
	counters      atomic.Int32 // see CountPages
	// reserved says that the reader of the device has room for whatever comes next. It and pipe are that goroutine's own.
	reserved bool
	pipe     *pipe
}

// Bound gives direct reads that many bytes, and writes as many again. It must come between StartGuard and Serve.
func (d *Device) Bound(bytes int64, patience Patience) {
	if bytes = max(bytes, spareBytes); !d.logs { // go-fuse would have to know of a request while it waits
		d.rooms = &rooms{reads: newRoom(bytes), writes: newRoom(bytes), spare: semaphore.NewWeighted(spareBytes), patience: patience}
	}
}

// A claim is the room that a request holds.
type claim struct {
	of    *semaphore.Weighted
	bytes int64
}

func (c claim) release() {
	if c.of != nil {
		c.of.Release(c.bytes)
	}
}

// needsRoom looks only at the head of the frame.
func (d *Device) needsRoom(r request) bool {
	if d.rooms == nil {
		return false
	}
	switch r.header().Opcode {
	case opRead:
		in := inOf[fuse.ReadIn](r)
		return in.ReadFlags&fuse.READ_LOCKOWNER != 0 && outHeaderBytes+int(in.Size) > smallBytes
	case opWrite:
		return !r.isWriteBack() && r.header().Length > smallBytes
	}
	return false
}

// next reads a request into the buffer. If the request keeps that, it is its borrowed.
func (d *Device) next(buffer *large) (r request, err error) {
	rs := d.rooms
	if rs != nil && !rs.reserved {
		rs.reserved = rs.writes.TryAcquire(largeBytes)
	}
	if rs != nil && (!rs.reserved || d.countsPages()) && d.hasPipe() {
		r, err = d.nextThroughPipe(buffer)
	} else {
		var n int
		n, err = d.reader.Read(buffer[:])
		r = request{frame: buffer[:n], borrowed: buffer}
	}
	if err != nil || r.rest != nil {
		return r, err
	}
	if !d.needsRoom(r) || r.header().Opcode != opWrite || !rs.reserved {
		return r.keptIfOver(smallBytes), nil
	}
	if rs.writesInHand.Add(1) > fewWrites {
		r = r.keptIfOver(largeBytes / 2)
	}
	r.claim, rs.reserved = claim{rs.writes.Weighted, int64(cap(r.frame))}, false
	rs.writes.Release(largeBytes - r.claim.bytes)
	return r, nil
}

// keptIfOver copies a shorter frame, so that its buffer can be used again.
func (r request) keptIfOver(bytes int) request {
	if len(r.frame) > bytes {
		return r
	}
	return request{frame: append(make([]byte, 0, max(len(r.frame), inHeaderBytes)), r.frame...)}
}

// enter waits for room.
func (rs *rooms) enter(r *request, in room, bytes int) claim {
	room := in.Weighted
	if room.TryAcquire(int64(bytes)) {
		return claim{room, int64(bytes)}
	}
	if bytes <= mediumBytes {
		room = in.short
	}
	ctx, done := rs.patience(r.interrupted, r.header(), in == rs.writes)
	defer done()
	if room.Acquire(ctx, int64(bytes)) != nil {
		if context.Cause(ctx) == ErrUrged {
			return claim{}
		}
		room, r.interrupted = rs.spare, GivenUp
		_ = room.Acquire(context.Background(), int64(bytes)) // that context never ends
	}
	return claim{room, int64(bytes)}
}

// leave is for a write that came with its claim.
func (rs *rooms) leave(c claim) {
	rs.writesInHand.Add(-1)
	c.release()
}
