package delegation

import (
	"context"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/boottime"
	"github.com/paddockfs/paddock/internal/wait"
)

// A mount that has been fenced still reads, and runs programs, but has no epoch under which to hold anything. So it is
// lent shared delegations that the servers know nothing of. Each rests on the cache's grant of the file's record, and goes before that does.

const (
	// unleasedPause is how long such a mount's pages may be stale, if it could have no grant.
	unleasedPause = 500 * time.Millisecond
	// ungrantedFor is how long they may be if it then gets no answer.
	ungrantedFor = 2 * time.Second
	// recallPatience outlasts any grant.
	recallPatience = 5 * time.Second
)

type unleased struct {
	version uint64
	stale   bool
	until   time.Time
	lent    context.Context
	end     context.CancelFunc
}

func (h *Holder) acquireUnleased(ctx context.Context, file paddock.Inode) error {
	var attr api.Attr
	var until time.Time
	h.mu.Lock()
	defer h.mu.Unlock()
	for overtaken := true; overtaken; {
		var err error
		before := h.recordsRecalled
		h.mu.Unlock()
		attr, until, err = h.check(ctx, file)
		if h.mu.Lock(); err != nil {
			return err
		}
		overtaken = h.recordsRecalled != before
	}
	if h.unleased == nil {
		return context.Cause(h.epoch)
	}
	if h.unleased[file] == nil {
		lent, cancel := context.WithCancel(context.Background())
		u := &unleased{version: attr.Version, until: until, lent: lent, end: cancel}
		h.unleased[file] = u
		h.client.Spawn(func() { h.recallOnChange(file, u) })
	}
	return nil
}

// check returns the file's attributes, and until when pages of that version may be used.
func (h *Holder) check(ctx context.Context, file paddock.Inode) (api.Attr, time.Time, error) {
	attr, until, err := h.client.GetAttr(ctx, file)
	if until.IsZero() { // counted from the answer, or a slow link would never let it load a page
		until = boottime.Now().Add(ungrantedFor)
	}
	return attr, until, err
}

// recallOnChange is the only writer of u.until.
func (h *Holder) recallOnChange(file paddock.Inode, u *unleased) {
	for wait.For(u.lent, unleasedPause) {
		ctx, cancel := context.WithTimeout(u.lent, boottime.Until(u.until))
		attr, until, err := h.check(ctx, file)
		cancel()
		h.mu.Lock()
		stands := err == nil && attr.Version == u.version && boottime.Until(u.until) > 0
		if stands {
			u.until = until
		}
		if h.mu.Unlock(); !stands && u.lent.Err() == nil {
			h.recallUnleased(file)
			return
		}
	}
}

// UnleasedUntil returns when such a delegation lapses unless it is checked again, or else the zero time.
func (h *Holder) UnleasedUntil(file paddock.Inode) (until time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if u := h.unleased[file]; u != nil {
		until = u.until
	}
	return until
}

// RecordRecalled must have returned before the cache confirms the recall of the file's record.
func (h *Holder) RecordRecalled(file paddock.Inode) {
	if u := h.recallUnleased(file); u != nil {
		wait.For(u.lent, recallPatience)
	}
}

func (h *Holder) recallUnleased(file paddock.Inode) *unleased {
	h.mu.Lock()
	u := h.unleased[file]
	if h.recordsRecalled++; u != nil {
		u.stale = true
	}
	h.mu.Unlock()
	if u != nil {
		h.client.Recall(file, false)
	}
	return u
}

func (h *Holder) returnUnleased(file paddock.Inode) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if u := h.unleased[file]; u != nil {
		u.end()
		delete(h.unleased, file)
	}
}

// Close must follow End, once the client has another epoch or has stopped.
func (h *Holder) Close() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for file, u := range h.unleased {
		u.end()
		h.client.Spawn(func() { h.client.Recall(file, true) })
	}
	h.unleased = nil
}
