package simnet

import (
	"context"
	"fmt"
	"net"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// A Node is one life of one process. It is a wire.Network.
type Node struct {
	net    *Net
	peer   wire.Peer
	pauses int
	dead   bool
	silent bool // its machine died with it, so nothing tells its peers
}

// Node returns a node with a credential of the given name and role. To restart a
// node, kill it and ask for the same name again.
func (n *Net) Node(name string, role paddock.Role) *Node {
	return n.NodeAs(wire.Peer{Name: name, Role: role})
}

// NodeAs is Node for any credential.
func (n *Net) NodeAs(peer wire.Peer) *Node {
	node := &Node{net: n, peer: peer}
	n.change(func() { n.latest[peer.Name] = node })
	return node
}

// Kill ends the process. Its peers see their connections close, and are refused
// new ones. Nothing that its goroutines send from now on leaves it.
func (n *Node) Kill() { n.die(false) }

// Vanish ends the process and its machine. Its peers hear nothing until another
// node of its name starts, and then find their connections closed.
func (n *Node) Vanish() { n.die(true) }

func (n *Node) die(silently bool) {
	n.net.change(func() {
		n.dead, n.silent, n.pauses = true, silently, 0
		for p := range n.net.pipes {
			if p.from == n {
				p.closeWriter()
			}
		}
		for _, l := range n.net.listeners {
			if l.node == n {
				l.close()
			}
		}
	})
}

// isOff reports whether the node's machine answers nothing at all.
func (n *Node) isOff() bool { return n.silent && n.net.latest[n.peer.Name] == n }

// Pause holds all that the node sends and receives until it is resumed. As with a
// stopped process, others can still connect to it. Its timers keep running.
func (n *Node) Pause() (resume func()) {
	return n.net.fault(func() { n.pauses++ }, func() { n.pauses = max(n.pauses-1, 0) })
}

// Listen implements wire.Network. Any string is an address.
func (n *Node) Listen(addr string) (net.Listener, error) {
	n.net.mu.Lock()
	defer n.net.mu.Unlock()
	if n.dead {
		return nil, net.ErrClosed
	}
	if l := n.net.listeners[addr]; l != nil && !l.closed {
		return nil, fmt.Errorf("listen %s: %w", addr, syscall.EADDRINUSE)
	}
	l := &listener{node: n, addr: address(addr)}
	l.arrived.L = &n.net.mu
	n.net.listeners[addr] = l
	return l, nil
}

// Dial implements wire.Network.
func (n *Node) Dial(ctx context.Context, addr string) (net.Conn, error) {
	for {
		conn, changed, err := n.tryDial(addr)
		if changed == nil {
			return conn, err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, fmt.Errorf("dial %s: %w", addr, ctx.Err())
		}
	}
}

// tryDial connects, or fails, or returns a channel on which to wait for better times.
func (n *Node) tryDial(addr string) (net.Conn, <-chan struct{}, error) {
	n.net.mu.Lock()
	defer n.net.mu.Unlock()
	l := n.net.listeners[addr]
	switch {
	case n.dead:
		return nil, nil, net.ErrClosed
	case n.pauses > 0 || l != nil && (l.node.isOff() || n.net.isCut(n, l.node) || n.net.isCut(l.node, n) || n.net.isClosed(n, l.node)):
		return nil, n.net.changed, nil
	case l == nil || l.closed:
		return nil, nil, fmt.Errorf("dial %s: %w", addr, syscall.ECONNREFUSED)
	}
	there, back := n.net.newPipe(n, l.node), n.net.newPipe(l.node, n)
	there.dialled = true
	l.backlog = append(l.backlog, &conn{in: there, out: back})
	l.arrived.Signal()
	return &conn{in: back, out: there}, nil, nil
}

// Identify implements wire.Network.
func (n *Node) Identify(_ context.Context, c net.Conn) (wire.Peer, error) {
	return c.(*conn).in.from.peer, nil
}
