package kv

import (
	"context"
)

// pageRows is how many rows one scan of a long range asks for.
const pageRows = 1024

// ScanAll visits every row of r, however many, in one transaction.
func ScanAll(tx Tx, r Range, visit func(Key, []byte)) {
	for more := true; more; {
		r, more = visitPage(r, tx.Scan(r, pageRows), visit)
	}
}

// A KeyScanner is a Tx that can scan without copying the values.
type KeyScanner interface {
	ScanKeys(r Range, limit int) []Key
}

// ScanKeys is Scan for a caller that needs no values, which may be large.
func ScanKeys(tx Tx, r Range, limit int) []Key {
	if scanner, ok := tx.(KeyScanner); ok {
		return scanner.ScanKeys(r, limit)
	}
	return KeysIn(tx.Scan(r, limit))
}

// KeysIn returns the keys of rows.
func KeysIn(rows []Pair) (keys []Key) {
	for _, row := range rows {
		keys = append(keys, row.Key)
	}
	return keys
}

// ViewAll visits every row of r, with a transaction for each page. So the rows are
// not all from one moment, and a range that keeps changing is still read to its end.
func ViewAll(ctx context.Context, db DB, r Range, visit func(Key, []byte)) error {
	for more := true; more; {
		var page []Pair
		err := db.View(ctx, r.From.Partition(), func(tx Tx) error {
			page = tx.Scan(r, pageRows)
			return nil
		})
		if err != nil {
			return err
		}
		r, more = visitPage(r, page, visit)
	}
	return nil
}

func visitPage(r Range, page []Pair, visit func(Key, []byte)) (rest Range, more bool) {
	for _, row := range page {
		visit(row.Key, row.Value)
	}
	if len(page) < pageRows {
		return Range{}, false
	}
	return r.After(page[len(page)-1].Key), true
}
