package credential

import (
	"net"
	"sync"
)

const (
	// recordBytes is the most that crypto/tls puts in one record.
	recordBytes = 16 << 10
	burstBytes  = 256 << 10
)

type burst [burstBytes]byte

var bursts = sync.Pool{New: func() any { return new(burst) }}

// A socket lies under TLS and saves it system calls. Left alone, crypto/tls makes
// one for each record in either direction, which is 64 for a 1 MiB piece.
//
// A server has thousands of connections and most carry only small messages, so a
// socket owns no buffer. It borrows one for as long as a burst of records lasts.
type socket struct {
	net.Conn

	// Reads come from one goroutine at a time.
	streaming bool // the last read was large, and left more behind
	in        *burst
	unread    []byte

	// TLS also writes on its own account, from inside Read.
	mu   sync.Mutex
	held []byte // non-nil between hold and release
}

func (s *socket) Read(p []byte) (int, error) {
	if s.in == nil && !s.streaming {
		n, err := s.Conn.Read(p)
		s.streaming = n == len(p) && n >= recordBytes/2
		return n, err
	}
	if s.in == nil {
		in := bursts.Get().(*burst)
		n, err := s.Conn.Read(in[:])
		if n == 0 {
			bursts.Put(in)
			return 0, err
		}
		s.in, s.unread, s.streaming = in, in[:n], n == burstBytes
	}
	n := copy(p, s.unread)
	if s.unread = s.unread[n:]; len(s.unread) == 0 {
		bursts.Put(s.in)
		s.in, s.unread = nil, nil
	}
	return n, nil
}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held == nil {
		return s.Conn.Write(p)
	}
	if len(s.held)+len(p) > burstBytes {
		if _, err := s.Conn.Write(s.held); err != nil {
			return 0, err
		}
		s.held = s.held[:0]
	}
	s.held = append(s.held, p...)
	return len(p), nil
}

// hold gathers writes until release.
func (s *socket) hold() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.held = bursts.Get().(*burst)[:0]
}

func (s *socket) release() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, err := s.Conn.Write(s.held)
	bursts.Put((*burst)(s.held[:burstBytes]))
	s.held = nil
	return err
}
