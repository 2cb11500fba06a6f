package disk

import (
	"bytes"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/paddockfs/paddock"
)

// A directory of an older format is migrated in three steps, and a crash may come anywhere:
//
//  1. Claim gives the stamp the new format, and notes the old one there. Older programs refuse the directory from then on.
//  2. Migrate rewrites each database in the order of its keys. Every batch also says how far that has come, so no value is migrated twice.
//  3. Once both are durable, it takes the note out of the stamp.

// A Rewrite returns the value that a key of an older format has in paddock.Format, or nil to delete it. It must not change its arguments.
type Rewrite func(from int, key, value []byte) []byte

// A Migration has a Rewrite for each database.
type Migration struct{ Log, State Rewrite }

// cursorKey sorts after every other key. Its value is the first key that is yet to be migrated to this format.
var cursorKey = []byte{0xff, 0xff, paddock.Format}

// Migrate finishes the migration that Claim began, if it began one. Nothing else may use the disk meanwhile.
func (d *Disk) Migrate(ctx context.Context, m Migration) error {
	stamp, err := loadStamp(d.config)
	if err != nil || stamp == nil || stamp.MigratingFrom == 0 {
		return err
	}
	from := stamp.MigratingFrom
	d.config.Log.Info("migrating this disk, which older programs now refuse", "from_format", from, "to_format", paddock.Format)
	if err := d.Log.migrate(ctx, from, m.Log); err != nil {
		return err
	}
	if err := d.State.migrate(ctx, from, m.State); err != nil {
		return err
	}
	stamp.MigratingFrom = 0
	return stamp.save(d.config)
}

func (db *Database) migrate(ctx context.Context, from int, rewrite Rewrite) error {
	end := cursorKey[:2]
	cursor, err := Get(db, cursorKey)
	for err == nil && !bytes.Equal(cursor, end) {
		cursor, err = db.migrateSome(cursor, end, from, rewrite)
		err = errors.Join(err, ctx.Err())
	}
	if err != nil {
		return err
	}
	return db.Flush()
}

// migrateSome commits one batch, and returns the new cursor.
func (db *Database) migrateSome(cursor, end []byte, from int, rewrite Rewrite) ([]byte, error) {
	iter, err := db.NewIter(&pebble.IterOptions{LowerBound: cursor, UpperBound: end})
	if err != nil {
		return nil, err
	}
	batch, budget := db.NewBatch(), int(db.options.MemTableSize/8)
	for iter.First(); iter.Valid() && budget > 0; iter.Next() {
		key, old := iter.Key(), iter.Value()
		budget -= len(key) + len(old)
		switch value := rewrite(from, key, old); {
		case bytes.Equal(value, old):
		case value == nil:
			batch.Delete(key, nil)
		default:
			batch.Set(key, value, nil)
		}
	}
	next := end
	if iter.Valid() {
		next = bytes.Clone(iter.Key())
	}
	if err := iter.Close(); err != nil {
		batch.Close()
		return nil, err
	}
	batch.Set(cursorKey, next, nil)
	return next, db.Commit(batch, pebble.NoSync)
}
