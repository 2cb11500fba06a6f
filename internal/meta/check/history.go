package check

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/history"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/arena"
)

// unreadable is an old value that no reader can decode. To drop a damaged row would have its snapshot show a later value.
var unreadable = &schema.OldValue{Value: []byte{0xff}}

func isHistoryKey(k kv.Key) bool {
	v, ok := schema.VersionIn(k)
	return ok && v.Key() == k && schema.TableOf(v.Of) != schema.History && wellFormed(v.Of) && history.IsKept(v.Of)
}

// snapshotsPath begins the path of every file in a snapshot.
const snapshotsPath = "/.snapshots/"

func isInSnapshot(path string) bool { return strings.HasPrefix(path, snapshotsPath) }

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
	if e == nil || q.tx.Get(ownerKey(inodeOf(k), &e.Piece)) != nil || !isListed() {
		return
	}
	kind := LostHistory
	if e.Piece.Arena == schema.LostArena {
		kind = KnownLoss
	}
	f := q.find(kind, func() { row.Repoint(q.tx, new(q.lostPiece(p, e.Piece.Length))) },
		"snapshot %d has lost the bytes from %d to %d of inode %d", v.Number, e.Start, e.End(), inodeOf(k))
	f.Path, f.Loss = q.pathAt(v.Number, inodeOf(k)), kind == LostHistory
}

// snapshot is the rule that every partition has a snapshot that the control partition lists. One that has gone back to before it has
// no record of what its files were then, so only the snapshot can be named.
func (q *inquiry) snapshot(n history.Number) {
	for p := range paddock.Partition(q.partitions) {
		if q.tx.Get(schema.SnapshotKey(p, n)) == nil {
			f := q.find(KnownLoss, nil, "snapshot %d lacks the files of partition %d", n, p)
			f.Path, f.Loss = strings.TrimSuffix(q.pathAt(n, paddock.Root), "/"), arena.WentBack(q.tx, p)
		}
	}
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

// A version is a file as some snapshots show it. Its path is in the newest of them, and is empty if that has been deleted.
type version struct {
	inode paddock.Inode
	path  string
}

// versionsWith returns those of which history has an extent of the piece under k.
func (q *inquiry) versionsWith(k kv.Key) (versions []version) {
	seen := map[schema.Version]bool{}
	kv.ScanAll(q.tx, schema.ReferencesTo(k.Partition(), arenaOf(k), schema.Number[uint64](k, 1)), func(mark kv.Key, _ []byte) {
		row := schema.ReferringVersion(mark)
		id := inodeOf(row.Of)
		if row.Of = schema.InodeKey(id); !seen[row] && q.exists(id) {
			seen[row], versions = true, append(versions, version{id, q.pathAt(row.Number, id)})
		}
	})
	return versions
}

// pathBeforeCut returns where a snapshot shows the live extents of a piece that a truncation or a punch has hidden since, if one does.
// Those extents get history rows only as they are dropped, but the file's record has one already.
func (q *inquiry) pathBeforeCut(k kv.Key, owner *schema.Owner) (path string) {
	kv.ScanAll(q.tx, kv.Prefix(schema.HistoryOf(schema.InodeKey(owner.Inode))), func(row kv.Key, _ []byte) {
		v, ok := schema.VersionIn(row)
		if then := q.at(v.Number); ok && len(then.extentsOf(k, owner)) > 0 && !then.isHidden(k, owner) {
			path = cmp.Or(q.pathAt(v.Number, owner.Inode), path)
		}
	})
	return path
}

// at returns an inquiry that reads a snapshot.
func (q *inquiry) at(n history.Number) *inquiry {
	return &inquiry{tx: history.At(forgiving{q.tx}, n), partitions: q.partitions}
}

// pathAt returns where a snapshot shows an inode, or nothing if it has been deleted.
func (q *inquiry) pathAt(n history.Number, id paddock.Inode) string {
	if q.tx.Get(schema.SnapshotKey(id.Partition(), n)) == nil {
		return ""
	}
	// One that the control partition has lost is listed under its number.
	record := cmp.Or(schema.Decoded[schema.Snapshot](q.tx.Get(schema.SnapshotKey(paddock.Control, n))), &schema.Snapshot{})
	return snapshotsPath + cmp.Or(record.Name, fmt.Sprintf("#%d", n)) + "/" + strings.TrimPrefix(q.at(n).path(id), "/")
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
