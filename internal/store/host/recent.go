package host

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/paddockfs/paddock/internal/store/host/raftlog"
)

// Most keys that a leader finds in the state were written within the last seconds: a file is read once it is published, and freed once it
// is unlinked. They are then in Pebble's memtable, and to search that misses the processor's cache at nearly every step.

const (
	// The recent writes take the server's memory over recentShare, and their index an eighth as much again.
	recentShare = 32

	// A slot has a page's number, an offset in that page, and a tag from the key's hash. So an older write has a lesser slot.
	offsetBits, tagBits = 16, 12
	slotsPerBucket      = 8
)

// recentWrites has the last writes that this server has applied as a leader. Reading takes no lock, and gives the collector nothing to follow.
//
// Invariant: a bucket has at most one slot for each tag, and that is of the last write with that bucket and tag. So what is found is the
// key's last write, however many have been forgotten. It counts only for the term that made it, since nothing else changes the state in a term.
type recentWrites struct {
	buckets [][slotsPerBucket]atomic.Uint64
	// pages is a ring, by their numbers.
	pages []atomic.Pointer[recentPage]

	mu sync.Mutex
	// The ring has the pages after dropped, up to last.
	dropped, last   uint64
	bytes, maxBytes int
}

// A recentPage is never changed once it is in the ring.
type recentPage struct {
	number, term uint64
	writes       raftlog.Writes
}

func newRecentWrites(maxBytes int) *recentWrites {
	return &recentWrites{buckets: make([][slotsPerBucket]atomic.Uint64, maxBytes>>9+1), pages: make([]atomic.Pointer[recentPage], maxBytes>>11+1), maxBytes: maxBytes}
}

func (r *recentWrites) place(key []byte) (bucket *[slotsPerBucket]atomic.Uint64, tag uint64) {
	hash := xxhash.Sum64(key)
	return &r.buckets[(hash>>32)*uint64(len(r.buckets))>>32], hash % (1 << tagBits)
}

func (r *recentWrites) at(number uint64) *atomic.Pointer[recentPage] {
	return &r.pages[number%uint64(len(r.pages))]
}

// add must be given every write of the term, in order, and before the state is.
func (r *recentWrites) add(term uint64, writes []raftlog.KeyValue) {
	for len(writes) > 0 {
		count, length := 0, 0
		for ; count < len(writes) && length < 1<<offsetBits; count++ {
			length += raftlog.LengthOf(writes[count])
		}
		p := &recentPage{term: term, writes: make(raftlog.Writes, 0, length)}
		for _, w := range writes[:count] {
			p.writes = p.writes.AppendPair(w)
		}
		r.addPage(p)
		writes = writes[count:]
	}
}

func (r *recentWrites) addPage(p *recentPage) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for r.last-r.dropped == uint64(len(r.pages)) || r.dropped < r.last && r.bytes+len(p.writes) > r.maxBytes {
		r.dropped++
		r.bytes -= len(r.at(r.dropped).Swap(nil).writes)
	}
	r.last++
	p.number, r.bytes = r.last, r.bytes+len(p.writes)
	r.at(p.number).Store(p)
	for rest := p.writes; len(rest) > 0; {
		offset := uint64(len(p.writes) - len(rest))
		var key []byte
		key, _, rest, _ = rest.Cut()
		bucket, tag := r.place(key)
		slotFor(bucket, tag).Store((p.number<<offsetBits|offset)<<tagBits | tag)
	}
}

// slotFor returns the slot with that tag, or else the oldest.
func slotFor(bucket *[slotsPerBucket]atomic.Uint64, tag uint64) *atomic.Uint64 {
	oldest := &bucket[0]
	for i := range bucket {
		if slot := bucket[i].Load(); slot != 0 && slot%(1<<tagBits) == tag {
			return &bucket[i]
		} else if slot < oldest.Load() {
			oldest = &bucket[i]
		}
	}
	return oldest
}

// find returns a copy of the value that the term last wrote, which is nil if it deleted the key.
func (r *recentWrites) find(term uint64, key []byte) (value []byte, known bool) {
	bucket, tag := r.place(key)
	slot := slotFor(bucket, tag).Load()
	if slot%(1<<tagBits) != tag {
		return nil, false
	}
	number, offset := slot>>(offsetBits+tagBits), slot>>tagBits%(1<<offsetBits)
	p := r.at(number).Load()
	if p == nil || p.number != number || p.term != term {
		return nil, false
	}
	written, value, _, _ := p.writes[offset:].Cut()
	if known = bytes.Equal(written, key); !known || len(value) == 0 {
		return nil, known
	}
	return bytes.Clone(value), true
}
