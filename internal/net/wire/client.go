package wire

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/paddockfs/paddock/internal/wait"
)

const (
	dialTimeout = 5 * time.Second
	// redialPause spares a peer that refused a connection. Calls fail at once meanwhile.
	redialPause = 50 * time.Millisecond
	// A connection that owes answers is pinged after one quiet pingInterval, and
	// dropped after maxQuietIntervals. TCP alone would take minutes to notice a
	// cut, and nearly as long to notice that it has healed.
	pingInterval      = 500 * time.Millisecond
	maxQuietIntervals = 6
)

var (
	errClosed = errors.New("closed")
	errSilent = errors.New("peer is silent")
)

// A Client calls one address. It connects when it is first used, and again after a failure.
type Client struct {
	network Network
	addr    string
	ctx     context.Context
	cancel  context.CancelCauseFunc
	detours *detours                // nil unless it is a pool's, on a network that has them
	greet   Greeting                // may be nil
	hearer  *atomic.Pointer[Server] // nil unless it is a pool's
	// greeting marks the client that a Greeting is given, whose calls do not wait for the connection to be ready.
	greeting bool

	mu      sync.Mutex
	current *connection
}

// A Greeting has the sole use of a new connection, through a client that lasts until it returns. If it fails, so does the connection.
type Greeting func(context.Context, *Client) error

// A connection is one attempt to reach the peer, and the calls that went over it.
type connection struct {
	ready chan struct{} // closed once err is set, or the link may be used
	link  *link
	err   error

	mu      sync.Mutex
	number  uint32
	waiting map[uint32]waiter // nil once the link has closed
	watched bool
	// silent says that a ping has gone unanswered for a pingInterval. Only a pong ends that, since a late reply does not show that calls still arrive.
	silent atomic.Bool
}

// A waiter is where the answer to a call goes.
type waiter struct {
	answered chan<- answer
	buffered bool // its reply
}

type answer struct {
	body payload
	err  error
}

// NewClient returns a client for addr.
func NewClient(network Network, addr string) *Client {
	c := &Client{network: network, addr: addr}
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	return c
}

// Addr returns the address that the client calls.
func (c *Client) Addr() string { return c.addr }

// Close fails every call, now and later.
func (c *Client) Close() { c.cancel(errClosed) }

// Received returns how many bytes the peer has sent over the present connection, or zero if there is none.
func (c *Client) Received() int64 {
	c.mu.Lock()
	conn := c.current
	c.mu.Unlock()
	if conn == nil {
		return 0
	}
	select {
	case <-conn.ready:
		if conn.link != nil {
			return conn.link.received.Load()
		}
	default:
	}
	return 0
}

func (c *Client) connection() *connection {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.current == nil {
		c.current = &connection{ready: make(chan struct{}), waiting: map[uint32]waiter{}}
		go c.run(c.current)
	}
	return c.current
}

func (c *Client) run(conn *connection) {
	defer func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.current = nil
	}()
	socket, isDetour, err := c.dial()
	if err != nil {
		conn.err = c.failure(err)
		close(conn.ready)
		wait.For(c.ctx, redialPause)
		return
	}
	conn.link = newLink(c.ctx, socket)
	if isDetour {
		c.detours.isInUse.Store(true)
		defer c.detours.isInUse.Store(false)
		go c.endWhenDirect(conn.link)
	}
	if c.greet == nil {
		close(conn.ready)
	} else {
		go c.greetOver(conn)
	}
	conn.link.cancel(c.readLoop(conn))
	conn.mu.Lock()
	defer conn.mu.Unlock()
	for _, waiter := range conn.waiting {
		waiter.answered <- answer{err: conn.link.failure()}
	}
	conn.waiting = nil
}

func (c *Client) greetOver(conn *connection) {
	defer close(conn.ready)
	if err := c.greet(conn.link.ctx, &Client{addr: c.addr, current: conn, greeting: true}); err != nil {
		conn.link.cancel(err)
		conn.err = c.failure(context.Cause(conn.link.ctx))
	}
}

// failure is the error of a connection that could not be made.
func (c *Client) failure(err error) error {
	if cause := context.Cause(c.ctx); cause != nil && cause != errClosed {
		return cause
	}
	return unavailable(err)
}

// A call is on its way, unless err is set.
type call struct {
	conn     *connection
	number   uint32
	answered chan answer
	err      error
}

func (c *Client) start(ctx context.Context, method uint16, request Message, buffered bool) call {
	conn := c.connection()
	if !c.greeting {
		select {
		case <-conn.ready:
		case <-ctx.Done():
		}
	}
	if ctx.Err() != nil {
		return call{err: unavailable(ctx.Err())}
	}
	if conn.err != nil {
		return call{err: conn.err}
	}
	answered := make(chan answer, 1)
	number, ok := conn.expect(waiter{answered, buffered})
	if !ok {
		return call{err: conn.link.failure()}
	}
	if err := conn.link.queue(ctx, header{kindCall, method, number}, request); err != nil {
		conn.take(number)
		return call{err: err}
	}
	conn.link.flushLater()
	return call{conn: conn, number: number, answered: answered}
}

func (c call) wait(ctx context.Context) (payload, error) {
	defer wait.Begin(ctx, "server").End()
	if c.err != nil {
		return payload{}, c.err
	}
	select {
	case a := <-c.answered:
		return a.body, a.err
	case <-ctx.Done():
		if c.conn.take(c.number) != nil {
			c.conn.giveUp(c.number)
			return payload{}, unavailable(ctx.Err())
		}
		a := <-c.answered // it came in time after all
		return a.body, a.err
	}
}

func (c *Client) notify(method uint16, request Message) bool {
	conn := c.watchedConnection()
	return conn != nil && conn.link.post(header{kind: kindNotice, method: method}, request)
}

// Answers reports whether the peer is connected, and answers pings. It never waits, so ask regularly.
func (c *Client) Answers() bool {
	conn := c.watchedConnection()
	return conn != nil && !conn.silent.Load()
}

// watchedConnection returns nil unless the connection is up.
func (c *Client) watchedConnection() *connection {
	conn := c.connection()
	select {
	case <-conn.ready:
	default:
		return nil
	}
	if conn.err != nil || conn.link.ctx.Err() != nil {
		return nil
	}
	conn.mu.Lock()
	defer conn.mu.Unlock()
	conn.ensureWatched()
	return conn
}

func (conn *connection) expect(w waiter) (number uint32, ok bool) {
	conn.mu.Lock()
	defer conn.mu.Unlock()
	if conn.waiting == nil {
		return 0, false
	}
	conn.number++
	conn.waiting[conn.number] = w
	conn.ensureWatched()
	return conn.number, true
}

func (conn *connection) take(number uint32) chan<- answer {
	conn.mu.Lock()
	defer conn.mu.Unlock()
	waiter := conn.waiting[number]
	delete(conn.waiting, number)
	return waiter.answered
}

// giveUp tells the server to stop working on a call. The notice is queued however far behind the
// peer is, since the call would otherwise keep its place there. There is at most one for each call.
func (conn *connection) giveUp(number uint32) {
	conn.link.tryQueue(header{kindNotice, cancelMethod, number}, &Empty{}, math.MaxInt)
	conn.link.flushLater()
}

func (conn *connection) wantsBuffer(h header) bool {
	conn.mu.Lock()
	defer conn.mu.Unlock()
	return h.kind == kindReply && conn.waiting[h.number].buffered
}

func (c *Client) readLoop(conn *connection) error {
	for {
		h, body, err := conn.link.receive(conn.wantsBuffer)
		if err != nil {
			return err
		}
		a := answer{body: body}
		switch h.kind {
		case kindPong:
			conn.silent.Store(false)
			continue
		case kindNotice:
			c.hear(conn.link, h, body)
			continue
		case kindFailure:
			f, err := decode[failure]("failure", body.bytes)
			if err != nil {
				return err
			}
			a = answer{err: f}
		}
		if waiter := conn.take(h.number); waiter != nil {
			waiter <- a
		}
	}
}

func (conn *connection) ensureWatched() {
	if !conn.watched {
		conn.watched = true
		conn.link.heard.Store(false)
		go conn.watch()
	}
}

// watch runs until the peer has been heard from and owes nothing, so an idle connection costs no timer.
func (conn *connection) watch() {
	ticker := time.NewTicker(pingInterval)
	defer ticker.Stop()
	for quiet := 0; quiet < maxQuietIntervals; {
		select {
		case <-ticker.C:
		case <-conn.link.ctx.Done():
			return
		}
		if !conn.link.heard.Swap(false) {
			quiet++
			if quiet > 1 {
				conn.silent.Store(true)
			}
			conn.link.post(header{kind: kindPing}, &Empty{})
			continue
		}
		quiet = 0
		conn.mu.Lock()
		idle := len(conn.waiting) == 0
		conn.watched = !idle
		conn.mu.Unlock()
		if idle {
			return
		}
	}
	conn.link.cancel(errSilent)
}

// A Pool keeps one Client for each address.
type Pool struct {
	network Network
	vias    atomic.Pointer[func(addr string) []string]
	hearer  atomic.Pointer[Server]
	// Greet, if it is set before the first call, comes first on every connection.
	Greet Greeting

	mu      sync.Mutex
	clients map[string]*Client
	closed  error
}

// NewPool returns an empty pool.
func NewPool(network Network) *Pool {
	return &Pool{network: network, clients: map[string]*Client{}}
}

// To returns the client for addr.
func (p *Pool) To(addr string) *Client {
	p.mu.Lock()
	defer p.mu.Unlock()
	c := p.clients[addr]
	if c == nil {
		c = NewClient(p.network, addr)
		if network, ok := p.network.(Detourer); ok {
			c.detours = &detours{network: network, vias: &p.vias, found: make(chan net.Conn)}
		}
		p.clients[addr], c.greet, c.hearer = c, p.Greet, &p.hearer
		if p.closed != nil {
			c.cancel(p.closed)
		}
	}
	return c
}

// Close closes every client, and those that are asked for later.
func (p *Pool) Close() { p.CloseFor(errClosed) }

// CloseFor is Close, after which new calls fail with the reason. So they are not repeated, unless that is transient.
func (p *Pool) CloseFor(reason error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = cmp.Or(p.closed, reason)
	for _, c := range p.clients {
		c.cancel(reason)
	}
}
