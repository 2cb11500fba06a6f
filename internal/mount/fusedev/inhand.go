package fusedev

import (
	"context"
	"sync"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/wait"
)

// answersPause is between two looks of AwaitAnswers.
const answersPause = 2 * time.Millisecond

// isPlainRead reports whether no change can follow the request in its call, or be waiting behind it. AwaitAnswers need not wait for such a read.
//
// A read into the kernel's pages locks them, and one through a descriptor that can write may lock its offset.
// sendfile(2) reads directly too, under O_DIRECT, and on kernels that are too old to map a direct file.
func (d *Device) isPlainRead(r request) bool {
	if r.header().Opcode != opRead || !d.Offers(fuse.CAP_DIRECT_IO_ALLOW_MMAP) {
		return false
	}
	in := (*fuse.ReadIn)(unsafe.Pointer(&r.frame[0]))
	return in.ReadFlags&fuse.READ_LOCKOWNER != 0 && in.Flags&(unix.O_ACCMODE|unix.O_DIRECT) == unix.O_RDONLY
}

// inHand has the requests that have been read and not answered, numbered in the order of reading.
type inHand struct {
	mu       sync.Mutex
	last     uint64
	requests map[uint64]fuse.InHeader
}

// add numbers a request, and keeps it unless it is harmless.
func (in *inHand) add(h *fuse.InHeader, harmless bool) (serial uint64) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.requests == nil {
		in.requests = map[uint64]fuse.InHeader{}
	}
	in.last++
	if !harmless {
		in.requests[in.last] = *h
	}
	return in.last
}

func (in *inHand) remove(serial uint64) {
	in.mu.Lock()
	defer in.mu.Unlock()
	delete(in.requests, serial)
}

// oldest returns the first request that counts, or 0, and the last that was read.
func (in *inHand) oldest(counts func(*fuse.InHeader) bool) (oldest, last uint64) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for serial, h := range in.requests {
		if (oldest == 0 || serial < oldest) && counts(&h) {
			oldest = serial
		}
	}
	return oldest, in.last
}

// AwaitAnswers returns once the requests that have been read so far are answered.
// It leaves out GETXATTR, which changes nothing, and is how a rejoin is asked for.
func (d *Device) AwaitAnswers(ctx context.Context) error {
	counts := func(h *fuse.InHeader) bool { return h.Opcode != opGetXattr }
	oldest, upTo := d.inHand.oldest(counts)
	for oldest != 0 && oldest <= upTo && wait.For(ctx, answersPause) {
		oldest, _ = d.inHand.oldest(counts)
	}
	return ctx.Err()
}

// MayOwe reports whether the thread may have a request that has not been answered.
func (d *Device) MayOwe(thread uint32) bool {
	queued := d.queued()
	oldest, _ := d.inHand.oldest(func(h *fuse.InHeader) bool { return h.Pid == thread })
	return queued || oldest != 0
}

// queued reports whether the kernel has requests that we have not read.
func (d *Device) queued() bool {
	queued := false
	d.raw.Control(func(fd uintptr) {
		fds := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}
		_, err := unix.Poll(fds, 0)
		queued = err != nil || fds[0].Revents&unix.POLLIN != 0
	})
	return queued
}
