package store

import (
	"encoding/binary"
	"unsafe"

	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/store/host"
)

// versions is a hash table that keeps every version of each key until it is reset. Keys and values lie side by side in pages.
// So a look-up misses the processor's cache about twice, and the garbage collector has nothing to trace.
type versions struct {
	// cells is probed linearly. Its length is zero or a power of two, and at most half of it is used.
	cells []cell
	keys  int
	// pages are never reused, since readers keep slices of them. One that is longer than pageBytes has a single version.
	pages [][]byte
}

// A cell leads to a key's newest version. Its tag is half of the key's hash, and never zero.
type cell struct {
	tag   uint32
	place place
}

// A place is a page, counting from 1, times pageBytes, plus an offset in it.
type place uint32

// A version is the entry that wrote it, the place of the one before, the lengths of its key and value, and those.
// Its entry is zero if the value was read from the state.
type version []byte

const (
	pageBytes    = 4096
	versionBytes = 8 + 4 + 4 + 4
	// cellBytes is about what each key takes in cells.
	cellBytes = 3 * 8
)

func (v version) seq() host.Seq { return host.Seq(binary.LittleEndian.Uint64(v)) }
func (v version) before() place { return place(binary.LittleEndian.Uint32(v[8:])) }

func (v version) key() kv.Key {
	return kv.Key(unsafe.String(unsafe.SliceData(v[versionBytes:]), binary.LittleEndian.Uint32(v[12:]))) // its bytes never change
}

// value returns nil for a delete.
func (v version) value() []byte {
	from, length := versionBytes+binary.LittleEndian.Uint32(v[12:]), binary.LittleEndian.Uint32(v[16:])
	if length == 0 {
		return nil
	}
	return v[from : from+length : from+length]
}

// at returns nil for the zero place.
func (t *versions) at(p place) version {
	if p == 0 {
		return nil
	}
	return t.pages[p/pageBytes-1][p%pageBytes:]
}

func tagOf(hash uint64) uint32 { return uint32(hash>>32) | 1<<31 }

// probe returns k's cell, or else the empty one where it belongs.
func (t *versions) probe(k kv.Key, tag uint32) *cell {
	for i := tag; ; i++ {
		if c := &t.cells[i&uint32(len(t.cells)-1)]; c.tag == 0 || c.tag == tag && t.at(c.place).key() == k {
			return c
		}
	}
}

// newest returns nil if k has no version.
func (t *versions) newest(k kv.Key, hash uint64) version {
	if t.keys == 0 {
		return nil
	}
	return t.at(t.probe(k, tagOf(hash)).place)
}

// asOf returns the last version, from v back, that is no later than the entry, or nil.
func (t *versions) asOf(v version, seq host.Seq) version {
	for v != nil && v.seq() > seq {
		v = t.at(v.before())
	}
	return v
}

// add makes k's newest version, and returns by how many bytes the table has grown.
//
// An entry commits whole, so no read can have been given a value that is replaced within it. That is overwritten if
// the new one fits, since a busy counter is written hundreds of times in one entry.
func (t *versions) add(k kv.Key, hash uint64, value []byte, seq host.Seq) (_ version, grown int, isNew bool) {
	if 2*t.keys >= len(t.cells) {
		t.grow()
	}
	c := t.probe(k, tagOf(hash))
	if last := t.at(c.place); last == nil {
		t.keys, grown = t.keys+1, cellBytes
	} else if last.seq() == seq && len(last.value()) == len(value) {
		copy(last.value(), value)
		return last, 0, false
	}
	size, n := versionBytes+len(k)+len(value), len(t.pages)
	if n == 0 || len(t.pages[n-1])+size > pageBytes {
		t.pages, n = append(t.pages, make([]byte, 0, max(size, pageBytes))), n+1
		grown += cap(t.pages[n-1])
	}
	page, before := t.pages[n-1], c.place
	*c = cell{tagOf(hash), place(n*pageBytes + len(page))}
	page = binary.LittleEndian.AppendUint64(page, uint64(seq))
	for _, field := range [...]uint32{uint32(before), uint32(len(k)), uint32(len(value))} {
		page = binary.LittleEndian.AppendUint32(page, field)
	}
	t.pages[n-1] = append(append(page, k...), value...)
	return t.at(c.place), grown, true
}

func (t *versions) grow() {
	cells := t.cells
	t.cells = make([]cell, max(2*len(cells), 16))
	for _, c := range cells {
		if c.tag != 0 {
			*t.probe(t.at(c.place).key(), c.tag) = c
		}
	}
}

func (t *versions) reset() {
	clear(t.cells)
	clear(t.pages)
	t.keys, t.pages = 0, t.pages[:0]
}
