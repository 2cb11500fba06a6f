// Package schema defines every key and record of the filesystem.
//
// A key is its partition (2 bytes), a table (1 byte) and its fields. Numbers are
// big-endian, so they sort in order. Every partition has:
//
//	i inode            Inode     the node itself, and the names that it goes by
//	e directory name   Entry     a name in a directory
//	t directory        counter   when an entry last changed, raised by max
//	D directory        counter   when it last lost an entry that no trash kept, raised by max
//	V directory        counter   how often a subdirectory that may hide trash has been renamed, changed by add
//	n directory        counter   how many subdirectories it has, changed by add
//	x inode end        Extent    file bytes up to the offset end
//	a inode name       Xattr     an extended attribute
//	l inode            Locks     who has locked which of its bytes
//	h inode epoch      counter   present while the epoch has a shared delegation of the file
//	y inode epoch      counter   present while the epoch runs the file as a program
//	u inode            Unlinked  an inode that has no name left, and may still be open
//	b dir name time    TrashEntry
//	k directory        counter   present while its trash policy has yet to be handed down
//	m directory inode  counter   present if that file, at any depth beneath it, may have lost writes
//	o epoch inode      counter   present while the epoch is writing the file
//	v directory field  counter   changes to its Usage that have yet to be carried up; the directory may be in any partition
//	z parent dir field counter   the Usage beneath dir
//	q directory        counter   the QuotaState of a directory in any partition
//	p arena offset     Owner     the reverse map: which inode a piece belongs to
//	X arena            counter   the digest of the extents that the partition has in the arena
//	F arena offset     counter   present while that piece may be worth splitting
//	d arena offset     Dead      a piece that nothing refers to, waiting to be discarded
//	s epoch            Standing  the epoch's fence and seal, as installed here
//	r epoch slot       Receipt   the answer to the slot's latest call
//	g key              mark      some mount may have the key cached
//	w watch            name      the credential of a mount that caches from this partition, and perhaps how long it has been silent
//	c name             counter   see Counter
//	f                  SnapshotHead
//	N number           Snapshot  one that is listed
//	J number           counter   present until the history of a deleted snapshot has been pruned
//	H inode key number OldValue  what a key of the inode had at a snapshot
//	j number key       counter   present with each H row
//	R arena offset row counter   present with each H row that has an extent of that piece
//
// An inode's entries, extents and reverse map live in the inode's partition.
// The control partition also has:
//
//	E epoch            Epoch     a life of a mount, and how far its fence has come
//	L holder name      counter   the latest epoch of a mount
//	M name             MountName the last fence that an administrator gave a name
//	A arena            Arena     where its copies are, and who may append
//	P name arena       counter   present while the arena has a Copy on that block server
//	G names arena      counter   present while the arena's whole copies are on exactly those block servers
//	U arena            counter   present while the arena may need healing
//	T epoch token      Tenure    a stretch of an arena that was lent to an epoch
//	S arena            counter   present while the arena waits to be handed on
//	B name             BlockServer
//	W arena            counter   present while the arena may hold bytes that nothing refers to
//	C                  Scrub     the scrubber's settings and cursors
//	K                  Backup    the backup that is open
//	O                  SnapshotSchedule
//
// A record's fields are stored by position. Add new ones at its end, and never remove one. Times are nanoseconds since 1970.
package schema

import (
	"encoding/binary"
	"math"
	"strconv"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
)

// A Table is the keys of one kind.
type Table byte

// The tables, as described above.
const (
	Inodes          Table = 'i'
	Entries         Table = 'e'
	ChangeTimes     Table = 't'
	Subdirectories  Table = 'n'
	UnkeptDeletes   Table = 'D'
	Departures      Table = 'V'
	Extents         Table = 'x'
	Xattrs          Table = 'a'
	FileLocks       Table = 'l'
	Readers         Table = 'h'
	Runners         Table = 'y'
	UnlinkedInodes  Table = 'u'
	TrashEntries    Table = 'b'
	TrashPolicies   Table = 'k'
	IncompleteFiles Table = 'm'
	OpenIntents     Table = 'o'
	PendingUsage    Table = 'v'
	TotalUsage      Table = 'z'
	QuotaStates     Table = 'q'
	Owners          Table = 'p'
	Digests         Table = 'X'
	Thinned         Table = 'F'
	DeadPieces      Table = 'd'
	Standings       Table = 's'
	Receipts        Table = 'r'
	GrantMarks      Table = 'g'
	WatchMarks      Table = 'w'
	Counters        Table = 'c'
	SnapshotHeads   Table = 'f'
	Snapshots       Table = 'N'
	Prunes          Table = 'J'
	History         Table = 'H'
	HistoryIndex    Table = 'j'
	PieceReferences Table = 'R'

	Epochs       Table = 'E'
	LatestEpochs Table = 'L'
	MountNames   Table = 'M'
	Arenas       Table = 'A'
	Placements   Table = 'P'
	CopySets     Table = 'G'
	Unhealed     Table = 'U'
	Tenures      Table = 'T'
	Spares       Table = 'S'
	BlockServers Table = 'B'
	Sweeps       Table = 'W'
	Scrubs       Table = 'C'
	Backups      Table = 'K'

	SnapshotSchedules Table = 'O'
)

const fieldsStart = 3

func (t Table) key(p paddock.Partition, name string, numbers ...uint64) kv.Key {
	k := append(make([]byte, 0, 96), byte(p>>8), byte(p), byte(t))
	for _, n := range numbers {
		k = binary.BigEndian.AppendUint64(k, n)
	}
	return kv.Key(append(k, name...))
}

// In returns the whole table in p.
func (t Table) In(p paddock.Partition) kv.Range { return kv.Prefix(t.key(p, "")) }

// Of returns the keys of the table that belong to the inode.
func (t Table) Of(i paddock.Inode) kv.Range {
	return kv.Prefix(t.key(i.Partition(), "", uint64(i)))
}

// Between returns the keys of the table in p whose first number is at least from and less than to.
// Zero and math.MaxUint64 stand for the ends of the table, so that no key is left out.
func (t Table) Between(p paddock.Partition, from, to uint64) kv.Range {
	r := t.In(p)
	if from > 0 {
		r.From = t.key(p, "", from)
	}
	if to < math.MaxUint64 {
		r.To = t.key(p, "", to)
	}
	return r
}

// TableOf returns the table that k belongs to.
func TableOf(k kv.Key) Table { return Table(k[2]) }

// Number returns the key's nth number, counting from 0, or 0 if the key is too short.
func Number[T ~uint64](k kv.Key, n int) T {
	start := fieldsStart + 8*n
	if len(k) < start+8 {
		return 0
	}
	return T(binary.BigEndian.Uint64([]byte(k[start : start+8])))
}

// Name returns the name that follows the inode in an entry's or an attribute's key.
func Name(k kv.Key) string { return string(k[min(len(k), fieldsStart+8):]) }

// InodeKey names an Inode.
func InodeKey(i paddock.Inode) kv.Key { return Inodes.key(i.Partition(), "", uint64(i)) }

// EntryKey names an Entry.
func EntryKey(dir paddock.Inode, name string) kv.Key {
	return Entries.key(dir.Partition(), name, uint64(dir))
}

// ChangeTimeKey names the time at which dir's entries last changed. It is kept
// apart from the Inode, which every create compares, so that creates do not conflict.
func ChangeTimeKey(dir paddock.Inode) kv.Key {
	return ChangeTimes.key(dir.Partition(), "", uint64(dir))
}

// UnkeptKey names the time of the last delete from dir that no trash kept. Like ChangeTimeKey, it is written blindly.
func UnkeptKey(dir paddock.Inode) kv.Key { return UnkeptDeletes.key(dir.Partition(), "", uint64(dir)) }

// DeparturesKey names the count of the renames, within dir or out of it, that may have taken some trash past a walk. It needs level 2.
func DeparturesKey(dir paddock.Inode) kv.Key { return Departures.key(dir.Partition(), "", uint64(dir)) }

// SubdirectoriesKey names the count of dir's subdirectories.
func SubdirectoriesKey(dir paddock.Inode) kv.Key {
	return Subdirectories.key(dir.Partition(), "", uint64(dir))
}

// ExtentKey names an Extent by where it ends, so that a forward scan finds the one that covers an offset.
func ExtentKey(i paddock.Inode, end uint64) kv.Key {
	return Extents.key(i.Partition(), "", uint64(i), end)
}

// ExtentsFrom returns the extents that hold bytes at or beyond offset.
func ExtentsFrom(i paddock.Inode, offset uint64) kv.Range {
	return Extents.Of(i).After(ExtentKey(i, offset))
}

// XattrKey names an Xattr.
func XattrKey(i paddock.Inode, name string) kv.Key {
	return Xattrs.key(i.Partition(), name, uint64(i))
}

// LocksKey names an inode's Locks.
func LocksKey(i paddock.Inode) kv.Key { return FileLocks.key(i.Partition(), "", uint64(i)) }

// ReaderKey names the epoch's shared delegation of a file. The row of epoch 0 is present whenever another is, which spares most publications a scan.
func ReaderKey(i paddock.Inode, e paddock.Epoch) kv.Key {
	return Readers.key(i.Partition(), "", uint64(i), uint64(e))
}

// RunnerKey names the row which says that the epoch runs the file, or writes it while it is executable.
func RunnerKey(i paddock.Inode, e paddock.Epoch) kv.Key {
	return Runners.key(i.Partition(), "", uint64(i), uint64(e))
}

// UnlinkedKey names an Unlinked.
func UnlinkedKey(i paddock.Inode) kv.Key {
	return UnlinkedInodes.key(i.Partition(), "", uint64(i))
}

// OwnerKey names the Owner of a piece, in the partition of the inode that owns it.
func OwnerKey(p paddock.Partition, arena paddock.ArenaID, offset uint64) kv.Key {
	return Owners.key(p, "", uint64(arena), offset)
}

// OwnersIn returns p's share of the arena's reverse map.
func OwnersIn(p paddock.Partition, arena paddock.ArenaID) kv.Range {
	return kv.Prefix(Owners.key(p, "", uint64(arena)))
}

// ThinnedKey names the mark on a piece of which a part is no longer used.
func ThinnedKey(p paddock.Partition, arena paddock.ArenaID, offset uint64) kv.Key {
	return Thinned.key(p, "", uint64(arena), offset)
}

// DeadKey names a Dead.
func DeadKey(p paddock.Partition, arena paddock.ArenaID, offset uint64) kv.Key {
	return DeadPieces.key(p, "", uint64(arena), offset)
}

// StandingKey names the epoch's Standing in p.
func StandingKey(p paddock.Partition, e paddock.Epoch) kv.Key {
	return Standings.key(p, "", uint64(e))
}

// ReceiptKey names a Receipt.
func ReceiptKey(p paddock.Partition, e paddock.Epoch, slot uint16) kv.Key {
	return Receipts.key(p, "", uint64(e), uint64(slot))
}

// ReceiptsOf returns all of the epoch's receipts in p.
func ReceiptsOf(p paddock.Partition, e paddock.Epoch) kv.Range {
	return kv.Prefix(Receipts.key(p, "", uint64(e)))
}

// GrantMarkKey names the mark of a key that mounts may have cached.
func GrantMarkKey(k kv.Key) kv.Key { return GrantMarks.key(k.Partition(), string(k[2:])) }

// Marked is the inverse of GrantMarkKey.
func Marked(mark kv.Key) kv.Key { return mark[:2] + mark[fieldsStart:] }

// WatchMarkKey names the mark of a watch.
func WatchMarkKey(p paddock.Partition, watch uint64) kv.Key { return WatchMarks.key(p, "", watch) }

// A Counter is a named number.
type Counter string

// The counters of every partition.
const (
	// LastSerial is the highest inode serial that has been set aside for use.
	LastSerial Counter = "serial"
	// InodeCount is how many Inode records there are.
	InodeCount Counter = "inodes"
	// OwnedBytes is the length of all pieces in the reverse map.
	OwnedBytes Counter = "bytes"
	// ClosedThrough is a time. An inode that was unlinked by then can no longer be opened.
	ClosedThrough Counter = "closed"
	// ClosedAhead is added to the clock to date an unlink. It keeps new ones after ClosedThrough when the clock has gone back.
	ClosedAhead Counter = "closed ahead"
	// Salvaged is set from a salvage until fsck has repaired the files. Meanwhile no orphan is freed.
	Salvaged Counter = "salvaged"
)

// The counters of the control partition.
const (
	LastEpoch Counter = "epoch"
	LastArena Counter = "arena"
	LastToken Counter = "token"
	// The arena numbers after SkippedAfter, through SkippedThrough, may have been used in a history that was lost.
	SkippedAfter   Counter = "skipped after"
	SkippedThrough Counter = "skipped through"
	// LastKeeper counts the leaders that have kept the leases.
	LastKeeper Counter = "keeper"
	// Checker is the epoch that has closed the filesystem to all others, if there is one.
	Checker Counter = "checker"
)

// Key names the counter in p.
func (c Counter) Key(p paddock.Partition) kv.Key { return Counters.key(p, string(c)) }

// doubts are the counters that mark files which a repair has changed, and has yet to report.
const doubts Counter = "doubt "

// DoubtKey names the counter in p that has the number of such a file.
func DoubtKey(p paddock.Partition, i paddock.Inode) kv.Key {
	return doubts.Key(p) + kv.Key(binary.BigEndian.AppendUint64(nil, uint64(i)))
}

// DoubtsIn returns all of those in p.
func DoubtsIn(p paddock.Partition) kv.Range { return kv.Prefix(doubts.Key(p)) }

// compactions are the counters of the control partition that say when compaction last moved pieces from one arena to another.
const compactions Counter = "compacted "

// CompactionKey names one of them.
func CompactionKey(from, to paddock.ArenaID) kv.Key {
	return CompactionsFrom(from).From + kv.Key(binary.BigEndian.AppendUint64(nil, uint64(to)))
}

// CompactedTo returns the second arena of a CompactionKey.
func CompactedTo(k kv.Key) paddock.ArenaID {
	return paddock.ArenaID(binary.BigEndian.Uint64([]byte(k[len(k)-8:])))
}

// CompactionsFrom returns those of the moves out of an arena.
func CompactionsFrom(a paddock.ArenaID) kv.Range {
	return kv.Prefix(Compactions().From + kv.Key(binary.BigEndian.AppendUint64(nil, uint64(a))))
}

// Compactions returns them all.
func Compactions() kv.Range { return kv.Prefix(compactions.Key(paddock.Control)) }

// EpochKey names an Epoch.
func EpochKey(e paddock.Epoch) kv.Key { return Epochs.key(paddock.Control, "", uint64(e)) }

// LatestEpochKey names the latest epoch that the holder of a credential took under a name.
func LatestEpochKey(holder, name string) kv.Key {
	return LatestEpochs.key(paddock.Control, holder+"\x00"+name)
}

// ArenaKey names an Arena.
func ArenaKey(a paddock.ArenaID) kv.Key { return Arenas.key(paddock.Control, "", uint64(a)) }

// TenureKey names a Tenure.
func TenureKey(e paddock.Epoch, t paddock.Token) kv.Key {
	return Tenures.key(paddock.Control, "", uint64(e), uint64(t))
}

// TenuresOf returns the epoch's tenures, in the order of their tokens.
func TenuresOf(e paddock.Epoch) kv.Range {
	return kv.Prefix(Tenures.key(paddock.Control, "", uint64(e)))
}

// SpareKey names the mark on an arena that has no owner and room for another.
func SpareKey(a paddock.ArenaID) kv.Key { return Spares.key(paddock.Control, "", uint64(a)) }

// BlockServerName returns the name in a BlockServer's key.
func BlockServerName(k kv.Key) string { return string(k[fieldsStart:]) }

// BlockServerKey names a BlockServer.
func BlockServerKey(name string) kv.Key { return BlockServers.key(paddock.Control, name) }

// ScrubKey names the Scrub.
func ScrubKey() kv.Key { return Scrubs.key(paddock.Control, "") }

// SweepKey names the request to sweep an arena. Whoever may have left orphans in
// it adds one, so that a sweep that is already under way cannot clear the request.
func SweepKey(a paddock.ArenaID) kv.Key { return Sweeps.key(paddock.Control, "", uint64(a)) }

// MetSinceRestore has the last restored backup after which the block server's disk was judged.
func MetSinceRestore(server string) Counter { return Counter("restored " + server) }

// RollbackNoted is set once a block server has shown a mark that a metadata server's boot had lost, and Salvaged was set for that.
func RollbackNoted(boot uint64) Counter { return Counter("rollback " + strconv.FormatUint(boot, 16)) }
