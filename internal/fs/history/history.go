// Package history keeps the old values of the keys that make up the tree, so that the tree can be read as it stood at a snapshot.
// It knows keys and not inodes, and does nothing to keep the pieces that old extents name.
//
// Every partition has:
//
//	f             the number of the last snapshot that was taken, and those of the ones that are listed
//	H key number  the value that key had when that snapshot was the last, before its first change
//	j number key  present with each H row, so that pruning and comparing cost what has changed
//
// The invariants:
//
//   - One transaction rewrites f in every partition, and every change to a kept key compares f in that key's partition.
//     So each change falls wholly before a snapshot or wholly after it.
//   - At a listed snapshot, a key had the value of its first H row whose number is no lower, or else has the same value still.
//   - So a row serves the snapshots after the key's previous row, up to its own number. It is dropped only when none of those is listed.
package history

import (
	"encoding/binary"
	"fmt"
	"slices"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// A Number names a snapshot. Numbers rise from 1, and are never used again.
type Number uint64

const (
	listTable, rowTable, indexTable = "f", "H", "j"
	numberBytes                     = 8
	// maxNumber leaves a number's first byte zero, which rowsIn depends on.
	maxNumber = 1<<56 - 1
)

func isKept(k kv.Key) bool {
	switch schema.TableOf(k) {
	case schema.Inodes, schema.Entries, schema.Extents, schema.Xattrs, schema.ChangeTimes, schema.Subdirectories:
		return true
	}
	return false
}

func prefixOf(p paddock.Partition) kv.Key {
	return kv.Key(binary.BigEndian.AppendUint16(nil, uint16(p)))
}

func (n Number) key() kv.Key { return kv.Key(binary.BigEndian.AppendUint64(nil, uint64(n))) }

func numberIn(k kv.Key) Number { return Number(binary.BigEndian.Uint64([]byte(k))) }

// rowKey sorts as k does, since the keys of a kept table either have one length or end in a name that has no zero byte.
func rowKey(k kv.Key, n Number) kv.Key { return k[:2] + rowTable + k[2:] + "\x00" + n.key() }

func splitRowKey(row kv.Key) (kv.Key, Number) {
	end := len(row) - numberBytes
	return row[:2] + row[3:end-1], numberIn(row[end:])
}

// rowsOf returns k's rows from one number through another.
func rowsOf(k kv.Key, from, through Number) kv.Range {
	return kv.Range{From: rowKey(k, from), To: rowKey(k, through) + "\x00"}
}

// rowsIn returns the rows of every key in r, and perhaps those of the keys at its edges.
func rowsIn(r kv.Range) kv.Range {
	return kv.Range{From: r.From[:2] + rowTable + r.From[2:], To: r.To[:2] + rowTable + r.To[2:] + "\x01"}
}

func indexKey(k kv.Key, n Number) kv.Key { return k[:2] + indexTable + n.key() + k[2:] }

func splitIndexKey(index kv.Key) (kv.Key, Number) {
	return index[:2] + index[3+numberBytes:], numberIn(index[3:])
}

// indexBetween returns p's index from one number up to another.
func indexBetween(p paddock.Partition, from, to Number) kv.Range {
	return kv.Range{From: prefixOf(p) + indexTable + from.key(), To: prefixOf(p) + indexTable + to.key()}
}

// A row's value is a byte and then the old value, which is empty if the key was absent.
func rowValue(old []byte) []byte { return append([]byte{0}, old...) }

func oldValue(row []byte) []byte {
	if len(row) <= 1 {
		return nil
	}
	return row[1:]
}

// A list is what f holds: last, and then the listed numbers in rising order.
type list []byte

func readList(tx kv.Tx, p paddock.Partition) list {
	value := tx.Get(prefixOf(p) + listTable)
	if len(value)%numberBytes != 0 {
		tx.Fail(fmt.Errorf("partition %d's list of snapshots does not decode: %w", p, paddock.ErrCorrupt))
		return nil
	}
	return value
}

func (l list) last() Number {
	if len(l) == 0 {
		return 0
	}
	return Number(binary.BigEndian.Uint64(l))
}

func (l list) isEmpty() bool { return len(l) <= numberBytes }

func (l list) numbers() (listed []Number) {
	for at := numberBytes; at < len(l); at += numberBytes {
		listed = append(listed, Number(binary.BigEndian.Uint64(l[at:])))
	}
	return listed
}

func putList(tx kv.Tx, partitions int, last Number, listed []Number) {
	value := []byte(last.key())
	for _, n := range listed {
		value = append(value, n.key()...)
	}
	for p := range paddock.Partition(partitions) {
		tx.Put(prefixOf(p)+listTable, value)
	}
}

// Take lists a new snapshot, whose instant is the transaction's. It writes one key in each partition, however much they hold.
func Take(tx kv.Tx, partitions int) Number {
	old := readList(tx, paddock.Control)
	n := old.last() + 1
	putList(tx, partitions, n, append(old.numbers(), n))
	return n
}

// Delete takes a snapshot off the list. Prune then drops its rows.
func Delete(tx kv.Tx, partitions int, n Number) error {
	old := readList(tx, paddock.Control)
	listed := old.numbers()
	at := slices.Index(listed, n)
	if at < 0 {
		return syscall.ENOENT
	}
	putList(tx, partitions, old.last(), slices.Delete(listed, at, at+1))
	return nil
}

// Listed returns the snapshots that p knows of, in rising order.
func Listed(tx kv.Tx, p paddock.Partition) []Number { return readList(tx, p).numbers() }
