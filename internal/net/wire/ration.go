package wire

import (
	"container/heap"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/wait"
)

// A server that begins every call as it arrives makes all its work wait alike, Raft, renewals and fences included.
// So calls of *rationed* methods queue beyond a limit, and all others go ahead of them.
//
// The limit follows the time that a goroutine spends in the runtime's queue: it falls while that is long, and rises while it is short.
// The calls that wait are begun by start-time fair queueing, so the connection that has lately had least goes first.

const (
	// A call costs one unit, and another for each unitBytes of its request or its reply.
	unitBytes = 32 << 10
	// A connection that has had less than its share may save up savedUnits, which is enough for one small file's calls.
	savedUnits = 16
	// However many connections there are, they raise the least limit by no more than maxFloorFactor.
	maxFloorFactor = 32
	// The limit is adjusted each checkPause, by whether a goroutine waits for longer than queueTarget.
	checkPause  = 2 * time.Millisecond
	queueTarget = time.Millisecond
)

// Limits say how many units of rationed calls a server may have under way.
type Limits struct {
	// The limit is at least Least, and Each more for every connection that has such calls, so that many mounts' changes still share a sync. It never passes Most.
	Least, Each, Most int
	// A call ceases to count after one to two Spans. It is probably waiting, and perhaps for a call in the queue.
	Span time.Duration
}

// A ration limits the calls that are under way.
type ration struct {
	// awaitCheck waits for the next check, and reports whether processors are short.
	awaitCheck func() bool
	// proceed is given each ticket whose wait has ended. It is called without the lock, and must not wait.
	proceed func(*ticket)

	mu sync.Mutex
	Limits
	limit int // unless the floor is greater
	// callers counts the connections that have calls under way or waiting.
	callers int
	// recent has the units under way that began in this span, and older those of the last.
	recent, older int
	span          uint64
	spanBegan     time.Time
	// served is the greatest start of a call that has begun.
	served  int64
	waiting tickets
	// queued counts the tickets that have ever had to wait.
	queued uint64
	drains []*drain
	// checking is nil unless check runs, and is closed when that ends.
	checking chan struct{}
}

// A share is one connection's account. The ration's lock guards it.
type share struct {
	// next is the start of its next call, in units on the ration's clock.
	next  int64
	calls int
}

// A ticket is a rationed call.
type ticket struct {
	task  *task
	from  *share
	start int64
	units int
	span  uint64
	// These are zero unless it has had to wait. The place is in the order of arrival.
	place    uint64
	queuedAt time.Time
}

// A drain waits for the tickets that are left of those up to a place.
type drain struct {
	through uint64
	left    int
	done    chan struct{}
}

func newRation(proceed func(*ticket)) *ration {
	return &ration{awaitCheck: awaitCheck, proceed: proceed}
}

func awaitCheck() bool {
	time.Sleep(checkPause)
	return wait.Yield() > queueTarget
}

// Ration makes the methods' calls give way to all others while the server is overloaded. Those of other servers never do.
// The methods must have their handlers already.
func (s *Server) Ration(limits Limits, ids ...uint16) {
	s.ration.mu.Lock()
	s.ration.Limits = limits
	s.ration.mu.Unlock()
	s.changeMethods(func(methods map[uint16]*method) {
		for _, id := range ids {
			m := *methods[id]
			m.rationed = true
			methods[id] = &m
		}
	})
}

// AwaitQueued returns once every call that now waits for its turn has had it, and reports false if ctx ends first.
func (s *Server) AwaitQueued(ctx context.Context) bool { return s.ration.awaitQueued(ctx) }

func (r *ration) awaitQueued(ctx context.Context) bool {
	r.mu.Lock()
	if len(r.waiting) == 0 {
		r.mu.Unlock()
		return true
	}
	d := &drain{r.queued, len(r.waiting), make(chan struct{})}
	r.drains = append(r.drains, d)
	r.mu.Unlock()
	select {
	case <-d.done:
		return true
	case <-ctx.Done():
		return false
	}
}

func (m *method) isRationedFor(peer Peer) bool {
	return m.rationed && peer.Role != paddock.RoleServer
}

// begin reports whether the call may begin at once. If not, proceed is given the ticket when it may. End must follow either way.
func (r *ration) begin(t *ticket, from *share, requestBytes int) (atOnce bool) {
	t.from, t.units = from, 1+requestBytes/unitBytes
	r.mu.Lock()
	defer r.unlockAndLetIn()
	t.start = max(from.next, r.served-savedUnits)
	from.next = t.start + int64(t.units)
	if from.calls++; from.calls == 1 {
		r.callers++
	}
	if atOnce = len(r.waiting) == 0 && r.hasRoom(); atOnce {
		r.count(t)
	} else {
		r.queued++
		t.place, t.queuedAt = r.queued, time.Now()
		heap.Push(&r.waiting, t)
	}
	return atOnce
}

func (r *ration) end(t *ticket, replyBytes int) {
	r.mu.Lock()
	defer r.unlockAndLetIn()
	t.from.next += int64(replyBytes / unitBytes)
	if t.from.calls--; t.from.calls == 0 {
		r.callers--
	}
	switch t.span {
	case r.span:
		r.recent -= t.units
	case r.span - 1:
		r.older -= t.units
	}
}

func (r *ration) isBusy() bool { return r.recent+r.older >= r.floor() }

func (r *ration) floor() int { return min(r.Least+r.Each*r.callers, maxFloorFactor*r.Least, r.Most) }

func (r *ration) hasRoom() bool { return r.recent+r.older < max(r.limit, r.floor()) }

func (r *ration) count(t *ticket) {
	t.span, r.served, r.recent = r.span, max(r.served, t.start), r.recent+t.units
}

// unlockAndLetIn ends every change. So a ticket waits only while there is no room, and check then runs.
func (r *ration) unlockAndLetIn() {
	let := make([]*ticket, 0, 4)
	for len(r.waiting) > 0 && r.hasRoom() {
		t := heap.Pop(&r.waiting).(*ticket)
		r.count(t)
		r.drains = slices.DeleteFunc(r.drains, func(d *drain) bool { return d.endsWith(t) })
		let = append(let, t)
	}
	if r.checking == nil && r.isBusy() {
		r.checking, r.spanBegan = make(chan struct{}), time.Now()
		go r.check()
	}
	r.mu.Unlock()
	for _, t := range let {
		r.proceed(t)
	}
}

func (d *drain) endsWith(t *ticket) bool {
	if t.place <= d.through {
		if d.left--; d.left == 0 {
			close(d.done)
		}
	}
	return d.left == 0
}

// check runs only while the floor could bind, so a server at ease has no timer.
func (r *ration) check() {
	for more := true; more; {
		isShort := r.awaitCheck()
		r.mu.Lock()
		if time.Since(r.spanBegan) >= r.Span {
			r.span, r.spanBegan, r.recent, r.older = r.span+1, time.Now(), 0, r.recent
		}
		if isShort {
			r.limit = min(r.limit, r.recent+r.older) * 7 / 8
		} else if len(r.waiting) > 0 {
			r.limit = min(max(r.limit, r.floor())*9/8+1, r.Most)
		}
		if more = r.isBusy() || len(r.waiting) > 0; !more {
			close(r.checking)
			r.checking = nil
		}
		r.unlockAndLetIn()
	}
}

// awaitRest returns once check has ended, which it does soon after the last call.
func (r *ration) awaitRest() {
	r.mu.Lock()
	checking := r.checking
	r.mu.Unlock()
	if checking != nil {
		<-checking
	}
}

// tickets is a heap, with the least start first.
type tickets []*ticket

func (ts tickets) Len() int           { return len(ts) }
func (ts tickets) Less(i, j int) bool { return ts[i].start < ts[j].start }
func (ts tickets) Swap(i, j int)      { ts[i], ts[j] = ts[j], ts[i] }
func (ts *tickets) Push(t any)        { *ts = append(*ts, t.(*ticket)) }

func (ts *tickets) Pop() any {
	last := len(*ts) - 1
	t := (*ts)[last]
	(*ts)[last], *ts = nil, (*ts)[:last]
	return t
}
