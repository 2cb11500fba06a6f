// Package simnet is a network in memory that fails on request. It works in real
// time and under testing/synctest.
//
// It behaves as TCP does: a connection delivers a prefix of what was written, in
// order, and a fault shows as silence or as a reset, never as a gap.
//
//	net := simnet.New()
//	meta := net.Node("meta1", paddock.RoleServer) // a wire.Network
//	mend := net.Cut("mount1", "meta1")            // one direction
//
// Faults are tied to names, so they outlast a restart. Each returns the function
// that ends it, and they may overlap.
package simnet

import (
	"math/rand/v2"
	"sync"
	"time"
)

// Everyone stands for every node's name, at either end of a fault.
const Everyone = "*"

// A Net connects nodes. It starts with no delay and no faults.
type Net struct {
	mu        sync.Mutex
	random    *rand.Rand
	latest    map[string]*Node     // by name
	listeners map[string]*listener // the last one at each address, even if it has closed
	pipes     map[*pipe]bool       // those that are still being read
	cuts      map[*path]bool
	closed    map[*path]bool // from a caller to a port
	delays    map[*path]time.Duration
	losses    map[*path]float64
	changed   chan struct{} // closed, and replaced, when a fault begins or ends
}

// A path is one direction between two names.
type path struct{ from, to string }

func (p path) covers(from, to *Node) bool {
	return from.peer.Name != to.peer.Name &&
		(p.from == Everyone || p.from == from.peer.Name) &&
		(p.to == Everyone || p.to == to.peer.Name)
}

// New returns a network with no nodes.
func New() *Net {
	return &Net{
		random:    rand.New(rand.NewPCG(0, 0)),
		latest:    map[string]*Node{},
		listeners: map[string]*listener{},
		pipes:     map[*pipe]bool{},
		cuts:      map[*path]bool{},
		closed:    map[*path]bool{},
		delays:    map[*path]time.Duration{},
		losses:    map[*path]float64{},
		changed:   make(chan struct{}),
	}
}

// Seed decides the random part of every later delay.
func (n *Net) Seed(seed uint64) {
	n.change(func() { n.random = rand.New(rand.NewPCG(seed, 0)) })
}

// Cut stops traffic in one direction, and new connections in both. What is sent
// meanwhile arrives once the cut is mended, unless its sender has hung up.
func (n *Net) Cut(from, to string) (mend func()) {
	cut := &path{from, to}
	return n.fault(func() { n.cuts[cut] = true }, func() { delete(n.cuts, cut) })
}

// ClosePort stops the connections that a caller has made to a server, and makes. Those that the server makes go on working both ways.
func (n *Net) ClosePort(caller, server string) (open func()) {
	closed := &path{caller, server}
	return n.fault(func() { n.closed[closed] = true }, func() { delete(n.closed, closed) })
}

// Partition cuts every name on one side from every name on the other, both ways.
func (n *Net) Partition(side, other []string) (mend func()) {
	var mends []func()
	for _, a := range side {
		for _, b := range other {
			mends = append(mends, n.Cut(a, b), n.Cut(b, a))
		}
	}
	return func() {
		for _, mend := range mends {
			mend()
		}
	}
}

// Isolate cuts a node from all others, both ways.
func (n *Net) Isolate(name string) (mend func()) {
	return n.Partition([]string{name}, []string{Everyone})
}

// Delay makes each write in one direction take between half of most and all of it.
func (n *Net) Delay(from, to string, most time.Duration) (end func()) {
	delay := &path{from, to}
	return n.fault(func() { n.delays[delay] = most }, func() { delete(n.delays, delay) })
}

// Lose loses that share of the packets in one direction. A write is one packet, which is sent again after a timeout that doubles each time.
func (n *Net) Lose(from, to string, share float64) (end func()) {
	loss := &path{from, to}
	return n.fault(func() { n.losses[loss] = share }, func() { delete(n.losses, loss) })
}

// These bound TCP's timeouts on a local network, for as long as some packets get through.
const firstRetransmission, lastRetransmission = 200 * time.Millisecond, 1600 * time.Millisecond

func (n *Net) drawRetransmissions(from, to *Node) (took time.Duration) {
	for loss, share := range n.losses {
		for timeout := firstRetransmission; loss.covers(from, to) && timeout <= lastRetransmission && n.random.Float64() < share; timeout *= 2 {
			took += timeout
		}
	}
	return took
}

// Stall holds what is sent in one direction on the connections that are open now.
// It arrives on release, even if its sender has died. Later connections are not
// held, so a retry can overtake its original.
func (n *Net) Stall(from, to string) (release func()) {
	var held []*pipe
	return n.fault(func() {
		held = n.pipesOn(path{from, to})
		for _, p := range held {
			p.stalls++
		}
	}, func() {
		for _, p := range held {
			p.stalls--
		}
	})
}

// Reset breaks the connections between two names, and loses what is on its way.
func (n *Net) Reset(a, b string) {
	n.change(func() {
		for _, p := range append(n.pipesOn(path{a, b}), n.pipesOn(path{b, a})...) {
			p.reset()
		}
	})
}

func (n *Net) pipesOn(on path) (pipes []*pipe) {
	for p := range n.pipes {
		if on.covers(p.from, p.to) {
			pipes = append(pipes, p)
		}
	}
	return pipes
}

func (n *Net) fault(begin, end func()) func() {
	n.change(begin)
	return sync.OnceFunc(func() { n.change(end) })
}

// change runs fn under the lock, and has everyone who waits look again.
func (n *Net) change(fn func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	fn()
	close(n.changed)
	n.changed = make(chan struct{})
	for p := range n.pipes {
		p.wake()
	}
}

func (n *Net) isCut(from, to *Node) bool { return anyCovers(n.cuts, from, to) }

func (n *Net) isClosed(caller, server *Node) bool { return anyCovers(n.closed, caller, server) }

func anyCovers(paths map[*path]bool, from, to *Node) bool {
	for p := range paths {
		if p.covers(from, to) {
			return true
		}
	}
	return false
}

func (n *Net) drawDelay(from, to *Node) time.Duration {
	var most time.Duration
	for delay, d := range n.delays {
		if delay.covers(from, to) {
			most += d
		}
	}
	if most == 0 {
		return 0
	}
	return most - time.Duration(n.random.Int64N(int64(most/2+1)))
}
