package host

import (
	"context"

	"github.com/paddockfs/paddock/internal/store/disk"
)

// migrate brings the rows in the state, and those in the logs' entries, to paddock.Format.
// Every server does the same to its own, so entries that were equal stay equal, and so do the states that they lead to.
func (h *Host) migrate(ctx context.Context, d *disk.Disk) error {
	return d.Migrate(ctx, disk.Migration{State: h.MigrateRow, Log: h.migrateEntry})
}

func (h *Host) migrateEntry(from int, key, value []byte) []byte {
	var e entry
	if !isEntryKey(key) || decode(value, &e) != nil || !hasWrites(e.unpack()) {
		return value
	}
	var migrated Writes
	err := Writes(e.Data).each(func(key, value []byte) error {
		if len(value) > 0 {
			value = h.MigrateRow(from, key, value)
		}
		migrated = migrated.Append(string(key), value)
		return nil
	})
	if err != nil {
		return value // the replica finds the damage when it reads the entry
	}
	e.Data = migrated
	return encode(&e)
}
