package grant

import (
	"time"

	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// A directory in which tasks keep making and removing directories of their own is on the paths of many mounts. Each would be granted its
// counters in the pauses, and every mkdir would wait for the slowest of them, or for the window of a dead one. Only the server sees that.
// So once such a directory churns, nobody is granted its counters, and mounts check its permissions from its record.
//
// Changes to files do not count, since a directory of inputs is worth lending between two replacements.
// Nor do those that recall from one mount at most, as the making of a new tree does.

const (
	// A directory churns while it has had churnChanges that count, within between one and two ChurnTimes.
	churnChanges = 3
	// ChurnTime is also how long a mount waits before it asks again.
	ChurnTime = time.Minute
)

func mayChurn(k kv.Key) bool { return schema.TableOf(k) == schema.Subdirectories }

// noteChurn is for a key that is about to be recalled. While a directory churns, any change of its subdirectories would have been a recall.
func (l *ledger) noteChurn(k kv.Key) {
	if !mayChurn(k) {
		return
	}
	if loan := l.loans[k]; l.churns(k) || loan != nil && (len(loan.holders) > 1 || loan.inherited) {
		l.churn.young[k]++
	}
}

// churns reports whether k is a counter of a directory that does.
func (l *ledger) churns(k kv.Key) bool {
	if table := schema.TableOf(k); table != schema.ChangeTimes && table != schema.Subdirectories {
		return false
	}
	l.churn.age(time.Now(), ChurnTime)
	return l.churn.count(schema.SubdirectoriesKey(InodeOf(k))) >= churnChanges
}
