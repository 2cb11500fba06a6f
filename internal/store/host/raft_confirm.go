package host

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/paddockfs/paddock"
)

// This file is Raft's ReadIndex, taken out of the loop.
//
// A leader may trust its state if a majority of the voters have seen no later term
// at some moment after the read began. The library asks that with a heartbeat for
// each group. Here one probe asks a peer about all groups at once, and both
// the probe and its answer are handled on the goroutines that read the connections.
// There is no index to wait for, because a write is confirmed only by the
// leader, whose reads see it from then on.
//
// Reads that wait together form a round. A round is closed when a probe first
// names it, so an answer can only vouch for reads that began before its question.

// A round goes first to just enough voters, those that last made a difference.
// The rest are asked if it is still waiting after twice the usual time, and at every tick.
const (
	minHedgeDelay = 2 * time.Millisecond
	maxHedgeDelay = 10 * time.Millisecond
)

// A quorum is a term's count of answers. The term's mutex guards it.
type quorum struct {
	// voters is every voter but this one. It is replaced, never changed in place.
	voters []voter
	// answered is the latest round that each has vouched for.
	answered map[uint64]uint64
	// rounds are waiting, oldest first. Only the last can be open.
	rounds    []*round
	lastRound uint64
	open      bool
	// hedge runs while any round waits.
	hedge *time.Timer
	// usual is a moving mean of the time that a round takes.
	usual time.Duration
	// confirmed is the latest time after which a majority is known to have seen no later term, or nil. It may be read without the mutex.
	confirmed atomic.Pointer[time.Time]
}

func (q *quorum) hedgeDelay() time.Duration { return min(max(2*q.usual, minHedgeDelay), maxHedgeDelay) }

// noteConfirmed is given the beginning of a round that has succeeded, or the proposal of an entry that is committed.
// A voter takes an entry only if it has seen no later term, so a partition that is being changed needs no probes for reads that trust clocks.
func (q *quorum) noteConfirmed(since time.Time) {
	if last := q.confirmed.Load(); last == nil || since.After(*last) {
		q.confirmed.Store(&since)
	}
}

// age returns how long ago that was. It asks the wall clock too, because the steady one stands still while a machine is suspended.
func (q *quorum) age() time.Duration {
	confirmed := q.confirmed.Load()
	if confirmed == nil {
		return math.MaxInt64
	}
	now := time.Now()
	return max(now.Sub(*confirmed), now.Round(0).Sub(*confirmed))
}

type voter struct {
	id   uint64
	peer *peer // nil if the roster does not name its server yet
}

type round struct {
	number uint64
	began  time.Time
	done   chan struct{}
	err    error // set before done is closed
}

// Confirm returns nil if, at some moment during the call, no later term had a leader,
// and nothing but this term's writes had touched the state before the call.
func (t *Term) Confirm(ctx context.Context) error {
	r, fresh, err := t.joinRound(ctx)
	if r == nil {
		return err
	}
	if fresh {
		t.probeVoters(false)
	}
	select {
	case <-r.done:
		return r.err
	case <-ctx.Done():
		return paddock.Interrupted(ctx)
	}
}

// Interregnum is how long a new leader must wait before it serves anybody.
const Interregnum = 100 * time.Millisecond

// ConfirmByClock is Confirm without the round trip, if the last one was recent. No
// successor had been elected when that began, so none has yet sat out its Interregnum.
// This assumes that clocks run at nearly the same rate.
func (t *Term) ConfirmByClock(ctx context.Context) error {
	age := t.quorum.age()
	if t.ctx.Err() != nil || age > Interregnum*9/10 {
		return t.Confirm(ctx)
	}
	if age > Interregnum/3 {
		t.turns.Lock(ctx, &t.mu)
		asking := len(t.quorum.rounds) > 0
		t.mu.Unlock()
		if asking {
			return nil
		}
		if _, fresh, _ := t.joinRound(ctx); fresh {
			t.probeVoters(false)
		}
	}
	return nil
}

func (t *Term) joinRound(ctx context.Context) (_ *round, fresh bool, _ error) {
	t.turns.Lock(ctx, &t.mu)
	defer t.mu.Unlock()
	q := &t.quorum
	if t.ended {
		return nil, false, paddock.ErrNotLeader
	}
	if len(q.voters) == 0 {
		return nil, false, nil
	}
	if fresh = !q.open; fresh {
		if len(q.rounds) == 0 {
			q.hedge.Reset(q.hedgeDelay())
		}
		q.lastRound++
		q.rounds, q.open = append(q.rounds, &round{number: q.lastRound, began: time.Now(), done: make(chan struct{})}), true
	}
	return q.rounds[len(q.rounds)-1], fresh, nil
}

// probeVoters has voters asked, if any round is waiting: all of them, or else a bare majority.
func (t *Term) probeVoters(all bool) {
	t.mu.Lock()
	voters, waiting := append(make([]voter, 0, 8), t.quorum.voters...), len(t.quorum.rounds) > 0
	t.mu.Unlock()
	if !waiting {
		return
	}
	needed := (len(voters) + 1) / 2
	voters = slices.DeleteFunc(voters, func(v voter) bool { return v.peer == nil })
	if !all && len(voters) > needed {
		slices.SortFunc(voters, func(a, b voter) int { return cmp.Compare(b.peer.prober.favour.Load(), a.peer.prober.favour.Load()) })
		voters = voters[:needed]
	}
	for _, v := range voters {
		v.peer.want(t, v.id)
	}
}

func (t *Term) closeRound() uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.quorum.open = false
	return t.quorum.lastRound
}

// vouched reports whether the answer ended a round.
func (t *Term) vouched(replica, round uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.quorum.answered[replica] = max(t.quorum.answered[replica], round)
	return t.quorum.release()
}

func (t *Term) setVoters(voters []voter) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.quorum.voters = voters
	t.quorum.release()
}

// release ends the rounds that a majority has vouched for, and reports whether there were any.
func (q *quorum) release() (released bool) {
	for len(q.rounds) > 0 && q.isVouchedFor(q.rounds[0]) {
		q.noteConfirmed(q.rounds[0].began)
		q.usual += (min(time.Since(q.rounds[0].began), maxHedgeDelay) - q.usual) / 8
		close(q.rounds[0].done)
		q.rounds, released = slices.Delete(q.rounds, 0, 1), true
	}
	if len(q.rounds) == 0 {
		q.open = false
		q.hedge.Stop()
	} else if released {
		q.hedge.Reset(q.hedgeDelay())
	}
	return released
}

func (q *quorum) isVouchedFor(r *round) bool {
	votes := 1
	for _, v := range q.voters {
		if q.answered[v.id] >= r.number {
			votes++
		}
	}
	return 2*votes > len(q.voters)+1
}

func (q *quorum) abandon() {
	for _, r := range q.rounds {
		r.err = paddock.ErrNotLeader
		close(r.done)
	}
	q.rounds, q.open = nil, false
	q.hedge.Stop()
}

// A prober keeps one probe at a time on its way to a peer. The questions that
// arise meanwhile go in the next, so the busier the server, the more reads share one.
type prober struct {
	// favour is when the peer last ended a round.
	favour atomic.Int64

	mu     sync.Mutex
	wanted []wanted
	probe  probe // the last one sent
	out    bool
}

type wanted struct {
	term    *Term
	replica uint64
}

func (p *peer) want(t *Term, replica uint64) {
	p.prober.mu.Lock()
	defer p.prober.mu.Unlock()
	if w := (wanted{t, replica}); !slices.Contains(p.prober.wanted, w) {
		p.prober.wanted = append(p.prober.wanted, w)
	}
	p.sendProbe()
}

// sendProbe needs the prober's mutex.
func (p *peer) sendProbe() {
	r := &p.prober
	if r.out || len(r.wanted) == 0 {
		return
	}
	r.probe = probe{From: p.us, Serial: r.probe.Serial + 1, Questions: r.probe.Questions[:0]}
	for _, w := range r.wanted {
		r.probe.Questions = append(r.probe.Questions, question{w.term.Partition, w.replica, w.term.Number, w.term.closeRound()})
	}
	clear(r.wanted)
	r.wanted, r.out = r.wanted[:0], true
	notify(p, askTerms, &r.probe)
}

// nextProbe stops waiting for the probe with that serial, or for any if it is zero.
func (p *peer) nextProbe(serial uint64) {
	p.prober.mu.Lock()
	defer p.prober.mu.Unlock()
	if serial == 0 || serial == p.prober.probe.Serial {
		p.prober.out = false
		p.sendProbe()
	}
}

func (n *node) answerProbe(asked *probe) {
	from := n.peer(asked.From)
	if from == nil {
		return
	}
	asked.From, asked.Questions = from.us, slices.DeleteFunc(asked.Questions, func(q question) bool { return !n.canVouch(q) })
	notify(from, tellTerms, asked)
}

func (n *node) canVouch(q question) bool {
	if int(q.Partition) >= len(n.slots) {
		return false
	}
	seen := n.slots[q.Partition].seen.Load()
	return seen != nil && seen.replica == q.Replica && seen.term <= q.Term
}

func (n *node) probeAnswered(answer *probe) {
	from := n.peer(answer.From)
	if from == nil {
		return
	}
	for _, q := range answer.Questions {
		if int(q.Partition) >= len(n.slots) {
			continue
		}
		if t := n.slots[q.Partition].term.Load(); t != nil && t.Number == q.Term && t.vouched(q.Replica, q.Round) {
			from.prober.favour.Store(time.Now().UnixNano())
		}
	}
	from.nextProbe(answer.Serial)
}
