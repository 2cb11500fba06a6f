package credential

import (
	"net"
	"slices"
	"sync"
)

const (
	// recordBytes is the most that crypto/tls puts in one record.
	recordBytes = 16 << 10
	burstBytes  = 256 << 10
	// shortBytes is the longest write that is gathered without a burst.
	shortBytes = 2 << 10
)

type burst [burstBytes]byte

var bursts = sync.Pool{New: func() any { return new(burst) }}

// A socket lies under TLS and saves it system calls. Left alone, crypto/tls makes
// one for each record in either direction, which is 64 for a 1 MiB piece.
//
// A server has thousands of connections and most carry only small messages, so a
// socket owns no large buffer. It borrows one for as long as a burst of records lasts.
type socket struct {
	net.Conn

	// Reads come from one goroutine at a time.
	streaming bool // the last read was large, and left more behind
	in        *burst
	unread    []byte

	// TLS also writes on its own account, from inside Read.
	mu   sync.Mutex
	held []byte // non-nil between hold and release
	// out is what held lies in, if it is borrowed. Otherwise short keeps its room for the next time.
	out   *burst
	short []byte
	// owed is what releaseHastily could not send. It goes before anything else.
	owed []byte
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
		return s.send(p)
	}
	if len(s.held)+len(p) > burstBytes {
		if _, err := s.send(s.held); err != nil {
			return 0, err
		}
		s.held = s.held[:0]
	}
	s.held = append(s.held, p...)
	return len(p), nil
}

// hold gathers writes, of about so many bytes, until release.
func (s *socket) hold(bytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if bytes <= shortBytes {
		s.held = slices.Grow(s.short[:0], 1)
		return
	}
	s.out = bursts.Get().(*burst)
	s.held = s.out[:0]
}

func (s *socket) release() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer s.giveBack()
	_, err := s.send(s.held)
	return err
}

// releaseHastily is release without the waiting, and reports whether nothing is owed.
func (s *socket) releaseHastily() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer s.giveBack()
	sent := 0
	if hasty, ok := s.Conn.(interface{ TryWrite([]byte) int }); ok && s.owed == nil {
		sent = hasty.TryWrite(s.held)
	}
	s.owed = append(s.owed, s.held[sent:]...)
	return s.owed == nil
}

func (s *socket) giveBack() {
	if s.out != nil {
		bursts.Put(s.out)
	} else {
		s.short = s.held
	}
	s.held, s.out = nil, nil
}

// send needs the mutex.
func (s *socket) send(p []byte) (int, error) {
	if s.owed != nil {
		if _, err := s.Conn.Write(s.owed); err != nil {
			return 0, err
		}
		s.owed = nil
	}
	if len(p) == 0 {
		return 0, nil
	}
	return s.Conn.Write(p)
}
