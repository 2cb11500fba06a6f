package host

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/paddockfs/paddock/internal/store/disk"
	"github.com/paddockfs/paddock/internal/store/host/raftlog"
)

// migrate brings the rows in the state, and those in the logs' entries, to paddock.Format.
// Every server does the same to its own, so entries that were equal stay equal, and so do the states that they lead to.
func (h *Host) migrate(ctx context.Context, d *disk.Disk) error {
	if err := d.Migrate(ctx, disk.Migration{State: h.MigrateRow, Log: h.migrateEntry}); err != nil {
		return err
	}
	return h.migrateLineage(d)
}

// migrateLineage gives one to a disk of format 1, which kept its starts in the witness's ledger.
func (h *Host) migrateLineage(d *disk.Disk) error {
	mark, err := disk.LoadNumber(d.Log, markKey)
	if err != nil || mark == 0 {
		return err
	}
	if stored, err := disk.Get(d.Log, lineageKey); err != nil || len(stored) > 0 {
		return err
	}
	return d.Log.Set(lineageKey, disk.Encode(h.panel.Own.Format1Lineage(h.Name, mark)), pebble.Sync)
}

func (h *Host) migrateEntry(from int, key, value []byte) []byte {
	var e raftlog.Entry
	if !raftlog.IsEntryKey(key) || disk.Decode(value, &e) != nil || !raftlog.HasWrites(e.Unpack()) {
		return value
	}
	migrated, err := raftlog.Writes(e.Data).Migrated(from, h.MigrateRow)
	if err != nil {
		return value // the replica finds the damage when it reads the entry
	}
	e.Data = migrated
	return disk.Encode(&e)
}
