package delegation

import (
	"context"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/boottime"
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
	// lapses is when the delegations may be revoked, unless a poll is answered, by package boottime. It is zero while the watch pauses.
	lapses time.Time
	busy   wait.Bell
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
	if w.lapses.IsZero() {
		w.lapses = boottime.Now().Add(h.goodFor)
		w.busy.Ring()
	}
}

func (h *Holder) watch(p paddock.Partition, w *watch) {
	for h.epoch.Err() == nil {
		select {
		case <-w.busy:
			wait.For(h.epoch, firstPollAfter)
		case <-time.After(idlePause):
			h.client.Spawn(func() { h.poll(p, w, boottime.Now().Add(idlePause)) })
		case <-h.epoch.Done():
		}
		for lapses := h.review(w); !lapses.IsZero(); lapses = h.review(w) {
			h.poll(p, w, lapses)
		}
	}
}

// review returns w.lapses. If that has passed it recalls every delegation, since a recall may have gone unheard, and starts afresh.
func (h *Holder) review(w *watch) time.Time {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case len(w.records) == 0 || h.epoch.Err() != nil:
		w.lapses = time.Time{}
	case !boottime.Now().Before(w.lapses):
		w.lapses = boottime.Now().Add(h.goodFor)
		for _, r := range w.records {
			r.lapse()
			h.advance(r)
		}
	}
	return w.lapses
}

func (h *Holder) poll(p paddock.Partition, w *watch, deadline time.Time) {
	ctx, cancel := context.WithTimeout(h.epoch, boottime.Until(deadline))
	defer cancel()
	sent := boottime.Now()
	reply, err := h.client.Recalls(ctx, p)
	if err != nil {
		wait.For(ctx, refusedPause)
		return
	}
	for _, file := range reply.Inodes {
		h.update(file, func(r *record) {
			h.contested.Add(file, time.Now())
			r.recall()
			if r.recalled && r.revocable.IsZero() {
				r.revocable = w.lapses // the recall began after the last poll that lacked it
			}
			r.unsure = r.unsure || r.isIdle()
		})
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.goodFor = reply.GoodFor
	if boottime.Now().Before(w.lapses) && w.lapses.Equal(deadline) {
		w.lapses = sent.Add(reply.GoodFor)
	}
}

func (r *record) recall() { r.recalled = r.held != nil || r.calling }

func (r *record) lapse() {
	r.recall()
	r.lapsed = r.recalled
}

func (r *record) forgetRecall() { r.recalled, r.lapsed, r.revocable = false, false, time.Time{} }

// lasts returns how long the holding is sure to stand. Answered polls do not prolong a shared one that has been recalled.
func (r *record) lasts(w *watch) time.Duration {
	switch {
	case r.lapsed:
		return 0
	case r.held.mode == Shared && !r.revocable.IsZero():
		return min(boottime.Until(r.revocable), boottime.Until(w.lapses))
	}
	return boottime.Until(w.lapses)
}
