package history

import (
	"cmp"
	"slices"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
)

// rowsPerPage is how many rows a scan of the past asks for at a time.
const rowsPerPage = 512

// A past is a transaction that reads the tree as it stood at a snapshot.
type past struct {
	kv.Tx
	number  Number
	checked []paddock.Partition
}

// At returns a transaction on which the rules that only read give the answers of a snapshot's time. It is good for one attempt.
// Keys that are not kept read as absent. It is doomed with ESTALE if the snapshot is not listed, and with EROFS by a change.
func At(tx kv.Tx, n Number) kv.Tx { return &past{Tx: tx, number: n} }

// admits compares the list, so that a read cannot straddle the deletion and pruning of its snapshot.
func (t *past) admits(k kv.Key) bool {
	if p := k.Partition(); !slices.Contains(t.checked, p) {
		if t.checked = append(t.checked, p); !slices.Contains(readList(t.Tx, p).numbers(), t.number) {
			t.Fail(syscall.ESTALE)
		}
	}
	return isKept(k)
}

func (t *past) Get(k kv.Key) []byte {
	if !t.admits(k) {
		return nil
	}
	if rows := t.Tx.Scan(rowsOf(k, t.number, maxNumber), 1); len(rows) > 0 {
		return oldValue(rows[0].Value)
	}
	return t.Tx.Get(k)
}

func (t *past) Scan(r kv.Range, limit int) (pairs []kv.Pair) {
	if r.From >= r.To || !t.admits(r.From) {
		return nil
	}
	for len(pairs) < limit && r.From < r.To {
		page, size := r, min(limit-len(pairs), rowsPerPage)
		live := t.Tx.Scan(r, size)
		if len(live) == size {
			page.To = live[size-1].Key + "\x00"
		}
		pairs, r.From = append(pairs, t.lookBack(page, live)...), page.To
	}
	return pairs[:min(len(pairs), limit)]
}

// lookBack turns all the live pairs of a range into those that it had.
func (t *past) lookBack(r kv.Range, live []kv.Pair) []kv.Pair {
	var then []kv.Pair
	kv.ScanAll(t.Tx, rowsIn(r), func(row kv.Key, value []byte) {
		if k, n := splitRowKey(row); n >= t.number && r.Contains(k) && (len(then) == 0 || then[len(then)-1].Key != k) {
			then = append(then, kv.Pair{Key: k, Value: oldValue(value)})
		}
	})
	then = append(then, live...)
	slices.SortStableFunc(then, func(a, b kv.Pair) int { return cmp.Compare(a.Key, b.Key) })
	then = slices.CompactFunc(then, func(a, b kv.Pair) bool { return a.Key == b.Key })
	return slices.DeleteFunc(then, func(p kv.Pair) bool { return p.Value == nil })
}

func (t *past) Put(kv.Key, []byte)    { t.Fail(syscall.EROFS) }
func (t *past) Delete(kv.Key)         { t.Fail(syscall.EROFS) }
func (t *past) Add(kv.Key, int64)     { t.Fail(syscall.EROFS) }
func (t *past) Max(kv.Key, int64)     { t.Fail(syscall.EROFS) }
func (t *past) MaxTime(kv.Key, int64) { t.Fail(syscall.EROFS) }
