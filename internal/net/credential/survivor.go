package credential

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"

	"github.com/paddockfs/paddock"
)

// A shut network waits for two metadata servers, and after a salvage there may be only one. That one cannot say so
// itself, nor can an administrator, since either may have been revoked without the network's knowing. Only the authority
// is never revoked. It calls with its own certificate, and names the survivor in the handshake, which cannot be replayed.
const survivorPrefix = "survivor1:"

var errOnlyNames = errors.New("the authority may only name a survivor")

// survivorOf has the address too, since a revoked credential may have the survivor's name.
func survivorOf(name, addr string) string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%q at %q", name, addr)))
}

// NameSurvivor tells the server at addr that the word of one metadata server on what is revoked will do, until it next starts.
func (n *Network) NameSurvivor(ctx context.Context, a *Authority, addr, survivor, survivorAddr string) error {
	tcp, err := n.dialTCP(ctx, addr)
	if err != nil {
		return err
	}
	c := n.secure(tcp, func(transport net.Conn, config *tls.Config) *tls.Conn {
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &tls.Certificate{Certificate: [][]byte{a.certificate.Raw}, PrivateKey: a.key}, nil
		}
		return tls.Client(transport, config)
	}, paddock.RoleServer, survivorPrefix+survivorOf(survivor, survivorAddr))
	defer c.Close()
	defer context.AfterFunc(ctx, func() { c.Close() })()
	if err := c.HandshakeContext(ctx); err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, c) // the server hangs up once it has heard
	return err
}

// noteSurvivor must follow the whole handshake, in which the proof of the key comes after the certificate.
func (n *Network) noteSurvivor(survivor string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.survivor = survivor
}
