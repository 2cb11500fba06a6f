package schema

import (
	"encoding/binary"
	"math"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:8388608
//msgp:vartuple SnapshotHead Snapshot OldValue SnapshotSchedule
//msgp:ignore Version

// A SnapshotNumber names a snapshot. Numbers rise, and are never used again.
type SnapshotNumber uint64

// MaxSnapshotNumber is beyond every snapshot.
const MaxSnapshotNumber SnapshotNumber = math.MaxInt64

// A SnapshotHead is what every change to the tree compares, in each partition that it changes.
type SnapshotHead struct {
	// Last is the latest snapshot to have been taken, and Newest the latest that has not been deleted. Zero means none.
	Last, Newest SnapshotNumber
}

// A Snapshot lists one in a partition.
type Snapshot struct {
	Name  string
	Taken int64
	// Scheduled says that the schedule took it, and will delete it.
	Scheduled bool
	// Nonce lets the request that took it be sent again.
	Nonce uint64
}

// An OldValue is what a key had at the snapshot that numbers the row.
type OldValue struct {
	// Born is that of the key's inode.
	Born SnapshotNumber
	// Value is empty if the key was absent.
	Value []byte
	// HasMoved marks an extent whose bytes another file still has, or a later snapshot. It needs level 2.
	HasMoved bool
}

// A SnapshotSchedule takes a snapshot in each period, and keeps the last few of its own.
type SnapshotSchedule struct {
	Every time.Duration
	Keep  int
	// Paused is set by a restore or a salvage, so that what the schedule took before does not expire unseen.
	Paused bool
}

// A Scratch says whether snapshots leave an inode out.
type Scratch uint8

const (
	// NotScratch is an inode that snapshots show.
	NotScratch Scratch = iota
	// ScratchTop is a directory that they show as empty.
	ScratchTop
	// InScratch is an inode that has names only in scratch directories.
	InScratch
)

// SeenBy returns the snapshots that can show the inode's rows in a table: those after one number, and before another.
func (i *Inode) SeenBy(table Table) (after, before SnapshotNumber) {
	if i.HiddenFrom == 0 || i.Scratch == ScratchTop && (table == Inodes || table == Xattrs) {
		return i.Born, MaxSnapshotNumber
	}
	return i.Born, i.HiddenFrom
}

func (n SnapshotNumber) field() kv.Key { return kv.Key(binary.BigEndian.AppendUint64(nil, uint64(n))) }

// SnapshotHeadKey names p's SnapshotHead.
func SnapshotHeadKey(p paddock.Partition) kv.Key { return SnapshotHeads.key(p, "") }

// SnapshotKey names a Snapshot. The newest sorts first.
func SnapshotKey(p paddock.Partition, n SnapshotNumber) kv.Key {
	return Snapshots.key(p, "", ^uint64(n))
}

// SnapshotsBefore returns those that p lists below a number.
func SnapshotsBefore(p paddock.Partition, n SnapshotNumber) kv.Range {
	return Snapshots.In(p).After(SnapshotKey(p, n))
}

// SnapshotIn returns the number in a SnapshotKey or a PruneKey.
func SnapshotIn(k kv.Key) SnapshotNumber { return ^Number[SnapshotNumber](k, 0) }

// PruneKey names the request to go through the history of a snapshot that has been deleted.
func PruneKey(p paddock.Partition, n SnapshotNumber) kv.Key { return Prunes.key(p, "", ^uint64(n)) }

// SnapshotScheduleKey names the SnapshotSchedule.
func SnapshotScheduleKey() kv.Key { return SnapshotSchedules.key(paddock.Control, "") }

// HeldBy is the counter of the length of the extents in a snapshot's history rows, but for those that have moved.
func HeldBy(n SnapshotNumber) Counter {
	return heldBy + Counter(strconv.FormatUint(uint64(n), 10))
}

const heldBy Counter = "held by "

// HeldCounters returns the keys of all p's HeldBy.
func HeldCounters(p paddock.Partition) kv.Range { return kv.Prefix(heldBy.Key(p)) }

// A Version names one history row.
type Version struct {
	// Of belongs to a table that is keyed by inode first. Those of one table have one length, or end in a name that has no zero byte.
	Of     kv.Key
	Number SnapshotNumber
}

const (
	inodeEnd = fieldsStart + 8
	// versionSuffix is a zero byte and a number.
	versionSuffix = 1 + 8
)

// HistoryOf returns where the rows of k begin. They sort by inode, then by table, and then as the keys do.
func HistoryOf(k kv.Key) kv.Key {
	return k[:2] + kv.Key(History) + k[fieldsStart:inodeEnd] + k[2:fieldsStart] + k[inodeEnd:]
}

// Key names the OldValue.
func (v Version) Key() kv.Key { return HistoryOf(v.Of) + "\x00" + v.Number.field() }

// VersionIn is the inverse of Key. It reports false for a key that is too short.
func VersionIn(row kv.Key) (_ Version, ok bool) {
	end := len(row) - versionSuffix
	if end <= inodeEnd {
		return Version{}, false
	}
	of := row[:2] + row[inodeEnd:inodeEnd+1] + row[fieldsStart:inodeEnd] + row[inodeEnd+1:end]
	return Version{of, SnapshotNumber(binary.BigEndian.Uint64([]byte(row[end+1:])))}, true
}

// IndexKey names the row's mark in the index by snapshot. The newest snapshot sorts first.
func (v Version) IndexKey() kv.Key {
	return HistoryIndex.key(v.Of.Partition(), string(v.Of[2:]), ^uint64(v.Number))
}

// IndexedVersion is the inverse of IndexKey.
func IndexedVersion(index kv.Key) (_ Version, ok bool) {
	if len(index) < inodeEnd+1+8 {
		return Version{}, false
	}
	return Version{index[:2] + index[inodeEnd:], SnapshotIn(index)}, true
}

// HistoryIndexOf returns p's index of the rows that are numbered from one snapshot through a later one.
func HistoryIndexOf(p paddock.Partition, from, through SnapshotNumber) kv.Range {
	return HistoryIndex.Between(p, ^uint64(through), ^uint64(from)+1)
}

// ReferencesTo returns the marks of p's history rows that have an extent of the piece.
func ReferencesTo(p paddock.Partition, arena paddock.ArenaID, offset uint64) kv.Range {
	return kv.Prefix(PieceReferences.key(p, "", uint64(arena), offset))
}

// ReferencesFrom returns those of ReferencesTo whose rows are of one file.
func ReferencesFrom(id paddock.Inode, piece *Piece) kv.Range {
	return kv.Prefix(PieceReferences.key(id.Partition(), "", uint64(piece.Arena), piece.Offset, uint64(id)))
}

// ReferenceKey names the mark of a row that has an extent of the piece.
func (v Version) ReferenceKey(piece *Piece) kv.Key {
	inode, end := Number[uint64](v.Of, 0), Number[uint64](v.Of, 1)
	return PieceReferences.key(v.Of.Partition(), "", uint64(piece.Arena), piece.Offset, inode, end, uint64(v.Number))
}

// ReferringVersion is the inverse of ReferenceKey.
func ReferringVersion(mark kv.Key) Version {
	return Version{Extents.key(mark.Partition(), "", Number[uint64](mark, 2), Number[uint64](mark, 3)), Number[SnapshotNumber](mark, 4)}
}

// The last eighth of a partition's serials is for the files that hold pieces for snapshots. The clock never brings others so far.
const (
	holderSerials     = 1 << 45
	FirstHolderSerial = 7 * holderSerials
)

// IsPieceHolder reports whether the inode is a file with no name, which has one piece that only snapshots use.
func IsPieceHolder(id paddock.Inode) bool { return id.Serial() >= FirstHolderSerial }

// PieceHolder returns a number to try for the holder of a piece. It needs no counter, on which all overwrites would conflict.
func PieceHolder(p paddock.Partition, piece *Piece, attempt byte) paddock.Inode {
	return paddock.MakeInode(p, FirstHolderSerial+xxhash.Sum64(piece.appendPlace([]byte{attempt}))%holderSerials)
}
