package credential

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math"
	"net"
	"sync"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/rawio"
)

// A conn is a TLS connection, and what its handshake proved.
type conn struct {
	*tls.Conn
	socket  *socket
	network *Network
	peer    Holder
	writing sync.Mutex
	// dialled is the address that we called. onward is the one to which a caller wants its bytes passed on.
	dialled, onward string
	// survivor is whom a caller names. It counts only if isAuthority.
	survivor    string
	isAuthority bool
}

func (n *Network) secure(tcp net.Conn, side func(net.Conn, *tls.Config) *tls.Conn, accepted paddock.Role, protocols ...string) *conn {
	c := &conn{socket: &socket{Conn: rawio.Socket(tcp)}, network: n}
	// A label travels as the name of an application protocol, which costs no round trip. Servers accept none, and so any.
	var label, addr string
	c.Conn = side(c.socket, &tls.Config{
		NextProtos:                  protocols,
		MinVersion:                  tls.VersionTLS13,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			label, addr = cmp.Or(hello.SupportedProtos...), among(hello.SupportedProtos, addrPrefix)
			c.onward, c.survivor = detourAsked(hello), among(hello.SupportedProtos, survivorPrefix)
			return &n.Credential().pair, nil
		},
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &n.Credential().pair, nil },
		// Both sides check the other's certificate below, for its role in place of a host name.
		ClientAuth:         tls.RequireAnyClientCert,
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) (err error) {
			c.isAuthority = c.survivor != "" && state.PeerCertificates[0].Equal(n.own.Load().authority)
			if c.isAuthority {
				return nil
			}
			if c.peer, err = n.own.Load().vouchFor(state.PeerCertificates[0]); err == nil {
				err = n.checkStanding(c.peer, accepted)
			}
			if invalid, ok := errors.AsType[x509.CertificateInvalidError](err); ok && invalid.Reason == x509.Expired && accepted == paddock.RoleServer {
				return err // no refusal, since a machine that has just started may not know the date yet
			}
			if err != nil {
				return refusal(err.Error())
			}
			if c.peer.Role != paddock.RoleServer {
				c.peer.Label = label
			} else if isElsewhere(label, n.Site) {
				return refusal(fmt.Sprintf("the cluster.json of %q has no address in common with ours, so it belongs to a copy of this filesystem", c.peer.Name))
			} else if addr != "" {
				n.noteCaller(c.peer.Name, addr)
			}
			return nil
		},
	})
	return c
}

func (n *Network) protocols() []string {
	if len(n.Site) > 0 && n.Addr != "" && len(addrPrefix+n.Addr) <= math.MaxUint8 {
		return []string{describeSite(n.Site), addrPrefix + n.Addr}
	}
	if len(n.Site) > 0 {
		return []string{describeSite(n.Site)}
	}
	if n.Label == "" {
		return nil
	}
	return []string{n.Label[:min(len(n.Label), math.MaxUint8)]}
}

// A refusal says why one side would not have the other.
type refusal string

func (r refusal) Error() string { return string(r) }
func (r refusal) Unwrap() error { return paddock.ErrDenied }

func (c *conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if err == nil {
		return n, nil
	}
	// In TLS 1.3 a caller hears that it was refused only when it first reads.
	if alert, ok := errors.AsType[*net.OpError](err); ok && alert.Op == "remote error" && alert.Err.Error() == "tls: bad certificate" {
		err = refusal(fmt.Sprintf("it refuses the credential of %q, which is revoked or expired", c.network.own.Load().Name))
	}
	return n, err
}

func (c *conn) Write(p []byte) (int, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	if 0 < len(p) && len(p) <= recordBytes {
		return c.Conn.Write(p)
	}
	c.socket.hold(len(p))
	n, err := c.Conn.Write(p)
	return n, cmp.Or(err, c.socket.release())
}

// Offer implements wire.Offerer.
func (c *conn) Offer(p []byte) (sent bool, _ error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.socket.hold(len(p))
	_, err := c.Conn.Write(p)
	return c.socket.releaseHastily(), err
}

// Close sends no farewell, which a stalled peer could hold up. Frames have lengths, so a cut is noticed anyway.
func (c *conn) Close() error {
	c.network.forget(c)
	return c.socket.Close()
}
