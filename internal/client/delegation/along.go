package delegation

import (
	"slices"

	"github.com/paddockfs/paddock"
)

// A create or a truncation can bring the exclusive delegation along, and a publication can take its release along.
// So a file that is written and closed costs no call of this package's own.

// An Outcome is what a change left the epoch with.
type Outcome uint8

// The outcomes.
const (
	// Unknown is that of a change that failed.
	Unknown Outcome = iota
	NotHeld
	HeldExclusively
)

// A create is one that is under way. Its file can be found by name before its answer comes.
type create struct {
	partition paddock.Partition
	// overtakers are the files that other calls have been made about meanwhile. The answer is no news of those.
	overtakers []paddock.Inode
}

// BeginCreate must come before a create in p that asks for the delegation. Call end with the new file, or with 0 once it is known that there is none.
func (h *Holder) BeginCreate(p paddock.Partition) (end func(made paddock.Inode)) {
	c := &create{partition: p}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.creates[c] = struct{}{}
	return func(made paddock.Inode) {
		h.update(made, func(r *record) {
			delete(h.creates, c)
			if slices.Contains(c.overtakers, made) {
				r.unsure = r.held == nil
			} else if made != 0 {
				r.settle(Exclusive)
			}
		})
	}
}

// overtakeCreates is for a new record. Only a create's own begins with a holding. It needs h.mu.
func (h *Holder) overtakeCreates(r *record) {
	if r.held != nil {
		return
	}
	for c := range h.creates {
		if c.partition == r.file.Partition() {
			c.overtakers = append(c.overtakers, r.file)
		}
	}
}

// BeginAcquiring returns nil unless a change to the file may ask for the exclusive delegation. Then call end when it returns.
func (h *Holder) BeginAcquiring(file paddock.Inode) (end func(Outcome)) {
	return h.beginCall(file, (*record).isIdle)
}

// BeginReleasing returns nil unless the file's last publication may release the delegation. Then call end when it returns.
// The mount has returned the delegation, so all that was written under it is already waiting to be published.
func (h *Holder) BeginReleasing(file paddock.Inode) (end func(Outcome)) {
	return h.beginCall(file, func(r *record) bool {
		return !r.calling && r.held != nil && r.held.returning && r.held.mode == Exclusive && !h.lostStores[file]
	})
}

func (h *Holder) beginCall(file paddock.Inode, may func(*record) bool) (end func(Outcome)) {
	h.update(file, func(r *record) {
		if may(r) {
			r.calling = true
			end = func(outcome Outcome) { h.update(file, outcome.apply) }
		}
	})
	return end
}

func (o Outcome) apply(r *record) {
	r.calling = false
	switch o {
	case Unknown:
		// One that may have been released must not be lent again.
		r.unsure, r.recalled = r.held == nil, r.held != nil
	case NotHeld:
		r.settle(None)
	case HeldExclusively:
		r.settle(Exclusive)
	}
}
