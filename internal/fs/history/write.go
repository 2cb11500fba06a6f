package history

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// A keeper is a transaction that saves old values.
type keeper struct {
	kv.Tx
	// heads has those that it has read. Few transactions change more than one partition.
	heads   []partitionHead
	oneHead [1]partitionHead
	// records has the inodes whose keys it has changed, as they were before. One that is new is nil.
	records map[paddock.Inode]*schema.Inode
	// lastSaved is the latest extent that it has put in history, and counted.
	lastSaved *schema.Extent
	// isMoving is set during MoveAway.
	isMoving bool
}

type partitionHead struct {
	partition paddock.Partition
	schema.SnapshotHead
}

// Keeping returns the transaction through which every change to the tree must go. It is good for one attempt.
// While no snapshot is listed, it adds only one read for each partition that is changed.
func Keeping(tx kv.Tx) kv.Tx {
	t := &keeper{Tx: tx}
	t.heads = t.oneHead[:0]
	return t
}

// Unseen returns the transaction for a change that needs no history, because it leaves what readers see as it was, or mends that for snapshots too.
func Unseen(tx kv.Tx) kv.Tx {
	if t, ok := tx.(*keeper); ok {
		return t.Tx
	}
	return tx
}

// movedLevel is the first whose servers know OldValue.HasMoved.
const movedLevel = 2

// MoveAway deletes an extent that another file is given. No snapshot counts as holding its bytes until CountMoved.
func MoveAway(tx kv.Tx, extent kv.Key) {
	if t, ok := tx.(*keeper); ok {
		t.isMoving = true
		defer func() { t.isMoving = false }()
	}
	tx.Delete(extent)
}

func (t *keeper) headOf(p paddock.Partition) schema.SnapshotHead {
	for _, known := range t.heads {
		if known.partition == p {
			return known.SnapshotHead
		}
	}
	head := Head(t.Tx, p)
	t.heads = append(t.heads, partitionHead{p, head})
	return head
}

// recordOf takes a record that is damaged for one that every snapshot sees.
func (t *keeper) recordOf(id paddock.Inode) *schema.Inode {
	record, known := t.records[id]
	if known {
		return record
	}
	if value := t.Tx.Get(schema.InodeKey(id)); value != nil {
		if record = schema.Decoded[schema.Inode](value); record == nil {
			record = &schema.Inode{}
		}
	}
	if t.records == nil {
		t.records = map[paddock.Inode]*schema.Inode{}
	}
	t.records[id] = record
	return record
}

// save comes before each change to k, and is given the value of a put. It reads k only at its first change since a snapshot,
// so additions to a counter conflict with each other once for each snapshot.
func (t *keeper) save(k kv.Key, value []byte, isDelete bool) {
	if !IsKept(k) {
		return
	}
	head := t.headOf(k.Partition())
	if head.Newest == 0 {
		return
	}
	record := t.recordOf(inodeOf(k))
	if record == nil {
		return
	}
	after, before := record.SeenBy(schema.TableOf(k))
	if before != schema.MaxSnapshotNumber && schema.TableOf(k) == schema.Inodes {
		// It may be coming back, and must stay hidden from the snapshots that were taken meanwhile.
		if next := schema.Decoded[schema.Inode](value); next != nil && next.HiddenFrom == 0 {
			before = schema.MaxSnapshotNumber
		}
	}
	reader := head.Newest
	if reader >= before && after+1 < before {
		reader = NewestBefore(t.Tx, k.Partition(), before)
	}
	if reader <= after || reader >= before {
		return
	}
	switch rows := t.rowsFrom(k, reader, min(head.Last, before-1)); {
	case len(rows) == 0:
		if old := t.Tx.Get(k); old != nil || !isDelete {
			row := Row{schema.Version{Of: k, Number: reader}, schema.OldValue{Born: after, Value: old}}
			row.HasMoved = t.isMoving && schema.LevelOf(t.Tx, k.Partition()) >= movedLevel
			if e := row.put(t.Tx); e != nil && !row.HasMoved {
				t.lastSaved = e
			}
		}
	case isDelete && len(rows) == 1:
		v, _ := schema.VersionIn(rows[0].Key)
		if old := schema.Decoded[schema.OldValue](rows[0].Value); old != nil && len(old.Value) == 0 {
			(&Row{v, *old}).drop(t.Tx) // the key has come and gone since the snapshot, and leaves nothing
		}
	}
}

// rowsFrom returns two at most of k's rows between two numbers. There is only one number unless the later snapshot has been deleted.
func (t *keeper) rowsFrom(k kv.Key, from, through Number) []kv.Pair {
	if from < through {
		return t.Tx.Scan(rowsOf(k, from, through+1), 2)
	}
	key := schema.Version{Of: k, Number: from}.Key()
	if value := t.Tx.Get(key); value != nil {
		return []kv.Pair{{Key: key, Value: value}}
	}
	return nil
}

func (t *keeper) Put(k kv.Key, value []byte)  { t.save(k, value, false); t.Tx.Put(k, value) }
func (t *keeper) Delete(k kv.Key)             { t.save(k, nil, true); t.Tx.Delete(k) }
func (t *keeper) Add(k kv.Key, delta int64)   { t.save(k, nil, false); t.Tx.Add(k, delta) }
func (t *keeper) Max(k kv.Key, value int64)   { t.save(k, nil, false); t.Tx.Max(k, value) }
func (t *keeper) MaxTime(k kv.Key, now int64) { t.save(k, nil, false); t.Tx.MaxTime(k, now) }

func (t *keeper) Peek(k kv.Key) []byte { return kv.Peek(t.Tx, k) }

func (t *keeper) Prefetch(keys []kv.Key) { kv.Prefetch(t.Tx, keys) }

func (t *keeper) ScanKeys(r kv.Range, limit int) []kv.Key { return kv.ScanKeys(t.Tx, r, limit) }

func (t *keeper) Weight() int { return kv.Weight(t.Tx) }

func (t *keeper) PeekRange(r kv.Range, limit int) []kv.Pair { return kv.PeekRange(t.Tx, r, limit) }
