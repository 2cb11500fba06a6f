package store

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/RaduBerinde/axisds/regiontree"
	"github.com/RaduBerinde/btreemap"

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
	// spans are the keys and ranges that it has in the lock table.
	spans []read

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

// A lockTable is usually empty, and then costs a transaction nothing. Otherwise a key costs one look in a map, and a search only if its stem has locks.
type lockTable struct {
	points *btreemap.BTreeMap[kv.Key, []lock]
	// ranges has the locks on each stretch of keys. Neighbours may share a slice, so none is changed in place.
	ranges regiontree.T[kv.Key, []lock]
	// stems counts the spans that keep to each stem, and wide counts the others.
	stems map[kv.Key]int
	wide  int
}

func newLockTable() lockTable {
	return lockTable{
		points: btreemap.New[kv.Key, []lock](8, cmp.Compare),
		ranges: regiontree.Make(cmp.Compare[kv.Key], slices.Equal[[]lock]),
		stems:  map[kv.Key]int{},
	}
}

func (t *lockTable) isEmpty() bool { return len(t.stems) == 0 && t.wide == 0 }

func (t *lockTable) add(h *holder, span read, m mode) {
	l, isNew := lock{h, m}, false
	t.update(span, func(locks []lock) []lock {
		if slices.Contains(locks, l) {
			return locks
		}
		isNew = true
		return append(slices.Clip(locks), l)
	})
	if isNew {
		h.spans = append(h.spans, span)
		t.count(span, 1)
	}
}

func (t *lockTable) release(h *holder) {
	isOwn := func(l lock) bool { return l.holder == h }
	for _, span := range h.spans {
		t.update(span, func(locks []lock) []lock {
			if len(locks) == 1 && isOwn(locks[0]) {
				return nil
			}
			return slices.DeleteFunc(slices.Clone(locks), isOwn)
		})
		t.count(span, -1)
	}
	if h.timer != nil {
		h.timer.Stop()
	}
	close(h.released)
}

func (t *lockTable) update(span read, change func([]lock) []lock) {
	if span.To != "" {
		t.ranges.Update(span.From, span.end(), change)
		return
	}
	_, locks, _ := t.points.Get(span.From)
	if locks = change(locks); len(locks) > 0 {
		t.points.ReplaceOrInsert(span.From, locks)
	} else {
		t.points.Delete(span.From)
	}
}

func (t *lockTable) count(span read, delta int) {
	stem, narrow := span.stem()
	if !narrow {
		t.wide += delta
	} else if t.stems[stem] += delta; t.stems[stem] == 0 {
		delete(t.stems, stem)
	}
}

// over yields the locks that overlap the span, some perhaps more than once.
func (t *lockTable) over(span read) iter.Seq[lock] {
	return func(yield func(lock) bool) {
		if stem, narrow := span.stem(); narrow && t.wide == 0 && t.stems[stem] == 0 {
			return
		}
		more := true
		each := func(locks []lock) bool {
			for i := 0; more && i < len(locks); i++ {
				more = yield(locks[i])
			}
			return more
		}
		if span.To == "" {
			_, locks, _ := t.points.Get(span.From)
			each(locks)
		} else {
			t.points.AscendFunc(btreemap.GE(span.From), btreemap.LT(span.end()), func(_ kv.Key, locks []lock) bool { return each(locks) })
		}
		if more && t.ranges.InternalLen() > 0 {
			t.ranges.Enumerate(span.From, span.end(), func(_, _ kv.Key, locks []lock) bool { return each(locks) })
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
