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
	// Neighbours are as in the Panel.
	Neighbours []string

	own    *Witness
	pool   *wire.Pool
	name   string
	blocks []string
	spread []string

	// has is the highest mark that each witness has recorded, by address.
	has     map[string]uint64
	calling map[string]bool
	answers chan answer
	calls   sync.WaitGroup
	life    context.Context
	end     context.CancelFunc
}

// NewRecorder returns a recorder for the named server, given its own witness and the addresses of the block servers.
func NewRecorder(own *Witness, pool *wire.Pool, name string, blocks []string) *Recorder {
	r := &Recorder{own: own, pool: pool, name: name, blocks: blocks, has: map[string]uint64{}, calling: map[string]bool{}, answers: make(chan answer)}
	r.life, r.end = context.WithCancel(context.Background())
	return r
}

// AlsoSeat names a second choice of block servers, as in the Panel. Half of either fills their seat.
func (r *Recorder) AlsoSeat(blocks []string) { r.spread = blocks }

// Close ends the calls that are still open.
func (r *Recorder) Close() {
	r.end()
	r.calls.Wait()
}

// Record returns nothing once enough witnesses have the mark, which must be on this server's disk already.
// If ctx ends first, it returns the addresses of those that lack it. Half of any one seating of peers is enough,
// so the Panel of a start that lacks the mark must have them all.
func (r *Recorder) Record(ctx context.Context, mark uint64, seatings ...[]string) (missing []string) {
	has := func(addr string) bool { return r.has[addr] >= mark }
	for !r.isEnough(seatings, has) {
		missing = slices.DeleteFunc(union(slices.Concat(seatings...), r.blocks, r.spread), has)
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

func (r *Recorder) isEnough(seatings [][]string, has func(addr string) bool) bool {
	return slices.ContainsFunc(seatings, func(peers []string) bool {
		hasHalf := isHalf(peers, r.blocks, has) || len(r.spread) > 0 && isHalf(peers, r.spread, has)
		return hasHalf && r.hasLeftDomain(slices.Concat(peers, r.blocks, r.spread), has)
	})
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

// isHalf reports whether the witnesses that have a mark include one of every quorum of a Panel.
func isHalf(peers, blocks []string, has func(addr string) bool) bool {
	seats, filled := len(peers), count(peers, has)
	if len(blocks) > 0 {
		seats++
		if 2*count(blocks, has) >= len(blocks) {
			filled++
		}
	}
	return 2*filled >= seats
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
