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
		r.count(tx, int64(e.Length))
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
		r.count(tx, -int64(e.Length))
	}
	return e
}

func (r *Row) count(tx kv.Tx, bytes int64) {
	if !r.HasMoved {
		tx.Add(schema.HeldBy(r.Number).Key(r.Of.Partition()), bytes)
	}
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
	return justSaved(tx, piece) || Head(tx, p).Newest != 0 && Holds(tx, p, piece.Arena, piece.Offset)
}

func justSaved(tx kv.Tx, piece *schema.Piece) bool {
	t, ok := tx.(*keeper)
	return ok && t.lastSaved != nil && t.lastSaved.Piece.Arena == piece.Arena && t.lastSaved.Piece.Offset == piece.Offset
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

// Prune uses a mark in the index of a snapshot that has been deleted. It hands the row on to the snapshot before, which
// NewestBefore has given, if that reads it. Otherwise it drops the row, and returns it.
func Prune(tx kv.Tx, mark kv.Key, previous Number) (dropped *Row) {
	v, ok := schema.IndexedVersion(mark)
	var row *Row
	if ok {
		row = Load(tx, v)
	}
	if row == nil { // fsck sees to a row that is damaged
		tx.Delete(mark)
		return nil
	}
	isRead := previous > row.Born && len(kv.ScanKeys(tx, rowsOf(row.Of, previous, row.Number), 1)) == 0
	if row.drop(tx); !isRead {
		return row
	}
	row.Number = previous
	row.put(tx)
	return nil
}

// mostCounted bounds the rows of one piece that CountMoved goes through.
const mostCounted = 512

// CountMoved is for a piece that no live file has, as a file or its history lets go of it. Once that file has no row of the piece,
// the newest that are left may be those of a file from which it had moved. Their snapshot then holds the bytes.
func CountMoved(tx kv.Tx, piece *schema.Piece, letGoBy paddock.Inode) {
	if justSaved(tx, piece) || len(kv.ScanKeys(tx, schema.ReferencesFrom(letGoBy, piece), 1)) > 0 {
		return
	}
	var newest []schema.Version
	for _, mark := range kv.ScanKeys(tx, schema.ReferencesTo(letGoBy.Partition(), piece.Arena, piece.Offset), mostCounted) {
		switch v := schema.ReferringVersion(mark); {
		case len(newest) == 0 || v.Number > newest[0].Number:
			newest = append(newest[:0], v)
		case v.Number == newest[0].Number:
			newest = append(newest, v)
		}
	}
	for _, v := range newest {
		if row := Load(tx, v); row != nil && row.HasMoved {
			row.HasMoved = false
			row.put(tx)
		}
	}
}
