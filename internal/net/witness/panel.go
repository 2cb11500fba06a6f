package witness

import (
	"context"
	"maps"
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
	pool   *wire.Pool
	name   string
	blocks []string
	spread []string
	known  testimony
	// abandoned means that a witness has abandoned what this server saw of it.
	abandoned bool
	// While the disk is being judged, disk is its own side of any fork, and rivals are the witnesses that have seen another.
	disk   View
	rivals map[string]bool
	// outlived has the witnesses whose processes have run since this server last did.
	outlived map[string]bool
	// remembers has the outsiders that have heard this server themselves. An empty one may have a mark by hearsay, from the very disk that is judged.
	remembers map[string]bool
	missing   atomic.Pointer[[]string]
	// Peers are the addresses of the metadata servers that have seats. They may change
	// between calls, a few at a time, since every call tells them all every mark.
	Peers []string
	// OtherPeers are the other seatings that a Recorder may have used since the disk was written.
	OtherPeers [][]string
	// Neighbours are the addresses of the witnesses in this server's failure domain. See neighbours.go.
	Neighbours []string
	// Outsiders are the addresses of servers that have no seat, and are only asked. Judge waits for most of one of the OtherSets of them. See outsiders.go.
	Outsiders []string
	OtherSets []OtherSet
	// Own, if not nil, is this server's witness. It has no seat, but its disk says which founding the server belongs to.
	Own *Witness
	// Foreign, if not nil, is called with the address of a witness that belongs to another, and so counts as down.
	Foreign func(addr string)
}

// NewPanel returns the panel of the named server, given the addresses of the block servers.
func NewPanel(pool *wire.Pool, name string, blocks []string) *Panel {
	return &Panel{pool: pool, name: name, blocks: blocks, outlived: map[string]bool{}, remembers: map[string]bool{}, known: testimony{Marks: map[string]uint64{}}}
}

// AlsoSeat names a second choice of block servers, which a Recorder may use instead of the first.
func (p *Panel) AlsoSeat(blocks []string) { p.spread = blocks }

// Ask returns once a quorum has said what it knows, or the disk is known to be abandoned.
func (p *Panel) Ask(ctx context.Context) error {
	_, err := p.ask(ctx, p.isQuorum)
	return err
}

func (p *Panel) ask(ctx context.Context, isEnough func(answered map[string]bool) bool) (answered map[string]bool, _ error) {
	p.abandoned = false
	return p.consult(ctx, func(answered map[string]bool) bool { return p.IsAbandoned() || isEnough(answered) }, grace)
}

// Judge is Ask, and reports whether the server has run on a later disk than the one with that lineage and mark.
// A witness that has seen another history of it counts for neither, so a quorum of the rest must find the disk current.
func (p *Panel) Judge(ctx context.Context, lineage Lineage, mark uint64) (isOld bool, _ error) {
	if len(lineage) > 0 {
		p.disk = View{Recorded{p.name: {lineage[len(lineage)-1].ID, mark}}, map[string]Lineage{p.name: lineage}}
	}
	p.rivals = map[string]bool{}
	isConclusive := func(answered map[string]bool) bool { return p.isConclusive(answered, mark) }
	answered, err := p.ask(ctx, func(answered map[string]bool) bool {
		return isConclusive(answered) && (p.Highest() > mark || p.hasLeftSet(answered))
	})
	p.disk = View{}
	maps.DeleteFunc(answered, func(addr string, _ bool) bool { return p.rivals[addr] })
	return p.Highest() > mark || len(p.rivals) > 0 && !isConclusive(answered), err
}

// Highest returns the highest mark that any witness has been heard to have for
// this server. If that is zero after Ask, the server has never run.
func (p *Panel) Highest() uint64 { return p.known.Marks[p.name] }

// Incarnation returns the latest that any witness has been heard to know of. Highest is a mark of that one.
func (p *Panel) Incarnation() uint64 { return p.known.Incarnation }

// IsAbandoned reports, after Ask, whether another metadata server has carried on from before what this one saw of it.
func (p *Panel) IsAbandoned() bool { return p.abandoned || p.Own != nil && p.Own.IsAbandoned() }

// Recall takes up what this server's own witness knows, and the mark that is on its disk, before any other witness is believed.
func (p *Panel) Recall(incarnation, mark uint64) {
	p.known.absorb(p.Own.latest.Load().tell(nil))
	p.known.absorb(&statement{Testimony: testimony{Incarnation: incarnation, Marks: map[string]uint64{p.name: mark}}})
}

// Forget drops what this server's own witness has seen, once the server has given up the replicas that saw the same.
func (p *Panel) Forget(ctx context.Context) error {
	if p.IsAbandoned() {
		p.known.Marks = map[string]uint64{p.name: p.Highest()}
	}
	p.Own.heard.Clear()
	_, err := p.Own.update(ctx, func(t *testimony) bool {
		had := t.Abandoned || len(t.Seen) > 0 || len(t.Overheard) > 0
		if p.abandoned && !t.Abandoned {
			t.Marks = map[string]uint64{}
		}
		t.Seen, t.Overheard, t.Lineages, t.Abandoned = nil, nil, nil, false
		return had
	})
	return err
}

// Record returns once a quorum has recorded the mark, which must be on this server's disk already.
func (p *Panel) Record(ctx context.Context, mark uint64) error {
	p.known.Marks[p.name] = max(p.Highest(), mark)
	_, err := p.consult(ctx, p.isQuorum, 0)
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
	said *statement // nil if the call failed
}

// consult exchanges marks with every witness. It returns when a quorum has
// answered, and each of the rest has answered, failed or had time to linger.
func (p *Panel) consult(ctx context.Context, isQuorum func(answered map[string]bool) bool, linger time.Duration) (map[string]bool, error) {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	told, answers := p.known.tell(p.Own), make(chan answer)
	told.Asker = p.name
	everyone := p.everyone()
	for _, addr := range everyone {
		calls.Go(func() { p.call(ctx, addr, told, answers) })
	}
	for _, addr := range p.Outsiders {
		everyone = append(everyone, addr)
		calls.Go(func() { p.call(ctx, addr, &statement{}, answers) })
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
			return answered, nil
		case <-ctx.Done():
			return answered, ctx.Err()
		}
	}
	return answered, nil
}

func (p *Panel) everyone() []string {
	return union(p.Peers, slices.Concat(p.OtherPeers...), p.blocks, p.spread)
}

// hear takes in an answer, and reports whether it counts.
func (p *Panel) hear(ctx context.Context, a answer) bool {
	if a.said == nil {
		return false
	}
	if p.known.isForeign(&a.said.Testimony) {
		if p.Foreign != nil {
			p.Foreign(a.addr)
		}
		return false
	}
	if slices.Contains(p.Outsiders, a.addr) {
		p.hearOutsider(a.addr, &a.said.Testimony)
		return true
	}
	p.abandoned, p.outlived[a.addr] = p.abandoned || a.said.Abandons, a.said.Outlived
	if p.Own != nil && p.Own.latest.Load().forks(&a.said.Testimony) {
		return false
	}
	if theirs := &a.said.Testimony; theirs.Incarnation == p.known.Incarnation && p.disk.Forks(theirs.view()) {
		p.rivals[a.addr] = true
		return true
	}
	p.known.absorb(a.said.Testimony.tell(nil))
	// Nobody may ever call this server's own witness. If that has no room, a later answer tries again.
	if p.Own != nil && (uint64(p.Own.Founding()) < p.known.Founding || p.Own.Incarnation() < p.known.Incarnation) {
		p.Own.exchange(ctx, p.known.tell(nil))
	}
	return true
}

// isTakenBy reports whether the witness that gave the reply has recorded what it was told.
func (told *statement) isTakenBy(said *statement) bool {
	return !told.Testimony.isForeign(&said.Testimony) && !told.Testimony.forks(&said.Testimony)
}

// call tries until the witness takes what it is told.
func (p *Panel) call(ctx context.Context, addr string, told *statement, answers chan<- answer) {
	for ctx.Err() == nil {
		said, err := exchange.Call(ctx, p.pool.To(addr), told)
		select {
		case answers <- answer{addr, said}:
		case <-ctx.Done():
		}
		if err == nil && told.isTakenBy(said) {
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
