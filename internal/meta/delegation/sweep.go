package delegation

import (
	"context"
	"slices"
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

// sweep removes the shared delegations of fenced epochs, and their running programs. They are in nobody's way, but an input that is never written would keep them for good.
func sweep(ctx context.Context, db kv.DB, p paddock.Partition) error {
	if err := sweepRange(ctx, db, p, schema.Readers.In(p)); err != nil {
		return err
	}
	return sweepRange(ctx, db, p, schema.Runners.In(p))
}

func sweepRange(ctx context.Context, db kv.DB, p paddock.Partition, rest kv.Range) error {
	for {
		var page []kv.Key
		err := db.View(ctx, p, func(tx kv.Tx) error {
			page = kv.ScanKeys(tx, rest, sweepRows)
			return nil
		})
		if err != nil || len(page) == 0 {
			return err
		}
		err = db.Update(ctx, p, func(tx kv.Tx) error {
			for _, k := range slices.Backward(page) {
				if isVoid(tx, k) {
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

func isVoid(tx kv.Tx, row kv.Key) bool {
	file, epoch := schema.Number[paddock.Inode](row, 0), schema.Number[paddock.Epoch](row, 1)
	if epoch == 0 {
		return len(tx.Scan(schema.TableOf(row).Of(file).After(row), 1)) == 0
	}
	standing := namespace.StandingOf(tx, row.Partition(), epoch)
	return standing.Fenced && !standing.Unwarned
}
