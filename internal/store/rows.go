package store

import (
	"cmp"
	"iter"
	"slices"
	"sort"
	"strings"

	"github.com/paddockfs/paddock/internal/kv"
)

const rowsPerChunk = 128

// sortedRows is a map in the order of its keys. It is cut into chunks, so that a change moves few rows and a scan copies whole runs.
type sortedRows struct {
	chunks [][]kv.Pair // none is empty
}

func byKey(p kv.Pair, k kv.Key) int { return cmp.Compare(p.Key, k) }

// find returns where k is, or belongs.
func (s *sortedRows) find(k kv.Key) (c, i int, found bool) {
	if len(s.chunks) == 0 {
		return 0, 0, false
	}
	c = max(sort.Search(len(s.chunks), func(c int) bool { return s.chunks[c][0].Key > k })-1, 0)
	i, found = slices.BinarySearchFunc(s.chunks[c], k, byKey)
	return c, i, found
}

func (s *sortedRows) get(k kv.Key) (value []byte, found bool) {
	if c, i, found := s.find(k); found {
		return s.chunks[c][i].Value, true
	}
	return nil, false
}

// put returns the row that it replaces, or one with no key.
func (s *sortedRows) put(p kv.Pair) (old kv.Pair) {
	switch c, i, found := s.find(p.Key); {
	case found:
		old, s.chunks[c][i] = s.chunks[c][i], p
	case len(s.chunks) == 0:
		s.chunks = [][]kv.Pair{{p}}
	default:
		if s.chunks[c] = slices.Insert(s.chunks[c], i, p); len(s.chunks[c]) >= 2*rowsPerChunk {
			s.chunks = slices.Insert(s.chunks, c+1, slices.Clone(s.chunks[c][rowsPerChunk:]))
			s.chunks[c] = slices.Clone(s.chunks[c][:rowsPerChunk])
		}
	}
	return old
}

// remove returns the row, or one with no key.
func (s *sortedRows) remove(k kv.Key) (old kv.Pair) {
	c, i, found := s.find(k)
	if !found {
		return old
	}
	old = s.chunks[c][i]
	switch chunk := slices.Delete(s.chunks[c], i, i+1); {
	case len(chunk) == 0:
		s.chunks = slices.Delete(s.chunks, c, c+1)
	case len(chunk) < cap(chunk)/3:
		s.chunks[c] = slices.Clone(chunk)
	default:
		s.chunks[c] = chunk
	}
	return old
}

// runs yields the rows of r in order, some at a time. They last until the next change.
func (s *sortedRows) runs(r kv.Range) iter.Seq[[]kv.Pair] {
	return func(yield func([]kv.Pair) bool) {
		for c, i, _ := s.find(r.From); c < len(s.chunks); c, i = c+1, 0 {
			run := s.chunks[c][i:]
			if last := len(run) - 1; last >= 0 && run[last].Key >= r.To {
				end, _ := slices.BinarySearchFunc(run, r.To, byKey)
				yield(run[:end])
				return
			}
			if !yield(run) {
				return
			}
		}
	}
}

// pack copies some rows' keys and values side by side. A listing otherwise misses the processor's cache twice for each name.
func pack(rows []kv.Pair) {
	var keyBytes, valueBytes int
	for _, p := range rows {
		keyBytes, valueBytes = keyBytes+len(p.Key), valueBytes+len(p.Value)
	}
	var keys strings.Builder
	keys.Grow(keyBytes)
	values := make([]byte, 0, valueBytes)
	for i, p := range rows {
		keys.WriteString(string(p.Key))
		values = append(values, p.Value...)
		rows[i] = kv.Pair{Key: kv.Key(keys.String()[keys.Len()-len(p.Key):]), Value: slices.Clip(values[len(values)-len(p.Value):])}
	}
}

// overlay returns the stored rows of a range as some writes leave them. It reorders the writes, of which the last to a key counts.
func overlay(rows, writes []kv.Pair, r kv.Range) []kv.Pair {
	if writes = slices.DeleteFunc(writes, func(w kv.Pair) bool { return !r.Contains(w.Key) }); len(writes) == 0 {
		return rows
	}
	slices.SortStableFunc(writes, func(a, b kv.Pair) int { return byKey(a, b.Key) })
	merged := make([]kv.Pair, 0, len(rows)+len(writes))
	for _, w := range writes {
		for len(rows) > 0 && rows[0].Key <= w.Key {
			merged, rows = append(merged, rows[0]), rows[1:]
		}
		if last := len(merged) - 1; last >= 0 && merged[last].Key == w.Key {
			merged = merged[:last]
		}
		if w.Value != nil {
			merged = append(merged, w)
		}
	}
	return append(merged, rows...)
}
