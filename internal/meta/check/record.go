package check

import (
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/store"
)

// A form is what the rows of one table look like.
type form struct {
	// numbers is how many a key has, and named whether a name follows them.
	numbers int
	named   bool
	// decodes is nil if another rule has a better cure for a bad value than the record rule's.
	decodes func([]byte) bool
}

func decodes[T any](value []byte) bool { return schema.Decoded[T](value) != nil }

var forms = [256]form{
	schema.Inodes:          {1, false, nil},
	schema.Entries:         {1, true, nil},
	schema.ChangeTimes:     {1, false, kv.IsCounter},
	schema.UnkeptDeletes:   {1, false, kv.IsCounter},
	schema.Departures:      {1, false, kv.IsCounter},
	schema.Subdirectories:  {1, false, kv.IsCounter},
	schema.Extents:         {2, false, nil},
	schema.Xattrs:          {1, true, decodes[schema.Xattr]},
	schema.FileLocks:       {1, false, decodes[schema.Locks]},
	schema.Readers:         {2, false, kv.IsCounter},
	schema.UnlinkedInodes:  {1, false, decodes[schema.Unlinked]},
	schema.TrashEntries:    {1, true, decodes[schema.TrashEntry]},
	schema.TrashPolicies:   {1, false, kv.IsCounter},
	schema.IncompleteFiles: {2, false, kv.IsCounter},
	schema.OpenIntents:     {2, false, kv.IsCounter},
	schema.Runners:         {2, false, kv.IsCounter},
	schema.PendingUsage:    {1, true, kv.IsCounter},
	schema.TotalUsage:      {2, true, kv.IsCounter},
	schema.QuotaStates:     {1, false, kv.IsCounter},
	schema.Owners:          {2, false, nil},
	schema.Digests:         {1, false, kv.IsCounter},
	schema.Thinned:         {2, false, kv.IsCounter},
	schema.DeadPieces:      {2, false, decodes[schema.Dead]},
	schema.Standings:       {1, false, decodes[schema.Standing]},
	schema.Receipts:        {2, false, decodes[schema.Receipt]},
	schema.Counters:        {0, true, kv.IsCounter},
	schema.Epochs:          {1, false, decodes[schema.Epoch]},
	schema.LatestEpochs:    {0, true, kv.IsCounter},
	schema.Arenas:          {1, false, decodes[schema.Arena]},
	schema.Placements:      {0, true, kv.IsCounter},
	schema.CopySets:        {0, true, kv.IsCounter},
	schema.Unhealed:        {1, false, kv.IsCounter},
	schema.Tenures:         {2, false, decodes[schema.Tenure]},
	schema.Spares:          {1, false, kv.IsCounter},
	schema.BlockServers:    {0, true, decodes[schema.BlockServer]},
	schema.Sweeps:          {1, false, kv.IsCounter},
	schema.Backups:         {0, false, decodes[schema.Backup]},
	schema.MountNames:      {0, true, decodes[schema.MountName]},
	schema.Scrubs:          {0, false, decodes[schema.Scrub]},

	schema.SnapshotHeads:     {0, false, decodes[schema.SnapshotHead]},
	schema.Snapshots:         {1, false, decodes[schema.Snapshot]},
	schema.Prunes:            {1, false, kv.IsCounter},
	schema.History:           {1, true, decodes[schema.OldValue]},
	schema.SnapshotSchedules: {0, false, decodes[schema.SnapshotSchedule]},
}

// nodeTables are keyed by inode first. The ledger is every other table but the reverse map, the directories' totals, and history with its marks.
var (
	nodeTables = []schema.Table{schema.Inodes, schema.Entries, schema.ChangeTimes, schema.UnkeptDeletes, schema.Departures, schema.Subdirectories,
		schema.Extents, schema.Xattrs, schema.FileLocks, schema.UnlinkedInodes, schema.TrashEntries, schema.IncompleteFiles}
	ledgerTables = []schema.Table{schema.Digests, schema.Thinned, schema.DeadPieces, schema.Standings, schema.Receipts, schema.Readers, schema.Runners, schema.OpenIntents, schema.TrashPolicies, schema.Counters,
		schema.PendingUsage, schema.QuotaStates, schema.SnapshotHeads, schema.Snapshots, schema.Prunes, schema.SnapshotSchedules,
		schema.Epochs, schema.LatestEpochs, schema.MountNames, schema.Arenas, schema.Placements, schema.CopySets, schema.Unhealed, schema.Tenures, schema.Spares, schema.BlockServers, schema.Sweeps, schema.Scrubs, schema.Backups}
)

func inodeOf(k kv.Key) paddock.Inode { return schema.Number[paddock.Inode](k, 0) }

func arenaOf(k kv.Key) paddock.ArenaID { return schema.Number[paddock.ArenaID](k, 0) }

// wellFormed reports whether the key could have been made by package schema.
func wellFormed(k kv.Key) bool {
	table := schema.TableOf(k)
	rest := len(k) - len(schema.ScrubKey()) - 8*forms[table].numbers
	if rest < 0 || (rest > 0) != forms[table].named {
		return false
	}
	switch table {
	case schema.History:
		return isHistoryKey(k)
	case schema.OpenIntents:
		file := schema.Number[paddock.Inode](k, 1)
		return file != 0 && file.Partition() == k.Partition()
	case schema.TrashEntries:
		link := schema.TrashLinkOf(k)
		return link.Key() == k && namespace.CheckName(link.Name) == nil
	case schema.Entries, schema.Xattrs:
		checkName := namespace.CheckName
		if table == schema.Xattrs {
			checkName = namespace.CheckXattrName
		}
		if checkName(schema.Name(k)) != nil {
			return false
		}
		fallthrough
	case schema.Inodes, schema.ChangeTimes, schema.UnkeptDeletes, schema.Departures, schema.Subdirectories, schema.Extents, schema.FileLocks, schema.UnlinkedInodes, schema.TrashPolicies, schema.IncompleteFiles:
		return inodeOf(k) != 0 && inodeOf(k).Partition() == k.Partition()
	}
	return true
}

// record is the rule that a row makes sense by itself, and that a dead piece has no Owner.
func (q *inquiry) record(k kv.Key, value []byte) {
	table := schema.TableOf(k)
	switch {
	case value == nil:
	case !wellFormed(k):
		q.find(BadRecord, func() { q.tx.Delete(k) }, "the key %q makes no sense", k)
	case forms[table].decodes != nil && !forms[table].decodes(value), table == schema.Xattrs && !schema.Decoded[schema.Xattr](value).IsNamed(schema.Name(k)):
		q.find(BadRecord, func() { q.replace(k) }, "the value of %q does not decode", k)
	case table == schema.TrashEntries:
		q.trashEntry(k, schema.Decoded[schema.TrashEntry](value))
	case table == schema.History:
		q.historyRow(k, schema.Decoded[schema.OldValue](value))
	case table == schema.Snapshots && k.Partition() == paddock.Control:
		q.snapshot(schema.SnapshotIn(k))
	case table == schema.OpenIntents:
		q.intent(k)
	case table == schema.Arenas:
		q.indexed(arenaOf(k), schema.Decoded[schema.Arena](value))
	case table == schema.Placements, table == schema.CopySets:
		q.indexRow(k)
	case table == schema.DeadPieces:
		if q.tx.Get(schema.OwnerKey(k.Partition(), arenaOf(k), schema.Number[uint64](k, 1))) != nil {
			q.find(WronglyCondemned, func() { q.tx.Delete(k) }, "arena %d has a piece at %d that is both owned and dead", arenaOf(k), schema.Number[uint64](k, 1))
		}
	}
}

// replace removes a row that does not decode, unless its absence would mean something
// worse. Later rules make good what can be: an arena's record, a count, a leak.
func (q *inquiry) replace(k kv.Key) {
	switch schema.TableOf(k) {
	case schema.Standings:
		schema.Put(q.tx, k, &schema.Standing{Fenced: true})
	case schema.UnlinkedInodes:
		schema.Put(q.tx, k, &schema.Unlinked{Time: time.Now().UnixNano()})
	case schema.TrashPolicies, schema.Prunes:
		q.tx.Put(k, kv.CounterValue(1))
	case schema.History:
		schema.Put(q.tx, k, unreadable)
	case schema.Snapshots:
		schema.Put(q.tx, k, &schema.Snapshot{})
	case schema.SnapshotHeads:
		q.mendHead(k.Partition())
	default:
		q.tx.Delete(k)
	}
}

// fence is the rule that a fenced epoch is refused in a partition. The key is that of its Standing there.
func (q *inquiry) fence(k kv.Key) {
	epoch := schema.Number[paddock.Epoch](k, 0)
	if standing := schema.Decoded[schema.Standing](q.tx.Get(k)); standing != nil && standing.Fenced {
		return
	}
	// An epoch that was given out and has no record was fenced long ago, or in a history that a salvage has lost.
	stored := q.tx.Get(schema.EpochKey(epoch))
	isForgotten := stored == nil && epoch != 0 && uint64(epoch) <= uint64(max(schema.LastEpoch.Read(q.tx, paddock.Control), 0))
	if record := schema.Decoded[schema.Epoch](stored); isForgotten || record != nil && record.State == schema.Fenced {
		q.find(UnfinishedFence, func() { schema.Put(q.tx, k, &schema.Standing{Fenced: true}) },
			"epoch %d is fenced, but partition %d does not refuse it", epoch, k.Partition())
	}
}

// intent is the rule that no file counts as being written by an epoch whose fence is recorded.
func (q *inquiry) intent(k kv.Key) {
	epoch := schema.Number[paddock.Epoch](k, 0)
	if standing := schema.Decoded[schema.Standing](q.tx.Get(schema.StandingKey(k.Partition(), epoch))); standing == nil || !standing.Fenced {
		return
	}
	stored := q.tx.Get(schema.EpochKey(epoch))
	if record := schema.Decoded[schema.Epoch](stored); stored == nil || record != nil && record.State == schema.Fenced && !record.Unlisted {
		q.find(UnfinishedFence, func() { namespace.BreakIntent(q.tx, k) },
			"epoch %d is fenced, but still counts as writing inode %d", epoch, schema.Number[paddock.Inode](k, 1))
	}
}

// transaction is the rule that the store can finish a transaction that it has begun. One that it cannot is given up,
// and whatever it did in other partitions is then for the other rules to square.
func (q *inquiry) transaction(k kv.Key, value []byte) {
	if why := store.WhyStranded(k, value, q.partitions); value != nil && why != nil {
		q.find(UnfinishedTransaction, func() { q.tx.Delete(k) }, "partition %d cannot finish %q: %v", k.Partition(), k, why)
	}
}
