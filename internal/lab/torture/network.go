package torture

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/net/rawio"
	"github.com/paddockfs/paddock/internal/wait"
)

// A network has a relay, on a port of its own, from every node to every server. So
// the traffic between any two nodes can be told apart, with no privileges.
type network struct {
	relays []*relay
	// firewall is nil where packets cannot be dropped.
	firewall *firewall
	cancel   context.CancelFunc
}

// A relay carries the connections that one node makes to another.
type relay struct {
	from, to cluster.Node
	listener net.Listener
	// out is the way that calls take, and back the way of their answers.
	out, back lane

	mu     sync.Mutex
	resets map[net.Conn]context.CancelFunc
}

// A lane is one direction of a relay. Faults overlap, so their effects add up.
type lane struct {
	// match selects its packets, in the words of nft(8).
	match string

	mu    sync.Mutex
	holds int
	delay time.Duration
}

func newNetwork(nodes []cluster.Node) (*network, error) {
	ctx, cancel := context.WithCancel(context.Background())
	n := &network{cancel: cancel, firewall: newFirewall()}
	for _, from := range nodes {
		for _, to := range nodes {
			if to.Addr == "" || to.Name == from.Name {
				continue
			}
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				n.close()
				return nil, err
			}
			r := &relay{from: from, to: to, listener: listener, resets: map[net.Conn]context.CancelFunc{}}
			port := listener.Addr().(*net.TCPAddr).Port
			r.out.match = fmt.Sprint("ip daddr 127.0.0.1 tcp dport ", port)
			r.back.match = fmt.Sprint("ip saddr 127.0.0.1 tcp sport ", port)
			n.relays = append(n.relays, r)
			go r.serve(ctx)
		}
	}
	return n, nil
}

func (n *network) close() {
	n.cancel()
	if n.firewall != nil {
		n.firewall.close()
	}
}

// flags returns the arguments that make the named node use its relays.
func (n *network) flags(name string) (flags []string) {
	for _, r := range n.relays {
		if r.from.Name == name {
			flags = append(flags, "--connect-to", r.to.Addr+"="+r.listener.Addr().String())
		}
	}
	return flags
}

// lanes returns every way by which bytes go from one node to another.
func (n *network) lanes(from, to string) (lanes []*lane) {
	for _, r := range n.relays {
		if r.from.Name == from && r.to.Name == to {
			lanes = append(lanes, &r.out)
		}
		if r.from.Name == to && r.to.Name == from {
			lanes = append(lanes, &r.back)
		}
	}
	return lanes
}

// reset breaks every connection that the named node is part of.
func (n *network) reset(name string) {
	for _, r := range n.relays {
		if r.from.Name == name || r.to.Name == name {
			r.mu.Lock()
			for _, reset := range r.resets {
				reset()
			}
			r.mu.Unlock()
		}
	}
}

func (r *relay) serve(ctx context.Context) {
	context.AfterFunc(ctx, func() { r.listener.Close() })
	for {
		caller, err := r.listener.Accept()
		if err != nil {
			return
		}
		go r.join(ctx, caller)
	}
}

func (r *relay) join(ctx context.Context, caller net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { caller.Close() })
	server, err := net.Dial("tcp", r.to.Addr)
	if err != nil {
		// Even a refusal has to travel.
		r.out.awaitOpen(ctx)
		r.back.awaitOpen(ctx)
		return
	}
	context.AfterFunc(ctx, func() { server.Close() })
	r.mu.Lock()
	r.resets[caller] = cancel
	r.mu.Unlock()

	var both sync.WaitGroup
	both.Go(func() { r.out.carry(ctx, caller, server) })
	both.Go(func() { r.back.carry(ctx, server, caller) })
	both.Wait()

	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.resets, caller)
}

// carry copies bytes in order. Those that a hold caught are delivered when it ends, even
// if their sender has long been dead or fenced, and only then does the receiver see the end.
func (l *lane) carry(ctx context.Context, from, to net.Conn) {
	type chunk struct {
		data []byte
		due  time.Time
	}
	from, out := rawio.Socket(from), rawio.Socket(to)
	hasty, _ := out.(interface{ TryWrite([]byte) int })
	underWay := make(chan chunk, 256)
	var undelivered atomic.Int32 // chunks
	go func() {
		defer close(underWay)
		buffer := make([]byte, 64<<10)
		for {
			n, err := from.Read(buffer)
			if err != nil {
				return
			}
			data := buffer[:n]
			held, delay := l.state()
			if !held && delay == 0 && undelivered.Load() == 0 && hasty != nil {
				data = data[hasty.TryWrite(data):]
			}
			if len(data) > 0 {
				undelivered.Add(1)
				underWay <- chunk{bytes.Clone(data), time.Now().Add(delay)}
			}
		}
	}()
	for c := range underWay {
		time.Sleep(time.Until(c.due))
		l.awaitOpen(ctx)
		out.Write(c.data) // if the receiver is gone, the other lane will say so
		undelivered.Add(-1)
	}
	l.awaitOpen(ctx)
	to.(*net.TCPConn).CloseWrite()
}

func (l *lane) state() (held bool, delay time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.holds > 0, l.delay
}

func (l *lane) awaitOpen(ctx context.Context) {
	for held, _ := l.state(); held && wait.For(ctx, 10*time.Millisecond); {
		held, _ = l.state()
	}
}

// impair adds holds and delay to the lanes, until undo.
func impair(lanes []*lane, holds int, delay time.Duration) (undo func()) {
	add := func(holds int, delay time.Duration) {
		for _, l := range lanes {
			l.mu.Lock()
			l.holds, l.delay = l.holds+holds, l.delay+delay
			l.mu.Unlock()
		}
	}
	add(holds, delay)
	return func() { add(-holds, -delay) }
}
