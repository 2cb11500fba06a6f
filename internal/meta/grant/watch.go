package grant

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/wire"
)

const (
	// A mount is told of a window this much shorter than the one that is waited out, for clocks that differ.
	driftPercent = 5
	// confirmFor is how many polls' worth of time one confirmation of leadership serves.
	confirmFor         = 250 * time.Millisecond
	maxRecallsPerReply = 4096
	maxWatches         = 1 << 14
)

// A watch is the server's side of one mount's cache of one partition. The ledger's lock guards it.
type watch struct {
	id        WatchID
	holder    string // the name in its credential
	closes    time.Time
	heard     time.Time // when this leader last had a poll
	inherited bool
	over      bool
	// hasSilence says that its mark may. See silence.go.
	hasSilence bool
	held       map[kv.Key]struct{}

	// pending has the recalls after the first done. The first sent have been in a reply.
	pending    []kv.Key
	done, sent uint64
	// owed is how many recalls there had been when the window was last extended.
	owed     uint64
	news     event // a recall was added
	progress event // done rose, or the watch ended
}

func newWatch(id WatchID, holder string, closes time.Time) *watch {
	return &watch{id: id, holder: holder, closes: closes, held: map[kv.Key]struct{}{}}
}

// recalls returns how many there have been.
func (w *watch) recalls() uint64 { return w.done + uint64(len(w.pending)) }

func (w *watch) recall(k kv.Key) (recalls uint64) {
	w.pending = append(w.pending, k)
	w.news.fire()
	return w.recalls()
}

// stands reports whether the watch is still good, and ends it if its window has closed.
func (l *ledger) stands(w *watch, now time.Time) bool {
	if !now.Before(w.closes) {
		l.end(w)
	}
	return !w.over
}

func (l *ledger) end(w *watch) {
	if w.over {
		return
	}
	w.over, w.pending = true, nil
	for k := range w.held {
		l.takeBack(w, k)
	}
	w.progress.fire()
	w.news.fire()
	l.ended = append(l.ended, w.id)
	if !w.inherited {
		return
	}
	if l.heirlooms--; l.heirlooms == 0 {
		for k, loan := range l.loans {
			loan.inherited = false
			l.returned[k] = struct{}{}
		}
	}
}

func (l *ledger) takeBack(w *watch, k kv.Key) {
	delete(w.held, k)
	loan := l.loans[k]
	l.holdings--
	if delete(loan.holders, w); len(loan.holders) > 0 {
		return
	}
	if l.returned[k] = struct{}{}; loan.heads != nil {
		for shelved := range loan.heads.keys {
			l.unshelve(shelved)
		}
	}
}

// find returns the caller's watch, or nil if it is over. The caller holds the lock.
func (l *ledger) find(ctx context.Context, id WatchID) *watch {
	if w := l.watches[id]; w != nil && w.holder == wire.PeerOf(ctx).Name && l.stands(w, time.Now()) {
		return w
	}
	return nil
}

// poll holds a quiet one until release at the latest.
func (l *ledger) poll(ctx context.Context, r *PollRequest, release <-chan struct{}) (*PollReply, error) {
	received := time.Now()
	if r.Stage == Begin {
		if err := l.begin(ctx, r.Watch); err != nil {
			return nil, err
		}
	}
	if r.Stage == End {
		return &PollReply{Lapsed: true}, l.finish(ctx, r.Watch)
	}
	if err := l.hear(ctx, r.Watch); err != nil {
		return nil, err
	}
	if quiet := l.acknowledge(ctx, r); quiet != nil {
		select {
		case <-quiet:
		case <-release:
		case <-time.After(min(cmp.Or(r.Hold, PollHold), PollHold)):
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-l.ctx.Done():
		}
	}
	if err := l.confirm(); err != nil {
		return nil, err
	}
	return l.answer(ctx, r, received), nil
}

// begin marks a new watch. It is in the table first, so that its mark is removed however this ends.
func (l *ledger) begin(ctx context.Context, id WatchID) error {
	holder := wire.PeerOf(ctx).Name
	l.mu.Lock()
	w := l.watches[id]
	if w == nil && len(l.watches) < maxWatches {
		w = newWatch(id, holder, time.Now().Add(l.window))
		l.watches[id] = w
	}
	usable := w != nil && !w.over && w.holder == holder
	l.mu.Unlock()
	if !usable {
		return nil // and the reply says that it has lapsed
	}
	return l.db.Update(l.ctx, l.partition, func(tx kv.Tx) error {
		tx.Put(schema.WatchMarkKey(l.partition, uint64(id)), []byte(holder))
		return nil
	})
}

// finish ends the caller's watch, and removes its mark at once. A
// leader that inherited the mark would wait out a window, and not be told again.
func (l *ledger) finish(ctx context.Context, id WatchID) error {
	l.mu.Lock()
	if w := l.find(ctx, id); w != nil {
		l.end(w)
	}
	l.mu.Unlock()
	holder, mark := wire.PeerOf(ctx).Name, schema.WatchMarkKey(l.partition, uint64(id))
	return l.db.Update(l.ctx, l.partition, func(tx kv.Tx) error {
		if marked, _ := parseWatchMark(tx.Get(mark)); marked == holder {
			tx.Delete(mark)
		}
		return nil
	})
}

// acknowledge takes back what the poll confirms. If there is nothing to answer
// yet, it returns a channel that is closed when there is.
func (l *ledger) acknowledge(ctx context.Context, r *PollRequest) (quiet <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	w := l.find(ctx, r.Watch)
	if w == nil {
		return nil
	}
	if r.Stage == Begin {
		return nil
	}
	for _, k := range r.Unwanted {
		if len(w.pending) < maxRecallsPerReply && len(k) <= maxKeyBytes {
			w.recall(kv.Key(k))
		}
	}
	if r.Done.Leader != l.id {
		return nil // its window has been running down since the election
	}
	if w.done < r.Done.Recalls && r.Done.Recalls <= w.sent {
		for ; w.done < r.Done.Recalls; w.done++ {
			k := w.pending[0]
			w.pending = w.pending[1:]
			if loan := l.loans[k]; loan != nil {
				if grantedAt, holds := loan.holders[w]; holds && grantedAt <= w.done {
					l.takeBack(w, k)
				}
			}
		}
		w.progress.fire()
	}
	if len(w.pending) > 0 || time.Until(w.closes) < l.window-PollHold/2 {
		return nil
	}
	return w.news.next()
}

// confirm makes sure that l.confirmed is recent.
func (l *ledger) confirm() error {
	now := time.Now()
	l.mu.Lock()
	// The wall clock is asked too, because the steady one stands still while a machine is suspended.
	fresh := max(now.Sub(l.confirmed), now.Round(0).Sub(l.confirmed)) < confirmFor
	l.mu.Unlock()
	if l.ctx.Err() != nil {
		return paddock.ErrNotLeader
	}
	if fresh {
		return nil
	}
	if err := l.db.View(l.ctx, l.partition, func(kv.Tx) error { return nil }); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if now.After(l.confirmed) {
		l.confirmed = now
	}
	return nil
}

// answer lists the recalls, and extends the window of a watch that has confirmed all the earlier ones.
// Those that did not fit in a reply count too, or a change could wait behind them for any number of windows.
func (l *ledger) answer(ctx context.Context, r *PollRequest, received time.Time) *PollReply {
	l.mu.Lock()
	defer l.mu.Unlock()
	w := l.find(ctx, r.Watch)
	if w == nil {
		return &PollReply{Lapsed: true}
	}
	reply := &PollReply{}
	if closes := l.confirmed.Add(l.window); w.done == w.sent && w.done >= w.owed {
		w.closes, w.owed = later(w.closes, closes), w.recalls()
		// The request was sent before it was received, so the mount's window closes first.
		reply.Window = closes.Sub(received) * (100 - driftPercent) / 100
	}
	for _, k := range w.pending[:min(len(w.pending), maxRecallsPerReply)] {
		reply.Recalled = append(reply.Recalled, string(k))
	}
	w.sent = w.done + uint64(len(reply.Recalled))
	reply.Position = Position{Leader: l.id, Recalls: w.sent}
	return reply
}

func later(a, b time.Time) time.Time { return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare) }

// An event wakes those who asked for its next firing. Its owner's lock guards it.
type event struct{ waiting chan struct{} }

func (e *event) next() <-chan struct{} {
	if e.waiting == nil {
		e.waiting = make(chan struct{})
	}
	return e.waiting
}

func (e *event) fire() {
	if e.waiting != nil {
		close(e.waiting)
		e.waiting = nil
	}
}
