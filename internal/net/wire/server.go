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
	methods     atomic.Pointer[map[uint16]method]
	ration      *ration
	connections atomic.Uint32
}

// NewServer returns a server with no methods.
func NewServer(network Network) *Server {
	s := &Server{network: network, ration: newRation()}
	s.methods.Store(&map[uint16]method{})
	return s
}

func (s *Server) register(id uint16, m method) {
	s.changeMethods(func(methods map[uint16]method) {
		if other, taken := methods[id]; taken {
			panic(fmt.Sprintf("wire: %s and %s share the id %d", other.Name, m.Name, id))
		}
		methods[id] = m
	})
}

func (s *Server) changeMethods(change func(map[uint16]method)) {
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
	workers := &wait.Workers[func()]{MaxIdle: maxIdleWorkers, Start: func() func(func()) { return func(task func()) { task() } }}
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

func (s *Server) serveConnection(serving context.Context, conn net.Conn, workers *wait.Workers[func()]) {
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
	numbered := context.WithValue(serving, serialKey{}, s.connections.Add(1))
	l := newLink(context.WithValue(numbered, peerKey{}, peer), conn)
	connection := context.WithValue(l.ctx, connectionKey{}, l.ctx)
	calls, noticed := newUnderWay(), context.WithValue(l.ctx, backKey{}, (*Back)(l))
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
			calls.cancel(h.number)
		case h.kind == kindNotice:
			s.run(noticed, peer, h.method, body)
		default:
			ctx, end, ok := calls.admit(connection, h, len(body.bytes), s.allows(peer, h.method))
			if !ok {
				body.buffer.Free()
				queueReply(l, h, nil, paddock.ErrBusy)
				l.flushLater()
				continue
			}
			workers.Give(func() {
				defer end()
				s.answer(ctx, l, calls, h, body)
				l.flushNow()
			})
		}
	}
}

// answer runs a call, and queues its reply.
func (s *Server) answer(ctx context.Context, l *link, calls *underWay, h header, body payload) {
	m := (*s.methods.Load())[h.method]
	if m.bulky {
		select {
		case calls.bulkReplies <- struct{}{}:
			defer func() { <-calls.bulkReplies }()
		case <-ctx.Done():
			body.buffer.Free()
			queueReply(l, h, nil, paddock.ErrBusy)
			return
		}
	}
	var message Message
	var err error
	if peer := PeerOf(ctx); m.isRationedFor(peer) {
		message, err = s.runInTurn(ctx, peer, &calls.share, h.method, body)
	} else {
		message, err = s.run(ctx, peer, h.method, body)
	}
	queueReply(l, h, message, err)
}

// runInTurn does not begin a call that was given up while it waited.
func (s *Server) runInTurn(ctx context.Context, peer Peer, from *share, id uint16, body payload) (reply Message, _ error) {
	t := s.ration.begin(from, len(body.bytes))
	defer func() { s.ration.end(t, sizeOf(reply)) }()
	if t.turn != nil && s.Queued != nil {
		s.Queued(t.waited)
	}
	if t.turn != nil && ctx.Err() != nil {
		body.buffer.Free()
		return nil, paddock.ErrBusy
	}
	return s.run(ctx, peer, id, body)
}

func (s *Server) allows(peer Peer, id uint16) bool {
	return (*s.methods.Load())[id].Roles&peer.Role != 0
}

func (s *Server) wantsBuffer(h header) bool { return (*s.methods.Load())[h.method].buffered }

func (s *Server) run(ctx context.Context, peer Peer, id uint16, body payload) (_ Message, err error) {
	defer body.buffer.Free()
	m, ok := (*s.methods.Load())[id]
	if !ok {
		return nil, fmt.Errorf("method %d is %w", id, paddock.ErrNotServed)
	}
	if s.Observe != nil {
		defer func(start time.Time) { s.Observe(m.Name, peer, time.Since(start), err) }(time.Now())
	}
	if m.Roles&peer.Role == 0 {
		return nil, fmt.Errorf("%s by %s: %w", m.Name, peer.Name, paddock.ErrDenied)
	}
	if s.Admit != nil {
		if err := s.Admit(peer, id); err != nil {
			return nil, err
		}
	}
	return m.run(ctx, body.bytes)
}

func queueReply(l *link, call header, message Message, err error) {
	if err == nil {
		err = l.queue(l.ctx, header{kindReply, call.method, call.number}, message)
	}
	if reply, ok := message.(buffered); ok {
		reply.buffer().Free()
	}
	if err != nil {
		l.queue(l.ctx, header{kindFailure, call.method, call.number}, failureOf(err))
	}
}
