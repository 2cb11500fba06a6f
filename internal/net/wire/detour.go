package wire

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"github.com/paddockfs/paddock/internal/wait"
)

// One bad route can keep a node from a server that all others reach. Nothing then takes that server's place, so
// the node makes a detour: a connection whose bytes another server passes on. It is a connection like any other,
// with its own handshake from end to end, so nothing above this package can tell the difference.
const (
	// detourAfter is how long direct attempts must have failed, or gone unanswered.
	detourAfter = time.Second
	// A round asks detourFanout servers at once, and lasts for detourRound.
	detourFanout = 3
	detourRound  = 3 * time.Second
	// directPause is how often a client that is on a detour tries the direct route.
	directPause = 5 * time.Second
)

var errDirect = errors.New("the direct route works again")

// A Detourer is a Network that has detours.
type Detourer interface {
	// DialVia is Dial by way of the server at via.
	DialVia(ctx context.Context, via, addr string) (net.Conn, error)
	// PassOn reports whether an identified connection came from DialVia. If so, it first carries its bytes until it or ctx ends.
	PassOn(ctx context.Context, conn net.Conn) bool
}

// AllowDetours lets the pool's clients reach an address by way of the servers that vias returns for it.
func (p *Pool) AllowDetours(vias func(addr string) []string) { p.vias.Store(&vias) }

// detours is a client's search for one.
type detours struct {
	network Detourer
	vias    *atomic.Pointer[func(addr string) []string]
	// found offers the connections of a round, until that ends. So a dial that is refused need not wait for them.
	found   chan net.Conn
	seeking atomic.Bool
	isInUse atomic.Bool
	// failingSince is when the first dial began since the direct route last worked, or nil.
	failingSince atomic.Pointer[time.Time]
}

// IsOnDetour reports whether the present connection goes by way of another server.
func (c *Client) IsOnDetour() bool { return c.detours != nil && c.detours.isInUse.Load() }

// dial connects directly, unless a detour is found first.
func (c *Client) dial() (_ net.Conn, isDetour bool, _ error) {
	if err := c.ctx.Err(); err != nil {
		return nil, false, err
	}
	ctx, cancel := context.WithTimeout(c.ctx, dialTimeout)
	defer cancel()
	d := c.detours
	if d == nil || d.vias.Load() == nil {
		socket, err := c.network.Dial(ctx, c.addr)
		return socket, false, err
	}
	since := cmp.Or(d.failingSince.Load(), new(time.Now()))
	d.failingSince.Store(since)
	if left := detourAfter - time.Since(*since); left > 0 {
		defer time.AfterFunc(left, c.seekDetours).Stop()
	} else {
		go c.seekDetours()
	}
	direct, failed := make(chan net.Conn), make(chan error, 1)
	go func() {
		if socket, err := c.network.Dial(ctx, c.addr); err != nil {
			failed <- err
		} else if !offer(ctx, direct, socket) {
			failed <- ctx.Err()
		}
	}()
	select {
	case socket := <-direct:
		d.failingSince.Store(nil)
		return socket, false, nil
	case socket := <-d.found:
		return socket, true, nil
	case err := <-failed:
		return nil, false, err
	}
}

// seekDetours runs a round, unless one is under way.
func (c *Client) seekDetours() {
	d := c.detours
	if d.seeking.Swap(true) {
		return
	}
	defer d.seeking.Store(false)
	ctx, cancel := context.WithTimeout(c.ctx, detourRound)
	defer cancel()
	vias := (*d.vias.Load())(c.addr)
	for _, i := range rand.Perm(len(vias))[:min(len(vias), detourFanout)] {
		go func() {
			if socket, err := d.network.DialVia(ctx, vias[i], c.addr); err == nil {
				offer(ctx, d.found, socket)
			}
		}()
	}
	<-ctx.Done()
}

// offer closes the socket if nobody takes it before ctx ends.
func offer(ctx context.Context, to chan<- net.Conn, socket net.Conn) (taken bool) {
	select {
	case to <- socket:
		return true
	case <-ctx.Done():
		socket.Close()
		return false
	}
}

// endWhenDirect ends a detour once it is not needed. Its calls fail, as they do when any connection breaks.
func (c *Client) endWhenDirect(detour *link) {
	for wait.For(detour.ctx, directPause) {
		ctx, cancel := context.WithTimeout(detour.ctx, dialTimeout)
		socket, err := c.network.Dial(ctx, c.addr)
		cancel()
		if err == nil {
			socket.Close()
			c.detours.failingSince.Store(nil)
			detour.cancel(errDirect)
		}
	}
}
