package delegation

import (
	"errors"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/wait"
)

// minTurn is how long the mount has a delegation before it hears of a recall. A hand-over takes
// about as long, so mounts that contend for a file spend some of their time on work.
const minTurn = 5 * time.Millisecond

// A record is all that the holder knows of one file. Holder.mu guards it.
type record struct {
	file    paddock.Inode
	held    *holding // nil unless the servers are known to have granted one
	waiters []*waiter

	calling bool // a call that may change the delegation is under way
	queued  bool // a Claim is
	// recalled may be set while the call that brings the delegation has yet to return.
	recalled bool
	// lapsed says that it may also have been revoked, or its epoch fenced.
	lapsed bool
	// revocable is the earliest that the servers may revoke a shared delegation, if they have recalled it.
	revocable time.Time
	// unsure says that the servers may have granted a delegation, though none is held.
	unsure bool
}

// A holding lasts from a grant to its release.
type holding struct {
	mode      Mode
	since     time.Time
	version   uint64 // of the file, when it was granted
	lent      Mode   // to the mount
	dirtied   bool   // it has been lent exclusively, so the draft may have whole pages, which must not follow another's writes
	borrowers int
	told      bool // the mount has been asked to return it
	revoked   bool // so it cannot be upgraded
	// A holding that is returning is lent no more. It is drained, and then released.
	returning, draining, drained bool
	// These are closed when the mount is asked to return it, and when it ends.
	asked, released chan struct{}
}

type waiter struct {
	mode     Mode
	borrows  bool
	borrowed *holding
	done     chan error
	queued   wait.Bell // rings when the servers say that it still has its place
}

func (r *record) isIdle() bool {
	return r.held == nil && len(r.waiters) == 0 && !r.calling && !r.queued && !r.unsure
}

func (r *record) guards() bool { return r.held != nil && r.held.dirtied }

func (r *record) wanted() (mode Mode) {
	for _, w := range r.waiters {
		mode = max(mode, w.mode)
	}
	return mode
}

// settle takes in the servers' word that the delegation is now mode.
func (r *record) settle(mode Mode) {
	r.unsure = false
	switch {
	case mode == None:
		if r.held != nil {
			close(r.held.released)
		}
		r.held = nil
		r.forgetRecall()
	case r.held == nil || r.held.mode < mode && r.held.returning:
		r.held = &holding{mode: mode, since: time.Now(), asked: make(chan struct{}), released: make(chan struct{})}
	default:
		r.held.mode = mode
	}
}

// advance takes whatever steps the record calls for. It needs h.mu, and waits for nothing.
func (h *Holder) advance(r *record) {
	if h.epoch.Err() != nil {
		return
	}
	r.cancelReturn()
	held := r.held
	if held != nil {
		// Waiters go before a recall, so that every grant is of use to somebody.
		r.waiters = slices.DeleteFunc(r.waiters, r.serve)
		h.heedRecall(r)
	}
	switch returning := held != nil && held.returning; {
	case r.calling:
	case returning && held.mode == Exclusive && !held.drained && (held.dirtied || !r.recalled):
		h.drain(r.file, held)
	case returning && held.borrowers > 0:
	case returning, held == nil && r.unsure:
		h.delegate(r, None)
	case held != nil && held.revoked:
	case len(r.waiters) > 0 && !r.queued:
		h.delegate(r, r.wanted())
	}
}

// cancelReturn spares the mount the wait for its own writes to be published, if nobody else wants the file.
// The holding is a new one, since the drain that is under way will not cover what is written from now on.
func (r *record) cancelReturn() {
	old := r.held
	acquires := func(w *waiter) bool { return !w.borrows && w.mode <= old.mode }
	if old == nil || !old.returning || old.borrowers > 0 || r.recalled || r.calling || !slices.ContainsFunc(r.waiters, acquires) {
		return
	}
	r.settle(None)
	r.settle(old.mode)
	r.held.version, r.held.dirtied = old.version, old.dirtied
}

// serve reports whether the holding has met the waiter's need.
func (r *record) serve(w *waiter) bool {
	switch held := r.held; {
	case w.mode > held.mode:
		return false
	case w.borrows && !r.calling: // even if it is returning, since the drain may be waiting for this very change
		held.borrowers++
		w.borrowed = held
	case !w.borrows && !held.returning:
		held.lent = max(held.lent, w.mode)
		held.dirtied = held.dirtied || held.lent == Exclusive
	default:
		return false
	}
	w.done <- nil
	return true
}

func (h *Holder) heedRecall(r *record) {
	held := r.held
	onlyBorrowed := held.borrowers > 0 && held.lent < Exclusive
	switch {
	case !r.recalled && !onlyBorrowed:
	case held.lent == None:
		held.returning = true
	case !held.told:
		held.told = true
		close(held.asked)
		h.client.Spawn(func() {
			if wait.Until(h.epoch, held.since.Add(minTurn)) && h.isLent(held) {
				h.client.Recall(r.file, false)
			}
		})
	}
}

func (h *Holder) isLent(held *holding) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return held.lent != None
}

func (h *Holder) drain(file paddock.Inode, held *holding) {
	if held.draining {
		return
	}
	held.draining = true
	h.client.Spawn(func() {
		h.client.Drain(h.epoch, file)
		h.update(file, func(*record) { held.drained = true })
	})
}

// delegate goes on though its waiters give up, so that its outcome is always known.
func (h *Holder) delegate(r *record, mode Mode) {
	file, upgrade, tellsOfLoss := r.file, r.held != nil && mode == Exclusive, h.lostStores[r.file]
	r.calling = true
	h.client.Spawn(func() {
		attr, err := h.client.Delegate(h.epoch, file, mode, upgrade)
		h.update(file, func(r *record) {
			if tellsOfLoss && err == nil {
				delete(h.lostStores, file)
			}
			h.delegated(r, mode, attr.Version, err)
		})
	})
}

func (h *Holder) delegated(r *record, mode Mode, version uint64, err error) {
	r.calling = false
	switch {
	case mode == None: // if that failed, a recall has it tried again
		r.settle(None)
	case err == nil:
		r.settle(mode)
		r.held.version = version
		r.recalled = r.recalled || r.wanted() < mode
	case errors.Is(err, api.ErrDelegated):
		h.contested.Add(r.file, time.Now())
		if r.held == nil {
			r.forgetRecall()
		}
		h.claim(r)
	case errors.Is(err, api.ErrRevoked):
		r.lapse()
		r.held.revoked = true
	default:
		r.refuse(mode, err)
	}
}

// refuse fails those who wait for a mode, and no lesser one.
func (r *record) refuse(mode Mode, err error) {
	r.waiters = slices.DeleteFunc(r.waiters, func(w *waiter) bool {
		if w.mode >= mode {
			w.done <- err
		}
		return w.mode >= mode
	})
}

// claim keeps a place in the file's queue until it is the first, or nobody waits any more.
func (h *Holder) claim(r *record) {
	file, mode := r.file, r.wanted()
	r.queued = mode != None
	if !r.queued {
		return
	}
	for _, w := range r.waiters {
		w.queued.Ring()
	}
	h.client.Spawn(func() {
		ready, err := h.client.Claim(h.epoch, file, mode)
		h.update(file, func(r *record) {
			r.queued = false
			if err != nil {
				r.refuse(mode, err)
			} else if !ready {
				h.claim(r)
			}
		})
	})
}
