package raftlog

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	pb "go.etcd.io/raft/v3/raftpb"
)

// A WriteSet gathers the writes of many entries for one batch.
//
// Inserting into Pebble's memtable is the dearest thing that a replica does. So
// only each key's last write goes in, which for a busy counter is one of hundreds,
// and the keys go in order, so that each search starts from where the last one ended.
type WriteSet struct {
	Writes []KeyValue
	// seen is a hash table of the writes that Condense has kept, each by its distance from the end.
	seen []int32
}

// keptWrites is the most room that a set keeps between batches. One that catches up with a long log needs far more, once.
const keptWrites = 1 << 16

// A KeyValue is one write.
type KeyValue struct{ Key, Value []byte }

// Add gathers the writes of the entries.
func (s *WriteSet) Add(entries []*pb.Entry) error {
	for _, e := range entries {
		if !HasWrites(e) {
			continue
		}
		err := Writes(e.GetData()).Each(func(key, value []byte) error {
			s.Writes = append(s.Writes, KeyValue{key, value})
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Condense leaves only the last write to each key, in the order of the keys.
func (s *WriteSet) Condense() {
	count, kept := len(s.Writes), 0
	s.seen = append(s.seen[:0], make([]int32, 1<<bits.Len(uint(count+count/2)))...)
	for _, w := range slices.Backward(s.Writes) {
		for at := xxhash.Sum64(w.Key); ; at++ {
			later := &s.seen[at&uint64(len(s.seen)-1)]
			if *later == 0 {
				kept++
				s.Writes[count-kept], *later = w, int32(kept)
			} else if !bytes.Equal(w.Key, s.Writes[count-int(*later)].Key) {
				continue
			}
			break
		}
	}
	s.Writes = slices.Delete(s.Writes, 0, count-kept)
	slices.SortFunc(s.Writes, func(a, b KeyValue) int { return bytes.Compare(a.Key, b.Key) })
}

// Drain moves the writes to the batch. They come out right without Condense, but cost more.
func (s *WriteSet) Drain(batch *pebble.Batch) *pebble.Batch {
	for _, w := range s.Writes {
		if len(w.Value) == 0 {
			batch.Delete(w.Key, nil)
		} else {
			batch.Set(w.Key, w.Value, nil)
		}
	}
	clear(s.Writes)
	if s.Writes = s.Writes[:0]; cap(s.Writes) > keptWrites {
		*s = WriteSet{}
	}
	return batch
}
