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
	timer *time.Timer
	// points are the keys that it has locked, and stems are where it has ranges.
	points, stems []kv.Key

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

// A lockTable is usually empty, and then costs a transaction nothing. Otherwise each key costs it only the locks on that key's stem.
type lockTable struct {
	stems map[kv.Key]*stemLocks
	// wide has the ranges that go beyond one stem.
	wide []rangeLock
}

type stemLocks struct {
	points map[kv.Key][]lock
	ranges []rangeLock
}

func (t *lockTable) isEmpty() bool { return len(t.stems) == 0 && len(t.wide) == 0 }

func (t *lockTable) add(h *holder, span read, m mode) {
	span.At = 0
	l := rangeLock{lock{h, m}, span}
	stem, narrow := span.stem()
	if !narrow {
		if !slices.Contains(t.wide, l) {
			t.wide = append(t.wide, l)
		}
		return
	}
	s := t.stems[stem]
	if s == nil {
		if s = (&stemLocks{points: map[kv.Key][]lock{}}); t.stems == nil {
			t.stems = map[kv.Key]*stemLocks{}
		}
		t.stems[stem] = s
	}
	switch k := span.From; {
	case span.To == "" && !slices.Contains(s.points[k], l.lock):
		s.points[k], h.points = append(s.points[k], l.lock), append(h.points, k)
	case span.To != "" && !slices.Contains(s.ranges, l):
		s.ranges, h.stems = append(s.ranges, l), append(h.stems, stem)
	}
}

func (t *lockTable) release(h *holder) {
	isOwn := func(l rangeLock) bool { return l.holder == h }
	for _, k := range h.points {
		t.thin(stemOf(k), func(s *stemLocks) {
			if s.points[k] = slices.DeleteFunc(s.points[k], func(l lock) bool { return l.holder == h }); len(s.points[k]) == 0 {
				delete(s.points, k)
			}
		})
	}
	for _, stem := range h.stems {
		t.thin(stem, func(s *stemLocks) { s.ranges = slices.DeleteFunc(s.ranges, isOwn) })
	}
	t.wide = slices.DeleteFunc(t.wide, isOwn)
	if h.timer != nil {
		h.timer.Stop()
	}
	close(h.released)
}

// thin removes some of a stem's locks, if it has any left.
func (t *lockTable) thin(stem kv.Key, remove func(*stemLocks)) {
	if s := t.stems[stem]; s != nil {
		if remove(s); len(s.points) == 0 && len(s.ranges) == 0 {
			delete(t.stems, stem)
		}
	}
}

// over yields the locks that overlap the span.
func (t *lockTable) over(span read) iter.Seq[lock] {
	return func(yield func(lock) bool) {
		if !eachRange(t.wide, span, yield) {
			return
		}
		if stem, narrow := span.stem(); narrow {
			t.stems[stem].each(span, yield)
			return
		}
		for _, s := range t.stems {
			if !s.each(span, yield) {
				return
			}
		}
	}
}

func eachRange(ranges []rangeLock, span read, yield func(lock) bool) (more bool) {
	return !slices.ContainsFunc(ranges, func(l rangeLock) bool {
		return (l.span.covers(span.From) || span.covers(l.span.From)) && !yield(l.lock)
	})
}

func (s *stemLocks) each(span read, yield func(lock) bool) (more bool) {
	stops := func(l lock) bool { return !yield(l) }
	switch {
	case s == nil:
		return true
	case !eachRange(s.ranges, span, yield):
		return false
	case span.To == "":
		return !slices.ContainsFunc(s.points[span.From], stops)
	}
	for k, locks := range s.points {
		if span.covers(k) && slices.ContainsFunc(locks, stops) {
			return false
		}
	}
	return true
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
