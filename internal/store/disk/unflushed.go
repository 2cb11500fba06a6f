package disk

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
)

// Pebble's memtables have no filter, and to search one misses the processor's cache at nearly every
// step. A leader answers for recent writes from its window, so most keys that it asks for are in no memtable.

// keysPerFilter have 16 bits each.
const keysPerFilter = 1 << 17

// unflushed tells which keys a database's memtables cannot have.
type unflushed struct {
	// filters is replaced, never changed in place. Only the last takes more batches.
	filters atomic.Pointer[[]*filter]

	mu sync.Mutex
	// Every write up to flushed is in a table.
	flushed pebble.SeqNum
}

// A filter is a Bloom filter of the keys of some batches. All of a key's bits are in one word.
type filter struct {
	words []atomic.Uint64
	// all says that a batch has deleted a range, which may cover any key.
	all atomic.Bool

	// The rest needs the mutex. Its writes go up to last, unless some are pending, or unnumbered.
	keys, pending int
	last          pebble.SeqNum
	unnumbered    bool
}

func (f *filter) place(hash uint64) (*atomic.Uint64, uint64) {
	return &f.words[(hash>>32)*uint64(len(f.words))>>32], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
}

func (u *unflushed) list() []*filter {
	if list := u.filters.Load(); list != nil {
		return *list
	}
	return nil
}

func (u *unflushed) mayHave(key []byte) bool {
	hash := xxhash.Sum64(key)
	return slices.ContainsFunc(u.list(), func(f *filter) bool {
		word, bits := f.place(hash)
		return word.Load()&bits == bits || f.all.Load()
	})
}

// add notes the keys of a batch that is about to be committed. Committed must follow.
func (u *unflushed) add(batch *pebble.Batch, capacity int) (committed func()) {
	count := pebble.SeqNum(batch.Count())
	u.mu.Lock()
	list := u.list()
	if len(list) == 0 || list[len(list)-1].keys >= capacity || list[len(list)-1].unnumbered {
		list = append(slices.Clone(list), &filter{words: make([]atomic.Uint64, capacity/4)})
		u.filters.Store(&list)
	}
	f := list[len(list)-1]
	f.keys, f.pending = f.keys+int(count), f.pending+1
	earlier := slices.DeleteFunc(slices.Clone(list), func(f *filter) bool { return !f.unnumbered || f.pending > 0 })
	u.mu.Unlock()

	for writes := batch.Reader(); ; {
		kind, key, _, ok, _ := writes.Next() // the commit refuses a batch that cannot be read
		if !ok {
			break
		}
		if kind != pebble.InternalKeyKindSet && kind != pebble.InternalKeyKindDelete {
			f.all.Store(true)
		}
		word, bits := f.place(xxhash.Sum64(key))
		word.Or(bits)
	}
	return func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		f.pending--
		// A batch that is too large for a memtable does not keep its number. The next batch's is greater.
		if batch.SeqNum() == 0 {
			f.unnumbered = f.unnumbered || count > 0
			return
		}
		f.last = max(f.last, batch.SeqNum()+count-1)
		for _, e := range earlier {
			e.last, e.unnumbered = max(e.last, batch.SeqNum()), false
		}
	}
}

// noteFlush drops the filters that tell of no memtable any more. Pebble calls it once reads see the new tables.
func (u *unflushed) noteFlush(info pebble.FlushInfo) {
	if info.Err != nil || info.Ingest {
		return
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, table := range info.Output {
		u.flushed = max(u.flushed, table.LargestSeqNum)
	}
	u.filters.Store(new(slices.DeleteFunc(slices.Clone(u.list()), func(f *filter) bool { return f.pending == 0 && !f.unnumbered && f.last <= u.flushed })))
}
