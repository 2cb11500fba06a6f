package store

import (
	"iter"
	"slices"

	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/store/host"
)

// A window is a leader's memory of the writes that it has lately let through,
// including those that are not yet applied, which reads must lay over the state. Compares are
// decided against it, so deciding one never reads the disk. It also keeps values that were lately read,
// which makes it the leader's cache.
//
// It has two generations. When the young one is full, the old one is dropped,
// and the floor rises to the last write that it had. The window knows every write
// after the floor, and a read that is older than the floor must be made again.
type window struct {
	young, old generation
	floor      host.Seq
	// latest is the entry of the last write.
	latest          host.Seq
	generationBytes int
}

type generation struct {
	values map[kv.Key]version
	// writes is in the order of their entries.
	writes []write
	// stems has the last write to the keys that begin alike, counting from 1.
	stems map[kv.Key]int
	bytes int
}

// stemBytes is a partition, a table and a number. Nearly every scan keeps to one stem,
// such as a file's extents, and need not be compared with the writes to any other.
const stemBytes = 2 + 1 + 8

// A version is a key's newest value, and the entry that wrote it. That is zero if the value was read from the disk.
type version struct {
	value []byte
	seq   host.Seq
}

type write struct {
	key kv.Key
	version
	// previous is the generation's write before it to the same stem, counting from 1.
	previous int
}

// versionOverhead is roughly what remembering a key costs, besides the key and its value.
const versionOverhead = 160

func (w *window) remember(k kv.Key, v version) {
	if w.young.values == nil {
		w.young.values, w.young.stems = map[kv.Key]version{}, map[kv.Key]int{}
	}
	w.young.values[k] = v
	w.young.bytes += len(k) + len(v.value) + versionOverhead
}

func (w *window) peek(k kv.Key) (version, bool) {
	if v, ok := w.young.values[k]; ok {
		return v, true
	}
	v, ok := w.old.values[k]
	return v, ok
}

func (w *window) isYoung(k kv.Key) bool {
	_, young := w.young.values[k]
	return young
}

// keep saves a key that is in use from being dropped with the old generation.
func (w *window) keep(k kv.Key) {
	if v, known := w.old.values[k]; known && !w.isYoung(k) {
		w.remember(k, v)
	}
}

// fill caches a value that was read from the disk no earlier than the entry at, unless it may since have been written.
func (w *window) fill(k kv.Key, value []byte, at host.Seq) {
	if _, known := w.peek(k); !known && at >= w.floor {
		w.remember(k, version{value: value})
	}
}

func (w *window) write(k kv.Key, value []byte, seq host.Seq) {
	w.remember(k, version{value, seq})
	g := &w.young
	g.writes = append(g.writes, write{k, version{value, seq}, g.stems[stemOf(k)]})
	g.stems[stemOf(k)], w.latest = len(g.writes), seq
}

func (w *window) isFull() bool { return w.young.bytes >= w.generationBytes }

// age drops the old generation, unless that would raise the floor beyond keep.
func (w *window) age(keep host.Seq) {
	if n := len(w.old.writes); n > 0 {
		if w.old.writes[n-1].seq > keep {
			return
		}
		w.floor = w.old.writes[n-1].seq
	}
	clear(w.old.values)
	clear(w.old.writes)
	clear(w.old.stems)
	w.old, w.young = w.young, generation{values: w.old.values, stems: w.old.stems, writes: w.old.writes[:0]}
}

// overwriter returns the last entry, no later than through, that may have written
// what r read. It returns zero if there is none.
func (w *window) overwriter(r read, through host.Seq) host.Seq {
	if r.At >= through {
		return 0
	}
	if r.To == "" {
		if v, known := w.peek(r.From); known && v.seq > r.At && v.seq <= through {
			return v.seq
		} else if r.At >= w.floor && (!known || v.seq <= r.At) {
			return 0
		}
	}
	for written := range w.since(r, through) {
		return written.seq
	}
	if r.At < w.floor {
		return w.floor
	}
	return 0
}

// between returns, as changes in their order, the writes to what r reads that come after r.At and no later than through.
func (w *window) between(r read, through host.Seq) (changes []change) {
	for written := range w.since(r, through) {
		changes = append(changes, change{Key: written.key, Value: written.value})
	}
	slices.Reverse(changes)
	return changes
}

// since yields, latest first, the writes to what r reads that come after r.At and no later than through.
func (w *window) since(r read, through host.Seq) iter.Seq[*write] {
	return func(yield func(*write) bool) {
		stem, narrow := r.stem()
		for _, g := range []*generation{&w.young, &w.old} {
			n := len(g.writes)
			if narrow {
				n = g.stems[stem]
			}
			for n > 0 && g.writes[n-1].seq > r.At {
				written := &g.writes[n-1]
				if written.seq <= through && r.covers(written.key) && !yield(written) {
					return
				}
				if n--; narrow {
					n = written.previous
				}
			}
		}
	}
}

// stem returns the stem of the first key that r reads, and whether all the others have it too.
func (r read) stem() (_ kv.Key, shared bool) {
	stem := stemOf(r.From)
	return stem, r.To == "" || len(stem) == stemBytes && r.To <= kv.Prefix(stem).To
}

func stemOf(k kv.Key) kv.Key { return k[:min(len(k), stemBytes)] }

func (r read) covers(k kv.Key) bool { return k == r.From || r.From < k && k < r.To }
