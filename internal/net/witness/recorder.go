package witness

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

// callTimeout bounds a call whose witness may have forgotten it.
const callTimeout = 10 * time.Second

// A Recorder has witnesses record the marks that a running server's acknowledgements wait for.
//
// It differs from a Panel in two ways. It needs only half of the seats, and half of the block servers
// for theirs, since any half meets the majority that a start asks. And it keeps at most one call open
// to each witness, because marks may come far faster than the slowest witness can sync them.
//
// A Recorder is for one goroutine.
type Recorder struct {
	own  *Witness
	pool *wire.Pool
	name string

	// has is the highest mark that each witness has recorded, by address.
	has     map[string]uint64
	calling map[string]bool
	answers chan answer
	calls   sync.WaitGroup
	life    context.Context
	end     context.CancelFunc
}

// NewRecorder returns a recorder for the named server, given its own witness.
func NewRecorder(own *Witness, pool *wire.Pool, name string) *Recorder {
	r := &Recorder{own: own, pool: pool, name: name, has: map[string]uint64{}, calling: map[string]bool{}, answers: make(chan answer)}
	r.life, r.end = context.WithCancel(context.Background())
	return r
}

// Close ends the calls that are still open.
func (r *Recorder) Close() {
	r.end()
	r.calls.Wait()
}

// Record returns nothing once enough witnesses have the mark, which must be on this server's disk already.
// If ctx ends first, it returns the addresses of those that lack it. Half of any one seating of peers is enough,
// so the Panel of a start that lacks the mark must have them all.
func (r *Recorder) Record(ctx context.Context, mark uint64, seats *Seats) (missing []string) {
	has := func(addr string) bool { return r.has[addr] >= mark }
	for !seats.Attest(has) {
		missing = slices.DeleteFunc(union(slices.Concat(seats.Peers...), seats.Blocks, seats.Spread), has)
		for _, addr := range missing {
			if !r.calling[addr] {
				r.calling[addr] = true
				r.calls.Go(func() { r.call(addr, mark) })
			}
		}
		select {
		case a := <-r.answers:
			r.calling[a.addr] = false
			if a.said != nil {
				r.has[a.addr] = a.said.Testimony.Marks[r.name]
			}
		case <-ctx.Done():
			return missing
		}
	}
	r.own.noteRecorded(mark)
	return nil
}

func (r *Recorder) call(addr string, mark uint64) {
	ctx, cancel := context.WithTimeout(r.life, callTimeout)
	defer cancel()
	told := r.own.latest.Load().tell(r.own)
	told.Testimony.Marks[r.name] = mark
	said, err := exchange.Call(ctx, r.pool.To(addr), told)
	if err != nil || !told.isTakenBy(said) {
		said = nil
		wait.For(r.life, retryPause)
	}
	select {
	case r.answers <- answer{addr, said}:
	case <-r.life.Done():
	}
}

func union(lists ...[]string) (all []string) {
	for _, addr := range slices.Concat(lists...) {
		if !slices.Contains(all, addr) {
			all = append(all, addr)
		}
	}
	return all
}

func count(addrs []string, counts func(addr string) bool) (n int) {
	for _, addr := range addrs {
		if counts(addr) {
			n++
		}
	}
	return n
}
