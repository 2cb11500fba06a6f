package guard

import (
	"cmp"
	"maps"
	"math"
	"os"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"
)

// A notice drops a range's pages in order, and sleeps at the first that waits for the mount: to be loaded, or to be written back.
// No map can use that page meanwhile, but those beyond it would stay, and the notice takes a thread.
// So notices go around the loads that are known (pending.go). One that is slow all the same, and is seen asleep, has its range cut in parts, each with a notice of its own.
const (
	slowAfter = 5 * time.Millisecond
	parts     = 16
	// BusyThreads is how many a crew has for its notices. It gets one more for each that is slow, up to maxThreads.
	BusyThreads = 4
	maxThreads  = 128
	// The last page of a write needs a notice of its own, which may sleep. That is one thread for each writer that waits.
	busyWriteThreads, maxWriteThreads = 64, 4096
	// Once fewSlow notices are slow, the guard looks for their loads in the kernel's queue.
	fewSlow = 32
	// A look also takes the ACLs that are due within aclsEarly. That is always safe, and spares the guard most of its wake-ups.
	aclsEarly = 150 * time.Millisecond
	// LastResort is how long the guard may get nowhere after the mount's last call before it kills the mount. That frees every page.
	LastResort = 250 * time.Millisecond
)

// A span is a run of pages, by index.
type span struct{ from, to uint64 }

var everyPage = span{0, math.MaxInt64 / uint64(os.Getpagesize())}

// cut makes the first part of a file the smallest, since most files have no page in the others.
func (s span) cut() (cuts []span) {
	for from := s.from; from < s.to; {
		length := (s.to - s.from + parts - 1) / parts
		if s.to == everyPage.to {
			length = max(parts, (parts-1)*from)
		}
		to := min(from+length, s.to)
		cuts, from = append(cuts, span{from, to}), to
	}
	return cuts
}

// split returns the parts that lie outside the loads, which are in order, and those within.
func (s span) split(loads []span) (free, locked []span) {
	for _, l := range loads {
		if l = (span{max(l.from, s.from), min(l.to, s.to)}); l.from >= l.to {
			continue
		}
		if s.from < l.from {
			free = append(free, span{s.from, l.from})
		}
		locked, s.from = append(locked, l), l.to
	}
	if s.from < s.to {
		free = append(free, s)
	}
	return free, locked
}

// A connection is all that a sweeper knows of the kernel and the mount, and does to them.
type connection interface {
	// invalidate has the kernel forget a node's attributes and ACLs, and write back and drop the pages, if any.
	invalidate(node uint64, pages span)
	// isRunning reports whether a thread of this process is seen to run, or to wait for a processor.
	isRunning(thread int) bool
	// locks returns, by node, the pages of the loads that are known to be under way, and the last page of each write through the page cache.
	locks() (loads, writes map[uint64][]span)
	// standIn says what the guard is to do with the kernel's queue from now on. It never waits.
	standIn(duty)
	// answers counts the requests that the guard has answered.
	answers() uint64
	kill()
}

// A duty says whether the guard reads the kernel's queue, and whether it also answers write-backs.
type duty struct {
	reads, answers bool
	// A truncation of one of these nodes would hold back write-backs that a notice waits for.
	dirty map[uint64]bool
}

// A job is a span of a file whose row has been taken.
type job struct {
	span
	row   *row
	node  uint64
	taken int64 // the row's due
}

// isWanted is false once the mount has given the row another time.
func (j job) isWanted() bool { return j.row.due.Load() == j.taken }

func (j job) parts(spans []span) (jobs []job) {
	for _, j.span = range spans {
		jobs = append(jobs, j)
	}
	return jobs
}

// A notice is a job that is under way.
type notice struct {
	job
	thread int
	seen   int64 // first, by a step
	slow   bool
	// passed says that nothing depends on it, since other jobs have all of its span.
	passed bool
}

// A crew sends notices. Files that may be dirty have their own, since even a mount that runs is slow to take write-backs.
type crew struct {
	threads, busy, most int
	waiting             []job
	// parked jobs are for pages that are being loaded.
	parked   []job
	underWay map[*notice]bool
	slow     int
}

// A sweeper is the guard's side of the table.
type sweeper struct {
	table *shared
	conn  connection

	mu           sync.Mutex
	now          int64 // as of the latest step
	sweeps       int64
	clean, dirty crew
	// lapsed has the parts of files that may be dirty, and whose notices still sleep after their delegations are lost.
	lapsed crew
	// written is for the last pages of writes.
	written       crew
	loads, writes map[uint64][]span
	// ended says that the mount has, so that no notice sleeps for long.
	ended bool
	// These count only the time for which the guard itself has run, since it may have been suspended or frozen with the mount.
	// The first is since the mount's beat changed. The second is for how long pages have been in the way after its last call, while no notice returned and no request was answered.
	silence, stalled time.Duration
	beat             int64
	answers          uint64
	// quiet is for how long the guard has looked for write-backs, and found none.
	quiet time.Duration
}

func newSweeper(table *shared, conn connection) *sweeper {
	return &sweeper{table: table, conn: conn,
		clean:   crew{busy: BusyThreads, most: maxThreads, underWay: map[*notice]bool{}},
		dirty:   crew{busy: BusyThreads, most: maxThreads, underWay: map[*notice]bool{}},
		lapsed:  crew{busy: BusyThreads, most: maxThreads, underWay: map[*notice]bool{}},
		written: crew{busy: busyWriteThreads, most: maxWriteThreads, underWay: map[*notice]bool{}}}
}

// resume makes due again what an earlier guard has left half done.
func (s *sweeper) resume() {
	for i := range s.table.used.Load() {
		r := &s.table.rows[i]
		if due := r.due.Load(); due <= takingPages {
			r.due.CompareAndSwap(due, 1)
		}
		r.due.CompareAndSwap(takingACLs, 2)
	}
}

// look takes back the ACLs that are due, makes jobs of the pages, and returns when the next thing is.
func (s *sweeper) look(now int64) (next int64) {
	next = never
	s.table.wakes.Store(never) // whatever is listed behind the scan rings
	for i := range s.table.used.Load() {
		r := &s.table.rows[i]
		switch due := r.due.Load(); {
		case due <= idle:
		case s.table.when(r, due) > now && (due&1 != 0 || due-int64(aclsEarly) > now):
			next = min(next, s.table.when(r, due))
		case due&1 != 0:
			s.takePages(r, due)
		default:
			if node := r.node.Load(); r.due.CompareAndSwap(due, takingACLs) {
				s.conn.invalidate(node, span{})
				r.due.CompareAndSwap(takingACLs, idle)
			}
		}
	}
	s.table.wakes.CompareAndSwap(never, next)
	return next
}

func (s *sweeper) takePages(r *row, due int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c, j := &s.clean, job{span: everyPage, row: r, node: r.node.Load(), taken: takingPages - s.sweeps}
	if r.storable.Load() {
		c = &s.dirty
	}
	if s.sweeps++; r.due.CompareAndSwap(due, j.taken) {
		c.waiting = append(c.waiting, j)
	}
}

// end is for when the mount has ended. Everything is due then.
func (s *sweeper) end() {
	s.mu.Lock()
	s.ended = true
	s.mu.Unlock()
	s.look(never)
}

// A pace says how soon the next step is needed.
type pace int

const (
	finished pace = iota
	// patient means that whatever is left waits for the mount.
	patient
	urgent
)

// step moves the jobs on.
func (s *sweeper) step(now int64) pace {
	s.mu.Lock()
	defer s.mu.Unlock()
	passed := min(time.Duration(now-s.now), 2*lookPause)
	if s.now = now; s.clean.isIdle() && s.dirty.isIdle() && s.lapsed.isIdle() && s.written.isIdle() {
		s.conn.standIn(duty{})
		s.silence, s.stalled, s.quiet, s.loads, s.writes = 0, 0, 0, nil, nil
		return finished
	}
	if s.loads, s.writes = nil, nil; !s.ended {
		s.loads, s.writes = s.conn.locks()
	}
	for _, byNode := range []map[uint64][]span{s.loads, s.writes} {
		for _, spans := range byNode {
			slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.from, b.from) })
		}
	}
	if s.silence += passed; s.beat != s.table.beat.Load() {
		s.silence, s.beat = 0, s.table.beat.Load()
	}
	// Until the last call, a notice that sleeps on a file which may be dirty is left to the mount while its delegation lasts. To cut its range takes a thread for each page.
	late := !s.ended && s.silence > grace && s.table.isPastLastCall(now)
	s.review(&s.clean, true)
	s.review(&s.dirty, late || s.ended)
	s.review(&s.lapsed, late || s.ended)
	s.review(&s.written, true)
	d := duty{reads: !s.ended && (s.clean.isHeldUp(fewSlow) || s.silence > grace && s.lapsed.isHeldUp(fewSlow))}
	exposed := slices.ContainsFunc([]*crew{&s.clean, &s.dirty, &s.lapsed, &s.written}, func(c *crew) bool { return c.isHeldUp(c.most) })
	if late {
		d.dirty = s.dirty.unfinished()
		maps.Copy(d.dirty, s.lapsed.unfinished())
		exposed = exposed || len(d.dirty) > 0 && s.table.splicesLocked.Load()
		maps.Copy(d.dirty, s.written.unfinished())
	}
	d.answers = len(d.dirty) > 0
	d.reads = d.reads || d.answers
	s.conn.standIn(d)
	answered := s.answers != s.conn.answers()
	s.answers = s.conn.answers()
	if s.quiet += passed; !d.answers || answered {
		s.quiet = 0
	}
	if s.quiet > LastResort { // so none of those that sleep is on a dirty page
		for n := range s.written.underWay {
			n.passed = n.passed || n.slow
		}
	}
	if s.stalled += passed; !late || !exposed || answered {
		s.stalled = 0
	}
	if s.stalled > LastResort {
		s.ended = true
		s.conn.kill()
	}
	if d.reads || s.ended || s.clean.isBusy() || s.dirty.isBusy() || s.lapsed.isBusy() || s.written.isBusy() {
		return urgent
	}
	return patient
}

// isHeldUp reports whether jobs wait while so many notices sleep.
func (c *crew) isHeldUp(slow int) bool { return len(c.waiting) > 0 && c.slow >= slow }

func (c *crew) isBusy() bool { return c.threads > c.slow }

func (c *crew) isIdle() bool { return c.threads+len(c.waiting)+len(c.parked) == 0 }

// unfinished returns the nodes that have pages whose notice has yet to be sent, or to return.
func (c *crew) unfinished() map[uint64]bool {
	nodes := map[uint64]bool{}
	for _, j := range c.waiting {
		nodes[j.node] = true
	}
	for n := range c.underWay {
		if !n.passed && n.isWanted() {
			nodes[n.node] = true
		}
	}
	return nodes
}

// review makes jobs of what lies beyond the slow notices, and of pages whose loads have ended, and finds them threads.
// Notices whose write-backs nobody answers yet can all fall asleep, so they get only half of the threads.
func (s *sweeper) review(c *crew, unhindered bool) {
	most := c.most
	if !unhindered {
		most /= 2
	}
	parked := c.parked
	c.parked = nil
	for _, j := range parked {
		if j.isWanted() {
			s.part(c, j)
		}
	}
	for n := range c.underWay {
		if n.seen = cmp.Or(n.seen, s.now); !n.slow && s.now-n.seen >= int64(slowAfter) && !s.conn.isRunning(n.thread) {
			n.slow = true
			c.slow++
		}
		if !n.slow || n.passed {
			continue
		}
		switch {
		case s.meetsLock(c, n.job):
			n.passed = true
			s.part(c, n.job)
		case s.ended || n.to-n.from == 1:
		case unhindered || c == &s.lapsed:
			n.passed = true
			c.waiting = append(c.waiting, n.parts(n.cut())...)
		case s.now > max(n.row.lost.Load(), n.seen+int64(LastResort)): // as when a truncation that waits for the servers holds back its write-back
			n.passed = true
			s.lapsed.waiting = append(s.lapsed.waiting, n.parts(n.cut())...)
		}
	}
	if c.threads >= most {
		c.waiting = slices.DeleteFunc(c.waiting, func(j job) bool { return !j.isWanted() })
	}
	for range min(len(c.waiting), min(c.slow+c.busy, most)-c.threads) {
		c.threads++
		go s.work(c)
	}
}

func (s *sweeper) meetsLock(c *crew, j job) bool {
	_, locked := j.split(s.loads[j.node])
	_, written := j.split(s.writes[j.node])
	return len(locked) > 0 || len(written) > 0 && c != &s.written
}

// part divides a job among those that wait, those that are parked, and those for the last pages of writes.
func (s *sweeper) part(c *crew, j job) {
	rest, locked := j.split(s.loads[j.node])
	c.parked = append(c.parked, j.parts(locked)...)
	for _, pages := range rest {
		free, written := pages.split(s.writes[j.node])
		c.waiting = append(c.waiting, j.parts(free)...)
		s.written.waiting = append(s.written.waiting, j.parts(written)...)
	}
}

func (s *sweeper) work(c *crew) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	thread := syscall.Gettid()
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(c.waiting) > 0 && c.threads <= c.slow+c.busy {
		n := &notice{job: c.waiting[0], thread: thread}
		if c.waiting = c.waiting[1:]; !n.isWanted() {
			continue
		}
		if s.meetsLock(c, n.job) {
			s.part(c, n.job)
			continue
		}
		c.underWay[n] = true
		s.mu.Unlock()
		s.conn.invalidate(n.node, n.span)
		s.mu.Lock()
		delete(c.underWay, n)
		if s.stalled = 0; n.slow {
			c.slow--
		}
	}
	if c.threads--; len(c.waiting) == 0 {
		c.waiting = nil // which frees their memory
	}
}
