package guard

import (
	"math"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxRows is more nodes than a kernel has memory for. Only the rows that have been used take any.
const maxRows = 1 << 24

const fewRows = 256

// shared is the memory that both processes map. Its times are those of CLOCK_MONOTONIC.
type shared struct {
	// wakes is when the guard will look next, or 0 if it has been asked to look at once.
	wakes atomic.Int64
	// No page is due before spared, and the mount is not killed before mortal.
	spared, mortal atomic.Int64
	// beat is when the mount's process last showed that it runs.
	beat atomic.Int64
	used atomic.Int64
	rows [maxRows]row
}

type row struct {
	node atomic.Uint64
	// due is a time, whose lowest bit says that pages are meant too, or one of the values below.
	// The guard changes it only by compare-and-swap, so a new time from the mount always holds.
	due atomic.Int64
	// pages has a Pages, and is set before due.
	pages atomic.Uint32
}

const (
	idle int64 = -iota
	// A guard that finds one of these at its start has taken over from one that died.
	takingPages
	takingACLs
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

// origin is one moment on both clocks. A delay between its two readings makes the mount's times early.
var origin = func() (o struct {
	monotonic int64
	time      time.Time
}) {
	o.monotonic, o.time = now(), time.Now()
	return o
}()

func now() int64 {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &t) // fails only for an unknown clock
	return t.Nano()
}

// A Table lists what the kernel may be keeping. It is safe for concurrent use, and never waits.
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

// Pages says what can be done with a file's pages while a notice sleeps on them.
type Pages uint32

const (
	// Harmless ones cannot be used.
	Harmless Pages = iota
	// Exposed ones may be dirty, and a splice reads such a page without its lock. Only the end of its write-back takes it away.
	Exposed
	// Exclusive ones are Exposed, and no other node can change their file while the lease lasts.
	Exclusive
)

// KeepPages must come before the kernel gets a file's pages. They go at that time, unless it is called again.
func (t *Table) KeepPages(node uint64, pages Pages, until time.Time) {
	t.keep(kept{node, true}, pages, dueAt(until)|1)
}

// KeepACLs is the same for a node's ACLs, or its lack of them.
func (t *Table) KeepACLs(node uint64, until time.Time) {
	t.keep(kept{node, false}, Harmless, dueAt(until)&^1)
}

// Spare says that the mount runs. No pages are taken before the first time, and it is killed before neither.
func (t *Table) Spare(pages, process time.Time) {
	t.shared.mortal.Store(max(dueAt(pages), dueAt(process)))
	t.shared.spared.Store(dueAt(pages))
}

// Beat says only that the process runs, however far behind it is with its work. It is not killed while it does.
func (t *Table) Beat() { t.shared.beat.Store(now()) }

// when returns the time at which a row with that value is to be taken.
func (s *shared) when(due int64) int64 {
	if due&1 != 0 {
		return max(due, s.spared.Load())
	}
	return due
}

func dueAt(t time.Time) int64 { return max(origin.monotonic+int64(t.Sub(origin.time)), 2) }

func (t *Table) keep(k kept, pages Pages, due int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	r := t.rowOf[k]
	if r == nil {
		r = t.add(k)
	}
	r.pages.Store(uint32(pages))
	r.due.Store(due)
	if t.shared.when(due) < t.shared.wakes.Load() {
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
