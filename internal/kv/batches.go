package kv

import (
	"context"

	"github.com/paddockfs/paddock"
)

// BatchBytes is what one transaction of a long job reads and writes, beyond its last item. It is far below what a transaction may change.
const BatchBytes = 128 << 10

// A Step does one item of a job, and returns about how many bytes it has read and written. It must be safe to repeat.
type Step[Item any] func(Item) (bytes int)

// Unfinished is what a Step returns if it has done only some of its item. That ends the transaction, and the next begins with the same item.
const Unfinished = -1

// Weighed is the argument of UpdateEach for a function that leaves the counting to its transaction.
func Weighed[Item any](do func(Tx, Item) (isFinished bool)) func(Tx) Step[Item] {
	return func(tx Tx) Step[Item] {
		return func(item Item) int {
			before := Weight(tx)
			if !do(tx, item) {
				return Unfinished
			}
			return max(Weight(tx)-before, 0)
		}
	}
}

// A Failure is an item that fails even in a transaction of its own.
type Failure[Item any] struct {
	Item Item
	Err  error
}

// UpdateEach is how a background job goes through its items, so that no item stops the rest. Package meta/job has the rest of that rule.
// Begin is called for each attempt at a transaction.
//
// A transaction takes items until it has BatchBytes. One that fails is halved, and a single item that still fails is set aside, for the job to report
// and to try later. What has been committed stays so. The error is that of an outage, which is no item's fault.
func UpdateEach[Item any](ctx context.Context, db DB, home paddock.Partition, items []Item, begin func(Tx) Step[Item]) (setAside []Failure[Item], _ error) {
	for limit := len(items); len(items) > 0; {
		taken, finished := 0, 0
		err := db.Update(ctx, home, func(tx Tx) error {
			step, bytes := begin(tx), 0
			for taken, finished = 0, 0; taken == finished && taken < min(limit, len(items)) && bytes < BatchBytes; taken++ {
				if more := step(items[taken]); more != Unfinished {
					bytes, finished = bytes+more, finished+1
				}
			}
			return nil
		})
		switch {
		case err == nil:
			items, limit = items[finished:], max(limit, 2*taken)
		case paddock.Transient(err) || ctx.Err() != nil || taken == 0:
			return setAside, err
		case taken > 1:
			limit = taken / 2
		default:
			setAside, items = append(setAside, Failure[Item]{items[0], err}), items[1:]
		}
	}
	return setAside, nil
}

// UpdateEachKey is UpdateEach for the keys that are in r, a page at a time.
func UpdateEachKey(ctx context.Context, db DB, r Range, begin func(Tx) Step[Key]) (setAside []Failure[Key], _ error) {
	for home := r.From.Partition(); ; {
		var keys []Key
		err := db.View(ctx, home, func(tx Tx) error {
			keys = ScanKeys(tx, r, pageRows)
			return nil
		})
		if err != nil {
			return setAside, err
		}
		failures, err := UpdateEach(ctx, db, home, keys, begin)
		if setAside = append(setAside, failures...); err != nil || len(keys) < pageRows {
			return setAside, err
		}
		r = r.After(keys[len(keys)-1])
	}
}
