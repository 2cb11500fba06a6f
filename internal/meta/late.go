package meta

import (
	"sync"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
)

// A call that misses its deadline is sent again. If it then began afresh, it would wait as long, and behind every newcomer.

// lateKeptFor is how long the server waits for that.
const lateKeptFor = 5 * time.Second

// A callKey is what all the attempts at a call share.
type callKey struct {
	home     paddock.Partition
	epoch    paddock.Epoch
	slot     uint16
	sequence uint64
}

func keyOf(home paddock.Partition, id api.CallID) callKey {
	return callKey{home, id.Epoch, id.Slot, id.Sequence}
}

// lateCalls has what the first late attempt at each call has left for the next.
type lateCalls[T any] struct{ left sync.Map }

func (l *lateCalls[T]) leave(call callKey, value T) {
	if _, again := l.left.LoadOrStore(call, value); !again {
		time.AfterFunc(lateKeptFor, func() { l.left.Delete(call) })
	}
}

func (l *lateCalls[T]) find(call callKey) (value T, found bool) {
	left, _ := l.left.Load(call)
	value, found = left.(T)
	return value, found
}
