package wire

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
)

// A frame is a header and a body:
//
//	body length (4) | paddock.Protocol (1) | kind (1) | method (2) | call number (4) | body
const (
	headerSize = 12

	// MaxMessageBytes bounds one encoded message.
	MaxMessageBytes = 16 << 20
	// maxQueuedBytes is how far a peer may fall behind before senders wait.
	maxQueuedBytes = 8 << 20
	// A message with bulkBytes of file data waits until less than that is queued. So
	// a stream of them takes little memory, and a small message has few to wait behind.
	bulkBytes = 256 << 10
	// maxIdleBufferBytes is the largest write buffer that a link always keeps.
	maxIdleBufferBytes = 32 << 10
	// A message longer than borrowAboveBytes is worth a large buffer, if one is spare.
	borrowAboveBytes = 4 << 10
	// trustedLength is the longest body that is allocated on a header's word alone.
	trustedLength = 2 << 20
)

type kind uint8

const (
	kindCall kind = iota
	kindReply
	kindFailure
	kindNotice
	kindPing
	kindPong
)

// cancelMethod is that of a notice which says that the call with its number was given up.
const cancelMethod = 0

type header struct {
	kind   kind
	method uint16
	number uint32
}

var errBehind = errors.New("peer is far behind")

// A link is one end of a connection.
type link struct {
	conn     net.Conn
	in       *bufio.Reader
	heard    atomic.Bool  // set whenever bytes arrive
	received atomic.Int64 // counts them
	ctx      context.Context
	cancel   context.CancelCauseFunc
	wake     chan struct{}
	head     [headerSize]byte
	// pongDue is set while a long call is arriving. Its sender's pings wait behind it, so it is told unasked that it is heard.
	pongDue time.Time
	// bulkTurn holds a value while a bulky message waits for room, so that they go in order.
	bulkTurn chan struct{}

	mu            sync.Mutex
	queued, spare []byte
	writing       bool          // somebody has claimed the socket, and will see to whatever is queued
	room          chan struct{} // non-nil while senders wait; closed when queued is taken
}

// largeBuffers lends write buffers to links, so that idle ones hold none.
var largeBuffers sync.Pool

func newLink(ctx context.Context, conn net.Conn) *link {
	l := &link{conn: conn, wake: make(chan struct{}, 1), bulkTurn: make(chan struct{}, 1)}
	l.in = bufio.NewReaderSize(l, 16<<10)
	l.ctx, l.cancel = context.WithCancelCause(ctx)
	context.AfterFunc(l.ctx, func() { conn.Close() })
	go l.writeLoop()
	return l
}

// Read notes that the peer is alive, even in the middle of a long frame.
func (l *link) Read(p []byte) (int, error) {
	n, err := l.conn.Read(p)
	if n > 0 {
		l.heard.Store(true)
		l.received.Add(int64(n))
		if !l.pongDue.IsZero() && time.Now().After(l.pongDue) {
			l.pongDue = time.Now().Add(pingInterval / 2)
			l.post(header{kind: kindPong}, &Empty{})
		}
	}
	return n, err
}

// failure says why the link closed. It hides any errno of the socket's, which
// must not be mistaken for the answer to a call.
func (l *link) failure() error { return unavailable(context.Cause(l.ctx)) }

func unavailable(cause error) error {
	if errors.Is(cause, paddock.ErrVersion) {
		return cause
	}
	if errors.Is(cause, paddock.ErrDenied) {
		// One side refused the other's credential. Another server, or a renewed credential, may do better.
		return fmt.Errorf("%w: %w", paddock.ErrUnavailable, cause)
	}
	return fmt.Errorf("%w: %v", paddock.ErrUnavailable, cause)
}

// post sends a frame without waiting, unless the peer is far behind.
func (l *link) post(h header, body Message) bool {
	_, err := l.tryQueue(h, body, maxQueuedBytes)
	l.flushHastily()
	return err == nil
}

// queue adds a frame, waiting for room if need be. The caller must then flush.
func (l *link) queue(ctx context.Context, h header, body Message) error {
	limitBytes := maxQueuedBytes
	if _, ok := body.(buffered); ok && sizeOf(body) >= bulkBytes {
		select {
		case l.bulkTurn <- struct{}{}:
			defer func() { <-l.bulkTurn }()
		case <-ctx.Done():
			return unavailable(ctx.Err())
		}
		limitBytes = bulkBytes
	}
	for {
		room, err := l.tryQueue(h, body, limitBytes)
		if err != errBehind {
			return err
		}
		select {
		case <-room:
		case <-l.ctx.Done():
			return l.failure()
		case <-ctx.Done():
			return unavailable(ctx.Err())
		}
	}
}

// tryQueue adds a frame, or fails with errBehind and a channel to wait on.
func (l *link) tryQueue(h header, body Message, limitBytes int) (<-chan struct{}, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	start := len(l.queued)
	if start >= limitBytes {
		if l.room == nil {
			l.room = make(chan struct{})
		}
		return l.room, errBehind
	}
	if sizeOf(body) > borrowAboveBytes && cap(l.queued) <= maxIdleBufferBytes {
		if lent, ok := largeBuffers.Get().(*[]byte); ok {
			l.queued = append((*lent)[:0], l.queued...)
		}
	}
	frame, err := body.MarshalMsg(append(l.queued, make([]byte, headerSize)...))
	if err != nil {
		return nil, err
	}
	length := len(frame) - start - headerSize
	if length > MaxMessageBytes {
		return nil, fmt.Errorf("message of %d bytes: %w", length, syscall.EMSGSIZE)
	}
	head := frame[start:]
	binary.LittleEndian.PutUint32(head, uint32(length))
	head[4], head[5] = paddock.Protocol, byte(h.kind)
	binary.LittleEndian.PutUint16(head[6:], h.method)
	binary.LittleEndian.PutUint32(head[8:], h.number)
	l.queued = frame
	return nil, nil
}

// sizeOf returns about how long the message will be, or 0 if it does not say.
func sizeOf(body Message) int {
	if sized, ok := body.(interface{ Msgsize() int }); ok {
		return sized.Msgsize()
	}
	return 0
}

// claim reports whether the caller is now the one that must write what is queued.
func (l *link) claim() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	free := !l.writing && len(l.queued) > 0
	l.writing = l.writing || free
	return free
}

// flushLater has the link's own goroutine write what is queued.
func (l *link) flushLater() {
	if l.claim() {
		l.wake <- struct{}{}
	}
}

// flushNow spares a caller that can afford to block the waking of another goroutine.
func (l *link) flushNow() {
	if l.claim() && l.write(true) {
		l.wake <- struct{}{}
	}
}

// flushHastily is flushNow for a caller that must not block. Whatever would is left to the link's own goroutine.
func (l *link) flushHastily() {
	if _, able := l.conn.(Offerer); !able {
		l.flushLater()
	} else if l.claim() && l.write(false) {
		l.wake <- struct{}{}
	}
}

func (l *link) writeLoop() {
	for {
		select {
		case <-l.wake:
			for l.write(true) {
			}
		case <-l.ctx.Done():
			return
		}
	}
}

// write sends one batch. If anything is then left to send it reports true, and the caller keeps its claim.
func (l *link) write(mayBlock bool) (more bool) {
	l.mu.Lock()
	batch := l.queued
	if !mayBlock && len(batch) > MaxOfferBytes {
		l.mu.Unlock()
		return true
	}
	l.queued, l.spare = l.spare[:0], nil
	if l.room != nil {
		close(l.room)
		l.room = nil
	}
	l.mu.Unlock()
	sent, err := l.transmit(batch, mayBlock)
	if err != nil {
		l.cancel(err)
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if cap(batch) > maxIdleBufferBytes {
		largeBuffers.Put(new(batch))
	} else {
		l.spare = batch
	}
	l.writing = len(l.queued) > 0 || !sent
	return l.writing
}

func (l *link) transmit(batch []byte, mayBlock bool) (sent bool, err error) {
	if !mayBlock {
		return l.conn.(Offerer).Offer(batch)
	}
	_, err = l.conn.Write(batch)
	return true, err
}

// A payload is the body of a frame that has arrived, and the Buffer that it is in, if any.
type payload struct {
	bytes  []byte
	buffer Buffer
}

// receive reads the next frame. Its body is the caller's to keep or free.
func (l *link) receive(wantsBuffer func(header) bool) (h header, body payload, err error) {
	head := l.head[:]
	if _, err := io.ReadFull(l.in, head); err != nil {
		return h, body, err
	}
	if head[4] != paddock.Protocol {
		return h, body, fmt.Errorf("%w: peer speaks protocol %d, this program %d; upgrade the older of the two", paddock.ErrVersion, head[4], paddock.Protocol)
	}
	length := int(binary.LittleEndian.Uint32(head))
	if length > MaxMessageBytes {
		return h, body, fmt.Errorf("frame of %d bytes is too long", length)
	}
	h = header{kind(head[5]), binary.LittleEndian.Uint16(head[6:]), binary.LittleEndian.Uint32(head[8:])}
	if length > 0 && length <= trustedLength && wantsBuffer(h) {
		body.bytes = body.buffer.Take(length)[:0]
	}
	if h.kind == kindCall && length > maxIdleBufferBytes {
		l.pongDue = time.Now().Add(pingInterval / 2)
		defer func() { l.pongDue = time.Time{} }()
	}
	for have := 0; have < length; have = len(body.bytes) {
		more := min(length-have, max(have, trustedLength))
		body.bytes = slices.Grow(body.bytes, more)[:have+more]
		if _, err := io.ReadFull(l.in, body.bytes[have:]); err != nil {
			return h, body, err
		}
	}
	return h, body, nil
}
