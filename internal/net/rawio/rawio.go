// Package rawio reads and writes descriptors that never block, without telling the Go runtime.
//
// Before an ordinary system call the runtime wakes its monitor thread, in case the call
// blocks and its processor has to be handed on. The monitor then polls every 20 µs for
// a while. In a process that is idle between small messages, that costs more than
// the messages do. These calls wait only in the runtime's poller, so they need none of it.
package rawio

import (
	"io"
	"net"
	"syscall"
	"unsafe"
)

// Call makes a read or a write system call on a descriptor that will not block. Any offset is zero.
func Call(trap, fd uintptr, p []byte) (int, syscall.Errno) {
	for {
		n, _, errno := syscall.RawSyscall(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
		switch errno {
		case 0:
			return int(n), 0
		case syscall.EINTR:
		default:
			return 0, errno
		}
	}
}

// A Reader reads a descriptor, for one goroutine at a time.
type Reader struct {
	raw     syscall.RawConn
	attempt func(uintptr) bool // made once, so that a read allocates nothing
	into    []byte
	n       int
	errno   syscall.Errno
}

// NewReader returns a reader of a descriptor that is in the runtime's poller.
func NewReader(raw syscall.RawConn) *Reader {
	r := &Reader{raw: raw}
	r.attempt = func(fd uintptr) bool {
		r.n, r.errno = Call(syscall.SYS_READ, fd, r.into)
		return r.errno != syscall.EAGAIN
	}
	return r
}

func (r *Reader) Read(p []byte) (int, error) {
	r.into = p
	err := r.raw.Read(r.attempt)
	r.into = nil
	switch {
	case err != nil:
		return 0, err
	case r.errno != 0:
		return 0, r.errno
	case r.n == 0 && len(p) > 0:
		return 0, io.EOF
	}
	return r.n, nil
}

// A socket takes one Read and one Write at a time.
type socket struct {
	net.Conn
	reader  *Reader
	attempt func(uintptr) bool
	unsent  []byte
	errno   syscall.Errno
	// hasty means that the present write must not wait for room.
	hasty bool
}

// Socket returns conn with raw reads and writes, if it has a descriptor. It takes one of each at a time.
func Socket(conn net.Conn) net.Conn {
	descriptor, ok := conn.(syscall.Conn)
	if !ok {
		return conn
	}
	raw, err := descriptor.SyscallConn()
	if err != nil {
		return conn
	}
	s := &socket{Conn: conn, reader: NewReader(raw)}
	s.attempt = func(fd uintptr) bool {
		for s.errno = 0; len(s.unsent) > 0 && s.errno == 0; {
			var n int
			n, s.errno = Call(syscall.SYS_WRITE, fd, s.unsent)
			s.unsent = s.unsent[n:]
		}
		return s.errno != syscall.EAGAIN || s.hasty
	}
	return s
}

func (s *socket) Read(p []byte) (int, error) { return s.reader.Read(p) }

// TryWrite writes what the socket has room for, and never waits. Any failure is left for Write to report.
func (s *socket) TryWrite(p []byte) int {
	s.hasty = true
	n, _ := s.Write(p)
	s.hasty = false
	return n
}

func (s *socket) Write(p []byte) (int, error) {
	s.unsent = p
	err := s.reader.raw.Write(s.attempt)
	n := len(p) - len(s.unsent)
	s.unsent = nil
	if err == nil && s.errno != 0 {
		err = s.errno
	}
	return n, err
}
