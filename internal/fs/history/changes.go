package history

import (
	"bytes"
	"context"
	"slices"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
)

const keysPerStep = 256

// eachStep hands work a page of p's index at a time, in a transaction that has not compared the index. It stops at the first failure.
func eachStep(ctx context.Context, db kv.DB, index kv.Range, work func([]kv.Key) error) error {
	for {
		var page []kv.Key
		err := db.View(ctx, index.From.Partition(), func(tx kv.Tx) error {
			page = kv.ScanKeys(tx, index, keysPerStep)
			return nil
		})
		if err != nil || len(page) == 0 {
			return err
		}
		if err := work(page); err != nil {
			return err
		}
		index = index.After(page[len(page)-1])
	}
}

// Prune drops the rows of p that served a snapshot which has been deleted, and serve no other. It may be cut short and run again.
func Prune(ctx context.Context, db kv.DB, p paddock.Partition, deleted Number) error {
	// A row whose number reaches the next snapshot either serves that one, or did not serve this.
	var until Number
	err := db.View(ctx, p, func(tx kv.Tx) error {
		l := readList(tx, p)
		listed := append(l.numbers(), l.last()+1)
		until = listed[max(slices.IndexFunc(listed, func(n Number) bool { return n > deleted }), 0)]
		return nil
	})
	if err != nil {
		return err
	}
	return eachStep(ctx, db, indexBetween(p, deleted, until), func(page []kv.Key) error {
		return db.Update(ctx, p, func(tx kv.Tx) error {
			listed := readList(tx, p).numbers()
			for _, index := range page {
				if k, n := splitIndexKey(index); !serves(tx, k, n, listed) {
					tx.Delete(rowKey(k, n))
					tx.Delete(index)
				}
			}
			return nil
		})
	})
}

// serves reports whether k's row of that number is the first for some listed snapshot. If it is for any, it is for the latest that it can be.
func serves(tx kv.Tx, k kv.Key, n Number, listed []Number) bool {
	after, _ := slices.BinarySearch(listed, n+1)
	return after > 0 && len(kv.ScanKeys(tx, rowsOf(k, listed[after-1], n-1), 1)) == 0
}

// Changed returns, in order, the keys of p whose values differ between two listed snapshots.
func Changed(ctx context.Context, db kv.DB, p paddock.Partition, older, newer Number) (keys []kv.Key, _ error) {
	err := eachStep(ctx, db, indexBetween(p, older, newer), func(page []kv.Key) error {
		var differ []kv.Key
		err := db.View(ctx, p, func(tx kv.Tx) error {
			before, after := At(tx, older), At(tx, newer)
			differ = nil
			for _, index := range page {
				if k, _ := splitIndexKey(index); !bytes.Equal(before.Get(k), after.Get(k)) {
					differ = append(differ, k)
				}
			}
			return nil
		})
		keys = append(keys, differ...)
		return err
	})
	if err != nil {
		return nil, err
	}
	// The index may have been empty only because one of them was deleted, and pruned.
	err = db.View(ctx, p, func(tx kv.Tx) error {
		for _, n := range []Number{older, newer} {
			(&past{Tx: tx, number: n}).admits(prefixOf(p) + listTable)
		}
		return nil
	})
	slices.Sort(keys)
	return slices.Compact(keys), err
}
