package store

import (
	"cmp"
	"iter"
	"math/bits"
	"slices"
	"strings"
	"sync/atomic"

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
//
// It needs the leader's mutex, but for values, floor and isStill.
type window struct {
	values
	young, old generation
	floor      atomicSeq
	// latest is the entry of the last write.
	latest          host.Seq
	generationBytes int
	// keyWritten has the term's last write to any key with that hash, and chainWritten to any key of that chain.
	// They settle most compares, and are small enough to stay in a processor's cache, which the values do not.
	keyWritten   []host.Seq
	chainWritten []atomicSeq
}

type atomicSeq struct{ n atomic.Uint64 }

func (a *atomicSeq) load() host.Seq     { return host.Seq(a.n.Load()) }
func (a *atomicSeq) store(seq host.Seq) { a.n.Store(uint64(seq)) }

type generation struct {
	// writes is in the order of their entries.
	writes []write
	// chains has the last write of each, counting from 1.
	chains []int32
}

// A stem is a partition, a table and a number. Nearly every scan keeps to one, such as a file's extents, and the rest to one table.
// So each write is on two chains, that of its table and that of its stem's hash, and a scan is compared with only one of them.
const (
	tableBytes = 2 + 1
	stemBytes  = tableBytes + 8
	tables     = 256
)

// A write points into the pages of its generation's values.
type write struct {
	version
	// previous has the generation's write before it on each of its chains, counting from 1.
	previous [2]int32
}

const ofTable, ofStem = 0, 1

const writeBytes = 32

func (w *window) init(generationBytes int) {
	slots := 1 << min(max(bits.Len(uint(generationBytes>>10)), 6), 15)
	w.generationBytes, w.keyWritten, w.chainWritten = generationBytes, make([]host.Seq, slots), make([]atomicSeq, tables+slots)
	w.young.chains, w.old.chains = make([]int32, tables+slots), make([]int32, tables+slots)
	// Each shard has a page that is partly empty.
	w.shards = make([]shard, 1<<min(max(bits.Len(uint(generationBytes/(32*pageBytes))), 1), 8))
}

func slot[T any](table []T, hash uint64) *T { return &table[hash>>32&uint64(len(table)-1)] }

func (w *window) chain(kind int, k kv.Key) int {
	if kind == ofTable {
		return int(k[min(tableBytes, len(k))-1])
	}
	return tables + int(hashOf(stemOf(k))>>32)&(len(w.keyWritten)-1)
}

// chainOf returns the shortest that has every write to what r reads, unless that goes beyond a table.
func (w *window) chainOf(r read) (kind, chain int, ok bool) {
	if _, narrow := r.stem(); narrow {
		return ofStem, w.chain(ofStem, r.From), true
	}
	return ofTable, w.chain(ofTable, r.From), r.keepsTo(tableBytes)
}

func (w *window) write(k kv.Key, value []byte, seq host.Seq) {
	hash := hashOf(k)
	v, grown, isNew := w.remember(k, hash, value, seq)
	if !isNew {
		return
	}
	*slot(w.keyWritten, hash), w.latest = seq, seq
	g, written := &w.young, write{version: v}
	for kind := range written.previous {
		chain := w.chain(kind, k)
		if w.chainWritten[chain].load() != seq {
			w.chainWritten[chain].store(seq)
		}
		written.previous[kind], g.chains[chain] = g.chains[chain], int32(len(g.writes)+1)
	}
	g.writes = append(g.writes, written)
	w.youngBytes.Add(int64(grown + writeBytes))
}

func (w *window) isFull() bool { return w.youngBytes.Load() >= int64(w.generationBytes) }

// age drops the old generation, unless that would raise the floor beyond keep.
func (w *window) age(keep host.Seq) {
	if n := len(w.old.writes); n > 0 {
		if w.old.writes[n-1].seq() > keep {
			return
		}
		w.floor.store(w.old.writes[n-1].seq())
	}
	w.dropOld(w.floor.load())
	clear(w.old.writes)
	clear(w.old.chains)
	w.old, w.young = w.young, generation{chains: w.old.chains, writes: w.old.writes[:0]}
}

// isStill is true only if the window has been given no write to what r reads after r.At, however long ago that is.
func (w *window) isStill(r read) bool {
	_, chain, ok := w.chainOf(r)
	return ok && w.chainWritten[chain].load() <= r.At
}

// overwriter returns the last entry, no later than through, that may have written
// what r read. It returns zero if there is none.
func (w *window) overwriter(r read, through host.Seq) host.Seq {
	if r.At >= through || r.To == "" && *slot(w.keyWritten, hashOf(r.From)) <= r.At || w.isStill(r) {
		return 0
	}
	floor := w.floor.load()
	if r.To == "" {
		if v := w.peek(r.From); v != nil && v.seq() > r.At && v.seq() <= through {
			return v.seq()
		} else if r.At >= floor && (v == nil || v.seq() <= r.At) {
			return 0
		}
	}
	for written := range w.since(r, through) {
		return written.seq()
	}
	if r.At < floor {
		return floor
	}
	return 0
}

// overwriterOfAny is overwriter for all of a transaction's reads, and returns the first that it finds.
// Many scans may lie on one busy chain, so beyond the first few their chain's writes are sorted, and each is searched for.
func (w *window) overwriterOfAny(reads []read, through host.Seq) host.Seq {
	var crowds map[int][]read
	for i, r := range reads {
		if i >= searchedChanges && r.To != "" && r.At >= w.floor.load() && !w.isStill(r) {
			if _, chain, ok := w.chainOf(r); ok {
				if crowds == nil {
					crowds = map[int][]read{}
				}
				crowds[chain] = append(crowds[chain], r)
				continue
			}
		}
		if seq := w.overwriter(r, through); seq != 0 {
			return seq
		}
	}
	for _, scans := range crowds {
		if seq := w.overwriterOfScans(scans, through); seq != 0 {
			return seq
		}
	}
	return 0
}

// overwriterOfScans is for scans of one chain, none of which is older than the floor.
func (w *window) overwriterOfScans(scans []read, through host.Seq) host.Seq {
	oldest := slices.MinFunc(scans, func(a, b read) int { return cmp.Compare(a.At, b.At) })
	writes := slices.SortedStableFunc(w.chainSince(oldest, through), func(a, b *write) int { return cmp.Compare(a.key(), b.key()) })
	writes = slices.CompactFunc(writes, func(a, b *write) bool { return a.key() == b.key() }) // which keeps each key's latest
	for _, r := range scans {
		i, _ := slices.BinarySearchFunc(writes, r.From, func(a *write, k kv.Key) int { return cmp.Compare(a.key(), k) })
		for ; i < len(writes) && r.covers(writes[i].key()); i++ {
			if writes[i].seq() > r.At {
				return writes[i].seq()
			}
		}
	}
	return 0
}

// between returns, in their order, the writes to what r reads that come after r.At and no later than through.
func (w *window) between(r read, through host.Seq) (writes []kv.Pair) {
	for written := range w.since(r, through) {
		writes = append(writes, kv.Pair{Key: written.key(), Value: written.value()})
	}
	slices.Reverse(writes)
	return writes
}

// since yields, latest first, the writes to what r reads that come after r.At and no later than through.
func (w *window) since(r read, through host.Seq) iter.Seq[*write] {
	return func(yield func(*write) bool) {
		for written := range w.chainSince(r, through) {
			if r.covers(written.key()) && !yield(written) {
				return
			}
		}
	}
}

// chainSince is since for all the writes of r's chain.
func (w *window) chainSince(r read, through host.Seq) iter.Seq[*write] {
	return func(yield func(*write) bool) {
		kind, chain, isChained := w.chainOf(r)
		for _, g := range []*generation{&w.young, &w.old} {
			n := len(g.writes)
			if isChained {
				n = int(g.chains[chain])
			}
			for n > 0 && g.writes[n-1].seq() > r.At {
				written := &g.writes[n-1]
				if written.seq() <= through && !yield(written) {
					return
				}
				if n--; isChained {
					n = int(written.previous[kind])
				}
			}
		}
	}
}

// stem returns the stem of the first key that r reads, and whether all the others have it too.
func (r read) stem() (_ kv.Key, shared bool) {
	return stemOf(r.From), r.To == "" || r.keepsTo(stemBytes)
}

// keepsTo reports whether all the keys of a range have the same first bytes.
func (r read) keepsTo(bytes int) bool {
	return len(r.From) >= bytes && (strings.HasPrefix(string(r.To), string(r.From[:bytes])) || r.To <= kv.Prefix(r.From[:bytes]).To)
}

func stemOf(k kv.Key) kv.Key { return k[:min(len(k), stemBytes)] }

func (r read) covers(k kv.Key) bool { return k == r.From || r.From < k && k < r.To }

// end returns the first key after those that r covers.
func (r read) end() kv.Key {
	if r.To > r.From {
		return r.To
	}
	return r.From + "\x00"
}
