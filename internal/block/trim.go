package block

import (
	"errors"
	"syscall"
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
	// A busy server rests this many times as long as a trim took.
	trimRest = 3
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

func (q *raggedCells) add(c arenaCell, deadBytes uint64) {
	if q.cells == nil {
		q.cells = map[arenaCell]raggedCell{}
	}
	ragged, queued := q.cells[c]
	if !queued {
		q.queue, ragged.since = append(q.queue, c), time.Now()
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

func (v *volume) trimLater(c arenaCell, deadBytes uint64) {
	if v.disk.Sparse() {
		v.ragged.add(c, deadBytes)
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
	for err = v.yieldWithheld(); err == nil && v.life.Err() == nil; {
		began := time.Now()
		warmBy, raggedBy := began, began
		v.mu.Lock()
		busy := began.Sub(v.writtenAt) < idleTime && v.diskFree > scantBytes
		if busy {
			warmBy, raggedBy = began.Add(-warmTime), began.Add(-v.raggedPatience())
		}
		rewrite := v.rewriteDue()
		runs := v.pool.takeStale(warmBy, chunksPerTrim)
		c, ragged := v.takeRagged(raggedBy)
		waiting = len(v.pool.warm)+len(v.ragged.queue)+v.drops > 0
		v.mu.Unlock()

		if rewrite && errors.Is(v.copyHead(), syscall.ENOSPC) { // any other failure is left for the rewrite to find
			rewrite, waiting = false, true
		}
		if !rewrite && !ragged && len(runs) == 0 {
			return waiting, nil
		}
		if err = v.cool(runs); err == nil && ragged {
			err = v.trimCell(c)
		}
		if busy {
			time.Sleep(trimRest * time.Since(began))
		}
		if err == nil && rewrite {
			err = v.rewriteJournal()
		}
	}
	return false, err
}

// takeRagged passes over the cells that have filled or died since they were queued.
func (v *volume) takeRagged(by time.Time) (c arenaCell, ok bool) {
	for {
		if c, ok = v.ragged.takeStale(by); !ok {
			return c, false
		}
		if h := v.holdings[c.arena]; h != nil && h.chunkOf(c.cell) != 0 && len(h.emptyPages(c.cell)) > 0 {
			return c, true
		}
	}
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

// trimCell gives back every page of the cell in which no byte is held.
func (v *volume) trimCell(c arenaCell) error {
	v.mu.Lock()
	if h := v.holdings[c.arena]; h == nil || h.chunkOf(c.cell) == 0 {
		v.mu.Unlock()
		return nil
	}
	h := v.claim(c.arena, c.cell.bytes())
	var spans []span
	for _, pages := range h.emptyPages(c.cell) {
		if h.chunkOf(c.cell) != 0 {
			spans = h.locate(spans, pages)
		}
	}
	v.mu.Unlock()

	err := v.syncLog() // or a crash could leave zeros where the journal says that bytes are held
	for _, s := range spans {
		if err == nil {
			err = v.disk.Trim(s.offset, s.length)
		}
	}

	v.mu.Lock()
	v.release(c.arena, h, c.cell.bytes())
	v.mu.Unlock()
	if err != nil {
		return err
	}
	return v.syncLog()
}
