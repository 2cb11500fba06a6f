package raftlog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/store/disk"
)

// Writes is what an entry of the log holds: keys and their new values, each
// preceded by its length. An empty value deletes its key.
type Writes []byte

// Append returns w with one more write.
func (w Writes) Append(key string, value []byte) Writes {
	w = append(binary.AppendUvarint(w, uint64(len(key))), key...)
	return append(binary.AppendUvarint(w, uint64(len(value))), value...)
}

// Fill returns w with the iterator's rows from where it stands, until it has limit bytes.
func (w Writes) Fill(rows *pebble.Iterator, limit int) Writes {
	for ; rows.Valid() && len(w) < limit; rows.Next() {
		w = w.Append(string(rows.Key()), rows.Value())
	}
	return w
}

// Each visits the writes in order.
func (w Writes) Each(visit func(key, value []byte) error) error {
	for len(w) > 0 {
		var fields [2][]byte
		for i := range fields {
			length, n := binary.Uvarint(w)
			if n <= 0 || length > uint64(len(w)-n) {
				return fmt.Errorf("a list of writes is cut short: %w", paddock.ErrCorrupt)
			}
			fields[i], w = w[n:n+int(length)], w[n+int(length):]
		}
		if err := visit(fields[0], fields[1]); err != nil {
			return err
		}
	}
	return nil
}

// A WriteSet gathers the writes of many entries for one batch.
//
// Inserting into Pebble's memtable is the dearest thing that a replica does. So
// only each key's last write goes in, which for a busy counter is one of hundreds,
// and the keys go in order, so that each search starts from where the last one ended.
type WriteSet struct {
	Writes []KeyValue
	order  []int32
}

// A KeyValue is one write.
type KeyValue struct{ Key, Value []byte }

// HasWrites tells the entries that came from a Term from those that Raft makes for itself.
func HasWrites(e *pb.Entry) bool { return e.GetType() == pb.EntryNormal && len(e.GetData()) > 0 }

// Add gathers the writes of the entries.
func (s *WriteSet) Add(entries []*pb.Entry) error {
	for _, e := range entries {
		if !HasWrites(e) {
			continue
		}
		err := Writes(e.GetData()).Each(func(key, value []byte) error {
			s.Writes, s.order = append(s.Writes, KeyValue{key, value}), append(s.order, int32(len(s.order)))
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Drain moves the writes to the batch.
func (s *WriteSet) Drain(batch *pebble.Batch) *pebble.Batch {
	slices.SortFunc(s.order, func(a, b int32) int {
		return cmp.Or(bytes.Compare(s.Writes[a].Key, s.Writes[b].Key), int(b-a))
	})
	var last []byte
	for _, i := range s.order {
		switch w := s.Writes[i]; {
		case bytes.Equal(w.Key, last):
		case len(w.Value) == 0:
			batch.Delete(w.Key, nil)
		default:
			batch.Set(w.Key, w.Value, nil)
		}
		last = s.Writes[i].Key
	}
	clear(s.Writes)
	s.Writes, s.order = s.Writes[:0], s.order[:0]
	return batch
}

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
