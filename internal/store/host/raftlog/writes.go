package raftlog

import (
	"encoding/binary"
	"fmt"
	"math/bits"

	"github.com/cockroachdb/pebble/v2"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/store/disk"
)

// Writes is what an entry of the log holds: keys and their new values, each
// preceded by its length. An empty value deletes its key.
type Writes []byte

// Append returns w with one more write.
func (w Writes) Append(key string, value []byte) Writes { return appendWrite(w, key, value) }

// AppendPair is Append for a key that is in bytes.
func (w Writes) AppendPair(pair KeyValue) Writes { return appendWrite(w, pair.Key, pair.Value) }

func appendWrite[Key string | []byte](w Writes, key Key, value []byte) Writes {
	w = append(binary.AppendUvarint(w, uint64(len(key))), key...)
	return append(binary.AppendUvarint(w, uint64(len(value))), value...)
}

// LengthOf returns what a write adds to Writes.
func LengthOf(pair KeyValue) int { return fieldLength(pair.Key) + fieldLength(pair.Value) }

func fieldLength(field []byte) int { return (bits.Len(uint(len(field))|1)+6)/7 + len(field) }

// Fill returns w with the iterator's rows from where it stands, until it has limit bytes.
func (w Writes) Fill(rows *pebble.Iterator, limit int) Writes {
	for ; rows.Valid() && len(w) < limit; rows.Next() {
		w = appendWrite(w, rows.Key(), rows.Value())
	}
	return w
}

// Cut returns the first write and the rest. It reports false if there is no whole one.
func (w Writes) Cut() (key, value []byte, rest Writes, ok bool) {
	if key, w, ok = w.cutField(); ok {
		value, rest, ok = w.cutField()
	}
	return key, value, rest, ok
}

func (w Writes) cutField() (field []byte, rest Writes, ok bool) {
	length, n := binary.Uvarint(w)
	if n <= 0 || length > uint64(len(w)-n) {
		return nil, nil, false
	}
	return w[n : n+int(length)], w[n+int(length):], true
}

// Each visits the writes in order.
func (w Writes) Each(visit func(key, value []byte) error) error {
	for len(w) > 0 {
		key, value, rest, ok := w.Cut()
		if w = rest; !ok {
			return fmt.Errorf("a list of writes is cut short: %w", paddock.ErrCorrupt)
		}
		if err := visit(key, value); err != nil {
			return err
		}
	}
	return nil
}

// HasWrites tells the entries that came from a Term from those that Raft makes for itself.
func HasWrites(e *pb.Entry) bool { return e.GetType() == pb.EntryNormal && len(e.GetData()) > 0 }

// Migrated returns what writes of the given format are in paddock.Format.
func (w Writes) Migrated(from int, rewrite disk.Rewrite) (migrated Writes, _ error) {
	err := w.Each(func(key, value []byte) error {
		if len(value) > 0 {
			value = rewrite(from, key, value)
		}
		migrated = migrated.Append(string(key), value)
		return nil
	})
	return migrated, err
}
