package host

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/paddockfs/paddock/internal/store/disk"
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
	mark, err := loadNumber(d.Log, markKey)
	if err != nil || mark == 0 {
		return err
	}
	if stored, err := disk.Get(d.Log, lineageKey); err != nil || len(stored) > 0 {
		return err
	}
	batch := d.Log.NewBatch()
	batch.Set(lineageKey, encode(h.panel.Own.Format1Lineage(h.Name, mark)), nil)
	batch.Set(notedKey, encode(numbers{neverNoted}), nil) // format 1 did not always keep a note
	return d.Log.Commit(batch, pebble.Sync)
}

func (h *Host) migrateEntry(from int, key, value []byte) []byte {
	var e entry
	if !isEntryKey(key) || decode(value, &e) != nil || !hasWrites(e.unpack()) {
		return value
	}
	migrated, err := Writes(e.Data).migrated(from, h.MigrateRow)
	if err != nil {
		return value // the replica finds the damage when it reads the entry
	}
	e.Data = migrated
	return encode(&e)
}
