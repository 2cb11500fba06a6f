package reclaim

import (
	"context"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/arena"
	"github.com/paddockfs/paddock/internal/wait"
)

// To move what a backup pins would take room, and give none back. So compaction passes over that, and returns to it afterwards.

// skipPinned returns where the compactor begins in an arena.
func (c *compactor) skipPinned(ctx context.Context, l arena.Layout, id paddock.ArenaID) (from uint64) {
	if c.eager {
		return 0
	}
	for _, server := range l.Arenas[id].Listed() {
		if page, err := ask(ctx, c.reclaimer, l, server, block.SurveyPage, &block.SurveyPageRequest{Arena: id, From: block.ArenaBytes - 1}); err == nil {
			from = max(from, page.PinnedTo)
		}
	}
	if from > 0 {
		c.candidates.pinned.Store(id, nil)
	}
	return from
}

func (r *reclaimer) returnToPinned(term context.Context) {
	for c := r.candidates; wait.For(term, compactPause); {
		for id := range c.pinned.Range {
			if r.isBackupOpen(term) {
				break
			}
			c.pinned.Delete(id)
			c.putBack(id.(paddock.ArenaID))
		}
	}
}

// isBackupOpen says so too if it cannot tell.
func (r *reclaimer) isBackupOpen(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, trashTimeout)
	defer cancel()
	var backup *schema.Backup
	err := r.store.View(ctx, paddock.Control, func(tx kv.Tx) error {
		backup = schema.Decoded[schema.Backup](tx.Get(schema.BackupKey()))
		return nil
	})
	return err != nil || backup != nil && backup.ID != 0
}
