package credential

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// A Network is a wire.Network of mutual TLS over TCP. It keeps track of its
// connections, because a credential can lapse long after its handshake.
type Network struct {
	// ConnectTo maps a peer's advertised address to the one to dial in its place. Set it before use.
	ConnectTo map[string]string
	// Label, if it is set before use, is passed to the servers that are dialled.
	Label string
	// Site, if it is set before use, has the addresses in a server's description of its cluster. See site.go.
	Site []string
	// Addr, if it is set before use, tells the servers that are dialled where this one answers Exchange. It goes with Site.
	Addr string
	// Log, if it is set before use, hears of refused callers and of credentials that are near their end.
	Log *slog.Logger
	// Save, if it is set before use, keeps the revocations whenever they change.
	Save func(*Revocations) error
	// Discover, if it is set before use, asks a server which others Keep should compare with. It is for servers.
	Discover func(context.Context, *wire.Client) ([]string, error)
	// Wary, if it is set before use, admits no caller until servers have said what is revoked. See noteInformant.
	Wary bool
	// Completion, if it is set before use, remembers whether the revocations are complete. Otherwise they count as that.
	Completion Register
	// Forgets, if it is set before use, reports whether the operator has just made ForgetFile.
	Forgets func() bool
	// OneWillDo says that the filesystem can work with a single metadata server, so a second may never answer.
	OneWillDo bool
	// Outgrown overrules that, while the partitions may have been given three replicas or more.
	Outgrown atomic.Bool

	path       string
	own        atomic.Pointer[Credential]
	loaded     atomic.Int64 // when the file that own came from was written
	door       *door
	clearance  *clearance
	refusals   atomic.Uint64
	complaints rate.Sometimes
	learning   sync.Mutex // keeps saves in order
	unsaved    bool       // guarded by learning
	// informed ends when Compare has learnt what enough servers know.
	informed context.Context
	inform   context.CancelFunc

	mu      sync.Mutex
	open    map[*conn]bool
	revoked map[string]Revocation
	digest  uint64           // the sum of their times
	barred  map[string]int64 // as a revocation's time, but this network's alone
	// While the network is shut, callers has the address that each server which called has given, by its name.
	// Dialled has the name at each address, and informants the names of those that have said what is revoked.
	callers, dialled map[string]string
	informants       map[string]bool
	survivor         string // see survivor.go
}

// NewNetwork returns a network that shows the credential in the file at path.
func NewNetwork(path string) (*Network, error) {
	own, err := Load(path)
	if err != nil {
		return nil, err
	}
	n := &Network{
		Log: slog.New(slog.DiscardHandler), path: path, door: newDoor(), clearance: newClearance(), complaints: rate.Sometimes{First: 5, Interval: 10 * time.Second},
		open: map[*conn]bool{}, revoked: map[string]Revocation{}, barred: map[string]int64{},
		callers: map[string]string{}, dialled: map[string]string{}, informants: map[string]bool{},
	}
	n.informed, n.inform = context.WithCancel(context.Background())
	n.own.Store(own)
	return n, nil
}

// Credential returns what the network shows. If the file has been replaced by a renewal, that is the new one.
func (n *Network) Credential() *Credential {
	own := n.own.Load()
	info, err := os.Stat(n.path)
	if err != nil || info.ModTime().UnixNano() == n.loaded.Load() {
		return own
	}
	// A file that is half copied, or is somebody else's, changes nothing.
	next, err := Load(n.path)
	if err != nil || next.Name != own.Name || next.Role != own.Role || !next.authority.Equal(own.authority) {
		return own
	}
	n.own.Store(next)
	n.loaded.Store(info.ModTime().UnixNano())
	return next
}

// Dial implements wire.Network.
func (n *Network) Dial(ctx context.Context, addr string) (net.Conn, error) {
	tcp, err := n.dialTCP(ctx, addr)
	if err != nil {
		return nil, err
	}
	return n.greet(ctx, tcp, addr, n.protocols())
}

// greet makes the caller's handshake with the server at addr. It closes the transport if that fails.
func (n *Network) greet(ctx context.Context, transport net.Conn, addr string, protocols []string) (net.Conn, error) {
	c := n.secure(transport, tls.Client, paddock.RoleServer, protocols...)
	c.dialled = addr
	err := c.HandshakeContext(ctx)
	if err == nil {
		err = n.track(c)
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.dialled[addr] = c.peer.Name
	return c, nil
}

// Listen implements wire.Network.
func (n *Network) Listen(addr string) (net.Listener, error) {
	tcp, err := (&net.ListenConfig{Control: shunBBR}).Listen(context.Background(), "tcp", addr)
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
	c := l.network.secure(tcp, tls.Server, paddock.AnyRole)
	l.network.door.knock(c)
	return c, nil
}

// Identify implements wire.Network.
func (n *Network) Identify(ctx context.Context, accepted net.Conn) (wire.Peer, error) {
	c := accepted.(*conn)
	err := c.HandshakeContext(ctx)
	if err == nil && c.isAuthority {
		n.noteSurvivor(c.survivor)
		err = errOnlyNames
	}
	if err == nil {
		err = n.door.admit(c)
	}
	if err == nil {
		err = n.awaitRevocations(ctx)
	}
	if err == nil {
		err = n.track(c)
	}
	if errors.Is(err, paddock.ErrDenied) || errors.Is(err, paddock.ErrBusy) {
		n.refusals.Add(1)
		n.complaints.Do(func() { n.Log.Warn("refused a caller", "from", c.RemoteAddr().String(), "why", err) })
	}
	return c.peer.Peer, err
}

func (n *Network) checkStanding(peer Holder, accepted paddock.Role) error {
	if peer.Role&accepted == 0 {
		return fmt.Errorf("it has the credential of %q, which is not a server's", peer.Name)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.lapsed(peer) {
		return fmt.Errorf("the credential of %q is revoked", peer.Name)
	}
	return nil
}

// lapsed is called with mu held.
func (n *Network) lapsed(peer Holder) bool {
	return peer.Issued.UnixNano() < max(n.revoked[peer.Name].Before, n.barred[peer.Name]) || time.Now().After(peer.Expires)
}

// track checks again, under the lock, so that a revocation cannot slip in behind the handshake.
func (n *Network) track(c *conn) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.lapsed(c.peer) {
		return refusal(fmt.Sprintf("the credential of %q is revoked", c.peer.Name))
	}
	n.open[c] = true
	return nil
}

func (n *Network) forget(c *conn) {
	n.door.leave(c)
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.open, c)
}

func (n *Network) hangUpOnLapsed() {
	for _, c := range n.lapsedConns() {
		c.Close()
	}
}

func (n *Network) lapsedConns() (conns []*conn) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for c := range n.open {
		if n.lapsed(c.peer) {
			conns = append(conns, c)
		}
	}
	return conns
}
