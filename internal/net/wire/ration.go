package wire

import (
	"runtime"
	"sync"
	"time"

	"github.com/paddockfs/paddock"
)

// A server that begins every call as it arrives makes all its work wait for a processor alike, renewals and Raft included.
// So beyond a limit, the calls of *rationed* methods queue, and their connections take turns.
//
// Calls may also be under way because they wait for something else, even for a call in the queue.
// So the limit holds only while processors are short, and even then the queue never stands still.

const (
	rationPerProcessor = 256
	// Each spareCheck, a server that has a processor to spare begins spareCalls more. One that has none begins a single call.
	spareCheck = 2 * time.Millisecond
	spareCalls = 64
)

// A ration limits the calls that are under way.
type ration struct {
	limit int
	// awaitCheck waits for the next check, and reports whether there is a processor to spare.
	awaitCheck func() bool

	mu       sync.Mutex
	methods  map[uint16]bool
	underWay int
	// waiting has each connection's calls, the oldest first, and turns the connections that have any, the next first.
	waiting  map[*link][]chan struct{}
	turns    []*link
	checking bool
}

func newRation() *ration {
	return &ration{limit: rationPerProcessor * runtime.GOMAXPROCS(0), awaitCheck: wakesOnTime,
		methods: map[uint16]bool{}, waiting: map[*link][]chan struct{}{}}
}

func wakesOnTime() bool {
	began := time.Now()
	time.Sleep(spareCheck)
	runtime.Gosched() // a goroutine that a timer wakes goes ahead of the others
	return time.Since(began) < 2*spareCheck
}

// Ration makes the methods' calls give way to all others while the server is overloaded. Those of other servers never do.
func (s *Server) Ration(ids ...uint16) {
	s.ration.mu.Lock()
	defer s.ration.mu.Unlock()
	for _, id := range ids {
		s.ration.methods[id] = true
	}
}

// begin waits for the call's turn, and reports whether it needed one. If so, end must follow.
func (r *ration) begin(from *link, caller Peer, method uint16) bool {
	if caller.Role == paddock.RoleServer {
		return false
	}
	r.mu.Lock()
	switch {
	case !r.methods[method]:
		r.mu.Unlock()
		return false
	case r.underWay < r.limit:
		r.underWay++
		r.mu.Unlock()
		return true
	}
	turn := make(chan struct{})
	if r.waiting[from] = append(r.waiting[from], turn); len(r.waiting[from]) == 1 {
		r.turns = append(r.turns, from)
	}
	if !r.checking {
		r.checking = true
		go r.check()
	}
	r.mu.Unlock()
	<-turn
	return true
}

func (r *ration) end() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.underWay--; r.underWay < r.limit {
		r.letIn(1)
	}
}

func (r *ration) check() {
	for more := true; more; {
		calls := 1
		if r.awaitCheck() {
			calls = spareCalls
		}
		r.mu.Lock()
		r.letIn(calls)
		more = len(r.turns) > 0
		r.checking = more
		r.mu.Unlock()
	}
}

func (r *ration) letIn(calls int) {
	for ; calls > 0 && len(r.turns) > 0; calls-- {
		next := r.turns[0]
		close(r.waiting[next][0])
		r.underWay++
		if r.turns, r.waiting[next] = r.turns[1:], r.waiting[next][1:]; len(r.waiting[next]) > 0 {
			r.turns = append(r.turns, next)
		} else {
			delete(r.waiting, next)
		}
	}
}
