package guard

import (
	"math"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/boottime"
)

// maxRows is more nodes than a kernel has memory for. Only the rows that have been used take any.
const maxRows = 1 << 24

const fewRows = 256

// grace is how long the mount may be silent before the guard takes it for stopped.
const grace = 400 * time.Millisecond

// BeatPause is the longest that a mount with pages may leave between two calls of Beat.
const BeatPause = grace / 4

// shared is the memory that both processes map. Its times are those of CLOCK_BOOTTIME.
type shared struct {
	// wakes is when the guard will look next, or 0 if it has been asked to look at once.
	wakes atomic.Int64
	// beat is when the mount's process last showed that it runs.
	beat atomic.Int64
	// The guard answers for a mount from lastCall on, if that has been silent for patience.
	lastCall, patience atomic.Int64
	// splicesLocked says that a splice reads a dirty page while a notice has it locked.
	splicesLocked atomic.Bool
	// device is the mount's descriptor of it.
	device  atomic.Int64
	pending pending
	backlog backlog
	used    atomic.Int64
	rows    [maxRows]row
}

type row struct {
	node atomic.Uint64
	// due is a time, whose lowest bit says that pages are meant too, or one of the values below.
	// The guard changes it only by compare-and-swap, so a new time from the mount always holds.
	due atomic.Int64
	// These are for pages, and are set before due. See Pages.
	lost     atomic.Int64
	storable atomic.Bool
}

const (
	idle int64 = -iota
	// A guard that finds one of these at its start has taken over from one that died.
	takingACLs
	takingPages // or any lower number, which tells one sweep from the next
)

const never = math.MaxInt64

func makeShared(file *os.File) (*shared, error) {
	if err := file.Truncate(int64(unsafe.Sizeof(shared{}))); err != nil {
		return nil, err
	}
	return mapShared(int(file.Fd()))
}

func mapShared(fd int) (*shared, error) {
	memory, err := unix.MmapPtr(fd, 0, nil, unsafe.Sizeof(shared{}), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return (*shared)(memory), err
}

// origin is one moment on both forms of the clock. A delay between its two readings makes the mount's times early.
var origin = func() (o struct {
	sinceBoot int64
	time      time.Time
}) {
	o.sinceBoot, o.time = now(), boottime.Now()
	return o
}()

func now() int64 { return int64(boottime.SinceBoot()) }

// A Table lists what the kernel may be keeping. It is safe for concurrent use, and never waits. Its times are those of package boottime.
type Table struct {
	shared *shared
	ring   func()

	mu    sync.Mutex
	rowOf map[kept]*row
	free  []*row
	// pruneAt is the size of rowOf at which the rows that the guard has finished with are freed.
	pruneAt int
}

// A kept is a node's pages, or else its ACLs.
type kept struct {
	node  uint64
	pages bool
}

// Pages says when a file's pages must go.
type Pages struct {
	// Due is the time if the mount is silent then, and Lost even if it runs. A zero Lost never comes.
	Due, Lost time.Time
	// Storable says that they may be dirty.
	Storable bool
}

// KeepPages must come before the kernel gets a file's pages. They go at that time, unless it is called again.
func (t *Table) KeepPages(node uint64, pages Pages) {
	lost := int64(never)
	if !pages.Lost.IsZero() {
		lost = dueAt(pages.Lost)
	}
	t.keep(kept{node, true}, dueAt(pages.Due)|1, lost, pages.Storable)
}

// KeepACLs is the same for a node's ACLs, or its lack of them. Like the kernel's own timeouts, its time is by the steady clock.
func (t *Table) KeepACLs(node uint64, until time.Time) {
	t.keep(kept{node, false}, dueAt(boottime.Now().Add(time.Until(until)))&^1, never, false)
}

// Beat says that the process runs, however far behind it is with its work. It takes no lock.
func (t *Table) Beat() { t.shared.beat.Store(now()) }

// SetLastCall says from when the guard must answer write-backs, if the mount has then been silent for so long.
func (t *Table) SetLastCall(at time.Time, patience time.Duration) {
	t.shared.patience.Store(int64(patience))
	t.shared.lastCall.Store(dueAt(at))
}

// ExpectSplices says that a splice makes no request, so that only the end of its write-back takes a dirty page from it.
func (t *Table) ExpectSplices() { t.shared.splicesLocked.Store(true) }

// isPastLastCall reports whether the guard must do without the mount.
func (s *shared) isPastLastCall(now int64) bool {
	return now > max(s.lastCall.Load(), s.beat.Load()+s.patience.Load())
}

// when returns the time at which a row with that value is to be taken.
func (s *shared) when(r *row, due int64) int64 {
	if due&1 != 0 {
		return min(max(due, s.beat.Load()+int64(grace)), r.lost.Load())
	}
	return due
}

func dueAt(t time.Time) int64 { return max(origin.sinceBoot+int64(t.Sub(origin.time)), 2) }

func (t *Table) keep(k kept, due, lost int64, storable bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	r := t.rowOf[k]
	if r == nil {
		r = t.add(k)
	}
	r.lost.Store(lost)
	r.storable.Store(storable)
	r.due.Store(due)
	if t.shared.when(r, due) < t.shared.wakes.Load() {
		t.shared.wakes.Store(0)
		t.ring()
	}
}

func (t *Table) add(k kept) (r *row) {
	if len(t.rowOf) >= t.pruneAt {
		for other, r := range t.rowOf {
			if r.due.Load() == idle {
				t.free = append(t.free, r)
				delete(t.rowOf, other)
			}
		}
		t.pruneAt = 2*len(t.rowOf) + fewRows
	}
	if last := len(t.free) - 1; last >= 0 {
		r, t.free = t.free[last], t.free[:last]
	} else {
		r = &t.shared.rows[t.shared.used.Add(1)-1]
	}
	if t.rowOf == nil {
		t.rowOf = map[kept]*row{}
	}
	t.rowOf[k] = r
	r.node.Store(k.node)
	return r
}

// Keeps reports whether the node's ACLs are listed, and the guard has yet to take them back.
func (t *Table) Keeps(node uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	r := t.rowOf[kept{node, false}]
	return r != nil && r.due.Load() != idle
}

// Remove is for a node whose ACLs the kernel keeps no more.
func (t *Table) Remove(node uint64) { t.remove(kept{node, false}) }

// RemovePages is the same for its pages.
func (t *Table) RemovePages(node uint64) { t.remove(kept{node, true}) }

func (t *Table) remove(k kept) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if r := t.rowOf[k]; r != nil {
		r.due.Store(idle)
		delete(t.rowOf, k)
		t.free = append(t.free, r)
	}
}
