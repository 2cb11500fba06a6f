package fusedev

import (
	"syscall"
	"unsafe"

	"github.com/paddockfs/paddock/internal/mount/guard"
)

// A sharingReader is a rawio.Reader that has the kernel put the head of each request where the guard sees it.
type sharingReader struct {
	raw       syscall.RawConn
	pending   *guard.Pending
	attempt   func(uintptr) bool // made once, so that a read allocates nothing
	into      [2]syscall.Iovec
	n         uintptr
	errno     syscall.Errno
	hasWaited bool // in this Read
}

// newSharingReader returns one that gives ENOENT, as for a request that was withdrawn, if it finds that yields has become true.
func newSharingReader(raw syscall.RawConn, pending *guard.Pending, yields func() bool) *sharingReader {
	r := &sharingReader{raw: raw, pending: pending}
	r.into[0].Base = &pending.Latest()[0]
	r.into[0].SetLen(guard.HeadBytes)
	r.attempt = func(fd uintptr) bool {
		if r.errno = syscall.ENOENT; r.hasWaited && yields() {
			return true
		}
		r.hasWaited = true
		for r.errno = syscall.EINTR; r.errno == syscall.EINTR; {
			r.n, _, r.errno = syscall.RawSyscall(syscall.SYS_READV, fd, uintptr(unsafe.Pointer(&r.into)), uintptr(len(r.into)))
		}
		return r.errno != syscall.EAGAIN
	}
	return r
}

// Read takes it that the last request has been dispatched.
func (r *sharingReader) Read(p []byte) (int, error) {
	r.pending.ClearLatest()
	r.hasWaited = false
	r.into[1].Base = &p[guard.HeadBytes]
	r.into[1].SetLen(len(p) - guard.HeadBytes)
	if err := r.raw.Read(r.attempt); err != nil {
		return 0, err
	} else if r.errno != 0 {
		return 0, r.errno
	}
	copy(p, r.pending.Latest())
	return int(r.n), nil
}
