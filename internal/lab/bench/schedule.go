package bench

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// grace is how long after the end a run waits for work that was due before it.
	grace = 10 * time.Second
	// lastCall is how much longer it waits for threads that are in the middle of something.
	lastCall = 2 * time.Second
	// errorPause keeps a thread on a dead mount from spinning.
	errorPause = 20 * time.Millisecond
)

// A job is what one thread does over and over.
type job interface {
	// work does one unit, the one whose wait is measured, and says how many bytes it held.
	work(due time.Time) (bytes int64, err error)
	// tidy follows each unit. It delays the next, but is no part of this one's wait.
	tidy()
}

// A schedule says when each unit of one mount's work is due, whether or not a
// thread is free to do it. So a stall is charged to everything that queues behind it.
type schedule struct {
	first    time.Time
	interval time.Duration // zero when flat out
	taken    atomic.Int64
}

func (s *schedule) take() time.Time {
	if s.interval == 0 {
		return time.Now()
	}
	return s.first.Add(time.Duration(s.taken.Add(1)-1) * s.interval)
}

// A thread drives one job.
type thread struct {
	job
	mount int
	// due is when the unit under way was due, and nil between units.
	due      atomic.Pointer[time.Time]
	returned atomic.Bool
}

// drive runs the threads through the warm-up and the measured time. Mounts take
// turns in the schedule, unless all are to start together. A thread that is
// stuck in a call is left behind, and its returned stays false.
func (r *run) drive(ctx context.Context, threads []*thread, together bool, beside ...func(context.Context)) error {
	start, err := r.awaitStart(ctx)
	if err != nil {
		return err
	}
	leave, err := r.Crew.become()
	if err != nil {
		return err
	}
	defer leave()
	r.book.open(start.Add(r.Warmup))
	end := start.Add(r.Warmup + r.Duration)
	schedules := r.schedules(start, together)

	measuring, stopMeasuring := context.WithDeadline(ctx, end)
	defer stopMeasuring()
	patience, giveUp := context.WithDeadline(ctx, end.Add(grace))
	defer giveUp()
	var working, assisting sync.WaitGroup
	for _, t := range threads {
		working.Go(func() { r.loop(patience, t, &schedules[t.mount], end) })
	}
	for _, task := range beside {
		working.Go(func() { task(measuring) })
	}
	assisting.Go(func() { r.book.narrate(measuring, r.Progress) })
	assisting.Go(func() { r.strike(measuring) })
	returned := make(chan struct{})
	go func() {
		working.Wait()
		giveUp()
		close(returned)
	}()
	<-patience.Done()
	select {
	case <-returned:
	case <-time.After(lastCall):
	}
	r.chargeUnfinished(threads, schedules, end)
	assisting.Wait()
	return ctx.Err()
}

func (r *run) schedules(start time.Time, together bool) []schedule {
	all := make([]schedule, len(r.Mounts))
	if r.Rate == 0 {
		return all
	}
	gap := float64(time.Second) / r.Rate
	for m := range all {
		all[m].first = start
		all[m].interval = max(time.Duration(gap*float64(len(all))), 1)
		if !together {
			all[m].first = start.Add(time.Duration(gap * (float64(m) + float64(r.Copy)/float64(r.Copies))))
		}
	}
	return all
}

func (r *run) loop(ctx context.Context, t *thread, s *schedule, end time.Time) {
	defer t.returned.Store(true)
	for ctx.Err() == nil {
		due := s.take()
		if !due.Before(end) || !wait.Until(ctx, due) {
			return
		}
		t.due.Store(&due)
		began := time.Now()
		bytes, err := t.work(due)
		if t.due.Swap(nil) == nil {
			return // charged as unfinished already
		}
		r.book.unit(t.mount, due, began, bytes, err)
		if err != nil {
			wait.For(ctx, errorPause)
		}
		t.tidy()
	}
}

// chargeUnfinished counts what was due and never done, with the wait that it has had so far.
func (r *run) chargeUnfinished(threads []*thread, schedules []schedule, end time.Time) {
	for _, t := range threads {
		if due := t.due.Swap(nil); due != nil {
			r.book.unfinished(t.mount, *due)
		}
	}
	if now := time.Now(); now.Before(end) {
		end = now
	}
	for m := range schedules {
		for due := schedules[m].take(); r.Rate > 0 && due.Before(end); due = schedules[m].take() {
			r.book.unfinished(m, due)
		}
	}
}
