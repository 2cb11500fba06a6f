package history

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// rowsPerPage is how many rows a scan of the past asks for at a time.
const rowsPerPage = 512

// A past is a transaction that reads the tree as it stood at a snapshot.
type past struct {
	kv.Tx
	number  Number
	checked []paddock.Partition
	records map[paddock.Inode][]byte
}

// At returns a transaction on which the rules that only read give the answers of a snapshot's time. It is good for one attempt.
// Keys that the snapshot does not show read as absent, and a scan must keep to one inode.
// It is doomed with ESTALE if the snapshot is not listed, and with EROFS by a change.
func At(tx kv.Tx, n Number) kv.Tx {
	return &past{Tx: tx, number: n, records: map[paddock.Inode][]byte{}}
}

// ExpectListed dooms the transaction unless p lists the snapshot. So a read cannot straddle its deletion and pruning.
func ExpectListed(tx kv.Tx, p paddock.Partition, n Number) {
	if tx.Get(schema.SnapshotKey(p, n)) == nil {
		tx.Fail(syscall.ESTALE)
	}
}

func (t *past) shows(k kv.Key) bool {
	if p := k.Partition(); !slices.Contains(t.checked, p) {
		t.checked = append(t.checked, p)
		ExpectListed(t.Tx, p, t.number)
	}
	if !IsKept(k) {
		return false
	}
	value, known := t.records[inodeOf(k)]
	if !known {
		value = t.valueOf(schema.InodeKey(inodeOf(k)))
		t.records[inodeOf(k)] = value
	}
	record := schema.Decoded[schema.Inode](value)
	if record == nil {
		return value != nil // the rule that reads it will fail
	}
	after, before := record.SeenBy(schema.TableOf(k))
	return after < t.number && t.number < before
}

func (t *past) Get(k kv.Key) []byte {
	switch {
	case !t.shows(k):
		return nil
	case schema.TableOf(k) == schema.Inodes:
		return t.records[inodeOf(k)]
	}
	return t.valueOf(k)
}

func (t *past) valueOf(k kv.Key) []byte {
	for _, row := range t.Tx.Scan(rowsOf(k, t.number, schema.MaxSnapshotNumber), 1) {
		return t.oldValue(row)
	}
	return t.Tx.Get(k)
}

func (t *past) oldValue(row kv.Pair) []byte {
	old := schema.Decoded[schema.OldValue](row.Value)
	if old == nil {
		t.Fail(fmt.Errorf("the history row %q does not decode: %w", row.Key, paddock.ErrCorrupt))
	}
	if old == nil || len(old.Value) == 0 {
		return nil
	}
	return old.Value
}

func (t *past) Scan(r kv.Range, limit int) (pairs []kv.Pair) {
	if r.From >= r.To || !t.shows(r.From) {
		return nil
	}
	// Pages grow, since any number of newer keys may lie before the few that are still wanted.
	for size := min(limit, rowsPerPage); len(pairs) < limit && r.From < r.To; size = min(2*size, rowsPerPage) {
		page, end := t.page(r, size)
		pairs, r.From = append(pairs, page...), end
	}
	return pairs[:min(len(pairs), limit)]
}

// page returns all that the first part of r had, and where that part ends.
func (t *past) page(r kv.Range, size int) (then []kv.Pair, end kv.Key) {
	live := t.Tx.Scan(r, size)
	if len(live) == size {
		r.To = live[size-1].Key + "\x00"
	}
	rows := t.Tx.Scan(rowsIn(r), rowsPerPage)
	for i, row := range rows {
		v, ok := schema.VersionIn(row.Key)
		switch {
		case !ok || !r.Contains(v.Of):
		case i == rowsPerPage-1: // that key may have more rows
			r.To, then = v.Of+"\x00", append(then, kv.Pair{Key: v.Of, Value: t.valueOf(v.Of)})
		case v.Number >= t.number:
			then = append(then, kv.Pair{Key: v.Of, Value: t.oldValue(row)})
		}
	}
	then = append(then, live...)
	slices.SortStableFunc(then, func(a, b kv.Pair) int { return cmp.Compare(a.Key, b.Key) })
	then = slices.CompactFunc(then, func(a, b kv.Pair) bool { return a.Key == b.Key })
	return slices.DeleteFunc(then, func(p kv.Pair) bool { return p.Value == nil || p.Key >= r.To }), r.To
}

// rowsIn returns the rows of the keys in r.
func rowsIn(r kv.Range) kv.Range {
	whole := schema.TableOf(r.From).Of(inodeOf(r.From))
	rows := kv.Range{From: boundAt(r.From), To: kv.Prefix(schema.HistoryOf(whole.From)).To}
	if r.To < whole.To {
		rows.To = boundAt(r.To)
	}
	return rows
}

// boundAt parts the rows of the keys below a bound from the others. The bound is a key, or a key and a zero byte, as Range.After makes it.
func boundAt(k kv.Key) kv.Key {
	before, isAfter := strings.CutSuffix(string(k), "\x00")
	shortest := len(schema.InodeKey(0))
	if schema.TableOf(k) == schema.Extents {
		shortest = len(schema.ExtentKey(0, 0))
	}
	if isAfter && len(before) >= shortest {
		return schema.HistoryOf(kv.Key(before)) + "\x01"
	}
	return schema.HistoryOf(k)
}

func (t *past) Put(kv.Key, []byte)    { t.Fail(syscall.EROFS) }
func (t *past) Delete(kv.Key)         { t.Fail(syscall.EROFS) }
func (t *past) Add(kv.Key, int64)     { t.Fail(syscall.EROFS) }
func (t *past) Max(kv.Key, int64)     { t.Fail(syscall.EROFS) }
func (t *past) MaxTime(kv.Key, int64) { t.Fail(syscall.EROFS) }
