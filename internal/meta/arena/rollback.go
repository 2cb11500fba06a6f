package arena

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/store"
)

const (
	// leastLeap is all that a counter gains if the clock is far behind.
	leastLeap = 1 << 24
	// everyPartition is the control partition's schema.Salvaged when it stands for the others too.
	everyPartition = 2
)

// WentBack reports whether p has gone back in time, and has not been repaired since.
func WentBack(tx kv.Tx, p paddock.Partition) bool {
	return schema.Salvaged.Read(tx, p) != 0 || schema.Salvaged.Read(tx, paddock.Control) == everyPartition
}

// AnyWentBack reports whether some partition has gone back in time, and has not been repaired since.
// One that says so is enough. Otherwise it needs them all.
func AnyWentBack(ctx context.Context, db kv.DB) (bool, error) {
	ctx, found := context.WithCancelCause(ctx)
	defer found(nil)
	var views errgroup.Group
	for p := range paddock.Partition(db.Partitions()) {
		views.Go(func() error {
			wentBack := false
			err := db.View(ctx, p, func(tx kv.Tx) error {
				wentBack = schema.Salvaged.Read(tx, p) != 0
				return nil
			})
			if err != nil {
				return fmt.Errorf("partition %d: %w", p, err)
			} else if wentBack {
				found(errWentBack)
			}
			return nil
		})
	}
	if err := views.Wait(); context.Cause(ctx) != errWentBack {
		return false, err
	}
	return true, nil
}

var errWentBack = errors.New("a partition has gone back in time")

// NoteRollback makes the filesystem count as salvaged if the block server has seen a history that the
// metadata servers have lost. It may then hold the only copies of pieces that compaction moved in that history,
// so nothing on it may be freed as an orphan, or lent, until this has returned nil.
//
// It changes only the control partition, since a sweep needs them all, and fsck searches if any is salvaged.
// Epochs are left alone: mounts may have joined since, and one that saw the lost history stops by itself.
func NoteRollback(ctx context.Context, s *store.Store, said *block.Description, log *slog.Logger) error {
	rollback, isNews := rollbackShown(s, said), false
	err := s.Update(ctx, paddock.Control, func(tx kv.Tx) error {
		if said.Backup != 0 && said.Backup == store.RestoredBackup(tx) {
			return errReverting
		}
		isNews = missedRestore(tx, said)
		if rollback != 0 && schema.RollbackNoted(rollback).Read(tx, paddock.Control) == 0 {
			schema.RollbackNoted(rollback).Set(tx, paddock.Control, 1)
			isNews = true
		}
		if isNews {
			schema.Salvaged.Set(tx, paddock.Control, everyPartition)
			Salvaged(tx, func(counter int64) int64 { return max(counter+leastLeap, clockFloor(time.Now())) })
		}
		return nil
	})
	if err == nil && isNews {
		log.Warn(`a block server has seen changes that the metadata servers no longer have: they were put back to older disks; `+
			`stop every mount and run "paddock fsck --repair", which finds the files that have moved since`, "server", said.Name)
	}
	return err
}

func rollbackShown(s *store.Store, said *block.Description) uint64 {
	return cmp.Or(s.RollbackPast(said.Marks), said.Rollback)
}

// A showing is what one run of a block server tells of lost histories.
type showing struct{ boot, rollback uint64 }

// noteRollback asks the store once for each run of a server, which shows its latest rollback for good.
func (t *term) noteRollback(ctx context.Context, said *block.Description) error {
	shown := showing{said.Boot, rollbackShown(t.Store, said)}
	if _, noted := t.rollbacks.Load(shown); noted || shown.rollback == 0 && t.restored == 0 {
		return nil
	}
	err := NoteRollback(ctx, t.Store, said, t.Log)
	if err == nil {
		err = t.reload(ctx) // every server may have to catch up again
	}
	if err == nil {
		t.rollbacks.Store(shown, true)
	}
	return err
}
