package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/paddockfs/paddock/internal/wait"
)

// A book is where a run's threads enter what happened.
type book struct {
	duration time.Duration
	// start is when the warm-up ends. It is set before any thread runs.
	start time.Time
	// opened is closed once it is.
	opened chan struct{}

	mu     sync.Mutex
	result Result
	bands  map[band]*Split
}

func newBook(load, unit string, c Config) *book {
	b := &book{duration: c.Duration, opened: make(chan struct{}), bands: map[band]*Split{}}
	b.result = Result{Load: load, Seed: c.Seed, Start: c.Start, Copies: c.Copies, Merged: []int{c.Copy},
		Threads: len(c.Mounts) * c.Writers, Offered: c.Rate, Tally: Tally{Unit: unit, Seconds: c.Duration.Seconds()}}
	if len(c.Victims) > 0 {
		b.result.Victims = &Tally{Name: "victims", Unit: unit, Seconds: c.Duration.Seconds()}
	}
	for i, m := range c.Mounts {
		b.result.Mounts = append(b.result.Mounts, MountRow{Name: m.Name(), Victim: slices.Contains(c.Victims, i)})
	}
	return b
}

func (b *book) open(start time.Time) {
	defer close(b.opened)
	b.start = start
	if b.result.Start.IsZero() {
		b.result.Start = start
	}
}

// close returns a copy of the result, which threads that come back late cannot disturb.
func (b *book) close() *Result {
	b.mu.Lock()
	defer b.mu.Unlock()
	r := &b.result
	final := &Result{Load: r.Load, Seed: r.Seed, Start: r.Start, Copies: r.Copies}
	final.add(r)
	final.summarize()
	return final
}

func (b *book) tally(mount int) *Tally {
	if b.result.Mounts[mount].Victim {
		return b.result.Victims
	}
	return &b.result.Tally
}

func (b *book) second(t time.Time) *Second {
	return b.result.second(max(int(t.Sub(b.start)/time.Second), 0))
}

// outcome enters what every kind of work has: a length, and perhaps a failure.
func (b *book) outcome(mount int, began, ended time.Time, err error) {
	t, row := b.tally(mount), &b.result.Mounts[mount]
	if ended.After(b.start) {
		row.LongestStall = max(row.LongestStall, milliseconds(ended.Sub(began)))
		t.LongestStall = max(t.LongestStall, row.LongestStall)
	}
	switch {
	case err == nil:
		return
	case errors.Is(err, errWrong):
		t.Wrong++
	default:
		if t.Errors++; errors.Is(err, syscall.ENOSPC) {
			t.NoRoom++
		}
		row.Errors++
		if !row.Victim {
			b.second(ended).Errors++
		}
	}
	// A dead victim's errors are expected, and must not crowd out its wrong answers.
	if len(t.Complaints) < maxComplaints && (!row.Victim || errors.Is(err, errWrong)) {
		t.Complaints = append(t.Complaints, fmt.Sprintf("at %.1f s on %s: %v", ended.Sub(b.start).Seconds(), row.Name, err))
	}
}

// unit enters one unit of the load.
func (b *book) unit(mount int, due, began time.Time, bytes int64, err error) {
	now := time.Now()
	b.mu.Lock()
	defer b.mu.Unlock()
	b.outcome(mount, began, now, err)
	if now.Before(b.start) {
		return
	}
	t, row, second := b.tally(mount), &b.result.Mounts[mount], b.second(now)
	if bytes <= smallBytes {
		t.Waits.observe(now.Sub(due))
		if !row.Victim {
			second.Waits.observe(now.Sub(due))
		}
	}
	if err != nil {
		return
	}
	if now.Sub(b.start) <= b.duration {
		t.Done++
		t.Bytes += bytes
		row.Done++
	}
	if row.Victim {
		second.VictimsDone++
	} else {
		second.Done++
		second.Bytes += bytes
	}
}

// split enters where the wait of a survivor's small file went.
func (b *book) split(mount int, watch *stopwatch, kind string) {
	var waited time.Duration
	for _, took := range watch.laps {
		waited += took
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.result.Mounts[mount].Victim || watch.last.Before(b.start) {
		return
	}
	b.result.Split.observe(watch)
	band := bandOf(waited, kind)
	if b.bands[band] == nil {
		b.bands[band] = &Split{}
	}
	b.bands[band].observe(watch)
	if waited > lateAfter {
		b.result.LateSplit.observe(watch)
	}
}

func (b *book) unfinished(mount int, due time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	t := b.tally(mount)
	t.Unfinished++
	t.Waits.observe(time.Since(due))
}

// aside runs and enters work that has no rate of its own.
func (b *book) aside(mount int, work func() error) { b.counted(mount, work, func(*Tally) {}) }

// check runs and enters the reading back of a file.
func (b *book) check(mount int, work func() error) {
	b.counted(mount, work, func(t *Tally) { t.Checked++ })
}

// delete runs and enters the deletion of a file.
func (b *book) delete(mount int, work func() error) error {
	return b.counted(mount, work, func(t *Tally) { t.Deleted++; t.Changes++ })
}

func (b *book) changed(mount int, changes int64) {
	if since := time.Since(b.start); since >= 0 && since <= b.duration {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.tally(mount).Changes += changes
	}
}

func (b *book) counted(mount int, work func() error, count func(*Tally)) error {
	began := time.Now()
	err := work()
	ended := time.Now()
	b.mu.Lock()
	defer b.mu.Unlock()
	b.outcome(mount, began, ended, err)
	if err == nil && ended.After(b.start) {
		count(b.tally(mount))
	}
	return err
}

// extra enters one piece of work of a named part.
func (b *book) extra(part, unit string, mount int, began time.Time, bytes int64, err error) {
	now := time.Now()
	b.mu.Lock()
	defer b.mu.Unlock()
	b.outcome(mount, began, now, err)
	if err != nil || began.Before(b.start) {
		return
	}
	t := b.result.part(part, unit)
	t.Seconds = now.Sub(b.start).Seconds()
	t.Done++
	t.Bytes += bytes
	t.Waits.observe(now.Sub(began))
	b.second(now).Bytes += bytes
}

// batch enters a part that was timed as a whole.
func (b *book) batch(part, unit string, done int64, took time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	t := b.result.part(part, unit)
	t.Done, t.Seconds = done, took.Seconds()
}

// lasted says how long a phase took.
func (b *book) lasted(part string, took time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.result.part(part, b.result.Unit).Seconds = took.Seconds()
}

func (b *book) event(what string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	second := b.second(time.Now())
	second.Events = append(second.Events, what)
}

// narrate describes each second once it is over.
func (b *book) narrate(ctx context.Context, w io.Writer) {
	for i := 0; wait.Until(ctx, b.start.Add(time.Duration(i+1)*time.Second)); i++ {
		fmt.Fprintln(w, b.describe(i))
	}
}

func (b *book) describe(i int) string {
	b.mu.Lock()
	defer b.mu.Unlock()
	r := &b.result
	second := r.second(i)
	line := fmt.Sprintf("%4d s %7d %s/s %6.0f MB/s   slowest 1%% %7.1f ms   %d errors   %d wrong", i+1,
		second.Done+second.VictimsDone, r.Unit, float64(second.Bytes)/1e6, second.Waits.percentile(0.99), r.Errors, r.Wrong)
	for _, event := range second.Events {
		line += "   " + event
	}
	return line
}
