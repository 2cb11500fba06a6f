package cache

import (
	"maps"
	"time"

	"github.com/paddockfs/paddock/internal/grant"
	"github.com/paddockfs/paddock/internal/store"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// Slack is how long after a loan is made its borrower may start counting.
	Slack = 500 * time.Millisecond
	// maxLoan, with Slack, bounds how long a recall has to wait for a borrower.
	maxLoan = 2 * time.Second
	// LongestLoan is how long after its last loan a borrower may still be using a key.
	LongestLoan = maxLoan + Slack

	// A key is lent only once it has been in steady use for minStreak. A gap
	// ends the streak if it is a quarter as long, or these bounds at least and at most.
	minStreak      = time.Second
	minGap, maxGap = 200 * time.Millisecond, time.Second
)

// An item is a granted key.
type item struct {
	value   []byte
	granted time.Time
	// shelf is what it came with, if anything.
	shelf *shelf
	// complete says, of a grant.CompleteKey, that an entry which is not here is absent.
	complete bool
	// record is the value decoded, once a rule has needed it.
	record any
	// lentUntil is when no borrower can be using it any more.
	lentUntil time.Time
	// arrivesBy is when the last answer that rests on it has surely reached its borrower.
	arrivesBy time.Time
	// A streak is known to go on until its last use, or the end of the loan that hides its uses.
	streakBegan, streakLasts time.Time
}

// Lend passes on what the transaction has read to a borrower that cannot be made to
// give it back, and returns for how long. The kernel's cache of names is such a
// borrower: taking a name out of it needs a lock that the very call which causes the
// recall may hold, and misses look-ups that are on their way. So the change simply waits.
//
// To keep that rare, the loan grows with the time for which k has been in steady
// use. A directory that is made, filled and renamed in a moment is never lent,
// and nor is one that is only visited now and then, as by a recursive delete.
func (tx *Tx) Lend(k store.Key) time.Duration {
	if tx.Get(k); tx.err != nil {
		return 0
	}
	it := tx.read[len(tx.read)-1]
	if tx.now.Sub(it.streakLasts) > min(max(it.streakLasts.Sub(it.streakBegan)/4, minGap), maxGap) {
		it.streakBegan = tx.now
	}
	it.streakLasts = later(it.streakLasts, tx.now)
	streak := tx.now.Sub(it.streakBegan)
	loan := min(streak/2, tx.longestLoan())
	if streak < minStreak || loan == 0 {
		return 0
	}
	it.streakLasts = tx.now.Add(loan)
	until := tx.now.Add(loan + Slack)
	for _, it := range tx.read {
		it.lentUntil = later(it.lentUntil, until)
	}
	return loan
}

// Lasts returns how long a borrower that heeds recalls may keep the key.
func (tx *Tx) Lasts(k store.Key) time.Duration {
	if tx.Get(k); tx.err != nil {
		return 0
	}
	tx.read[len(tx.read)-1].arrivesBy = tx.now.Add(Slack)
	return tx.longestLoan()
}

func (tx *Tx) longestLoan() time.Duration { return min(max(tx.closes.Sub(tx.now)-Slack, 0), maxLoan) }

// takeBack returns once no borrower that heeds recalls can be using the dropped items. It reports false if the cache is closed first.
func (c *Cache) takeBack(dropped map[store.Key]*item) bool {
	c.mu.Lock()
	recalled := c.recalled
	c.mu.Unlock()
	var until time.Time
	var unheeded []store.Key
	for k, it := range dropped {
		// A large shelf would hold up other recalls, and most of it was lent long ago or never.
		if it.shelf != nil && time.Since(it.arrivesBy) > maxLoan+Slack {
			continue
		}
		if !recalled(k) {
			until, unheeded = later(until, it.arrivesBy), append(unheeded, k)
		}
	}
	if !wait.Until(c.ctx, until) {
		return false
	}
	for _, k := range unheeded {
		recalled(k)
	}
	return true
}

// linger notes the loans of the dropped items, and returns those of the recalled keys
// that are still running. A key may be recalled again meanwhile, by a new leader.
func (w *watch) linger(recalled []string, dropped map[store.Key]*item) (lingering []grant.Lingerer) {
	now := time.Now()
	for k, it := range dropped {
		w.lent[k] = later(w.lent[k], it.lentUntil)
	}
	maps.DeleteFunc(w.lent, func(_ store.Key, until time.Time) bool { return !until.After(now) })
	for _, k := range recalled {
		if until, ok := w.lent[store.Key(k)]; ok {
			lingering = append(lingering, grant.Lingerer{Key: k, For: until.Sub(now)})
		}
	}
	return lingering
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
