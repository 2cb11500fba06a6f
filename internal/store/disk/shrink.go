package disk

import "context"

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
