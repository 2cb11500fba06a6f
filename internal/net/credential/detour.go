package credential

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math"
	"net"
	"time"

	"github.com/paddockfs/paddock"
)

// A detour is one TLS connection inside another. The outer one ends at the server that passes the bytes on, and names
// the address in its handshake. That server can neither read nor forge the inner one, whose ends check each other's
// credentials, revocations and sites as they always do.
const (
	detourPrefix  = "detour1:"
	onwardTimeout = 3 * time.Second
)

var errNoDetour = errors.New("no detour is made to this address")

// DialVia implements wire.Detourer. An address in ConnectTo is reached only in the way that was ordered.
func (n *Network) DialVia(ctx context.Context, via, addr string) (net.Conn, error) {
	if n.ConnectTo[addr] != "" || len(detourPrefix+addr) > math.MaxUint8 {
		return nil, errNoDetour
	}
	tcp, err := n.dialTCP(ctx, via)
	if err != nil {
		return nil, err
	}
	protocols := n.protocols()
	if len(protocols) == 0 {
		protocols = []string{"-"} // the first is a label, and may be any text
	}
	outer, err := n.greet(ctx, tcp, via, append(protocols, detourPrefix+addr))
	if err != nil {
		return nil, err
	}
	inner, err := n.greet(ctx, outer, addr, n.protocols())
	if err != nil {
		return nil, err
	}
	n.Log.Debug("found a detour", "to", addr, "via", via)
	return inner, nil
}

func detourAsked(hello *tls.ClientHelloInfo) string {
	return among(hello.SupportedProtos[min(1, len(hello.SupportedProtos)):], detourPrefix)
}

// PassOn implements wire.Detourer. Only a server may name any address, so that a mount cannot use
// this one to reach other machines. The rest may name one at which this server is talking to another.
func (n *Network) PassOn(ctx context.Context, accepted net.Conn) bool {
	c := accepted.(*conn)
	if c.onward == "" {
		return false
	}
	defer c.Close()
	if c.peer.Role != paddock.RoleServer {
		if !n.isConnectedTo(c.onward) || !n.door.detours.TryAcquire(1) {
			return true
		}
		defer n.door.detours.Release(1)
	}
	dialling, cancel := context.WithTimeout(ctx, onwardTimeout)
	onward, err := n.dialTCP(dialling, c.onward)
	cancel()
	if err == nil {
		carry(ctx, c, onward)
	}
	return true
}

func (n *Network) dialTCP(ctx context.Context, addr string) (net.Conn, error) {
	return (&net.Dialer{Control: shunBBR}).DialContext(ctx, "tcp", cmp.Or(n.ConnectTo[addr], addr))
}

func (n *Network) isConnectedTo(addr string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	for c := range n.open {
		if c.dialled == addr {
			return true
		}
	}
	return false
}

// carry copies in both directions until either ends or ctx does, and closes both connections.
func carry(ctx context.Context, a, b net.Conn) {
	ctx, end := context.WithCancel(ctx)
	defer end()
	go func() { io.Copy(a, b); end() }()
	go func() { io.Copy(b, a); end() }()
	<-ctx.Done()
	a.Close()
	b.Close()
}
