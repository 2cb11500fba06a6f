package store

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/store/host"
)

// A mode is how a key is held, or how a transaction would use it.
type mode uint8

const (
	// shared is for a compare, commuting for an Add or a Max, and exclusive for a Put or a Delete.
	shared mode = iota
	commuting
	exclusive
	// claimed is for a read, and asks those who are behind in line not to change the key. claimedToChange asks them only not to lock it,
	// since nothing else can hinder a change. If it held up other changes, the creates that had met one lock would go on one at a time.
	claimed
	claimedToChange
)

func (c *change) mode() mode {
	if c.Op == opPut {
		return exclusive
	}
	return commuting
}

// A holder has keys in the lock table. It is a prepared part, or the claims of a ticket.
//
// A prepared part's locks keep its compares true and its changes possible until
// its outcome is known. They are in the log, and every leader honours them.
//
// Claims are only about fairness. An optimistic transaction could lose for ever to
// a stream of shorter ones, so after a few losses it takes a ticket and claims
// what it touches. It is still validated like any other, so claims can live in
// memory, and lapse.
//
// There is no deadlock. Nobody waits for a key while they have a part prepared,
// and a claim holds up only later tickets.
type holder struct {
	released chan struct{}
	// timer makes claims lapse, or sends a prepared part to ask its outcome.
	timer  *time.Timer
	points []kv.Key

	// For claims.
	ticket ticket
	since  host.Seq

	// For a prepared part. Its finishing entry is nil until the outcome is known.
	part      part
	finishing *host.Entry
}

func (t ticket) isAheadOf(other ticket) bool {
	return other == ticket{} || cmp.Or(cmp.Compare(t.Since, other.Since), cmp.Compare(t.Nonce, other.Nonce)) < 0
}

type lock struct {
	holder *holder
	mode   mode
}

type rangeLock struct {
	lock
	span read
}

// A lockTable is usually empty, and then costs a transaction nothing.
type lockTable struct {
	points map[kv.Key][]lock
	ranges []rangeLock
	// stems counts the points of each, so that a scan of another need not look through them all.
	stems map[kv.Key]int
}

func (t *lockTable) isEmpty() bool { return len(t.points) == 0 && len(t.ranges) == 0 }

func (t *lockTable) add(h *holder, span read, m mode) {
	span.At = 0
	if l := (lock{h, m}); span.To != "" {
		if !slices.Contains(t.ranges, rangeLock{l, span}) {
			t.ranges = append(t.ranges, rangeLock{l, span})
		}
	} else if !slices.Contains(t.points[span.From], l) {
		if t.points == nil {
			t.points, t.stems = map[kv.Key][]lock{}, map[kv.Key]int{}
		}
		t.stems[stemOf(span.From)]++
		t.points[span.From], h.points = append(t.points[span.From], l), append(h.points, span.From)
	}
}

func (t *lockTable) release(h *holder) {
	for _, k := range h.points {
		if t.points[k] = slices.DeleteFunc(t.points[k], func(l lock) bool { return l.holder == h }); len(t.points[k]) == 0 {
			delete(t.points, k)
		}
		if t.stems[stemOf(k)]--; t.stems[stemOf(k)] == 0 {
			delete(t.stems, stemOf(k))
		}
	}
	t.ranges = slices.DeleteFunc(t.ranges, func(l rangeLock) bool { return l.holder == h })
	if h.timer != nil {
		h.timer.Stop()
	}
	close(h.released)
}

// over yields the locks that overlap the span.
func (t *lockTable) over(span read) iter.Seq[lock] {
	return func(yield func(lock) bool) {
		each := func(locks []lock) bool {
			return !slices.ContainsFunc(locks, func(l lock) bool { return !yield(l) })
		}
		for _, l := range t.ranges {
			if (l.span.covers(span.From) || span.covers(l.span.From)) && !yield(l.lock) {
				return
			}
		}
		if span.To == "" {
			each(t.points[span.From])
			return
		}
		if stem, narrow := span.stem(); narrow && t.stems[stem] == 0 {
			return
		}
		for k, locks := range t.points {
			if span.covers(k) && !each(locks) {
				return
			}
		}
	}
}

// blocks reports whether l stands in the way of a use of its key.
func (l lock) blocks(use mode, place ticket, preparing bool) bool {
	if l.mode >= claimed {
		return (l.mode == claimed && use != shared || l.mode == claimedToChange && preparing) && l.holder.ticket.isAheadOf(place)
	}
	return l.mode != use || use == exclusive
}

// blocker returns a holder that stands in the way, or nil. Of several claims it
// picks the one just ahead, so that those who wait form a line and not a herd.
func (t *lockTable) blocker(span read, use mode, place ticket, preparing bool) (blocker *holder) {
	for l := range t.over(span) {
		if !l.blocks(use, place, preparing) {
			continue
		}
		if l.mode < claimed {
			return l.holder
		}
		if blocker == nil || blocker.ticket.isAheadOf(l.holder.ticket) {
			blocker = l.holder
		}
	}
	return blocker
}

// blockerOf returns a holder that stands in the way of any of p, or nil.
func (t *lockTable) blockerOf(p *part, place ticket, preparing bool) *holder {
	if t.isEmpty() {
		return nil
	}
	for i := range p.Changes {
		if h := t.blocker(read{From: p.Changes[i].Key}, p.Changes[i].mode(), place, preparing); h != nil {
			return h
		}
	}
	for _, r := range p.Reads {
		if h := t.blocker(r, shared, place, preparing); h != nil {
			return h
		}
	}
	return nil
}
