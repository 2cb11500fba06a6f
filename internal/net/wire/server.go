package wire

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	handshakeTimeout = 10 * time.Second
	maxIdleWorkers   = 256
)

// A Served describes a method that a server answers.
type Served struct {
	Method[Empty, Empty]
	// Request and Reply are the real types of its messages.
	Request, Reply reflect.Type
}

// A method is never changed once a server has it.
type method struct {
	Served
	run      func(context.Context, []byte) (Message, error)
	buffered bool // its request
	bulky    bool // its reply is buffered
	rationed bool
}

// A Server answers calls. Methods may be added while it runs; until then their callers are told ErrNotServed.
type Server struct {
	network Network
	// Observe, if set before Serve, is told of every finished call.
	Observe func(method string, peer Peer, took time.Duration, err error)
	// Queued, if set before Serve, is told how long each call waited that had to. See ration.go.
	Queued func(waited time.Duration)
	// Overhear, if set before Serve, sees each request that a handler has dealt with, before the reply leaves.
	Overhear func(method string, peer Peer, request any, err error)
	// Admit, if set before Serve, may refuse a call that the peer's role allows.
	Admit func(peer Peer, method uint16) error
	// Incompatible, if set before Serve, is told of each caller that speaks another protocol.
	Incompatible func(Peer, error)

	registering sync.Mutex
	methods     atomic.Pointer[map[uint16]*method]
	ration      *ration
	connections atomic.Uint32
}

// NewServer returns a server with no methods.
func NewServer(network Network) *Server {
	s := &Server{network: network, ration: newRation(func(t *ticket) { t.task.from.workers.Give(t.task) })}
	s.methods.Store(&map[uint16]*method{})
	return s
}

func (s *Server) register(id uint16, m *method) {
	s.changeMethods(func(methods map[uint16]*method) {
		if other, taken := methods[id]; taken {
			panic(fmt.Sprintf("wire: %s and %s share the id %d", other.Name, m.Name, id))
		}
		methods[id] = m
	})
}

func (s *Server) changeMethods(change func(map[uint16]*method)) {
	s.registering.Lock()
	defer s.registering.Unlock()
	methods := maps.Clone(*s.methods.Load())
	change(methods)
	s.methods.Store(&methods)
}

// Methods lists what the server answers, in the order of their ids, so that tests can try every one.
func (s *Server) Methods() (list []Served) {
	for _, m := range *s.methods.Load() {
		list = append(list, m.Served)
	}
	slices.SortFunc(list, func(a, b Served) int { return cmp.Compare(a.ID, b.ID) })
	return list
}

// Serve answers connections until ctx ends. It closes the listener, and returns once every handler has.
func (s *Server) Serve(ctx context.Context, listener net.Listener) {
	defer s.ration.awaitRest()
	workers := &wait.Workers[*task]{MaxIdle: maxIdleWorkers, Start: func() func(*task) { return s.answer }}
	defer workers.Close()
	var connections sync.WaitGroup
	defer connections.Wait()
	context.AfterFunc(ctx, func() { listener.Close() })
	for {
		conn, err := listener.Accept()
		switch {
		case err == nil:
			connections.Go(func() { s.serveConnection(ctx, conn, workers) })
		case ctx.Err() != nil || errors.Is(err, net.ErrClosed):
			return
		default:
			time.Sleep(redialPause) // out of descriptors, most likely
		}
	}
}

func (s *Server) serveConnection(serving context.Context, conn net.Conn, workers *wait.Workers[*task]) {
	handshake, cancel := context.WithTimeout(serving, handshakeTimeout)
	peer, err := s.network.Identify(handshake, conn)
	cancel()
	if err != nil {
		conn.Close()
		return
	}
	if network, ok := s.network.(Detourer); ok && network.PassOn(serving, conn) {
		return
	}
	from := newCaller(serving, conn, peer, s.connections.Add(1), workers)
	defer from.tasks.Wait() // so that none is left in the queue when the workers go
	l, noticed := from.link, context.WithValue(from.link.ctx, backKey{}, (*Back)(from.link))
	for {
		h, body, err := l.receive(s.wantsBuffer)
		if err != nil {
			if errors.Is(err, paddock.ErrVersion) {
				if s.Incompatible != nil {
					s.Incompatible(peer, err)
				}
				// Any frame shows the peer our version. It then hangs up.
				l.post(header{kind: kindPong}, &Empty{})
				conn.SetReadDeadline(time.Now().Add(time.Second))
				l.in.Discard(MaxMessageBytes)
			}
			l.cancel(err)
			return
		}
		switch {
		case h.kind == kindPing:
			l.post(header{kind: kindPong}, &Empty{})
		case h.kind == kindNotice && h.method == cancelMethod:
			from.cancel(h.number)
		case h.kind == kindNotice:
			s.run(noticed, peer, s.method(h.method), body)
		default:
			s.accept(&task{from: from, header: h, method: s.method(h.method), body: body})
		}
	}
}

// accept does not wait for room or for a turn, since renewals and cancellations come over the same connection.
func (s *Server) accept(t *task) {
	switch {
	case !t.from.admit(t):
		t.refuse()
		t.from.link.flushLater()
	case !t.tryTakeRoom() || s.mayBegin(t):
		t.from.workers.Give(t)
	}
}

// mayBegin reports false if the task has joined the ration's queue, which will give it to a worker. The caller must then leave it alone.
func (s *Server) mayBegin(t *task) bool {
	if !t.method.isRationedFor(t.from.peer) {
		return true
	}
	t.ticket.task = t
	return s.ration.begin(&t.ticket, &t.from.share, len(t.body.bytes))
}

// answer runs a call, and sends its reply.
func (s *Server) answer(t *task) {
	switch {
	case t.hasRoom:
		s.runInTurn(t)
	case !t.awaitRoom():
		t.refuse()
	case s.mayBegin(t):
		s.runInTurn(t)
	default:
		return
	}
	t.giveRoomBack()
	t.from.link.flushNow()
	t.from.remove(t)
}

// runInTurn does not begin a call that was given up while it waited.
func (s *Server) runInTurn(t *task) {
	hasWaited := !t.ticket.queuedAt.IsZero()
	if hasWaited && s.Queued != nil {
		s.Queued(time.Since(t.ticket.queuedAt))
	}
	var reply Message
	var err error
	if hasWaited && t.ctx.Err() != nil {
		t.body.buffer.Free()
		err = paddock.ErrBusy
	} else {
		reply, err = s.run(t.ctx, t.from.peer, t.method, t.body)
	}
	if t.ticket.task != nil {
		s.ration.end(&t.ticket, sizeOf(reply))
	}
	t.reply(reply, err)
}

// method returns one that no role may call, and that has no handler, if none has that id.
func (s *Server) method(id uint16) *method {
	if m := (*s.methods.Load())[id]; m != nil {
		return m
	}
	return &method{Served: Served{Method: Method[Empty, Empty]{ID: id}}}
}

func (s *Server) wantsBuffer(h header) bool { return s.method(h.method).buffered }

func (s *Server) run(ctx context.Context, peer Peer, m *method, body payload) (_ Message, err error) {
	defer body.buffer.Free()
	if m.run == nil {
		return nil, fmt.Errorf("method %d is %w", m.ID, paddock.ErrNotServed)
	}
	if s.Observe != nil {
		defer func(start time.Time) { s.Observe(m.Name, peer, time.Since(start), err) }(time.Now())
	}
	if m.Roles&peer.Role == 0 {
		return nil, fmt.Errorf("%s by %s: %w", m.Name, peer.Name, paddock.ErrDenied)
	}
	if s.Admit != nil {
		if err := s.Admit(peer, m.ID); err != nil {
			return nil, err
		}
	}
	return m.run(ctx, body.bytes)
}
