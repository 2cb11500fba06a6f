package disk

import (
	"cmp"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// EstimateDiskUsage returns the room that a span takes in tables. Pebble's method of this name races with its compactions.
func (db *Database) EstimateDiskUsage(start, end []byte) (bytes uint64, _ error) {
	levels, err := db.db.SSTables(pebble.WithKeyRangeFilter(start, end), pebble.WithApproximateSpanBytes())
	for _, table := range slices.Concat(levels...) {
		bytes += table.ApproximateSpanBytes
	}
	return bytes, err
}

// Shrink gives back the room of all that has been deleted, if the tables take more than that many bytes. Writes go on meanwhile.
// The rows that are left are copied first, so it does nothing unless they are the lesser part, and fit with room to spare.
func (db *Database) Shrink(ctx context.Context, aboveBytes uint64) error {
	start, end := []byte{0}, []byte{0xff, 0xff}
	taken, err := db.EstimateDiskUsage(start, end)
	if err != nil || taken <= aboveBytes {
		return err
	}
	_, free := db.disk.Usage()
	if fit, err := db.rowsFit(min(taken/2, uint64(free)*3/4)); err != nil || !fit {
		return err
	}
	if err := db.Flush(); err != nil {
		return err
	}
	ctx, cancel := db.disk.WhileHealthy(ctx)
	defer cancel()
	return db.db.Compact(ctx, start, end, false)
}

func (db *Database) rowsFit(limitBytes uint64) (bool, error) {
	rows, err := db.NewIter(nil)
	if err != nil {
		return false, err
	}
	bytes := uint64(0)
	for rows.First(); rows.Valid() && bytes <= limitBytes; rows.Next() {
		bytes += uint64(len(rows.Key()) + len(rows.Value()))
	}
	return bytes <= limitBytes, rows.Close()
}

// Purge gives back the room that one table's deletes would free. Pebble waits until their
// level is large, which on a disk that refuses to grow is never. A table's span is copied first, so it must fit with room to spare.
func (db *Database) Purge(ctx context.Context) error {
	const worthwhile = 16 // times as much is copied as freed, at most
	levels, err := db.db.SSTables()
	if err != nil {
		return err
	}
	freed := func(t pebble.SSTableInfo) uint64 {
		return t.TableStats.PointDeletionsBytesEstimate + t.TableStats.RangeDeletionsBytesEstimate
	}
	tables := slices.DeleteFunc(slices.Concat(levels[:len(levels)-1]...), func(t pebble.SSTableInfo) bool { return freed(t) == 0 })
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int { return cmp.Compare(freed(b), freed(a)) })
	_, free := db.disk.Usage()
	for _, table := range tables {
		start, end := table.Smallest.UserKey, append(slices.Clip(table.Largest.UserKey), 0)
		taken, err := db.EstimateDiskUsage(start, end)
		if err != nil {
			return err
		}
		if copied := taken - min(taken/2, freed(table)); copied <= uint64(free)*3/4 && copied <= worthwhile*freed(table) {
			ctx, cancel := db.disk.WhileHealthy(ctx)
			defer cancel()
			return db.db.Compact(ctx, start, end, false)
		}
	}
	return nil
}
