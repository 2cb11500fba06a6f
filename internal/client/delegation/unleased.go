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
// Any mount is lent such a one for an input whose record is granted already.

const (
	// unleasedPause is how long such a mount's pages may be stale, if it could have no grant.
	unleasedPause = 500 * time.Millisecond
	// recallPatience outlasts any grant.
	recallPatience = 5 * time.Second
	// grantPause is the time between two looks at the grants that inputs rest on. It is well within the slack that the cache leaves before a grant ends.
	grantPause = 100 * time.Millisecond
)

type unleased struct {
	version uint64
	stale   bool
	// goodUntil is zero for a mount that has been fenced, which asks the servers instead.
	goodUntil time.Time
	lent      context.Context
	end       context.CancelFunc
}

func (u *unleased) isGood() bool {
	return !u.stale && (u.goodUntil.IsZero() || time.Now().Before(u.goodUntil) && time.Now().UnixNano() < u.goodUntil.UnixNano())
}

// AcquireUnderGrant lends a shared delegation if the file's record is granted, and nothing else is being done about the file.
func (h *Holder) AcquireUnderGrant(file paddock.Inode) bool {
	h.mu.Lock()
	before, asked := h.recordsRecalled, time.Now()
	h.mu.Unlock()
	version, lasts := h.client.Granted(file)
	h.mu.Lock()
	defer h.mu.Unlock()
	if lasts == 0 || h.recordsRecalled != before || h.unleased == nil || h.unleased[file] != nil || h.find(file) != nil {
		return false
	}
	lent, cancel := context.WithCancel(context.Background())
	h.unleased[file] = &unleased{version: version, goodUntil: asked.Add(lasts), lent: lent, end: cancel}
	if !h.renewing {
		h.renewing = true
		h.client.Spawn(h.renewUnderGrants)
	}
	return true
}

// renewUnderGrants runs until none is left. It recalls those whose grants are about to lapse.
func (h *Holder) renewUnderGrants() {
	for more := true; more; {
		time.Sleep(grantPause)
		due := map[paddock.Inode]*unleased{}
		h.mu.Lock()
		h.renewing = false
		for file, u := range h.unleased {
			if !u.stale && !u.goodUntil.IsZero() {
				if h.renewing = true; time.Until(u.goodUntil) < 5*grantPause {
					due[file] = u
				}
			}
		}
		more = h.renewing
		h.mu.Unlock()
		for file, u := range due {
			asked := time.Now()
			version, lasts := h.client.Granted(file)
			h.mu.Lock()
			if u.isGood() && version == u.version && lasts > 0 {
				u.goodUntil = asked.Add(lasts)
			}
			ends := h.unleased[file] == u && (!u.isGood() || time.Until(u.goodUntil) < grantPause)
			u.stale = u.stale || ends
			h.mu.Unlock()
			if ends {
				h.client.Recall(file, false)
			}
		}
	}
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
