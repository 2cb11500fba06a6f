package witness

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/paddockfs/paddock/internal/wait"
	"github.com/paddockfs/paddock/internal/wire"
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
// A Panel is for one goroutine.
type Panel struct {
	pool   *wire.Pool
	name   string
	blocks []string
	known  testimony
	// Peers are the addresses of the metadata servers that have seats. They may change
	// between calls, a few at a time, since every call tells them all every mark.
	Peers []string
}

// NewPanel returns the panel of the named server, given the addresses of the block servers.
func NewPanel(pool *wire.Pool, name string, blocks []string) *Panel {
	return &Panel{pool: pool, name: name, blocks: blocks, known: testimony{map[string]uint64{}}}
}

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

// Record returns once a quorum has recorded the mark, which must be on this server's disk already.
func (p *Panel) Record(ctx context.Context, mark uint64) error {
	p.known.Marks[p.name] = max(p.Highest(), mark)
	return p.consult(ctx, p.isQuorum, 0)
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
	told, answers := &testimony{maps.Clone(p.known.Marks)}, make(chan answer)
	everyone := slices.Concat(p.Peers, p.blocks)
	for _, addr := range everyone {
		calls.Go(func() { p.call(ctx, addr, told, answers) })
	}
	answered := map[string]bool{} // false for those that have only failed
	var enough <-chan time.Time
	for !isQuorum(answered) || len(answered) < len(everyone) {
		if enough == nil && isQuorum(answered) {
			enough = time.After(linger)
		}
		select {
		case a := <-answers:
			if answered[a.addr] = a.said != nil; a.said != nil {
				p.known.absorb(a.said)
			}
		case <-enough:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (p *Panel) call(ctx context.Context, addr string, told *testimony, answers chan<- answer) {
	for ctx.Err() == nil {
		said, err := exchange.Call(ctx, p.pool.To(addr), told)
		select {
		case answers <- answer{addr, said}:
		case <-ctx.Done():
		}
		if err == nil {
			return
		}
		wait.For(ctx, retryPause)
	}
}

func (p *Panel) isQuorum(answered map[string]bool) bool {
	count := func(addrs []string) (n int) {
		for _, addr := range addrs {
			if answered[addr] {
				n++
			}
		}
		return n
	}
	seats, filled := len(p.Peers), count(p.Peers)
	if len(p.blocks) > 0 {
		seats++
		if 2*count(p.blocks) > len(p.blocks) {
			filled++
		}
	}
	return seats == 0 || 2*filled > seats
}
