package delegation

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// firstPollAfter is longer than most new files are open, so a mount that only publishes seldom polls.
	firstPollAfter = 20 * time.Millisecond
	idlePause      = 30 * time.Second
	refusedPause   = 100 * time.Millisecond
)

// A watch asks a partition for recalls. It does so without a pause while any of its files has a record, and now and
// then otherwise, since a failed release or a salvage can leave the servers with a delegation that is not known here.
type watch struct {
	records map[paddock.Inode]*record
	// busySince is when the first record came, or zero while the watch pauses.
	busySince time.Time
	busy      wait.Bell
}

// add needs h.mu.
func (h *Holder) add(r *record) {
	p := r.file.Partition()
	w := h.watches[p]
	if w == nil {
		w = &watch{records: map[paddock.Inode]*record{}, busy: wait.NewBell()}
		h.watches[p] = w
		h.client.Spawn(func() { h.watch(p, w) })
	}
	w.records[r.file] = r
	if w.busySince.IsZero() {
		w.busySince = time.Now()
		w.busy.Ring()
	}
}

func (h *Holder) watch(p paddock.Partition, w *watch) {
	for {
		select {
		case <-w.busy:
			h.pollWhileBusy(p, w)
		case <-time.After(idlePause):
			h.poll(p, h.lapseOf(time.Now()))
		case <-h.epoch.Done():
			return
		}
	}
}

func (h *Holder) pollWhileBusy(p paddock.Partition, w *watch) {
	h.mu.Lock()
	lapses := w.busySince.Add(h.goodFor)
	h.mu.Unlock()
	wait.For(h.epoch, firstPollAfter)
	for h.epoch.Err() == nil && h.staysBusy(w) {
		if time.Now().Before(lapses) {
			lapses = h.poll(p, lapses)
		} else {
			lapses = h.lapse(w)
		}
	}
}

func (h *Holder) staysBusy(w *watch) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(w.records) == 0 {
		w.busySince = time.Time{}
	}
	return len(w.records) > 0
}

// poll returns when the delegations lapse now.
func (h *Holder) poll(p paddock.Partition, lapses time.Time) time.Time {
	ctx, cancel := context.WithDeadline(h.epoch, lapses)
	defer cancel()
	sent := time.Now()
	reply, err := h.client.Recalls(ctx, p)
	if err != nil {
		wait.For(ctx, refusedPause)
		return lapses
	}
	for _, file := range reply.Inodes {
		h.update(file, func(r *record) {
			r.recall()
			r.unsure = r.unsure || r.isIdle()
		})
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.goodFor = reply.GoodFor
	return sent.Add(reply.GoodFor)
}

// lapse takes all of the watch's delegations for recalled, since a recall may have gone unheard. It returns when those that are asked for from now on lapse.
func (h *Holder) lapse(w *watch) time.Time {
	next := h.lapseOf(time.Now())
	h.mu.Lock()
	files := slices.Collect(maps.Keys(w.records))
	h.mu.Unlock()
	for _, file := range files {
		h.update(file, (*record).recall)
	}
	return next
}

// lapseOf returns when a delegation that was asked for at that time lapses, unless a poll is answered.
func (h *Holder) lapseOf(asked time.Time) time.Time {
	h.mu.Lock()
	defer h.mu.Unlock()
	return asked.Add(h.goodFor)
}

func (r *record) recall() { r.recalled = r.held != nil || r.calling }
