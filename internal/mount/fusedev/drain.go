package fusedev

import (
	"bytes"
	"context"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/fs/acl"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	roundPause = 2 * time.Millisecond
	// Paths have been walked after walkRounds, three for each part, or after idleRounds in which nobody was walking.
	walkRounds = 768
	idleRounds = 256
	// What is left of a path behind a queue gets fewer. A program with many threads makes it seem that there is one queue after another.
	laterWalkRounds = 64
	// One round in wholeRoundEvery waits for every request, since any may hold a lock that a walker needs.
	wholeRoundEvery = 64
	// quietRounds is more than one call needs from getting its directory's lock to being refused.
	quietRounds = 12
	// After maxRefusals they are no longer taken for a queue, so that a storm of new calls cannot keep a mount out for ever.
	maxRefusals = 4096
	// Nor are they once they have left maxSlack idle rounds between them, beyond handoverRounds each.
	// A queue leaves us idle only while its next caller waits for a processor. A task that retries sleeps.
	maxSlack       = 1024
	handoverRounds = 2
)

// Drain returns once the system calls that were under way on the mount have ended, provided that
// every change is being refused with EROFS. Only one may run at a time.
//
// A system call is a chain of requests, and nothing marks its first or its last. It may not have made any
// yet, if it waits in the kernel for a lock whose holder waits for us. But it gets a step further whenever
// we answer what we have been asked, and leave the callers a moment to ask again. That is a round.
// Drain counts rounds and not time, so it holds however slow the servers are, and if this process is paused.
//
//  1. Enough rounds pass for the longest path to be walked. They wait only for steps along a path, and not
//     for those of a thread that is known to have ended a call. Otherwise a busy mount would take minutes.
//  2. Calls may now be queued for their directory. That shows, as one new caller after another is refused.
//     Rounds go on until that has stopped. If there was a queue, some may have been walking behind it, so it starts again.
//     A task that keeps trying looks the same if each try is a new process. The pauses tell them apart.
//
// It would miss a caller that got no processor at all, between two requests, for half a second.
func (d *Device) Drain(ctx context.Context, isDir func(node uint64) bool) error {
	dr := &drain{isDir: isDir, ended: map[uint32]bool{}, refused: map[uint32]bool{}}
	d.draining.Store(dr)
	defer d.draining.Store(nil)
	return dr.run(func(counts func(*fuse.InHeader) bool) (bool, error) { return d.awaitRound(ctx, counts) })
}

// AwaitAnswers returns once the requests that have been made so far are answered, but for those that Drain passes over.
func (d *Device) AwaitAnswers(ctx context.Context) error {
	_, err := d.awaitRound(ctx, mayHoldUp)
	return err
}

// A round waits for the answers to the requests that count, and reports whether it found a moment with none.
type round func(counts func(*fuse.InHeader) bool) (idle bool, err error)

type drain struct {
	isDir func(node uint64) bool

	mu sync.Mutex
	// The old call of these threads has certainly ended. Neither has 0, which is the kernel.
	ended, refused map[uint32]bool
	refusals       int // of callers that had not been refused before
	slack          int // see maxSlack
}

func (dr *drain) run(await round) error {
	await = dr.countingSlack(await)
	for rounds := walkRounds; ; rounds = laterWalkRounds {
		if err := dr.awaitWalks(await, rounds); err != nil {
			return err
		}
		before := dr.newRefusals()
		for quiet, last := 0, before; quiet < quietRounds; quiet++ {
			if _, err := await(mayHoldUp); err != nil {
				return err
			}
			if now := dr.newRefusals(); now != last {
				quiet, last = -1, now
			}
		}
		if dr.newRefusals() == before {
			return nil
		}
	}
}

func (dr *drain) awaitWalks(await round, most int) error {
	for rounds, idles := 0, 0; rounds < most && idles < idleRounds; rounds++ {
		counts := dr.isWalking
		if rounds%wholeRoundEvery == 0 {
			counts = mayHoldUp
		}
		idle, err := await(counts)
		if err != nil {
			return err
		}
		if idle {
			idles++
		}
	}
	return nil
}

// mayHoldUp leaves out only GETXATTR, which holds no lock, and is how a drain is asked for.
func mayHoldUp(h *fuse.InHeader) bool { return h.Opcode != opGetXattr }

// countsAs returns the header by which a drain judges a request. One for an ACL is part of a check of permissions, as a GETATTR is.
func (r request) countsAs() fuse.InHeader {
	h := *r.header()
	if h.Opcode == opGetXattr && bytes.HasSuffix(r.frame, []byte(acl.AccessName+"\x00")) {
		h.Opcode = opGetAttr
	}
	return h
}

// isPlainRead reports whether no change can follow the request in its call, or be waiting behind it. A drain need not wait for such a read.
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

func (dr *drain) isWalking(h *fuse.InHeader) bool {
	step := h.Opcode == opLookup || h.Opcode == opReadLink || h.Opcode == opGetAttr && dr.isDir(h.NodeId)
	dr.mu.Lock()
	defer dr.mu.Unlock()
	return step && !dr.ended[h.Pid]
}

// note is told of every answer.
func (dr *drain) note(h *fuse.InHeader, errno syscall.Errno) {
	dr.mu.Lock()
	defer dr.mu.Unlock()
	if errno == syscall.EROFS && !dr.refused[h.Pid] {
		if dr.slack < maxSlack {
			dr.refusals = min(dr.refusals+1, maxRefusals)
		}
		dr.refused[h.Pid], dr.slack = h.Pid != 0, max(dr.slack-handoverRounds, 0)
	}
	if last := h.Opcode == opOpen || h.Opcode == opOpenDir || h.Opcode == opFlush; last || errno == syscall.EROFS {
		// ESTALE has the kernel start the same call again.
		dr.ended[h.Pid] = dr.ended[h.Pid] || h.Pid != 0 && errno != syscall.ESTALE
	}
}

// countingSlack adds to the slack for each idle round, unless it passed over a request that could hold up a queue.
func (dr *drain) countingSlack(await round) round {
	return func(counts func(*fuse.InHeader) bool) (bool, error) {
		passedOver := false
		idle, err := await(func(h *fuse.InHeader) bool {
			counted := counts(h)
			passedOver = passedOver || !counted && mayHoldUp(h)
			return counted
		})
		dr.mu.Lock()
		defer dr.mu.Unlock()
		if idle && !passedOver {
			dr.slack++
		}
		return idle, err
	}
}

func (dr *drain) newRefusals() int {
	dr.mu.Lock()
	defer dr.mu.Unlock()
	return dr.refusals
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

// awaitRound is a round. One in which we have not even read from the kernel's queue is not over.
func (d *Device) awaitRound(ctx context.Context, counts func(*fuse.InHeader) bool) (idle bool, err error) {
	_, upTo := d.inHand.oldest(counts)
	for wait.For(ctx, roundPause) {
		queued := d.queued()
		oldest, last := d.inHand.oldest(counts)
		if (oldest == 0 || oldest > upTo) && (!queued || last > upTo) {
			return oldest == 0 && !queued, nil
		}
	}
	return false, ctx.Err()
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
