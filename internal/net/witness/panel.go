package witness

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	retryPause = 100 * time.Millisecond
	// grace is how long Ask listens to the rest after a quorum has answered. One
	// of them may remember what the quorum forgot, if disks were lost there too.
	grace = 300 * time.Millisecond
)

// A Panel is the witnesses of one metadata server.
//
// A quorum is a majority of the seats. Each of the other metadata servers has a
// seat, and the block servers share one, which a majority of them fills. So any
// two quorums have a witness in common. Of three metadata servers, either two
// can start with the help of the block servers, and all three without it.
//
// The seats may be drawn in more than one way, and a quorum is then a majority in each of them.
//
// A Panel is for one goroutine.
type Panel struct {
	pool    *wire.Pool
	name    string
	blocks  []string
	spread  []string
	known   testimony
	missing atomic.Pointer[[]string]
	// Peers are the addresses of the metadata servers that have seats. They may change
	// between calls, a few at a time, since every call tells them all every mark.
	Peers []string
	// OtherPeers are the other seatings that a Recorder may have used since the disk was written.
	OtherPeers [][]string
	// Own, if not nil, is this server's witness. It has no seat, but its disk says which founding the server belongs to.
	Own *Witness
	// Foreign, if not nil, is called with the address of a witness that belongs to another, and so counts as down.
	Foreign func(addr string)
}

// NewPanel returns the panel of the named server, given the addresses of the block servers.
func NewPanel(pool *wire.Pool, name string, blocks []string) *Panel {
	return &Panel{pool: pool, name: name, blocks: blocks, known: testimony{Marks: map[string]uint64{}}}
}

// AlsoSeat names a second choice of block servers, which a Recorder may use instead of the first.
func (p *Panel) AlsoSeat(blocks []string) { p.spread = blocks }

// Ask returns once a quorum has said what it knows.
func (p *Panel) Ask(ctx context.Context) error { return p.consult(ctx, p.isQuorum, grace) }

// AskEveryPeer returns once every other metadata server has said what it knows, or any witness has heard of this one.
func (p *Panel) AskEveryPeer(ctx context.Context) error {
	return p.consult(ctx, func(answered map[string]bool) bool {
		return p.Highest() > 0 || !slices.ContainsFunc(p.Peers, func(addr string) bool { return !answered[addr] })
	}, grace)
}

// Highest returns the highest mark that any witness has been heard to have for
// this server. If that is zero after Ask, the server has never run.
func (p *Panel) Highest() uint64 { return p.known.Marks[p.name] }

// Recall takes up what this server's own disk knows, and the mark that is on it, before any other witness is believed.
func (p *Panel) Recall(ctx context.Context, mark uint64) {
	p.known.absorb(p.Own.latest.Load())
	p.known.Marks[p.name] = max(p.Highest(), mark)
	p.keepFounding(ctx)
}

// Record returns once a quorum has recorded the mark, which must be on this server's disk already.
func (p *Panel) Record(ctx context.Context, mark uint64) error {
	p.known.Marks[p.name] = max(p.Highest(), mark)
	p.keepFounding(ctx)
	err := p.consult(ctx, p.isQuorum, 0)
	if err == nil && p.Own != nil {
		p.Own.noteRecorded(mark)
	}
	return err
}

// Missing returns the addresses of the witnesses that the call under way has not heard from. Any goroutine may call it.
func (p *Panel) Missing() []string {
	if missing := p.missing.Load(); missing != nil {
		return *missing
	}
	return nil
}

type answer struct {
	addr string
	said *testimony // nil if the call failed
}

// consult exchanges marks with every witness. It returns when a quorum has
// answered, and each of the rest has answered, failed or had time to linger.
func (p *Panel) consult(ctx context.Context, isQuorum func(answered map[string]bool) bool, linger time.Duration) error {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	told, answers := p.known.tell(p.name, p.Own), make(chan answer)
	everyone := union(p.Peers, slices.Concat(p.OtherPeers...), p.blocks, p.spread)
	for _, addr := range everyone {
		calls.Go(func() { p.call(ctx, addr, told, answers) })
	}
	answered := map[string]bool{} // false for those that have only failed
	var enough <-chan time.Time
	defer p.missing.Store(nil)
	for !isQuorum(answered) || len(answered) < len(everyone) {
		p.missing.Store(new(slices.DeleteFunc(slices.Clone(everyone), func(addr string) bool { return answered[addr] })))
		if enough == nil && isQuorum(answered) {
			enough = time.After(linger)
		}
		select {
		case a := <-answers:
			answered[a.addr] = p.hear(ctx, a)
		case <-enough:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// hear takes in an answer, and reports whether it counts.
func (p *Panel) hear(ctx context.Context, a answer) bool {
	if a.said == nil {
		return false
	}
	if p.known.founding().Conflicts(a.said.founding()) {
		if p.Foreign != nil {
			p.Foreign(a.addr)
		}
		return false
	}
	if p.Own != nil && p.Own.latest.Load().countSkipped(p.name, a.said.Gaps) > 0 {
		p.Own.exchange(ctx, a.said) // nobody may ever call this witness
	}
	p.known.absorb(a.said)
	p.keepFounding(ctx)
	return true
}

// call tries until the witness answers for the founding that it is told of.
func (p *Panel) call(ctx context.Context, addr string, told *testimony, answers chan<- answer) {
	for ctx.Err() == nil {
		said, err := exchange.Call(ctx, p.pool.To(addr), told)
		select {
		case answers <- answer{addr, said}:
		case <-ctx.Done():
		}
		if err == nil && !told.founding().Conflicts(said.founding()) {
			return
		}
		wait.For(ctx, retryPause)
	}
}

func (p *Panel) isQuorum(answered map[string]bool) bool {
	has := func(addr string) bool { return answered[addr] }
	for _, peers := range append([][]string{p.Peers}, p.OtherPeers...) {
		if !isMajority(peers, p.blocks, has) || len(p.spread) > 0 && !isMajority(peers, p.spread, has) {
			return false
		}
	}
	return true
}

func isMajority(peers, blocks []string, has func(addr string) bool) bool {
	seats, filled := len(peers), count(peers, has)
	if len(blocks) > 0 {
		seats++
		if 2*count(blocks, has) > len(blocks) {
			filled++
		}
	}
	return seats == 0 || 2*filled > seats
}
