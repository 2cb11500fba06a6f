package client

import (
	"slices"

	"github.com/paddockfs/paddock/internal/fs/schema"
)

// Some programs use a map only in turns, each under a lock. Others keep a lock to show that they are alive, and make no call as they use it.
// No call says which a lock is for. It is taken for a turn if one like it has been unlocked.

func (l *locker) ownTurns() schema.Turns {
	if turns := l.turns.Load(); turns != nil {
		return *turns
	}
	return schema.Turns{}
}

// noteTurn must come before an unlock that the program has asked for.
func (l *locker) noteTurn(unlock schema.Lock) {
	for _, r := range l.holding.get() {
		if r.first <= unlock.Last && unlock.First <= r.last {
			l.turns.Store(new(l.ownTurns().With(l.lockAt(max(r.first, unlock.First)))))
		}
	}
}

func (l *locker) lockAt(first uint64) schema.Lock {
	return schema.Lock{Flock: l.key.flocked != nil, First: first}
}

func (l *locker) holdsOneOf(held []byteRange, turns schema.Turns) bool {
	return slices.ContainsFunc(held, func(r byteRange) bool { return turns.Include(l.lockAt(r.first)) })
}

// takesTurns reports whether a locker holds such a lock. One shared lock alone does not count: it is often what is kept after setting a map up.
func (f *file) takesTurns(turns schema.Turns) bool {
	for l, ranges := range f.holdings.Range {
		if held := ranges.([]byteRange); (len(held) > 1 || held[0].exclusive) && l.(*locker).holdsOneOf(held, turns) {
			return true
		}
	}
	return false
}
