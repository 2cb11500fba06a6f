package credential

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/wire"
)

// A Network is a wire.Network of mutual TLS over TCP.
type Network struct {
	// ConnectTo maps a peer's advertised address to the one to dial in its place. Set it before use.
	ConnectTo map[string]string

	path string
	own  atomic.Pointer[Credential]
}

// NewNetwork returns a network that shows the credential in the file at path.
func NewNetwork(path string) (*Network, error) {
	own, err := Load(path)
	if err != nil {
		return nil, err
	}
	n := &Network{path: path}
	n.own.Store(own)
	return n, nil
}

// Credential returns the credential that the network shows.
func (n *Network) Credential() *Credential { return n.own.Load() }

// A conn is a TLS connection, and what its handshake proved.
type conn struct {
	*tls.Conn
	socket  *socket
	peer    wire.Peer
	writing sync.Mutex
}

func (n *Network) secure(tcp net.Conn, side func(net.Conn, *tls.Config) *tls.Conn, accepted paddock.Role) *conn {
	own := n.Credential()
	c := &conn{socket: &socket{Conn: tcp}}
	c.Conn = side(c.socket, &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{own.pair},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		// Both sides check the other's certificate below, for its role in place of a host name.
		ClientAuth:         tls.RequireAnyClientCert,
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) (err error) {
			if c.peer, err = own.vouchFor(state.PeerCertificates[0]); err == nil && c.peer.Role&accepted == 0 {
				err = errors.New("it is not a server")
			}
			if err != nil {
				return fmt.Errorf("%w: %s: %v", paddock.ErrDenied, tcp.RemoteAddr(), err)
			}
			return nil
		},
	})
	return c
}

func (c *conn) Write(p []byte) (int, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	if len(p) <= recordBytes {
		return c.Conn.Write(p)
	}
	c.socket.hold()
	n, err := c.Conn.Write(p)
	return n, cmp.Or(err, c.socket.release())
}

// Close sends no farewell, which a stalled peer could hold up. Frames have lengths, so a cut is noticed anyway.
func (c *conn) Close() error { return c.socket.Close() }

// Dial implements wire.Network.
func (n *Network) Dial(ctx context.Context, addr string) (net.Conn, error) {
	tcp, err := new(net.Dialer).DialContext(ctx, "tcp", cmp.Or(n.ConnectTo[addr], addr))
	if err != nil {
		return nil, err
	}
	c := n.secure(tcp, tls.Client, paddock.RoleServer)
	if err := c.HandshakeContext(ctx); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// Listen implements wire.Network.
func (n *Network) Listen(addr string) (net.Listener, error) {
	tcp, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, err
	}
	return &listener{tcp, n}, nil
}

type listener struct {
	net.Listener
	network *Network
}

func (l *listener) Accept() (net.Conn, error) {
	tcp, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.network.secure(tcp, tls.Server, paddock.AnyRole), nil
}

// Identify implements wire.Network.
func (n *Network) Identify(ctx context.Context, accepted net.Conn) (wire.Peer, error) {
	c := accepted.(*conn)
	err := c.HandshakeContext(ctx)
	return c.peer, err
}
