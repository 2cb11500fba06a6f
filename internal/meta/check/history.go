package check

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/history"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// unreadable is an old value that no reader can decode. To drop a damaged row would have its snapshot show a later value.
var unreadable = &schema.OldValue{Value: []byte{0xff}}

func isHistoryKey(k kv.Key) bool {
	v, ok := schema.VersionIn(k)
	return ok && v.Key() == k && schema.TableOf(v.Of) != schema.History && wellFormed(v.Of) && history.IsKept(v.Of)
}

// historyRow is the rule that a row has its marks, and that its extent's piece has an Owner.
func (q *inquiry) historyRow(k kv.Key, old *schema.OldValue) {
	v, _ := schema.VersionIn(k)
	row, p := &history.Row{Version: v, OldValue: *old}, k.Partition()
	isListed := func() bool { return q.tx.Get(schema.SnapshotKey(p, v.Number)) != nil }
	for _, mark := range row.Marks() {
		if q.tx.Get(mark) != nil {
			continue
		}
		q.find(WrongIndex, func() {
			if q.tx.Put(mark, kv.CounterValue(1)); !isListed() {
				q.tx.Put(schema.PruneKey(p, v.Number), kv.CounterValue(1))
			}
		}, "a row of snapshot %d lacks its mark %q", v.Number, mark)
		return
	}
	e := row.Extent()
	if e == nil || e.Piece.Arena == schema.LostArena || q.tx.Get(ownerKey(inodeOf(k), &e.Piece)) != nil || !isListed() {
		return
	}
	f := q.find(LostHistory, func() { row.Repoint(q.tx, new(q.lostPiece(p, e.Piece.Length))) },
		"snapshot %d has lost the bytes from %d to %d of inode %d", v.Number, e.Start, e.End(), inodeOf(k))
	f.Path = q.pathAt(v.Number, inodeOf(k))
}

// holder is the rule that history has the piece of a file which holds one for it.
func (q *inquiry) holder(id paddock.Inode) {
	if q.readerOf(id) != nil {
		return
	}
	q.find(UnusedHolder, func() {
		for _, e := range q.loadNode(id).extents {
			for _, mark := range kv.ScanKeys(q.tx, schema.ReferencesTo(id.Partition(), e.Piece.Arena, e.Piece.Offset), maxFindingsPerSubject) {
				q.tx.Delete(mark)
			}
		}
		namespace.FreeHolder(q.tx, id)
	}, "inode %d holds a piece that no snapshot has", id)
}

// readerOf returns a history row that has the holder's piece, or nil.
func (q *inquiry) readerOf(holder paddock.Inode) *history.Row {
	for _, stored := range q.tx.Scan(schema.Extents.Of(holder), 1) {
		e := schema.Decoded[schema.Extent](stored.Value)
		if e == nil {
			break
		}
		marks := schema.ReferencesTo(holder.Partition(), e.Piece.Arena, e.Piece.Offset)
		for page := kv.ScanKeys(q.tx, marks, 1); len(page) > 0; page = kv.ScanKeys(q.tx, marks.After(page[0]), 1) {
			if row := history.Load(q.tx, schema.ReferringVersion(page[0])); row != nil && row.Extent() != nil {
				return row
			}
		}
	}
	return nil
}

// pathAt returns where a snapshot shows an inode, or nothing if it has been deleted.
func (q *inquiry) pathAt(n history.Number, id paddock.Inode) string {
	record := schema.Decoded[schema.Snapshot](q.tx.Get(schema.SnapshotKey(id.Partition(), n)))
	if record == nil {
		return ""
	}
	then := &inquiry{tx: history.At(forgiving{q.tx}, n), partitions: q.partitions}
	return "/.snapshots/" + record.Name + then.path(id)
}

// A forgiving transaction is not doomed by damage, which only cuts a path short.
type forgiving struct{ kv.Tx }

func (forgiving) Fail(error) {}

// mendHead has a partition go on saving what its snapshots show.
func (q *inquiry) mendHead(p paddock.Partition) {
	head := &schema.SnapshotHead{Newest: history.NewestBefore(q.tx, p, schema.MaxSnapshotNumber)}
	head.Last = head.Newest
	for _, k := range kv.ScanKeys(q.tx, schema.Prunes.In(p), 1) {
		head.Last = max(head.Last, schema.SnapshotIn(k))
	}
	schema.Put(q.tx, schema.SnapshotHeadKey(p), head)
}
