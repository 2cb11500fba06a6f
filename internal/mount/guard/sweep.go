package guard

import (
	"math"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// A notice drops a range's pages in order, and sleeps at the first that waits for the mount: to be loaded, or to be written back.
// No map can use that page meanwhile, but those beyond it would stay. Nothing tells the guard where it is.
// So the range of a notice that is slow is cut in parts, each with a notice of its own, down to single pages.
const (
	slowAfter = 5 * time.Millisecond
	parts     = 16
	// maxNotices bounds those that are under way, since each takes a thread.
	maxNotices = 8192
	// If parts are still without a notice after patience, and many notices sleep, the mount is killed, at the last moment that leaves time for the pages before its lease ends.
	// So it is if one still sleeps on pages that are Exposed. That frees every page.
	patience = 2 * time.Second
)

// A span is a run of pages, by index.
type span struct{ from, to uint64 }

var everyPage = span{0, math.MaxInt64 / uint64(os.Getpagesize())}

// cut makes the first part of a file the smallest, since most files have no page in the others.
func (s span) cut() (cuts []span) {
	for from := s.from; from < s.to; {
		length := (s.to - s.from + parts - 1) / parts
		if s == everyPage {
			length = max(parts, (parts-1)*from)
		}
		to := min(from+length, s.to)
		cuts, from = append(cuts, span{from, to}), to
	}
	return cuts
}

// A sweeper is the guard's side of the table.
type sweeper struct {
	table      *shared
	invalidate func(node uint64, pages span)
	kill       func()

	// ended says that the mount has, so that no notice sleeps for long. To start threads for more parts would only hold up failRequests.
	ended   atomic.Bool
	running sync.WaitGroup
	notices chan struct{} // holds a value for each that is under way
}

func newSweeper(table *shared, invalidate func(uint64, span), kill func()) *sweeper {
	s := &sweeper{table: table, invalidate: invalidate, notices: make(chan struct{}, maxNotices)}
	s.kill = sync.OnceFunc(func() {
		s.ended.Store(true)
		kill()
	})
	return s
}

// resume makes due again what an earlier guard has left half done.
func (s *sweeper) resume() {
	for i := range s.table.used.Load() {
		s.table.rows[i].due.CompareAndSwap(takingPages, 1)
		s.table.rows[i].due.CompareAndSwap(takingACLs, 2)
	}
}

// look takes back what is due, and returns when the next thing is.
func (s *sweeper) look(now int64) (next int64) {
	next = never
	s.table.wakes.Store(never) // whatever is listed behind the scan rings
	for i := range s.table.used.Load() {
		r := &s.table.rows[i]
		switch due := r.due.Load(); {
		case due <= idle:
		case s.table.when(due) > now:
			next = min(next, s.table.when(due))
		default:
			s.take(r, due)
		}
	}
	s.table.wakes.CompareAndSwap(never, next)
	return next
}

func (s *sweeper) take(r *row, due int64) {
	node := r.node.Load()
	switch pages := due&1 != 0; {
	case pages && r.due.CompareAndSwap(due, takingPages):
		s.running.Go((&sweep{sweeper: s, row: r, node: node, began: time.Now()}).run)
	case !pages && r.due.CompareAndSwap(due, takingACLs):
		s.invalidate(node, span{})
		r.due.CompareAndSwap(takingACLs, idle)
	}
}

// A sweep is for all the pages of one file.
type sweep struct {
	*sweeper
	row   *row
	node  uint64
	began time.Time
	// whole says that a kill would come in time for all the pages, so their range need not be cut.
	whole bool
}

// isOverdue is false once the mount has shown that it runs.
func (s *sweep) isOverdue() bool { return s.row.due.Load() == takingPages }

// mayKill is false for a mount that has run within the patience, though it may have yet to renew this file's time.
func (s *sweep) mayKill() bool {
	return time.Since(s.began) > patience && now() > max(s.table.mortal.Load(), max(s.table.spared.Load(), s.table.beat.Load())+int64(patience))
}

func (s *sweep) run() {
	dropped := make(chan struct{})
	defer close(dropped)
	pages := Pages(s.row.pages.Load())
	s.whole = pages == Exclusive && now()+int64(patience) < s.table.mortal.Load()
	if pages != Harmless {
		s.running.Go(func() { s.killUnless(dropped) })
	}
	s.drop(everyPage)
}

func (s *sweep) killUnless(dropped <-chan struct{}) {
	for s.isOverdue() {
		if s.mayKill() {
			s.kill()
			return
		}
		select {
		case <-dropped:
			return
		case <-time.After(lookPause):
		}
	}
}

// drop returns once the span's own notice has.
func (s *sweep) drop(pages span) {
	if !s.admit(pages) {
		return
	}
	defer func() { <-s.notices }()
	if pages.to-pages.from > 1 && !s.whole {
		s.running.Add(1)
		slow := time.AfterFunc(slowAfter, func() {
			defer s.running.Done()
			for _, part := range pages.cut() {
				s.running.Go(func() { s.drop(part) })
			}
		})
		defer func() {
			if slow.Stop() {
				s.running.Done()
			}
		}()
	}
	s.invalidate(s.node, pages)
}

// admit waits for a place among the notices, and reports false if none is needed any more.
func (s *sweep) admit(pages span) bool {
	for s.isOverdue() && (pages == everyPage || !s.ended.Load()) {
		if len(s.notices) > cap(s.notices)/8 && s.mayKill() {
			s.kill()
		}
		select {
		case s.notices <- struct{}{}:
			return true
		case <-time.After(4 * lookPause):
		}
	}
	return false
}
