package fusedev

import (
	"io"
	"os"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/mount/guard"
)

// The kernel hands over a write only with all its bytes. So while there is no room, each request passes through a pipe, and a write is left there until its turn.
// The kernel copies the caller's pages into the pipe. A waiting write thus takes its length of the machine's memory, though none of this process's.

// A pipe also shows how many pages a write has. The kernel cuts a direct write only where it has filled its request, so no more follows one that has fewer.
// It has no such flags as these. A write has one of them if it was read while somebody had asked CountPages.
const (
	WriteHasAllPages = 1 << 30
	WriteHasFewPages = 1 << 29
)

// CountPages has requests read through a pipe until stop is called.
func (d *Device) CountPages() (stop func()) {
	if d.rooms == nil {
		return func() {}
	}
	d.rooms.counters.Add(1)
	return func() { d.rooms.counters.Add(-1) }
}

func (d *Device) countsPages() bool { return d.rooms != nil && d.rooms.counters.Load() > 0 }

// A pipe holds one request.
type pipe struct {
	out, in int
	// isExact says that the longest write just fills it.
	isExact bool
}

// flagOfCount must be asked before anything is taken.
func (p *pipe) flagOfCount() uint32 {
	inlet := []unix.PollFd{{Fd: int32(p.in), Events: unix.POLLOUT}}
	switch _, err := unix.Poll(inlet, 0); {
	case err != nil || !p.isExact:
		return 0
	case inlet[0].Revents&unix.POLLOUT == 0:
		return WriteHasAllPages
	}
	return WriteHasFewPages
}

// pagesOfWrite is the most pages that the kernel puts in one request.
func (d *Device) pagesOfWrite() int { return (d.maxWrite-1)/os.Getpagesize() + 1 }

// hasPipe makes one if need be. The kernel would fail a request that did not fit, and it takes a place for the head and one for each page.
func (d *Device) hasPipe() bool {
	if d.rooms.pipe != nil {
		return true
	}
	var ends [2]int
	if unix.Pipe2(ends[:], unix.O_CLOEXEC|unix.O_NONBLOCK) != nil {
		return false
	}
	p, bytes := &pipe{out: ends[0], in: ends[1]}, (1+d.pagesOfWrite())*os.Getpagesize()
	given, err := unix.FcntlInt(uintptr(p.in), unix.F_SETPIPE_SZ, bytes)
	if err != nil {
		p.close()
		return false
	}
	d.rooms.pipe, p.isExact = p, given == bytes
	return true
}

// nextThroughPipe shows the head to the guard, as sharingReader does, but one system call later.
func (d *Device) nextThroughPipe(buffer *large) (request, error) {
	p, head, length := d.rooms.pipe, d.Guard.Pending.Latest(), 0
	d.Guard.Pending.ClearLatest()
	var failure error
	var counted uint32
	err := d.raw.Read(func(fd uintptr) bool {
		var n int64
		for failure = syscall.EINTR; failure == syscall.EINTR; {
			n, failure = unix.Splice(int(fd), nil, p.in, nil, d.pagesOfWrite()*os.Getpagesize(), unix.SPLICE_F_NONBLOCK)
		}
		if length = int(n); failure == nil {
			if length >= guard.HeadBytes+d.pagesOfWrite() && d.countsPages() { // or else it cannot have all, and is known for that
				counted = p.flagOfCount()
			}
			failure = p.take(head[:min(length, guard.HeadBytes)])
			return true
		}
		return failure != syscall.EAGAIN
	})
	if err != nil {
		return request{}, err
	} else if failure != nil {
		return request{}, failure
	}
	taken := copy(buffer[:length], head)
	r := request{frame: buffer[:length], borrowed: buffer}
	if r.header().Opcode == opWrite {
		inOf[fuse.WriteIn](r).WriteFlags |= counted
	}
	if r.header().Opcode == opWrite && d.needsRoom(r) && !d.rooms.reserved {
		r = request{frame: buffer[:taken]}.keptIfOver(smallBytes)
		r.rest, d.rooms.pipe = p, nil
		p.closeInlet()
		return r, nil
	}
	return r, p.take(buffer[taken:length])
}

// take is for bytes that are known to be there.
func (p *pipe) take(into []byte) error {
	for len(into) > 0 {
		n, err := unix.Read(p.out, into)
		if err != nil && err != syscall.EINTR {
			return err
		} else if n == 0 {
			return io.ErrUnexpectedEOF
		}
		into = into[max(n, 0):]
	}
	return nil
}

func (p *pipe) closeInlet() {
	if p.in >= 0 {
		unix.Close(p.in)
		p.in = -1
	}
}

// close may be called on nil.
func (p *pipe) close() {
	if p != nil {
		p.closeInlet()
		unix.Close(p.out)
	}
}

// complete returns the whole frame of a write whose rest is in a pipe.
func (r request) complete(into []byte) []byte {
	defer r.rest.close()
	into = into[:r.header().Length]
	if err := r.rest.take(into[copy(into, r.frame):]); err != nil {
		panic("a pipe has lost the bytes of a write: " + err.Error())
	}
	return into
}
