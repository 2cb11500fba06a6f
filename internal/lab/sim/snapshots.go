package sim

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	past "github.com/paddockfs/paddock/internal/fs/history"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// An image is the rows of the tree at one snapshot.
type image map[kv.Key][]byte

// onStore runs work on the server that last led the control partition, if that is up.
func (c *Cluster) onStore(patience time.Duration, work func(context.Context, kv.DB) error) error {
	db := c.lastLeader(paddock.Control).store.Load()
	if db == nil {
		return paddock.ErrUnavailable
	}
	ctx, cancel := context.WithTimeout(c.ctx, patience)
	defer cancel()
	return work(ctx, db)
}

func imageAt(ctx context.Context, db kv.DB, n past.Number) (image, error) {
	rows := image{}
	for p := range paddock.Partition(db.Partitions()) {
		var found image
		err := db.View(ctx, p, func(tx kv.Tx) error {
			found = image{}
			for _, table := range []schema.Table{schema.Inodes, schema.Entries, schema.Extents, schema.Xattrs, schema.ChangeTimes, schema.Subdirectories} {
				kv.ScanAll(past.At(tx, n), table.In(p), func(k kv.Key, value []byte) { found[k] = value })
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
		maps.Copy(rows, found)
	}
	return rows, nil
}

// takeSnapshot takes one and notes what it shows, or deletes an earlier one. A fault may cut either short.
func (w *show) takeSnapshot(x *strike, _ int) {
	err := w.onStore(3*time.Second, func(ctx context.Context, db kv.DB) error {
		var n past.Number
		if noted := slices.Sorted(maps.Keys(w.images)); len(noted) > 0 && x.random.IntN(3) == 0 {
			n = pick(x.random, noted...)
			err := db.Update(ctx, paddock.Control, func(tx kv.Tx) error { return past.Delete(tx, db.Partitions(), n) })
			for p := paddock.Partition(0); err == nil && int(p) < db.Partitions(); p++ {
				err = past.Prune(ctx, db, p, n)
			}
			return err
		}
		err := db.Update(ctx, paddock.Control, func(tx kv.Tx) error {
			n = past.Take(tx, db.Partitions())
			return nil
		})
		if err != nil {
			return err
		}
		rows, err := imageAt(ctx, db, n)
		if err == nil {
			w.images[n] = rows
		}
		return err
	})
	w.log.Info("SNAPSHOT", "err", err)
}

// judgeSnapshots wants each listed snapshot to be a whole tree, and the one that it showed at first.
func (w *show) judgeSnapshots() {
	var listed []past.Number
	w.Tamper(paddock.Control, func(tx kv.Tx) { listed = past.Listed(tx, paddock.Control) })
	compared := 0
	for _, n := range listed {
		var rows image
		w.Await("a snapshot can be read", time.Minute, func() bool {
			return w.onStore(10*time.Second, func(ctx context.Context, db kv.DB) (err error) {
				rows, err = imageAt(ctx, db, n)
				return err
			}) == nil
		})
		if first, ok := w.images[n]; ok {
			if compared++; !maps.EqualFunc(first, rows, bytes.Equal) {
				w.Errorf("snapshot %d has changed", n)
			}
		}
		w.expectWhole(n, rows)
	}
	w.log.Info("JUDGED THE SNAPSHOTS", "listed", len(listed), "compared", compared)
}

// expectWhole fails if a transaction is in the image only in part.
func (w *show) expectWhole(n past.Number, rows image) {
	allocated := map[paddock.Inode]uint64{}
	for k, value := range rows {
		switch id := schema.Number[paddock.Inode](k, 0); schema.TableOf(k) {
		case schema.Entries:
			record := schema.Decoded[schema.Inode](rows[schema.InodeKey(schema.Decoded[schema.Entry](value).Inode)])
			if record == nil || !slices.Contains(record.Links, schema.Link{Dir: id, Name: schema.Name(k)}) {
				w.Errorf("in snapshot %d, the entry %q dangles", n, k)
			}
		case schema.Inodes:
			record := schema.Decoded[schema.Inode](value)
			allocated[id] -= record.Allocated
			for _, link := range record.Links {
				if entry := schema.Decoded[schema.Entry](rows[schema.EntryKey(link.Dir, link.Name)]); entry == nil || entry.Inode != id {
					w.Errorf("in snapshot %d, inode %d lacks its entry %q", n, id, link.Name)
				}
			}
		case schema.Extents:
			allocated[id] += uint64(schema.Decoded[schema.Extent](value).Length)
		}
	}
	for id, excess := range allocated {
		if excess != 0 {
			w.Errorf("in snapshot %d, the extents of inode %d do not add up", n, id)
		}
	}
}
