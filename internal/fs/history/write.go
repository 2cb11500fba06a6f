package history

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
)

// A keeper is a transaction that saves old values.
type keeper struct {
	kv.Tx
	// lists has those that it has read. Few transactions change more than one partition.
	lists []partitionList
}

type partitionList struct {
	partition paddock.Partition
	list
}

// Keeping returns the transaction through which every change to the tree must go. It is good for one attempt.
// While no snapshot is listed, it adds only one read for each partition that is changed.
func Keeping(tx kv.Tx) kv.Tx { return &keeper{Tx: tx} }

func (t *keeper) listOf(p paddock.Partition) list {
	for _, known := range t.lists {
		if known.partition == p {
			return known.list
		}
	}
	read := readList(t.Tx, p)
	t.lists = append(t.lists, partitionList{p, read})
	return read
}

// save comes before each change to k. It reads k only at its first change since a snapshot,
// so additions to a counter conflict with each other once for each snapshot.
func (t *keeper) save(k kv.Key, isDelete bool) {
	if !isKept(k) {
		return
	}
	l := t.listOf(k.Partition())
	if l.isEmpty() {
		return
	}
	row, index := rowKey(k, l.last()), indexKey(k, l.last())
	saved := t.Tx.Get(row)
	switch {
	case saved == nil:
		if old := t.Tx.Get(k); old != nil || !isDelete {
			t.Tx.Put(row, rowValue(old))
			t.Tx.Put(index, rowValue(nil))
		}
	case isDelete && oldValue(saved) == nil: // it has come and gone between two snapshots, and leaves nothing
		t.Tx.Delete(row)
		t.Tx.Delete(index)
	}
}

func (t *keeper) Put(k kv.Key, value []byte)  { t.save(k, false); t.Tx.Put(k, value) }
func (t *keeper) Delete(k kv.Key)             { t.save(k, true); t.Tx.Delete(k) }
func (t *keeper) Add(k kv.Key, delta int64)   { t.save(k, false); t.Tx.Add(k, delta) }
func (t *keeper) Max(k kv.Key, value int64)   { t.save(k, false); t.Tx.Max(k, value) }
func (t *keeper) MaxTime(k kv.Key, now int64) { t.save(k, false); t.Tx.MaxTime(k, now) }

func (t *keeper) Peek(k kv.Key) []byte { return kv.Peek(t.Tx, k) }

func (t *keeper) ScanKeys(r kv.Range, limit int) []kv.Key { return kv.ScanKeys(t.Tx, r, limit) }
