package store

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/store/host"
	"github.com/paddockfs/paddock/internal/wait"
)

// Some tables have rows for few of the stems that are asked about. Each such question would search the state, and take room in the window.
// So a leader keeps a Bloom filter of the stems that Config.SparseTables have.
//
// Invariant: while a filter is current, it has the stem of every key that is present in those tables, or is being written there.

const (
	// A filter that has more than stemsPerFilter is still right, but spares fewer reads.
	stemsPerFilter = 1 << 16
	// refilterPause is the least time between two scans of the tables.
	refilterPause = time.Minute
	stemsPerPage  = 256
)

type sparseStems struct {
	current atomic.Pointer[stemFilter]
	// next is nil unless one is being built. It needs the leader's mutex, and so does a change of current.
	next *stemFilter
}

type stemFilter struct {
	kv.Filter
	stems atomic.Int64
}

func newStemFilter() *stemFilter { return &stemFilter{Filter: kv.NewFilter(stemsPerFilter)} }

func (f *stemFilter) add(k kv.Key) {
	if f.Add(stemOf(k)) {
		f.stems.Add(1)
	}
}

func (f *stemFilter) isCrowded() bool { return f.stems.Load() > stemsPerFilter }

func (l *leader) isSparse(k kv.Key) bool {
	return len(k) >= stemBytes && slices.Contains(l.store.config.SparseTables, k[2])
}

// noteSparse must come before the writes are given to the log. It needs the mutex.
func (l *leader) noteSparse(writes []kv.Pair) {
	for _, w := range writes {
		if w.Value == nil || !l.isSparse(w.Key) {
			continue
		}
		for _, f := range [...]*stemFilter{l.sparse.current.Load(), l.sparse.next} {
			if f != nil {
				f.add(w.Key)
			}
		}
	}
}

// isKnownAbsent returns the last committed entry, and true only if k was absent then.
func (s *sparseStems) isKnownAbsent(k kv.Key, committed func() host.Seq) (at host.Seq, absent bool) {
	f := s.current.Load()
	at = committed()
	// A later filter may lack a key that was deleted after the entry, and an earlier one a key that was written before it.
	return at, f != nil && !f.MayHave(stemOf(k)) && s.current.Load() == f
}

// filterSparse builds a filter, and another whenever that is crowded, since most of its stems have then probably gone.
func (l *leader) filterSparse() {
	for ok := len(l.store.config.SparseTables) > 0; ok; ok = wait.For(l.ctx, refilterPause) {
		if f := l.sparse.current.Load(); f == nil || f.isCrowded() {
			l.refilter()
		}
	}
}

func (l *leader) refilter() {
	f := newStemFilter()
	l.mu.Lock()
	l.sparse.next = f
	unnoted := l.window.latest
	l.mu.Unlock()
	l.term.Await(l.ctx, unnoted)
	whole := l.term.CatchUp(l.ctx) == nil && l.ctx.Err() == nil && l.scanSparse(f)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.sparse.next = nil; whole {
		l.sparse.current.Store(f)
	}
}

// scanSparse adds the stems that the state has. It gives up if those would crowd the filter.
func (l *leader) scanSparse(f *stemFilter) (whole bool) {
	for _, table := range l.store.config.SparseTables {
		p := l.term.Partition
		for rest := kv.Prefix(kv.Key([]byte{byte(p >> 8), byte(p), table})); rest.From < rest.To; {
			rows, end, err := l.loadRows(rest, stemsPerPage, true)
			if err != nil || f.isCrowded() || l.ctx.Err() != nil {
				return false
			}
			for _, row := range rows {
				if l.isSparse(row.Key) {
					f.add(row.Key)
					end = max(end, kv.Prefix(stemOf(row.Key)).To)
				}
			}
			rest.From = end
		}
	}
	return true
}
