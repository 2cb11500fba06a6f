package block

import (
	"iter"
	"slices"

	"github.com/paddockfs/paddock"
)

const (
	pageBytes  = 4096
	chunkBytes = 1 << 20
)

// A chunk is a stretch of the disk, chunkBytes long. Chunk 0 has the label, so 0 also means none.
type chunk uint32

func (c chunk) offset() int64 { return int64(c) * chunkBytes }

// A cell is a stretch of an arena, chunkBytes long. It has a chunk for as long as any byte of it is held.
type cell uint32

func (c cell) bytes() Range { return rangeAt(uint64(c)*chunkBytes, chunkBytes) }

// cells yields each cell that r touches, with the part of r that lies in it.
func (r Range) cells() iter.Seq2[cell, Range] {
	return func(yield func(cell, Range) bool) {
		for c := cell(r.From / chunkBytes); c.bytes().From < r.To; c++ {
			if !yield(c, r.clip(c.bytes())) {
				return
			}
		}
	}
}

// A holding is this server's copy of one arena.
//
// Each byte goes one way, from unwritten to held to dead, and may skip a step. So
// two copies are reconciled by giving each byte the later of its two states, and it
// does not matter in what order writes, discards and copying reach a server.
type holding struct {
	held, dead bigSet // never overlap
	heldBytes  uint64
	chunks     []chunk // by cell
	sums       sumTable

	// The rest is not stored.

	// claimed has the ranges whose place on the disk is being changed. Their cells keep their chunks.
	claimed rangeSet
	// version is the latest of the arena's record that is known to list this server.
	version uint64
}

func (h *holding) chunkOf(c cell) chunk {
	if int(c) >= len(h.chunks) {
		return 0
	}
	return h.chunks[c]
}

// placed returns the chunks of those cells that have one.
func (h *holding) placed() []chunk {
	return slices.DeleteFunc(slices.Clone(h.chunks), func(k chunk) bool { return k == 0 })
}

// A span is where on the disk some bytes of an arena are.
type span struct{ offset, length int64 }

// locate appends the spans of r, all of whose cells have chunks.
func (h *holding) locate(spans []span, r Range) []span {
	for c, part := range r.cells() {
		spans = append(spans, span{h.chunks[c].offset() + int64(part.From%chunkBytes), int64(part.Length())})
	}
	return spans
}

// locatePage returns the one span of a page, or none if its cell has no chunk.
func (h *holding) locatePage(page Range) []span {
	if h.chunkOf(cell(page.From/chunkBytes)) == 0 {
		return nil
	}
	return h.locate(nil, page)
}

// hold passes over cells that have no chunk. A replay meets those when they were placed before
// the journal's head. The rewrite then says it all again, unless damage has cut that off.
func (h *holding) hold(r Range) {
	for c, part := range r.cells() {
		if h.chunkOf(c) == 0 {
			continue
		}
		if !h.dead.overlaps(part) {
			h.heldBytes += h.held.add(part)
			continue
		}
		for _, alive := range h.dead.gaps(part) {
			h.heldBytes += h.held.add(alive)
		}
	}
}

// missing returns the parts of r that are neither held nor dead.
func (h *holding) missing(r Range) (parts []Range) {
	for _, gap := range h.held.gaps(r) {
		parts = append(parts, h.dead.gaps(gap)...)
	}
	return parts
}

// emptyPages returns the runs of the cell's pages in which no byte is held.
func (h *holding) emptyPages(c cell) (runs []Range) {
	for _, gap := range h.held.gaps(c.bytes()) {
		if pages := (Range{roundUp(gap.From, pageBytes), gap.To / pageBytes * pageBytes}); pages.From < pages.To {
			runs = append(runs, pages)
		}
	}
	return runs
}

// allocated returns the room that the held bytes take on a disk that lends it in units of grain.
func (h *holding) allocated(grain uint64) (total uint64) {
	counted := uint64(0)
	for r := range h.held.parts(wholeArena) {
		end := roundUp(r.To, grain)
		total += end - max(counted, r.From/grain*grain)
		counted = end
	}
	return total
}

// An index is what the disk holds and where. It is kept in memory, and is the sum of the journal's records.
type index struct {
	tally     uint64 // as of the last sync
	holdings  map[paddock.ArenaID]*holding
	heldBytes uint64
	// drops counts the copies that were dropped with bytes in them since the journal's head, and withheld has their chunks.
	drops    int
	withheld []chunk
	pin      pin
	// sumsOf and patrolAt have the arenas of the last recordSumsOf and recordPatrol.
	sumsOf, patrolAt paddock.ArenaID
}

// holding returns the arena's copy, which is empty if it is new.
func (x *index) holding(arena paddock.ArenaID) *holding {
	h := x.holdings[arena]
	if h == nil {
		h = &holding{}
		x.holdings[arena] = h
	}
	return h
}

func (x *index) apply(r record) {
	switch r.kind {
	case recordMark:
		return
	case recordTally:
		x.tally = max(x.tally, uint64(r.arena))
		return
	case recordPin:
		x.setPin(uint64(r.arena))
		return
	case recordPatrol:
		x.patrolAt = r.arena
		return
	case recordSumsOf:
		x.sumsOf = r.arena
		return
	case recordSum:
		if h, p := x.holdings[x.sumsOf], (pieceSum{r.a, r.b, uint32(r.arena)}); h != nil && h.held.covers(p.bytes()) {
			h.sums.put(p)
		}
		return
	}
	h, bytes := x.holding(r.arena), Range{uint64(r.a), uint64(r.b)}
	x.heldBytes -= h.heldBytes
	switch r.kind {
	case recordPlace:
		for len(h.chunks) <= int(r.a) {
			h.chunks = append(h.chunks, 0)
		}
		h.chunks[r.a] = chunk(r.b)
	case recordHold:
		h.hold(bytes)
	case recordBury:
		x.pin.noteDeath(h, bytes)
		h.dead.add(bytes)
		h.sums.remove(bytes)
		h.heldBytes -= h.held.remove(bytes)
	case recordDrop:
		x.pin.noteDeath(h, wholeArena)
		if delete(x.holdings, r.arena); h.heldBytes > 0 {
			x.drops, x.withheld = x.drops+1, append(x.withheld, h.placed()...)
		}
		return
	}
	x.heldBytes += h.heldBytes
}

// records returns how many are sure to be enough to restate every arena.
func (x *index) records() (count int) {
	for _, h := range x.holdings {
		count += len(h.chunks) + h.dead.count + h.held.count + h.sums.count + min(h.sums.count, 1)
	}
	return count
}

// restate returns records that say all that is known of the arena.
func (x *index) restate(arena paddock.ArenaID) (records []record) {
	h := x.holdings[arena]
	if h == nil {
		return nil
	}
	for c, k := range h.chunks {
		if k != 0 {
			records = append(records, record{recordPlace, arena, uint32(c), uint32(k)})
		}
	}
	for r := range h.dead.parts(wholeArena) {
		records = append(records, rangeRecord(recordBury, arena, r))
	}
	for r := range h.held.parts(wholeArena) {
		records = append(records, rangeRecord(recordHold, arena, r))
	}
	if h.sums.count > 0 {
		records = append(records, record{kind: recordSumsOf, arena: arena})
	}
	for _, p := range h.sums.within(wholeArena) {
		records = append(records, p.record())
	}
	return records
}
