package block

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
)

var errFull = fmt.Errorf("the block server is full: %w", syscall.ENOSPC)

// isFull reports whether a write failed only for lack of room.
func isFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// claim waits until nobody else is changing r on the disk. It is called with the
// lock held, gives it up while it waits, and must be followed by release.
func (v *volume) claim(arena paddock.ArenaID, r Range) *holding {
	for v.holding(arena).claimed.overlaps(r) {
		if v.released == nil {
			v.released = make(chan struct{})
		}
		released := v.released
		v.mu.Unlock()
		<-released
		v.mu.Lock()
	}
	h := v.holding(arena)
	h.claimed.add(r)
	return h
}

func (v *volume) release(arena paddock.ArenaID, h *holding, r Range) {
	h.claimed.remove(r)
	for c := range r.cells() {
		v.vacate(arena, h, c)
	}
	if v.released != nil {
		close(v.released)
		v.released = nil
	}
}

// vacate frees the cell's chunk if nothing needs it.
func (v *volume) vacate(arena paddock.ArenaID, h *holding, c cell) {
	if k := h.chunkOf(c); k != 0 && !h.held.overlaps(c.bytes()) && !h.claimed.overlaps(c.bytes()) {
		v.log(record{recordPlace, arena, uint32(c), 0})
		v.free(k)
		v.ragged.discount(arenaCell{arena, c})
	}
}

// place finds room for claimed ranges, within what free says is left.
func (v *volume) place(arena paddock.ArenaID, h *holding, free func() uint64, ranges ...Range) (spans []span, err error) {
	for _, r := range ranges {
		if free() < r.Length() && !h.held.covers(r) {
			return nil, errFull
		}
		for c := range r.cells() {
			if h.chunkOf(c) == 0 {
				v.log(record{recordPlace, arena, uint32(c), uint32(v.chunkFor(r))})
				v.trimLater(arenaCell{arena, c}, 0) // a warm chunk takes all its room, and the cell may never fill
			}
		}
		spans = h.locate(spans, r)
	}
	return spans, nil
}

func (v *volume) writeSpans(spans []span, data []byte) error {
	defer v.owe()()
	for _, s := range spans {
		if _, err := v.disk.WriteAt(data[:s.length], s.offset); isFull(err) {
			v.noteRefusal(err)
			return errFull
		} else if err != nil {
			return v.fail(err)
		}
		data = data[s.length:]
	}
	return nil
}

// wholePages extends a range that starts on a page to the end of its last. To write
// part of a page in a reused chunk, the kernel may first have to read the rest from the disk.
func wholePages(r Range) Range {
	if r.From%pageBytes == 0 {
		r.To = roundUp(r.To, pageBytes)
	}
	return r
}

func roundUp(n, unit uint64) uint64 { return (n + unit - 1) / unit * unit }

// append writes bytes that were never written before, and returns once they are durable. It may use data's spare capacity.
func (v *volume) append(arena paddock.ArenaID, r Range, data []byte) error {
	return v.appendWithin(func() uint64 { return v.freeBytes(0) }, arena, r, data, false)
}

// appendBesideReserve is append for a writer that must leave compaction its room.
func (v *volume) appendBesideReserve(arena paddock.ArenaID, r Range, data []byte, onCredit bool) error {
	return v.appendWithin(func() uint64 { return v.unkeptBytes(v.reserveBytes()) }, arena, r, data, onCredit)
}

// appendWithin calls free under the lock, to learn how much room the writer may have.
func (v *volume) appendWithin(free func() uint64, arena paddock.ArenaID, r Range, data []byte, onCredit bool) error {
	claimed := wholePages(r)
	v.mu.Lock()
	h, padded := v.claim(arena, claimed), claimed
	if h.held.overlaps(claimed) || h.dead.overlaps(claimed) { // a backup may have pinned what is dead
		padded = r
	}
	if onCredit && v.spendCredit(arena, roundUp(r.Length(), pageBytes)) {
		free = func() uint64 { return v.unfilledBytes(0) } // the host may have given the room to a neighbour
	}
	spans, err := v.place(arena, h, free, padded)
	if h.held.overlaps(r) || h.dead.overlaps(r) {
		err = fmt.Errorf("bytes %d to %d of arena %d are used already: %w", r.From, r.To, arena, syscall.EEXIST)
	}
	if v.writtenAt = time.Now(); v.writingBytes == 0 {
		v.progressAt = v.writtenAt
	}
	v.writingBytes += r.Length()
	v.mu.Unlock()

	if err == nil {
		err = v.writeSpans(spans, append(data, make([]byte, padded.To-r.To)...))
	}
	if err == nil {
		v.mu.Lock()
		v.log(rangeRecord(recordHold, arena, r))
		b := v.open
		v.mu.Unlock()
		err = v.await(b)
	}

	v.mu.Lock()
	defer v.mu.Unlock()
	v.writingBytes -= r.Length()
	v.release(arena, h, claimed)
	return err
}

// restore writes bytes that came from another copy, over whatever is there. The
// ranges are in order. They are held when it returns, and durably so after the next sync.
// It fails if the copy that was enlisted at version has been dropped since.
func (v *volume) restore(arena paddock.ArenaID, version uint64, ranges []Range, data []byte) error {
	return v.restoreWithin(v.freeBytes, arena, version, ranges, data)
}

// restoreWithin calls free under the lock, to learn how much room the bytes may have.
func (v *volume) restoreWithin(free func(reserve uint64) uint64, arena paddock.ArenaID, version uint64, ranges []Range, data []byte) error {
	all := Range{ranges[0].From, ranges[len(ranges)-1].To}
	v.mu.Lock()
	h := v.claim(arena, all)
	var spans []span
	err := fmt.Errorf("arena %d was dropped here: %w", arena, paddock.ErrGone)
	if h.version >= version {
		spans, err = v.place(arena, h, func() uint64 { return free(0) }, ranges...)
	}
	v.mu.Unlock()

	if err == nil {
		err = v.writeSpans(spans, data)
	}
	if err == nil {
		err = v.sync()
	}

	v.mu.Lock()
	defer v.mu.Unlock()
	if err == nil {
		for _, r := range ranges {
			v.log(rangeRecord(recordHold, arena, r))
		}
	}
	v.release(arena, h, all)
	return err
}

// canRead reports whether the disk gives a page of the arena, held or not. One with no place yet counts as readable.
func (v *volume) canRead(arena paddock.ArenaID, page Range) bool {
	var spans []span
	v.inspect(arena, func(h *holding) { spans = h.locatePage(page) })
	if len(spans) == 0 {
		return true
	}
	_, err := v.disk.ReadAt(make([]byte, pageBytes), spans[0].offset)
	return err == nil
}

// renewPage writes a whole page, if the known parts of its contents include all that is held in it.
func (v *volume) renewPage(arena paddock.ArenaID, page Range, contents []byte, known rangeSet) (err error) {
	v.mu.Lock()
	h := v.claim(arena, page)
	spans := h.locatePage(page)
	if slices.ContainsFunc(known.gaps(page), h.held.overlaps) {
		err = fmt.Errorf("no copy of arena %d has all of the page at %d: %w", arena, page.From, paddock.ErrCorrupt)
	}
	v.mu.Unlock()

	if err == nil {
		err = v.writeSpans(spans, contents)
	}

	v.mu.Lock()
	defer v.mu.Unlock()
	v.release(arena, h, page)
	return err
}

// read fills into with the bytes at offset, or fails with ErrGone.
func (v *volume) read(arena paddock.ArenaID, offset uint64, into []byte) error {
	r := rangeAt(offset, len(into))
	var spans []span
	var source *holding
	v.inspect(arena, func(h *holding) {
		if h.held.covers(r) {
			source, spans = h, h.locate(nil, r)
		}
	})
	if err := v.readSpans(arena, spans, into); err != nil {
		return err
	}
	// Bytes that are still held were not trimmed, nor their chunk reused, during the read.
	held := false
	v.inspect(arena, func(h *holding) { held = h == source && h.held.covers(r) })
	if !held {
		return fmt.Errorf("arena %d, bytes %d to %d: %w", arena, r.From, r.To, paddock.ErrGone)
	}
	return nil
}

// isCached reports whether a read would need nothing of the storage.
func (v *volume) isCached(arena paddock.ArenaID, r Range) bool {
	var spans []span
	v.inspect(arena, func(h *holding) {
		if h.held.covers(r) {
			spans = h.locate(nil, r)
		}
	})
	disk, ok := v.disk.(cachedDisk)
	return ok && !slices.ContainsFunc(spans, func(s span) bool { return !disk.IsCached(s.offset, int(s.length)) })
}

func (v *volume) readSpans(arena paddock.ArenaID, spans []span, into []byte) error {
	defer v.reads.Begin()()
	for _, s := range spans {
		if _, err := v.disk.ReadAt(into[:s.length], s.offset); err != nil {
			return fmt.Errorf("arena %d: %w: %v", arena, paddock.ErrCorrupt, err)
		}
		into = into[s.length:]
	}
	return nil
}

// bury makes ranges dead, durably so after the next sync, and returns how much of them was held.
func (v *volume) bury(arena paddock.ArenaID, ranges []Range) (freedBytes uint64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	h := v.holding(arena)
	before := h.heldBytes
	for _, r := range ranges {
		if !h.dead.covers(r) {
			v.log(rangeRecord(recordBury, arena, r))
			v.tidy(arena, h, r)
		}
	}
	return before - h.heldBytes
}

// enlist notes that the given version of the arena's record lists this server.
func (v *volume) enlist(arena paddock.ArenaID, version uint64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	h := v.holding(arena)
	h.version = max(h.version, version)
}

// drop forgets the copy, unless it was enlisted later than version. It buries
// nothing, because the arena may live on elsewhere, and what is dead here spreads.
func (v *volume) drop(arena paddock.ArenaID, version uint64) error {
	v.mu.Lock()
	h := v.claim(arena, wholeArena)
	v.release(arena, h, wholeArena)
	if h.version > version {
		v.mu.Unlock()
		return fmt.Errorf("arena %d has been placed here again: %w", arena, paddock.ErrBadToken)
	}
	if v.log(record{kind: recordDrop, arena: arena}); h.heldBytes == 0 {
		v.free(h.placed()...)
	}
	v.upkeepWanted.Ring()
	v.mu.Unlock()
	return v.syncLog()
}
