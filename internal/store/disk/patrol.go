package disk

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	patrolBytesPerSecond = 8 << 20
	patrolRest           = time.Minute
)

// Patrol reads every table against its checksums, over and over, until ctx ends or it finds damage.
// Nothing else reads most of a follower's tables, and damage must be found while the other replicas are sound.
//
// A read that fails is not damage: it may strike every server at once, and pass. If it lasts, Patrol
// fails with an error that is not paddock.ErrCorrupt, so the server stops and leaves its disk as it is.
func (d *Disk) Patrol(ctx context.Context) error {
	for {
		if err := d.State.patrol(ctx, stateDir); err != nil {
			return err
		}
		if err := d.Log.patrol(ctx, logDir); err != nil || !wait.For(ctx, patrolRest) {
			return err
		}
	}
}

func (db *Database) patrol(ctx context.Context, dir string) error {
	levels, err := db.db.SSTables()
	if err != nil {
		return err
	}
	for _, table := range slices.Concat(levels...) {
		if !wait.For(ctx, time.Duration(table.Size)*(time.Second/patrolBytesPerSecond)) {
			return nil
		}
		path := db.disk.path(dir, fmt.Sprint(table.BackingSSTNum, ".sst"))
		err := db.verify(ctx, path)
		if isEnvironment(err) {
			db.disk.config.Log.Warn("a table could not be read, and will be tried once more", "error", err)
			if !wait.For(ctx, patrolRest) {
				return nil
			}
			err = db.verify(ctx, path)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// verify has a reader of its own, since Pebble's would answer from its cache.
func (db *Database) verify(ctx context.Context, path string) error {
	file, err := db.disk.fs.Open(path, vfs.SequentialReadsOption)
	if err != nil {
		return nil // a compaction has replaced it
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	table, err := sstable.NewReader(ctx, readable, db.options.MakeReaderOptions())
	if err == nil {
		err = errors.Join(table.ValidateBlockChecksums(), table.Close())
	} else {
		readable.Close()
	}
	if isEnvironment(err) {
		return fmt.Errorf("reading %s: %w", path, err)
	}
	if err != nil {
		return fmt.Errorf("%s: %w: %v", path, paddock.ErrCorrupt, err)
	}
	return nil
}
