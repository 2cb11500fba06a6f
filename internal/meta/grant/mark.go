package grant

import (
	"slices"

	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// A mark tells a later leader which watches may hold a key. It names them while they are few, since most keys
// that go on to change, such as the name of a task's own directory, have one holder. Otherwise each of those
// changes would, after an election, be recalled from every mount, and wait for the slowest or for a dead one.
//
// It is stored as one counter for each watch. Any other value, sound or damaged, stands for anybody.
// It only widens, until its key has no holder and it is removed. The empty mark is none.
type mark []byte

const (
	maxNamed = 4
	// anybody is a watch that no mark names.
	anybody WatchID = 0
)

var (
	anybodysMark = mark{1}
	nameBytes    = len(kv.CounterValue(0))
)

// named returns the mark's watches, unless it is for anybody.
func (m mark) named() (watches []WatchID, ok bool) {
	for name := range slices.Chunk(m, nameBytes) {
		if len(name) != nameBytes || !kv.IsCounter(name) {
			return nil, false
		}
		watches = append(watches, WatchID(kv.Counter(name)))
	}
	return watches, true
}

func (m mark) covers(id WatchID) bool {
	watches, ok := m.named()
	return !ok || slices.Contains(watches, id)
}

// widenMark makes k's mark cover the watch, and returns it. One for anybody is written unread, so that a crowd's fetches do not conflict.
func widenMark(tx kv.Tx, k kv.Key, id WatchID) mark {
	widened := anybodysMark
	if id != anybody {
		stored := mark(slices.Clone(tx.Get(schema.GrantMarkKey(k))))
		if stored.covers(id) {
			return stored
		}
		if len(stored) < maxNamed*nameBytes {
			widened = append(stored, kv.CounterValue(int64(id))...)
		}
	}
	tx.Put(schema.GrantMarkKey(k), widened)
	return widened
}
