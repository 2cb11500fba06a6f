package cache

import (
	"time"

	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// Slack is how long after a loan is made its borrower may start counting.
	Slack = 500 * time.Millisecond
	// maxLoan, with Slack, bounds how long a borrower keeps a key that is not recalled.
	maxLoan = 2 * time.Second
	// LongestLoan is how long after its last loan a borrower may still be using a key.
	LongestLoan = maxLoan + Slack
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
	// arrivesBy is when the last answer that rests on it has surely reached its borrower.
	arrivesBy time.Time
}

// Lasts returns how long a borrower that heeds recalls may keep the key.
func (tx *Tx) Lasts(k kv.Key) time.Duration {
	if tx.Get(k); tx.err != nil {
		return 0
	}
	tx.read[len(tx.read)-1].arrivesBy = tx.now.Add(Slack)
	return tx.longestLoan()
}

// Window returns how long what has been read is sure to stand, unless it is recalled.
func (tx *Tx) Window() time.Duration { return tx.closes.Sub(tx.now) }

func (tx *Tx) longestLoan() time.Duration { return min(max(tx.closes.Sub(tx.now)-Slack, 0), maxLoan) }

// takeBack returns once no borrower that heeds recalls can be using the dropped items. It reports false if the cache is closed first.
func (c *Cache) takeBack(dropped map[kv.Key]*item) bool {
	c.mu.Lock()
	recalled := c.recalled
	c.mu.Unlock()
	var until time.Time
	var unheeded []kv.Key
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

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
