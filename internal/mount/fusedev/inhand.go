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

// An Unanswered is a request that has been read.
type Unanswered struct {
	Header fuse.InHeader
	Name   string // in the directory that the header names, if the request has one
	Read   time.Time
}

// A held is a request's place in inHand.
type held struct {
	request
	earlier, later *held
	// done is closed once a write-back has been served, if anybody waits for that.
	done chan struct{}
	turn <-chan struct{} // see Device.Turn
	// isInterrupted says that its channel has been closed.
	isInterrupted bool
}

// inHand has the requests that have been read and not answered, numbered in the order of reading.
type inHand struct {
	mu             sync.Mutex
	last           uint64
	oldest, newest *held
	writeBacks     map[uint64]*held // by the kernel's number
	// spare has the channels of frequent requests that have ended without an interrupt.
	spare []chan struct{}
}

func (in *inHand) add(h *held, isFrequent bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if last := len(in.spare) - 1; isFrequent && last >= 0 {
		h.interrupted, in.spare = in.spare[last], in.spare[:last]
	} else if isFrequent {
		h.interrupted = make(chan struct{})
	}
	in.last++
	if h.serial, h.earlier = in.last, in.newest; in.newest == nil {
		in.oldest = h
	} else {
		in.newest.later = h
	}
	in.newest = h
	if h.isWriteBack() {
		if in.writeBacks == nil {
			in.writeBacks = map[uint64]*held{}
		}
		in.writeBacks[h.header().Unique] = h
	}
}

// writeBackDone returns nil for one that has been served.
func (in *inHand) writeBackDone(unique uint64) <-chan struct{} {
	in.mu.Lock()
	defer in.mu.Unlock()
	h := in.writeBacks[unique]
	if h == nil {
		return nil
	}
	if h.done == nil {
		h.done = make(chan struct{})
	}
	return h.done
}

func (in *inHand) remove(h *held) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if h.earlier == nil {
		in.oldest = h.later
	} else {
		h.earlier.later = h.later
	}
	if h.later == nil {
		in.newest = h.earlier
	} else {
		h.later.earlier = h.earlier
	}
	if h.isWriteBack() {
		delete(in.writeBacks, h.header().Unique)
	}
	if h.done != nil {
		close(h.done)
	}
	if h.interrupted != nil && !h.isInterrupted && len(in.spare) < maxIdleWorkers {
		in.spare = append(in.spare, h.interrupted)
	}
}

// interrupt reports false unless the request is here, and is a frequent one.
func (in *inHand) interrupt(unique uint64) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	for h := in.newest; h != nil; h = h.earlier {
		if h.interrupted != nil && h.header().Unique == unique {
			if !h.isInterrupted {
				h.isInterrupted = true
				close(h.interrupted)
			}
			return true
		}
	}
	return false
}

// first returns the number of the oldest request that counts, or 0, and that of the last that was read.
func (in *inHand) first(counts func(request) bool) (first, last uint64) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for h := in.oldest; h != nil; h = h.later {
		if counts(h.request) {
			return h.serial, in.last
		}
	}
	return 0, in.last
}

// await returns once those of the requests that have been read so far, and that count, are answered.
func (in *inHand) await(ctx context.Context, pause time.Duration, counts func(request) bool) {
	first, upTo := in.first(counts)
	for first != 0 && first <= upTo && wait.For(ctx, pause) {
		first, _ = in.first(counts)
	}
}

// AwaitAnswers returns once the requests that have been read so far are answered.
// It leaves out GETXATTR, which changes nothing, and is how a rejoin is asked for.
func (d *Device) AwaitAnswers(ctx context.Context) error {
	d.inHand.await(ctx, answersPause, func(r request) bool { return r.header().Opcode != opGetXattr && !d.isPlainRead(r) })
	return ctx.Err()
}

// MayOwe reports whether the thread may have a request that has not been answered.
func (d *Device) MayOwe(thread uint32) bool {
	queued := d.queued()
	first, _ := d.inHand.first(func(r request) bool { return r.header().Pid == thread && !d.isPlainRead(r) })
	return queued || first != 0
}

// HasCalledSince reports whether the thread is waiting for a request that was read after that moment. It is then done with all that it waited for before.
func (d *Device) HasCalledSince(thread uint32, moment time.Time) bool {
	first, _ := d.inHand.first(func(r request) bool {
		h := r.header()
		return h.Pid == thread && r.read.After(moment) && (HoldsUpCaller(h) || h.Opcode == opSetXattr || h.Opcode == opRemoveXattr)
	})
	return thread != 0 && first != 0
}

// Unanswered returns the oldest such requests.
func (d *Device) Unanswered() (requests []Unanswered) {
	const most = 1024
	d.inHand.first(func(r request) bool {
		requests = append(requests, Unanswered{*r.header(), r.name(), r.read})
		return len(requests) == most
	})
	return requests
}

// NameIn returns the Name of a request that has not been answered.
func (d *Device) NameIn(h *fuse.InHeader) (name string) {
	d.inHand.first(func(r request) bool {
		if r.header().Unique == h.Unique {
			name = r.name()
		}
		return r.header().Unique == h.Unique
	})
	return name
}

func (r request) name() string {
	offset, named := nameOffset(r.header().Opcode)
	if opcode := r.header().Opcode; !named || opcode == opGetXattr || opcode == opRemoveXattr {
		return ""
	}
	return unescape(unix.ByteSliceToString(r.frame[inHeaderBytes+offset:]))
}

// queued reports whether the kernel has requests that we have not read.
func (d *Device) queued() bool { return d.mayHave(unix.POLLIN, false) }
