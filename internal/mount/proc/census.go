package proc

import (
	"bytes"
	"context"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// A thread that has run for this long without a request has left the kernel, which takes far less to bring a call
	// to its next request or lock. It is given longer once it has been seen in a call, since that may be shedding a cache.
	unseenRunsFor = 5 * time.Millisecond
	seenRunsFor   = time.Second
	// A thread is looked at again after firstPause, or an eighth of the time for which it has been watched.
	firstPause = 2 * time.Millisecond
	// acquittalPause is between two looks at the mounts that may be holding threads up.
	acquittalPause = 100 * time.Millisecond
	// sleepPatience is how long the caller of a request may take to fall asleep.
	sleepPatience = 10 * time.Second
)

// A Census knows which threads are still in the system call that they were in when it was taken. The nil Census has none.
//
// It has every thread of the mount's PID namespace that was not plainly idle, since one that waits for a lock in the kernel does not
// say whose. A call is known by its number, its arguments and its place in the program, as they are first seen.
// If that is a later call, the old one is over, so the census errs only towards taking a call for old.
type Census struct {
	threads sync.Map // of *watched, by Thread
	partial bool     // some callers are not among them
	// open ends with Close.
	open  context.Context
	close context.CancelFunc
}

type watched struct {
	mu     sync.Mutex
	call   []byte        // nil while it has only been seen to run
	hadRun time.Duration // at its last request, or the first look

	heard atomic.Bool
	// A thread is accounted for once its call can be read. If a security module hides it, or it works
	// for io_uring and has no call to show, it must be seen in a sleep that is not for a lock, and never be heard from.
	traced, dozed atomic.Bool
	// suspected has such a thread taken to be in its old call, until it is known to have left. See Suspect.
	// It has the thread's time of birth, since nothing watches for its end.
	suspected atomic.Pointer[Process]
}

// TakeCensus lists the threads. Once Heard is being told of every request, call Watch.
func TakeCensus() *Census {
	c := new(Census)
	c.open, c.close = context.WithCancel(context.Background())
	c.partial = len(threadsOf("1")) == 0 // a security module may hide other processes
	for _, process := range processes() {
		for _, t := range threadsOf(process) {
			if !t.isIdle() {
				c.threads.Store(t, new(watched))
			}
		}
	}
	return c
}

// threadsOf lists them twice, since a listing can skip one when another ends.
func threadsOf(process string) []Thread {
	if process[0] < '0' || process[0] > '9' {
		return nil
	}
	threads := map[Thread]bool{}
	for range 2 {
		for _, name := range namesIn("/proc/" + process + "/task") {
			number, _ := strconv.ParseUint(name, 10, 32)
			threads[Thread(number)] = true
		}
	}
	return slices.Collect(maps.Keys(threads))
}

// isIdle reports whether the thread sleeps where no call on a file does. It never blocks.
func (t Thread) isIdle() bool {
	fd, err := unix.Open(t.path("wchan"), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	var text [128]byte
	n, _ := unix.Read(fd, text[:])
	where := string(text[:max(n, 0)])
	return where == "do_wait" || // for a child. Longer names are of other waits.
		slices.ContainsFunc([]string{"futex", "ep_poll", "epoll", "nanosleep", "pipe_read"}, func(idle string) bool { return strings.Contains(where, idle) })
}

// Watch follows each thread until its call is over, or until Close.
func (c *Census) Watch() {
	began := time.Now()
	for key := range c.threads.Range {
		// A look blocks while its thread is in execve(2), so each has a goroutine.
		go func(t Thread) {
			for c.look(t) != outside && wait.For(c.open, max(firstPause, time.Since(began)/8)) {
			}
		}(key.(Thread))
	}
}

// Close ends the watch.
func (c *Census) Close() {
	if c != nil {
		c.close()
	}
}

// IsPartial reports whether there can be callers that the census does not list.
func (c *Census) IsPartial() bool { return c.partial }

// SeesAll reports whether InOldCall can answer for every old call.
func (c *Census) SeesAll() bool {
	for _, entry := range c.threads.Range {
		if w := entry.(*watched); !w.traced.Load() && (w.heard.Load() || !w.dozed.Load()) {
			return false
		}
	}
	return !c.IsPartial()
}

// Suspect is for the end of a drain. It marks the threads whose calls cannot be read, and which the kernel may still be holding up.
//
// On its way along a path a thread sleeps uninterruptibly, except for an answer from FUSE. So one that
// looks idle is marked only if another FUSE mount in its namespace has owed an answer all along. A wrong mark costs its thread one refused change.
func (c *Census) Suspect(others BusyConnections) {
	idle := map[Thread]time.Duration{}
	for key, entry := range c.threads.Range {
		t, w := key.(Thread), entry.(*watched)
		if w.traced.Load() {
			continue
		}
		looksIdle := w.dozed.Load() && !t.Uninterruptible()
		if looksIdle && !others.mayHoldUp(t) || w.hasLeftTheKernel(t, false) || t.IsExecuting() {
			continue
		}
		if w.suspected.Store(new(Find(uint32(t)))); looksIdle {
			idle[t] = t.hasRun()
		}
	}
	go c.acquit(idle, others)
}

// acquit clears each thread that sleeps on until all the other mounts that it sees have owed nothing. It was not waiting for them.
func (c *Census) acquit(idle map[Thread]time.Duration, others BusyConnections) {
	for busy := len(others); len(idle) > 0 && wait.For(c.open, acquittalPause); busy = len(others) {
		if others.LookAgain(); len(others) == busy {
			continue
		}
		for t, hadRun := range idle {
			if others.mayHoldUp(t) {
				continue
			}
			if delete(idle, t); hadRun != 0 && !t.IsRunnable() && t.hasRun() == hadRun {
				c.Ended(t)
			}
		}
	}
}

// Heard is told as a thread's request comes, and as it is answered. It never blocks.
func (c *Census) Heard(t Thread) {
	if w := c.find(t); w != nil {
		if w.heard.Store(true); w.hasLeftTheKernel(t, true) {
			c.Ended(t)
		}
	}
}

// Ended is told of a thread whose call is about to return. Its next may look just the same.
func (c *Census) Ended(t Thread) {
	if c != nil {
		c.threads.Delete(t)
	}
}

// InOldCall is asked of a thread that waits for our answer.
func (c *Census) InOldCall(t Thread) bool {
	for began := time.Now(); ; time.Sleep(time.Millisecond) {
		if seen := c.look(t); seen != running || time.Since(began) > sleepPatience {
			return seen == running || seen == inside
		}
	}
}

func (c *Census) find(t Thread) *watched {
	if c == nil {
		return nil
	}
	entry, _ := c.threads.Load(t)
	w, _ := entry.(*watched)
	return w
}

// A sighting says where a thread is, as to its old call.
type sighting int

const (
	outside sighting = iota // or there is no more to learn
	inside
	running
	hidden
)

// look forgets a thread whose old call is over.
func (c *Census) look(t Thread) sighting {
	w := c.find(t)
	if w == nil {
		return outside
	}
	text, err := os.ReadFile(t.path("syscall"))
	if os.IsPermission(err) || bytes.HasPrefix(t.read("comm"), []byte("iou-")) {
		w.traced.Store(false)
		suspect := w.suspected.Load()
		if suspect != nil && !suspect.Alive() {
			c.Ended(t)
			return outside
		}
		if left := w.hasLeftTheKernel(t, false); suspect != nil && !left {
			return inside
		}
		if w.dozed.Load() || strings.HasPrefix(field(t.read("status"), "State"), "S") {
			w.dozed.Store(true)
			return outside
		}
		return hidden
	}
	w.traced.Store(true)
	switch call, _ := parseCall(text); {
	case w.hasLeftTheKernel(t, false):
	case bytes.HasPrefix(text, []byte("running")):
		return running
	case call.Number != -1 && w.isFirstCall(text): // or else it has ended, is the kernel's own, or is in no call
		return inside
	}
	c.Ended(t)
	return outside
}

func (w *watched) isFirstCall(call []byte) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.call == nil {
		w.call = call
	}
	return bytes.Equal(call, w.call)
}

func (w *watched) hasLeftTheKernel(t Thread, asks bool) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	hasRun, limit := t.hasRun(), unseenRunsFor
	if w.call != nil {
		limit = seenRunsFor
	}
	if w.hadRun != 0 && hasRun-w.hadRun > limit {
		return true
	}
	if w.hadRun == 0 || asks {
		w.hadRun = hasRun
	}
	return false
}

// WatchRunning returns a function that reports whether the thread has since run for longer than it would stay in the kernel.
func (t Thread) WatchRunning() (hasLeft func() bool) {
	before := t.hasRun()
	return func() bool { return t.hasRun()-before > unseenRunsFor }
}

// IsRunnable reports whether the thread has a CPU, or waits for one.
func (t Thread) IsRunnable() bool { return strings.HasPrefix(field(t.read("status"), "State"), "R") }

// hasRun returns the thread's processor time, or 0 if the kernel does not say.
func (t Thread) hasRun() time.Duration {
	first, _, _ := strings.Cut(string(t.read("schedstat")), " ")
	nanoseconds, _ := strconv.ParseInt(first, 10, 64)
	return time.Duration(nanoseconds)
}
