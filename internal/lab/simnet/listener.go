package simnet

import (
	"net"
	"sync"
)

type listener struct {
	node    *Node
	addr    address
	arrived sync.Cond
	backlog []*conn
	closed  bool
}

func (l *listener) Accept() (net.Conn, error) {
	l.node.net.mu.Lock()
	defer l.node.net.mu.Unlock()
	for len(l.backlog) == 0 {
		if l.closed {
			return nil, net.ErrClosed
		}
		l.arrived.Wait()
	}
	c := l.backlog[0]
	l.backlog = l.backlog[1:]
	return c, nil
}

func (l *listener) Close() error {
	l.node.net.mu.Lock()
	defer l.node.net.mu.Unlock()
	l.close()
	return nil
}

func (l *listener) close() {
	for _, c := range l.backlog {
		c.close()
	}
	l.backlog, l.closed = nil, true
	l.arrived.Broadcast()
}

func (l *listener) Addr() net.Addr { return l.addr }

type address string

func (a address) Network() string { return "simnet" }
func (a address) String() string  { return string(a) }
