package simnet

import (
	"bytes"
	"io"
	"net"
	"os"
	"syscall"
	"time"

	"github.com/paddockfs/paddock/internal/wait"
)

// windowBytes is how much a pipe holds before its writer waits.
const windowBytes = 4 << 20

// A pipe is one direction of a connection. The Net's lock guards it.
type pipe struct {
	from, to *Node
	chunks   []chunk
	bytes    int
	stalls   int
	broken   bool
	// dialled says that from has made the connection.
	dialled bool

	reader, writer end
}

// A chunk is one write, and the time before which it cannot be read.
type chunk struct {
	data []byte
	due  time.Time
}

// An end is the reader or the writer of a pipe.
type end struct {
	news     wait.Bell
	deadline time.Time
	closed   bool
}

func (n *Net) newPipe(from, to *Node) *pipe {
	p := &pipe{from: from, to: to}
	p.reader.news, p.writer.news = wait.NewBell(), wait.NewBell()
	n.pipes[p] = true
	return p
}

func (p *pipe) wake() {
	p.reader.news.Ring()
	p.writer.news.Ring()
}

func (p *pipe) reset() { p.broken, p.chunks, p.bytes = true, nil, 0 }

func (p *pipe) closeWriter() {
	if !p.writer.closed && p.stalls == 0 && p.from.net.isCut(p.from, p.to) {
		p.chunks, p.bytes = nil, 0
	}
	p.writer.closed = true
	p.wake()
}

func (p *pipe) isHeld() bool {
	return p.stalls > 0 || p.from.pauses > 0 || p.to.pauses > 0 || p.from.net.isCut(p.from, p.to) || p.dialled && p.from.net.isClosed(p.from, p.to)
}

// wait gives up the lock until there is news, or until the given time if there is one.
func (e *end) wait(n *Net, until time.Time) error {
	if !e.deadline.IsZero() {
		if !time.Now().Before(e.deadline) {
			return os.ErrDeadlineExceeded
		}
		if until.IsZero() || e.deadline.Before(until) {
			until = e.deadline
		}
	}
	n.mu.Unlock()
	defer n.mu.Lock()
	if !until.IsZero() {
		defer time.AfterFunc(time.Until(until), e.news.Ring).Stop()
	}
	<-e.news
	return nil
}

type conn struct{ in, out *pipe }

func (c *conn) net() *Net { return c.in.to.net }

func (c *conn) Read(into []byte) (int, error) {
	c.net().mu.Lock()
	defer c.net().mu.Unlock()
	for p := c.in; ; {
		var due time.Time
		switch {
		case p.reader.closed || p.to.dead:
			return 0, net.ErrClosed
		case p.broken:
			return 0, syscall.ECONNRESET
		case p.isHeld():
		case len(p.chunks) > 0:
			if due = p.chunks[0].due; !due.After(time.Now()) {
				return p.take(into), nil
			}
		case p.writer.closed && !p.from.isOff():
			return 0, io.EOF
		}
		if err := p.reader.wait(c.net(), due); err != nil {
			return 0, err
		}
	}
}

func (p *pipe) take(into []byte) int {
	first := &p.chunks[0]
	n := copy(into, first.data)
	if first.data = first.data[n:]; len(first.data) == 0 {
		first.data, p.chunks = nil, p.chunks[1:]
	}
	p.bytes -= n
	p.writer.news.Ring()
	return n
}

func (c *conn) Write(data []byte) (int, error) {
	c.net().mu.Lock()
	defer c.net().mu.Unlock()
	for p := c.out; ; {
		switch {
		case p.writer.closed || p.from.dead:
			return 0, net.ErrClosed
		case p.broken:
			return 0, syscall.ECONNRESET
		case p.reader.closed || len(data) == 0:
			return len(data), nil
		case p.bytes < windowBytes:
			p.chunks = append(p.chunks, chunk{bytes.Clone(data), time.Now().Add(c.net().drawDelay(p.from, p.to) + c.net().drawRetransmissions(p.from, p.to))})
			p.bytes += len(data)
			p.reader.news.Ring()
			return len(data), nil
		}
		if err := p.writer.wait(c.net(), time.Time{}); err != nil {
			return 0, err
		}
	}
}

func (c *conn) Close() error {
	c.net().mu.Lock()
	defer c.net().mu.Unlock()
	c.close()
	return nil
}

func (c *conn) close() {
	c.out.closeWriter()
	c.in.reader.closed, c.in.chunks = true, nil
	c.in.wake()
	delete(c.net().pipes, c.in)
}

func (c *conn) LocalAddr() net.Addr  { return address(c.in.to.peer.Name) }
func (c *conn) RemoteAddr() net.Addr { return address(c.in.from.peer.Name) }

func (c *conn) SetDeadline(t time.Time) error      { return c.limit(t, &c.in.reader, &c.out.writer) }
func (c *conn) SetReadDeadline(t time.Time) error  { return c.limit(t, &c.in.reader) }
func (c *conn) SetWriteDeadline(t time.Time) error { return c.limit(t, &c.out.writer) }

func (c *conn) limit(deadline time.Time, ends ...*end) error {
	c.net().mu.Lock()
	defer c.net().mu.Unlock()
	for _, e := range ends {
		e.deadline = deadline
		e.news.Ring()
	}
	return nil
}
