package delegation

import (
	"context"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/wait"
)

// A mount that has been fenced still reads, and runs programs, but has no epoch under which to hold anything. So it is
// lent shared delegations that the servers know nothing of. Each rests on the cache's grant of the file's record, and goes before that does.

const (
	// unleasedPause is how long such a mount's pages may be stale, if it could have no grant.
	unleasedPause = 500 * time.Millisecond
	// recallPatience outlasts any grant.
	recallPatience = 5 * time.Second
)

type unleased struct {
	version uint64
	stale   bool
	lent    context.Context
	end     context.CancelFunc
}

func (h *Holder) acquireUnleased(ctx context.Context, file paddock.Inode) error {
	var attr api.Attr
	h.mu.Lock()
	defer h.mu.Unlock()
	for overtaken := true; overtaken; {
		var err error
		before := h.recordsRecalled
		h.mu.Unlock()
		attr, err = h.client.GetAttr(ctx, file)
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
		h.unleased[file] = &unleased{version: attr.Version, lent: lent, end: cancel}
		goodFor := h.goodFor
		h.client.Spawn(func() { h.recallOnChange(lent, file, attr.Version, goodFor) })
	}
	return nil
}

func (h *Holder) recallOnChange(lent context.Context, file paddock.Inode, version uint64, goodFor time.Duration) {
	for wait.For(lent, unleasedPause) {
		ctx, cancel := context.WithTimeout(lent, goodFor)
		attr, err := h.client.GetAttr(ctx, file)
		cancel()
		if lent.Err() == nil && (err != nil || attr.Version != version) {
			h.recallUnleased(file)
			return
		}
	}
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
