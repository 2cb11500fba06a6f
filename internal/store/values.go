package store

import (
	"hash/maphash"
	"sync"
	"sync/atomic"

	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/store/host"
)

const (
	shardCount = 256
	// versionOverhead is roughly what remembering a key costs, besides the key and its value.
	versionOverhead = 160
)

// values is the part of the window that is found by key. It needs only the mutex of the key's shard, and not the leader's.
//
// Invariant: a shard has a key's last committed write and all its later ones, unless that write is at or below the shard's floor,
// and so in the state. The exception is a write that is still entering, for which see leader.settled.
type values struct {
	shards [shardCount]shard
	// youngBytes is about what the young generation takes.
	youngBytes atomic.Int64
}

type shard struct {
	mu         sync.Mutex
	young, old map[kv.Key]version
	// floor is the window's, as of this shard's last ageing.
	floor host.Seq
	_     [32]byte // to the end of a cache line
}

// A version is a key's value, and the entry that wrote it. That is zero if the value was read from the state.
type version struct {
	value []byte
	seq   host.Seq
	// before is nil if this version is known to be committed, or if the state has the one before it.
	before *version
}

var hashSeed = maphash.MakeSeed()

func hashOf(k kv.Key) uint64 { return maphash.String(hashSeed, string(k)) }

func (vs *values) shardOf(hash uint64) *shard { return &vs.shards[hash%shardCount] }

func cost(k kv.Key, value []byte) int64 { return int64(len(k) + len(value) + versionOverhead) }

// newest needs the shard's mutex.
func (s *shard) newest(k kv.Key) (v version, known, young bool) {
	if v, known = s.young[k]; known {
		return v, true, true
	}
	v, known = s.old[k]
	return v, known, false
}

// put needs the shard's mutex.
func (s *shard) put(k kv.Key, v version) {
	if s.young == nil {
		s.young = map[kv.Key]version{}
	}
	s.young[k] = v
}

// remember adds a key's newest version, and forgets those that are older than its last committed one.
func (s *shard) remember(k kv.Key, v version, committed host.Seq) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if last, known, _ := s.newest(k); known && last.seq == v.seq {
		v.before = last.before // an entry commits whole, so nobody can see a value that is replaced within it
	} else if known {
		v.before = new(last)
		for earlier := v.before; earlier != nil; earlier = earlier.before {
			if earlier.seq <= committed {
				earlier.before = nil
			}
		}
	}
	s.put(k, v)
}

// peek returns a key's newest version, committed or not.
func (vs *values) peek(k kv.Key) (version, bool) {
	s := vs.shardOf(hashOf(k))
	s.mu.Lock()
	defer s.mu.Unlock()
	v, known, _ := s.newest(k)
	return v, known
}

// use returns k's value, unless only the state has it, and saves the key from being dropped with the old generation.
// It needs the shard's mutex, and the entry must have been the last committed at some moment since that was taken.
func (vs *values) use(s *shard, k kv.Key, committed host.Seq) (value []byte, found bool) {
	v, known, young := s.newest(k)
	if known && !young {
		s.put(k, v)
		vs.youngBytes.Add(cost(k, v.value))
	}
	for v.seq > committed && v.before != nil {
		v = *v.before
	}
	return v.value, known && v.seq <= committed
}

// fill caches a value that was read from the state no earlier than the entry at, unless it may since have been written.
// It needs the shard's mutex.
func (vs *values) fill(s *shard, k kv.Key, value []byte, at host.Seq) {
	if _, known, _ := s.newest(k); !known && at >= s.floor {
		s.put(k, version{value: value})
		vs.youngBytes.Add(cost(k, value))
	}
}

func (vs *values) dropOld(floor host.Seq) {
	vs.youngBytes.Store(0)
	for i := range vs.shards {
		s := &vs.shards[i]
		s.mu.Lock()
		clear(s.old)
		s.old, s.young, s.floor = s.young, s.old, floor
		s.mu.Unlock()
	}
}
