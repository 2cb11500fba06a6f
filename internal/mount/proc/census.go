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
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// A thread is looked at again after firstPause, or an eighth of the time for which it has been watched.
	firstPause = 2 * time.Millisecond
	// sleepPatience is how long the caller of a request may take to fall asleep.
	sleepPatience = 10 * time.Second
	// tick is the unit of a thread's time of birth, on every architecture.
	tick = 10 * time.Millisecond
	// maxYounger bounds the threads that are remembered as born after the census.
	maxYounger = 1 << 12
)

// A Census knows which threads may still be in the system call that they were in when it was taken. The nil Census has none.
//
// Every thread that was born by then counts, since one that waits for a lock in the kernel does not say whose, until it is proved to have left:
//
//   - It has ended, or sleeps where no call on a file does.
//   - It is in another call than the first that it was seen in. A call is known by its number, its arguments and its place in the program.
//   - A timer has interrupted it in its own code.
//   - Its call has been refused.
//
// A worker, of io_uring or of the kernel, has no call to show and may have a queue of them. Only the first proof holds for it.
// So whatever cannot be seen costs a thread a refused change, and never lets an old call through.
type Census struct {
	threads    sync.Map // of *watched, by Thread
	bornBefore uint64   // in ticks
	younger    *lru.Cache[Thread, struct{}]
	// open ends with Close.
	open  context.Context
	close context.CancelFunc
}

type watched struct {
	isWorker bool

	mu     sync.Mutex
	latest sighting
	call   []byte // nil while it has only been seen to run
	timer  *userTimer
}

// A sighting says where a thread is, as to its old call.
type sighting int

const (
	running sighting = iota // or it has yet to be looked at
	inside
	outside // for good
)

// TakeCensus follows each thread until its call is over, or until Close.
func TakeCensus() *Census {
	var uptime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime) // fails only for an unknown clock
	c := &Census{bornBefore: uint64(time.Duration(uptime.Nano())/tick) + 1}
	c.younger, _ = lru.New[Thread, struct{}](maxYounger) // fails only for a size below 1
	c.open, c.close = context.WithCancel(context.Background())
	time.Sleep(tick) // so that those which are born in this tick are listed too
	for _, process := range processes() {
		for _, t := range threadsOf(process) {
			c.follow(t)
		}
	}
	return c
}

func (c *Census) follow(t Thread) *watched {
	const flags, ioWorker, kernelThread = 6, 0x10, 0x200000
	w := &watched{latest: outside}
	if !t.isIdle() {
		w.latest, w.isWorker = running, t.statField(flags)&(ioWorker|kernelThread) != 0
	}
	if earlier, had := c.threads.LoadOrStore(t, w); had || w.hasLeft() {
		return earlier.(*watched)
	}
	go func() { // a look blocks while its thread is in execve(2)
		for began := time.Now(); w.look(t) != outside && wait.For(c.open, max(firstPause, time.Since(began)/8)); {
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		w.timer.stop()
	}()
	return w
}

// Close ends the watch.
func (c *Census) Close() {
	if c != nil {
		c.close()
	}
}

// AwaitSightings returns once each thread that was running has been seen in its own code or in a call, or ctx has ended.
// One that is first seen in a later call has that taken for the old one.
func (c *Census) AwaitSightings(ctx context.Context) {
	for _, entry := range c.threads.Range {
		for entry.(*watched).seen() == running && wait.For(ctx, firstPause) {
		}
	}
}

// Refused is told of a thread whose call is about to fail. Its next may look just the same.
func (c *Census) Refused(t Thread) {
	if c == nil {
		return
	}
	if entry, ok := c.threads.Load(t); ok && !entry.(*watched).isWorker {
		entry.(*watched).note(outside)
	}
}

// InOldCall is asked of a thread that waits for our answer.
func (c *Census) InOldCall(t Thread) bool {
	w := c.find(t)
	for began := time.Now(); w != nil; time.Sleep(time.Millisecond) {
		if seen := w.look(t); seen != running || w.isWorker || time.Since(began) > sleepPatience {
			return seen != outside
		}
	}
	return false
}

// find returns nil for a thread that was born after the census. A listing of threads skips others when one ends, so an older one may be new to it.
func (c *Census) find(t Thread) *watched {
	if c == nil || t == 0 {
		return nil
	}
	if entry, ok := c.threads.Load(t); ok {
		return entry.(*watched)
	}
	if !c.younger.Contains(t) {
		if Find(uint32(t)).Started < c.bornBefore {
			return c.follow(t)
		}
		c.younger.Add(t, struct{}{})
	}
	return nil
}

func (w *watched) seen() sighting {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.latest
}

func (w *watched) hasLeft() bool { return w.seen() == outside }

func (w *watched) note(seen sighting) sighting {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.latest != outside {
		w.latest = seen
	}
	return w.latest
}

func (w *watched) look(t Thread) sighting {
	switch {
	case w.hasLeft():
		return outside
	case !w.isWorker:
		text, err := os.ReadFile(t.path("syscall"))
		return w.note(w.judge(t, text, err))
	case t.isIdle() || t.dozes():
		return w.note(outside)
	}
	return w.note(running)
}

// judge is given what came of reading the thread's system call.
func (w *watched) judge(t Thread, call []byte, err error) sighting {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case isGone(err) || w.timer.hasFired() || bytes.HasPrefix(call, []byte("-1 ")):
		return outside
	case err != nil:
		return inside
	case bytes.HasPrefix(call, []byte("running")):
		if w.timer == nil {
			w.timer = t.startUserTimer()
		}
		return running
	case w.call == nil:
		w.call = call
	case !bytes.Equal(call, w.call):
		return outside
	}
	return inside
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
		slices.ContainsFunc([]string{"futex", "ep_poll", "epoll", "nanosleep", "pipe_read", "io_wq_worker", "svc_recv", "svc_get_next_xprt"},
			func(idle string) bool { return strings.Contains(where, idle) })
}

// dozes reports whether the thread has ended, or is in one sleep that is neither for a lock nor for any FUSE mount.
func (t Thread) dozes() bool {
	turns := t.read("schedstat")
	status, err := os.ReadFile(t.path("status"))
	state := field(status, "State")
	return isGone(err) || isZombie(status) || (strings.HasPrefix(state, "S") || strings.HasPrefix(state, "I")) && t.IsOutsideFUSE() && bytes.Equal(t.read("schedstat"), turns)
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
	return slices.Sorted(maps.Keys(threads))
}
