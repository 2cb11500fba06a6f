// Package delegation holds one epoch's file delegations, and lends them to the mount.
//
// A kernel may keep a file's pages only under a shared delegation, and dirty them only under the exclusive one.
// What the mount has acquired stays until it returns it or the epoch is fenced: a recall only asks.
//
// Each file has a record, and advance (record.go) takes every decision about it. One call that may change its
// delegation is under way at a time, and takes effect once, so the record never shows more than the servers have granted.
// The exception is a shared delegation that they revoke, which has been recalled here before that (recalls.go).
package delegation

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/boottime"
	"github.com/paddockfs/paddock/internal/wait"
)

// A Mode is a kind of delegation. A greater one includes a lesser.
type Mode = api.Delegation

// The modes.
const (
	None      = api.NoDelegation
	Shared    = api.Shared
	Exclusive = api.Exclusive
)

// releasePatience outlasts an election.
const releasePatience = 2 * time.Second

// A Client is all that a Holder does to the world. Only Spawn is called with a lock held.
type Client interface {
	// These make the calls of package api, until they are answered or ctx ends.
	Delegate(ctx context.Context, file paddock.Inode, mode Mode, upgrade bool) (api.Attr, error)
	Claim(ctx context.Context, file paddock.Inode, mode Mode) (ready bool, err error)
	Recalls(ctx context.Context, p paddock.Partition) (*api.RecallsReply, error)
	// GetAttr also tries to have the cache granted the file's record, and says until when it is, by package boottime. See RecordRecalled.
	GetAttr(ctx context.Context, file paddock.Inode) (_ api.Attr, granted time.Time, _ error)
	// Drain returns once what has been written to the file is published or dropped.
	Drain(ctx context.Context, file paddock.Inode)
	// Recall asks the mount to return a delegation, or tells it that one is lost.
	Recall(file paddock.Inode, lost bool)
	Spawn(func())
}

// A Holder has the delegations of one epoch.
type Holder struct {
	client Client
	epoch  context.Context // ends with it
	// A wait ends once the servers have been silent for patience. While they answer, it outlasts
	// both a dead holder's lease and the patience of one that cannot publish, and ends after longestWait.
	patience, longestWait time.Duration

	mu      sync.Mutex
	goodFor time.Duration
	watches map[paddock.Partition]*watch
	creates map[*create]struct{}
	// lostStores outlasts a record, since a release can fail.
	lostStores map[paddock.Inode]bool
	contested  *simplelru.LRU[paddock.Inode, time.Time]
	// ended says that the watches have gone. Only unleased is used from then on, and that is nil after Close.
	ended           bool
	unleased        map[paddock.Inode]*unleased
	recordsRecalled uint64
}

// NewHolder returns the holder for an epoch, which lasts as long as the context.
func NewHolder(epoch context.Context, client Client, lease, patience time.Duration) *Holder {
	return &Holder{client: client, epoch: epoch, patience: patience, longestWait: patience + 3*lease, goodFor: api.DelegationsGoodFor(lease),
		watches: map[paddock.Partition]*watch{}, creates: map[*create]struct{}{}, unleased: map[paddock.Inode]*unleased{},
		lostStores: map[paddock.Inode]bool{}, contested: newContested()}
}

// Acquire returns once the mount has at least that delegation, which may have been recalled already.
func (h *Holder) Acquire(ctx context.Context, file paddock.Inode, mode Mode) error {
	err := h.await(ctx, file, &waiter{mode: mode})
	if err != nil && mode == Shared && h.epoch.Err() != nil {
		return h.acquireUnleased(ctx, file)
	}
	return err
}

// Borrow runs a change under the exclusive delegation, and gives that back unless the mount has acquired it too.
// Another change may take the release along meanwhile, so this one can still be refused.
func (h *Holder) Borrow(ctx context.Context, file paddock.Inode, change func()) error {
	w := &waiter{mode: Exclusive, borrows: true}
	if err := h.await(ctx, file, w); err != nil {
		return err
	}
	change()
	h.update(file, func(*record) { w.borrowed.borrowers-- })
	return nil
}

func (h *Holder) await(ctx context.Context, file paddock.Inode, w *waiter) error {
	w.done, w.queued = make(chan error, 1), wait.NewBell()
	if !h.update(file, func(r *record) { r.waiters = append(r.waiters, w) }) {
		return context.Cause(h.epoch)
	}
	ctx, giveUp := context.WithTimeout(ctx, h.longestWait)
	defer giveUp()
	for ctx.Err() == nil {
		select {
		case err := <-w.done:
			return err
		case <-w.queued:
		case <-time.After(h.patience):
			giveUp()
		case <-ctx.Done():
		}
	}
	h.update(file, func(r *record) {
		if i := slices.Index(r.waiters, w); i >= 0 {
			r.waiters = slices.Delete(r.waiters, i, i+1)
			w.done <- paddock.Interrupted(ctx)
		}
	})
	return <-w.done
}

// Lent returns what the mount has acquired and not returned, or None if that may have been taken from it. A recall then follows.
func (h *Holder) Lent(file paddock.Inode) Mode {
	h.mu.Lock()
	defer h.mu.Unlock()
	if r := h.find(file); r != nil && r.held != nil && r.lasts(h.watches[file.Partition()]) > 0 {
		return r.held.lent
	}
	if u := h.unleased[file]; u != nil && !u.stale && boottime.Until(u.until) > 0 {
		return Shared
	}
	return None
}

// Lasts returns how long the servers are sure to leave the file's delegation with the mount. It is not above 0 if they know of none.
func (h *Holder) Lasts(file paddock.Inode) time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	if r := h.find(file); r != nil && r.held != nil {
		return r.lasts(h.watches[file.Partition()])
	}
	return 0
}

// Contradict takes note that the file has been seen at a version, and not held exclusively by this epoch.
// If that is later than its delegation, then a fence has taken that, though the holder has yet to hear of it.
func (h *Holder) Contradict(file paddock.Inode, version uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if r := h.find(file); r != nil && r.held != nil && r.held.lent != None && version > r.held.version {
		r.lapse()
		h.advance(r)
	}
	if u := h.unleased[file]; u != nil && version > u.version {
		u.stale = true
	}
}

// AwaitWhileLent waits for something to be done, but not beyond a recall, which may be what that is waiting for.
func (h *Holder) AwaitWhileLent(ctx context.Context, file paddock.Inode, done <-chan struct{}) {
	var asked chan struct{}
	h.update(file, func(r *record) {
		if r.held != nil && r.held.lent != None {
			asked = r.held.asked
		}
	})
	if asked != nil {
		select {
		case <-done:
		case <-asked:
		case <-ctx.Done():
		}
	}
}

// Guards reports whether no other mount can change the file until this one's writes to it are published.
func (h *Holder) Guards(file paddock.Inode) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	r := h.find(file)
	return r != nil && r.guards()
}

// IsWaiting reports whether the mount waits to acquire any file.
func (h *Holder) IsWaiting() bool {
	return h.anyRecord(func(r *record) bool {
		return slices.ContainsFunc(r.waiters, func(w *waiter) bool { return !w.borrows })
	})
}

// IsAwaited reports whether another mount may be waiting for the file's delegation.
func (h *Holder) IsAwaited(file paddock.Inode) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	r := h.find(file)
	return r != nil && r.recalled
}

// AnyAwaited reports whether another mount may be waiting for some of this one's writes.
func (h *Holder) AnyAwaited() bool {
	return h.anyRecord(func(r *record) bool { return r.recalled && r.guards() })
}

func (h *Holder) anyRecord(is func(*record) bool) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, w := range h.watches {
		for _, r := range w.records {
			if is(r) {
				return true
			}
		}
	}
	return false
}

// Return has the file's writes published and its delegation released. It does not wait for either.
func (h *Holder) Return(file paddock.Inode) {
	h.returnUnleased(file)
	h.update(file, func(r *record) {
		if r.held != nil {
			r.held.lent, r.held.returning = None, true
		}
	})
}

// ReturnUnlent is Return for a delegation that came with a change, and that the mount has not acquired.
func (h *Holder) ReturnUnlent(file paddock.Inode) {
	h.update(file, func(r *record) {
		if r.held != nil && r.held.lent == None {
			r.held.returning = true
		}
	})
}

// AwaitRelease waits a moment for a delegation that has been returned to be released.
// A close that had nothing to publish does so, or else the mount's death could hold up a file that it has closed.
func (h *Holder) AwaitRelease(ctx context.Context, file paddock.Inode) {
	var released chan struct{}
	h.update(file, func(r *record) {
		if r.held != nil && r.held.returning && r.held.mode == Exclusive {
			released = r.held.released
		}
	})
	if released != nil {
		select {
		case <-released:
		case <-time.After(releasePatience):
		case <-ctx.Done():
		}
	}
}

// AwaitReleases is AwaitRelease for every file. A mount that leaves with the delegation of a map counts as having lost its stores.
func (h *Holder) AwaitReleases(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, releasePatience)
	defer cancel()
	for h.anyRecord(func(r *record) bool { return r.guards() && r.held.returning }) && wait.For(ctx, minTurn) {
	}
}

// End must be called once the epoch has ended and its writes are dropped. It tells the mount what it has lost.
func (h *Holder) End() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, w := range h.watches {
		for file, r := range w.records {
			r.refuse(None, context.Cause(h.epoch))
			if r.held != nil && r.held.lent != None {
				h.client.Spawn(func() { h.client.Recall(file, true) })
			}
		}
	}
	h.ended, h.watches = true, nil
}

// update changes the file's record, and takes the steps that follow. It reports false, and does nothing, after End.
func (h *Holder) update(file paddock.Inode, change func(*record)) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.ended {
		return false
	}
	r := h.find(file)
	known := r != nil
	if !known {
		r = &record{file: file}
	}
	change(r)
	h.advance(r)
	switch idle := r.isIdle(); {
	case known && idle:
		delete(h.watches[file.Partition()].records, file)
	case !known && !idle:
		h.add(r)
		h.overtakeCreates(r)
	}
	return true
}

// find needs h.mu.
func (h *Holder) find(file paddock.Inode) *record {
	if w := h.watches[file.Partition()]; w != nil {
		return w.records[file]
	}
	return nil
}
