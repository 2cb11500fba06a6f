package store

import (
	"hash/maphash"
	"sync"
	"sync/atomic"

	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/store/host"
)

// values is the part of the window that is found by key. It needs only the mutex of the key's shard, and not the leader's.
//
// Invariant: a shard has a key's last committed write and all its later ones, unless that write is at or below the shard's floor,
// and so in the state. The exception is a write that is still entering, for which see leader.settled.
type values struct {
	// shards has a power of two.
	shards []shard
	_      [40]byte // that is always read, and this is always written
	// youngBytes is about what the young generation takes.
	youngBytes atomic.Int64
	_          [56]byte
}

type shard struct {
	mu sync.Mutex
	// All of a key's versions in young are at least as new as those in old.
	young, old versions
	// floor is the window's, as of this shard's last ageing.
	floor host.Seq
}

var hashSeed = maphash.MakeSeed()

func hashOf(k kv.Key) uint64 { return maphash.String(hashSeed, string(k)) }

// shardOf uses the lower half of the hash, and everything else the upper.
func (vs *values) shardOf(hash uint64) *shard { return &vs.shards[hash&uint64(len(vs.shards)-1)] }

// newest needs the shard's mutex.
func (s *shard) newest(k kv.Key, hash uint64) version {
	if v := s.young.newest(k, hash); v != nil {
		return v
	}
	return s.old.newest(k, hash)
}

// remember copies a write. It needs the leader's mutex.
func (vs *values) remember(k kv.Key, hash uint64, value []byte, seq host.Seq) (_ version, grown int, isNew bool) {
	s := vs.shardOf(hash)
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.young.add(k, hash, value, seq)
}

// peek returns a key's newest version, committed or not, or nil. It needs the leader's mutex, and lasts while that is held.
func (vs *values) peek(k kv.Key) version {
	hash := hashOf(k)
	s := vs.shardOf(hash)
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.newest(k, hash)
}

// use returns k's value at a committed entry, unless only the state has it, and saves the key from being dropped with the old generation.
// It needs the shard's mutex, and the entry must have been the last committed at some moment since that was taken.
func (vs *values) use(k kv.Key, hash uint64, committed host.Seq) (value []byte, found bool) {
	s := vs.shardOf(hash)
	young := s.young.newest(k, hash)
	v := s.young.asOf(young, committed)
	if v == nil {
		old := s.old.newest(k, hash)
		if v = s.old.asOf(old, committed); v == nil {
			return nil, false
		}
		if young == nil && old.seq() <= committed {
			_, grown, _ := s.young.add(k, hash, v.value(), v.seq())
			vs.youngBytes.Add(int64(grown))
		}
	}
	return v.value(), true
}

// fill caches a value that was read from the state no earlier than the entry at, unless it may since have been written.
// It needs the shard's mutex.
func (vs *values) fill(k kv.Key, hash uint64, value []byte, at host.Seq) {
	if s := vs.shardOf(hash); s.newest(k, hash) == nil && at >= s.floor {
		_, grown, _ := s.young.add(k, hash, value, 0)
		vs.youngBytes.Add(int64(grown))
	}
}

func (vs *values) dropOld(floor host.Seq) {
	vs.youngBytes.Store(0)
	for i := range vs.shards {
		s := &vs.shards[i]
		s.mu.Lock()
		s.old.reset()
		s.old, s.young, s.floor = s.young, s.old, floor
		s.mu.Unlock()
	}
}
