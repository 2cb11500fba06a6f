package block

import (
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/wait"
)

// Punching a hole holds up every write to the same file, so a server that mounts
// are writing to waits for room to be used again, or for the rest of a cell to die.
// One that is idle or short of room gives it back at once. One whose dead bytes
// are more than a share of those that it holds waits only for a batch of deletes to end.
const (
	warmTime     = 10 * time.Second
	raggedTime   = 30 * time.Second
	bloatedTime  = 2 * time.Second
	bloatedShare = 8
	idleTime     = 500 * time.Millisecond
	scantBytes   = 256 << 20

	upkeepPause   = 250 * time.Millisecond
	chunksPerTrim = 4
	// cellsPerTrim share a sync. With one each, a busy server would fill faster than it was trimmed.
	cellsPerTrim = 64
	// A busy server rests this many times as long as a trim took. It rests
	// less once the dead bytes that wait are more than a share of its free room.
	trimRest, hurriedRest = 3, 1
	hurriedShare          = 8
)

type arenaCell struct {
	arena paddock.ArenaID
	cell  cell
}

// raggedCells is a queue of cells whose chunks may have pages that hold nothing.
type raggedCells struct {
	queue []arenaCell
	cells map[arenaCell]raggedCell
	// deadBytes is the sum over cells.
	deadBytes uint64
}

type raggedCell struct {
	since     time.Time
	deadBytes uint64 // no less than a trim would give back
}

func (q *raggedCells) add(c arenaCell, deadBytes uint64, since time.Time) {
	if q.cells == nil {
		q.cells = map[arenaCell]raggedCell{}
	}
	ragged, queued := q.cells[c]
	if !queued {
		q.queue, ragged.since = append(q.queue, c), since
	}
	q.cells[c] = raggedCell{ragged.since, ragged.deadBytes + deadBytes}
	q.deadBytes += deadBytes
}

// discount notes that the cell's dead bytes take no more room. It keeps its place in the queue.
func (q *raggedCells) discount(c arenaCell) {
	if ragged, queued := q.cells[c]; queued {
		q.deadBytes -= ragged.deadBytes
		q.cells[c] = raggedCell{since: ragged.since}
	}
}

func (q *raggedCells) takeStale(by time.Time) (c arenaCell, ok bool) {
	if len(q.queue) == 0 || q.cells[q.queue[0]].since.After(by) {
		return c, false
	}
	c, q.queue = q.queue[0], q.queue[1:]
	q.discount(c)
	delete(q.cells, c)
	return c, true
}

// tidy sees to the room of bytes that are not held: a cell with none held gives up its chunk, and others are trimmed later.
func (v *volume) tidy(arena paddock.ArenaID, h *holding, r Range) {
	for c, part := range r.cells() {
		v.vacate(arena, h, c)
		if h.chunkOf(c) != 0 && !h.held.covers(c.bytes()) {
			v.trimLater(arenaCell{arena, c}, part.Length())
		}
	}
}

// tidyAll is tidy for a whole arena. It passes over the gaps that are less than a page, which lie between any two pieces.
func (v *volume) tidyAll(arena paddock.ArenaID, h *holding) {
	next := uint64(0)
	tidyUpTo := func(end uint64) {
		if pages := (Range{roundUp(next, pageBytes), end / pageBytes * pageBytes}); pages.From < pages.To {
			v.tidy(arena, h, pages)
		}
	}
	for r := range h.held.parts(wholeArena) {
		tidyUpTo(r.From)
		next = r.To
	}
	tidyUpTo(uint64(len(h.chunks)) * chunkBytes)
}

func (v *volume) trimLater(c arenaCell, deadBytes uint64) {
	if v.disk.Sparse() {
		v.ragged.add(c, deadBytes, time.Now())
		v.upkeepWanted.Ring()
	}
}

// upkeepLoop has a timer running only while there is work waiting.
func (v *volume) upkeepLoop() {
	for {
		waiting, err := v.upkeep()
		if err != nil {
			v.fail(err)
			return
		}
		if !waiting {
			select {
			case <-v.upkeepWanted:
			case <-v.life.Done():
			}
		}
		if !wait.For(v.life, upkeepPause) {
			return
		}
	}
}

// upkeep does all that is due, and reports whether more will be.
func (v *volume) upkeep() (waiting bool, err error) {
	for err = v.unlessPinned(v.yieldWithheld); err == nil && v.life.Err() == nil; {
		now := time.Now()
		warmBy, raggedBy, rest := now, now, 0
		v.mu.Lock()
		if busy := now.Sub(v.writtenAt) < idleTime && v.diskFree > scantBytes; busy {
			warmBy, raggedBy, rest = now.Add(-warmTime), now.Add(-v.raggedPatience()), v.rest()
		}
		rewrite := v.rewriteDue()
		runs := v.pool.takeStale(warmBy, chunksPerTrim)
		ragged := v.takeRagged(raggedBy)
		waiting = len(v.pool.warm)+len(v.ragged.queue)+v.drops > 0
		v.mu.Unlock()

		if rewrite && isFull(v.copyHead()) { // any other failure is left for the rewrite to find
			rewrite, waiting = false, true
		}
		if !rewrite && len(ragged)+len(runs) == 0 {
			return waiting, nil
		}
		err = rested(rest, func() error { return v.cool(runs) })
		if err == nil && len(ragged) > 0 {
			err = v.trimCells(ragged, rest)
		}
		if err == nil && rewrite {
			err = v.rewriteJournal()
		}
	}
	return false, err
}

// rested runs trim, and then lets writers have the file to themselves for rest times as long.
func rested(rest int, trim func() error) error {
	began := time.Now()
	err := trim()
	time.Sleep(time.Duration(rest) * time.Since(began))
	return err
}

func (v *volume) rest() int {
	if v.ragged.deadBytes > v.diskFree/hurriedShare {
		return hurriedRest
	}
	return trimRest
}

// takeRagged passes over the cells that have filled or died since they were queued.
func (v *volume) takeRagged(by time.Time) (cells []arenaCell) {
	for len(cells) < cellsPerTrim {
		c, ok := v.ragged.takeStale(by)
		if !ok {
			break
		}
		if h := v.holdings[c.arena]; h != nil && h.chunkOf(c.cell) != 0 && len(h.emptyPages(c.cell)) > 0 {
			cells = append(cells, c)
		}
	}
	return cells
}

func (v *volume) raggedPatience() time.Duration {
	if v.ragged.deadBytes > v.heldBytes/bloatedShare {
		return bloatedTime
	}
	return raggedTime
}

func (v *volume) cool(runs []Range) error {
	for _, run := range runs {
		if err := v.trimChunks(run); err != nil {
			return err
		}
		v.mu.Lock()
		v.pool.giveCold(run)
		v.diskFree += run.Length() * chunkBytes
		v.mu.Unlock()
	}
	return nil
}

func (v *volume) trimChunks(numbers Range) error {
	if !v.disk.Sparse() {
		return nil
	}
	return v.disk.Trim(chunk(numbers.From).offset(), int64(numbers.Length())*chunkBytes)
}

// trimCells trims cells that have been taken from the queue. Their discards are made
// durable first, or a crash could leave zeros where the journal says that bytes are held.
func (v *volume) trimCells(cells []arenaCell, rest int) error {
	if err := v.syncLog(); err != nil {
		return err
	}
	for _, c := range cells {
		if err := rested(rest, func() error { return v.trimCell(c) }); err != nil {
			return err
		}
	}
	return v.syncLog() // for the chunks that emptied while they were claimed
}

// trimCell gives back every page of the cell in which no byte is held.
func (v *volume) trimCell(c arenaCell) (err error) {
	h, spans := v.claimEmptyPages(c)
	if h == nil {
		return nil
	}
	for _, s := range spans {
		if err == nil {
			err = v.disk.Trim(s.offset, s.length)
		}
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.release(c.arena, h, c.cell.bytes())
	return err
}

// claimEmptyPages claims nothing if the cell is in the queue again, since its latest discards may not be
// durable. One that is being written goes back there, since to wait for it would hold up all the rest.
func (v *volume) claimEmptyPages(c arenaCell) (_ *holding, spans []span) {
	v.mu.Lock()
	defer v.mu.Unlock()
	h := v.holdings[c.arena]
	if _, queued := v.ragged.cells[c]; queued || h == nil || h.chunkOf(c.cell) == 0 || v.pin.has(h.chunkOf(c.cell)) {
		return nil, nil
	}
	if h.claimed.overlaps(c.cell.bytes()) {
		v.ragged.add(c, 0, time.Now().Add(upkeepPause))
		return nil, nil
	}
	for _, pages := range h.emptyPages(c.cell) {
		spans = h.locate(spans, pages)
	}
	return v.claim(c.arena, c.cell.bytes()), spans
}
