package delegation

import (
	"context"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

const (
	sweepPause = time.Minute
	sweepRows  = 1024
)

// sweep removes the shared delegations of fenced epochs. They are in nobody's way, but an input that is never written would keep them for good.
func sweep(ctx context.Context, db kv.DB, p paddock.Partition) error {
	for rest := schema.Readers.In(p); ; {
		var page []kv.Key
		err := db.View(ctx, p, func(tx kv.Tx) error {
			page = kv.ScanKeys(tx, rest, sweepRows)
			return nil
		})
		if err != nil || len(page) == 0 {
			return err
		}
		err = db.Update(ctx, p, func(tx kv.Tx) error {
			for _, k := range page {
				if namespace.StandingOf(tx, p, schema.Number[paddock.Epoch](k, 1)).Fenced {
					tx.Delete(k)
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		rest = rest.After(page[len(page)-1])
	}
}
