package fusedev

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/wait"
)

const (
	drainPause = 2 * time.Millisecond
	// Drain ends after drainRounds, or after idleRounds that found the mount idle.
	drainRounds = 1024
	idleRounds  = 256
	// A refusal earns roundsPerRefusal more, which is more than one call needs while it holds its directory.
	// That is granted maxRefusals times, so that a storm of new calls cannot keep a mount out for ever.
	roundsPerRefusal = 8
	maxRefusals      = 4096
	// Reads count only in the first rounds, or a stream would make each round slow.
	// The only read that a change waits for is that of the page which has its arguments.
	roundsWithReads = 16
)

// A tally counts the requests that have been read and not answered.
type tally struct {
	mu    sync.Mutex
	round uint64
	// current were read in this round, and earlier before it.
	current, earlier int
	answered         uint64
}

func (t *tally) begin() (round uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.current++
	return t.round
}

func (t *tally) end(round uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.answered++
	if round == t.round {
		t.current--
	} else {
		t.earlier--
	}
}

func (t *tally) nextRound() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.round++
	t.current, t.earlier = 0, t.earlier+t.current
}

func (t *tally) read() (current, earlier int, answered uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.current, t.earlier, t.answered
}

// tallyOf returns where a request is counted. Whoever asks for a drain does so with a GETXATTR, which no change waits for.
func (d *Device) tallyOf(r request) *tally {
	switch r.header().Opcode {
	case opRead:
		return &d.reads
	case opGetXattr:
		return &d.uncounted
	}
	return &d.calls
}

// Drain returns once the system calls that were under way on the mount have ended. Only one may run at a time.
//
// A system call is a chain of requests, and nothing marks its first or its last. It may not have made any
// yet, if it waits in the kernel for a lock whose holder waits for us. But whatever it waits for, it gets a step
// further whenever we answer all that we have been asked, and leave the callers a moment to ask again.
// That is a round, and a thousand of them see the longest path walked. A queue for one directory may take
// longer, but it shows: one caller after another is refused with EROFS, and each earns the rest more rounds.
// While nobody waits for us at all, the calls need only a processor, so fewer will do.
//
// It counts rounds and not time, so it holds however slow the servers are, and if this process is paused.
// It would miss a caller that got no processor at all, between two requests, in half a second of idleness.
func (d *Device) Drain(ctx context.Context) error {
	p := &progress{refused: map[uint32]bool{}}
	d.draining.Store(p)
	defer d.draining.Store(nil)
	for rounds := 0; ; rounds++ {
		tallies := []*tally{&d.calls}
		if rounds < roundsWithReads {
			tallies = append(tallies, &d.reads)
		}
		idle, err := d.awaitRound(ctx, tallies)
		if err != nil || p.endRound(idle) {
			return err
		}
	}
}

// A progress is how far a drain has come.
type progress struct {
	mu                       sync.Mutex
	rounds, idle, extensions int
	// refused has the threads whose old call has certainly ended.
	refused map[uint32]bool
	queue   bool // this round has refused another
}

// noteRefusal takes each caller that the mount cannot see, whose thread is 0, for a new one.
func (p *progress) noteRefusal(thread uint32) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.refused[thread] {
		p.refused[thread], p.queue = thread != 0, true
	}
}

func (p *progress) endRound(idle bool) (drained bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.rounds++
	if idle {
		p.idle++
	}
	if p.queue && p.extensions < maxRefusals {
		p.extensions++
	}
	p.queue = false
	return p.idle >= idleRounds || p.rounds >= drainRounds+p.extensions*roundsPerRefusal
}

// awaitRound waits for the answers to the requests that are in hand, or that the kernel has in its queue.
func (d *Device) awaitRound(ctx context.Context, tallies []*tally) (idle bool, err error) {
	for _, t := range tallies {
		t.nextRound()
	}
	_, _, before := d.calls.read()
	for wait.For(ctx, drainPause) {
		idle, over := !d.queued(), true
		for _, t := range tallies {
			current, earlier, _ := t.read()
			idle, over = idle && current+earlier == 0, over && earlier == 0
		}
		if _, _, answered := d.calls.read(); idle || over && answered != before {
			return idle, nil
		}
	}
	return false, ctx.Err()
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
