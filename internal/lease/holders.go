package lease

import (
	"context"
	"fmt"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// Holders knows which credential took each epoch. That never changes, so any server may remember it.
type Holders struct {
	db    kv.DB
	known *lru.Cache[paddock.Epoch, string]
}

// NewHolders returns Holders that ask db.
func NewHolders(db kv.DB) *Holders {
	known, _ := lru.New[paddock.Epoch, string](1 << 14) // fails only for a size below 1
	return &Holders{db: db, known: known}
}

// Check refuses a caller whose credential did not take the epoch. It does not say that the epoch is live.
func (h *Holders) Check(ctx context.Context, e paddock.Epoch) error {
	holder, ok := h.known.Peek(e)
	if !ok {
		err := h.db.View(ctx, paddock.Control, func(tx kv.Tx) error {
			record := schema.GetEpoch(tx, e)
			if record == nil {
				return fmt.Errorf("epoch %d: %w", e, paddock.ErrFenced)
			}
			holder = record.Holder
			return nil
		})
		if err != nil {
			return err
		}
		h.known.Add(e, holder)
	}
	return checkHolder(ctx, e, holder)
}
