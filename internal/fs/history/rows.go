package history

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// A Row is one old value.
type Row struct {
	schema.Version
	schema.OldValue
}

// Load returns nil if there is no such row, or it is damaged.
func Load(tx kv.Tx, v schema.Version) *Row {
	if old := schema.Decoded[schema.OldValue](tx.Get(v.Key())); old != nil {
		return &Row{v, *old}
	}
	return nil
}

// Extent returns the one that the row has, or nil.
func (r *Row) Extent() *schema.Extent {
	if schema.TableOf(r.Of) != schema.Extents || len(r.Value) == 0 {
		return nil
	}
	return schema.Decoded[schema.Extent](r.Value)
}

// Marks returns the keys that must be present with the row.
func (r *Row) Marks() []kv.Key {
	if e := r.Extent(); e != nil {
		return []kv.Key{r.IndexKey(), r.ReferenceKey(&e.Piece)}
	}
	return []kv.Key{r.IndexKey()}
}

var present = kv.CounterValue(1)

// put returns the row's Extent.
func (r *Row) put(tx kv.Tx) *schema.Extent {
	schema.Put(tx, r.Key(), &r.OldValue)
	tx.Put(r.IndexKey(), present)
	e := r.Extent()
	if e != nil {
		tx.Put(r.ReferenceKey(&e.Piece), present)
		tx.Add(schema.HeldBy(r.Number).Key(r.Of.Partition()), int64(e.Length))
	}
	return e
}

// drop returns the row's Extent.
func (r *Row) drop(tx kv.Tx) *schema.Extent {
	tx.Delete(r.Key())
	tx.Delete(r.IndexKey())
	e := r.Extent()
	if e != nil {
		tx.Delete(r.ReferenceKey(&e.Piece))
		tx.Add(schema.HeldBy(r.Number).Key(r.Of.Partition()), -int64(e.Length))
	}
	return e
}

// Repoint makes the row's extent refer to another piece.
func (r *Row) Repoint(tx kv.Tx, to *schema.Piece) {
	e := r.drop(tx)
	e.Piece = *to
	r.Value = schema.Encode(e)
	r.put(tx)
}

// rowsOf returns k's rows from one number up to another.
func rowsOf(k kv.Key, from, to Number) kv.Range {
	return kv.Range{From: schema.Version{Of: k, Number: from}.Key(), To: schema.Version{Of: k, Number: to}.Key()}
}

// Holds reports whether any of p's history has an extent of the piece at that place.
func Holds(tx kv.Tx, p paddock.Partition, arena paddock.ArenaID, offset uint64) bool {
	return len(kv.ScanKeys(tx, schema.ReferencesTo(p, arena, offset), 1)) > 0
}

// Needs is Holds for a piece that has just lost its last live extent. It is false while no snapshot is listed, and then reads nothing more.
func Needs(tx kv.Tx, p paddock.Partition, piece *schema.Piece) bool {
	if t, ok := tx.(*keeper); ok && t.lastSaved != nil && t.lastSaved.Piece.Arena == piece.Arena && t.lastSaved.Piece.Offset == piece.Offset {
		return true
	}
	return Head(tx, p).Newest != 0 && Holds(tx, p, piece.Arena, piece.Offset)
}

// Repoint makes p's history refer to a copy of a piece.
func Repoint(tx kv.Tx, p paddock.Partition, from, to *schema.Piece) {
	var marks []kv.Key
	kv.ScanAll(tx, schema.ReferencesTo(p, from.Arena, from.Offset), func(k kv.Key, _ []byte) { marks = append(marks, k) })
	for _, mark := range marks {
		if row := Load(tx, schema.ReferringVersion(mark)); row != nil {
			if e := row.Extent(); e != nil && e.Piece.Equal(from) {
				row.Repoint(tx, to)
			}
		}
	}
}

// maxPruneBytes bounds the old values that one transaction stores again.
const maxPruneBytes = 1 << 20

// Prune goes through marks in the index of a snapshot that has been deleted. It hands each row on to the snapshot before,
// if that reads it, or else drops it. It returns how many marks it has used, and the pieces of the extents that it has dropped.
func Prune(tx kv.Tx, marks []kv.Key) (used int, released []schema.Piece) {
	p, deleted := marks[0].Partition(), schema.SnapshotIn(marks[0])
	previous := NewestBefore(tx, p, deleted)
	for stored := 0; used < len(marks) && stored < maxPruneBytes; used++ {
		v, ok := schema.IndexedVersion(marks[used])
		var row *Row
		if ok {
			row = Load(tx, v)
		}
		if row == nil { // fsck sees to a row that is damaged
			tx.Delete(marks[used])
			continue
		}
		isRead := previous > row.Born && len(kv.ScanKeys(tx, rowsOf(row.Of, previous, deleted), 1)) == 0
		if e := row.drop(tx); isRead {
			row.Number, stored = previous, stored+len(row.Value)
			row.put(tx)
		} else if e != nil {
			released = append(released, e.Piece)
		}
	}
	return used, released
}
