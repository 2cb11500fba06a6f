package block

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// The journal is rewritten when it has doubled, and grown by this much.
	minRewriteChunks = 4
	// An index of this many records takes well under half a chunk, so two rewrites at most leave it in one.
	fewRecords = chunkBytes / 4 / recordBytes
	// rewriteStepBytes of a rewrite share a sync with the writes of mounts.
	rewriteStepBytes = 256 << 10
	// A server that is giving up copies rests this many times as long as its last rewrite took.
	rewriteRest   = 9
	fullDiskPause = 100 * time.Millisecond
)

// A batch is the changes that one sync makes durable.
type batch struct {
	records []byte
	freed   []chunk
	synced  chan struct{}
	// writtenBytes is the size of the earlier writes whose checksums it has.
	writtenBytes uint64
}

func newBatch() *batch { return &batch{synced: make(chan struct{})} }

// log changes the index now, and the journal with the next sync.
func (v *volume) log(r record) {
	v.apply(r)
	v.open.records = r.appendTo(v.open.records)
}

// sync returns once all that was written or logged before it is durable.
func (v *volume) sync() error {
	v.mu.Lock()
	b := v.open
	v.mu.Unlock()
	return v.await(b)
}

// syncLog is sync for a caller that has written no data, and costs nothing if nothing is logged.
func (v *volume) syncLog() error {
	v.mu.Lock()
	b := v.syncing
	if len(v.open.records) > 0 {
		b = v.open
	}
	v.mu.Unlock()
	if b == nil {
		return nil
	}
	return v.await(b)
}

func (v *volume) await(b *batch) error {
	v.commitWanted.Ring()
	select {
	case <-b.synced:
		return nil
	case <-v.life.Done():
		return v.failure()
	}
}

func (v *volume) commitLoop() {
	for v.life.Err() == nil {
		select {
		case <-v.commitWanted:
			if err := v.commit(); err != nil {
				v.fail(err)
			}
		case <-v.life.Done():
		}
	}
}

func (v *volume) commit() error {
	defer v.owe()()
	v.mu.Lock()
	b, tail, tally := v.open, v.tail, v.tally
	v.open, v.syncing = newBatch(), b
	v.mu.Unlock()

	began := time.Now()
	records, tally := b.tallied(tally)
	tail, err := v.appendFrames(tail, records)
	if err != nil {
		return err
	}
	if err := v.disk.Sync(); err != nil {
		return err
	}
	v.metrics.syncSeconds.Observe(time.Since(began).Seconds())

	v.mu.Lock()
	v.tail, v.tally, v.syncing, v.progressAt = tail, tally, nil, time.Now()
	v.owedSince = v.progressAt
	v.pool.giveWarm(b.freed)
	if len(b.freed) > 0 || v.rewriteDue() {
		v.upkeepWanted.Ring()
	}
	v.mu.Unlock()
	close(b.synced)
	return v.measureFree()
}

func (v *volume) appendFrames(at position, records []byte) (position, error) {
	for len(records) > 0 {
		fits, next := len(records), chunk(0)
		if fits > at.room() {
			if fits, next = at.room(), v.extendJournal(); next == 0 {
				return at, syscall.ENOSPC
			}
		}
		frame, after := at.frame(records[:fits], next)
		if at.Offset == 0 {
			// Taking the whole chunk now lets the journal go on when the disk is full.
			frame = append(frame, make([]byte, chunkBytes-len(frame))...)
		}
		if err := v.writePatiently(frame, at.Chunk.offset()+int64(at.Offset)); err != nil {
			return at, err
		}
		at, records = after, records[fits:]
	}
	return at, nil
}

func (v *volume) extendJournal() chunk {
	v.mu.Lock()
	defer v.mu.Unlock()
	k := v.pool.take()
	v.chain = append(v.chain, k)
	return k
}

// writePatiently waits out a neighbour that has filled the host's filesystem, reserve and all.
func (v *volume) writePatiently(data []byte, offset int64) error {
	for {
		_, err := v.disk.WriteAt(data, offset)
		if !isFull(err) || v.impatient.Load() || !wait.For(v.life, fullDiskPause) {
			return err
		}
	}
}

// rewriteDue also sees that a server which has been emptied does not keep the room of its past.
func (v *volume) rewriteDue() bool {
	if v.pin.backup != 0 {
		return false
	}
	if len(v.chain) >= v.rewriteAt || len(v.chain) > 1 && v.heldBytes == 0 && v.records() <= fewRecords {
		return v.pool.count() >= v.rewriteChunks() // a full filesystem can be waited out, but not a full device
	}
	return v.drops > 0 && !time.Now().Before(v.restsUntil) && v.hasRoomToRewrite()
}

// rewriteChunks may be more than the journal has now, since a discard can cut a range in two.
func (v *volume) rewriteChunks() uint64 { return uint64(v.records())*recordBytes/chunkBytes + 2 }

func (v *volume) hasRoomToRewrite() bool { return v.room() >= v.rewriteChunks()*chunkBytes }

// copyHead puts the present head where the next will go. That may be a hole, so this also finds out whether there is room for it.
func (v *volume) copyHead() error {
	next := head{Generation: v.head.Generation + 1}
	return writeSector(v.disk, next.offset(), &v.head)
}

// rewriteJournal keeps the journal in proportion to the index. It logs all that is
// known again, an arena at a time among the other changes, and then moves the head
// up to where it began. So it stops nothing, and a crash at any point loses nothing.
func (v *volume) rewriteJournal() error {
	v.mu.Lock()
	began, drops, withheld := time.Now(), v.drops, len(v.withheld)
	v.mu.Unlock()
	if err := v.syncLog(); err != nil {
		return err
	}
	v.mu.Lock()
	start := v.tail
	v.mu.Unlock()
	if err := v.restateAll(); err != nil {
		return err
	}
	return v.unlessPinned(func() error { return v.finishRewrite(began, start, drops, withheld) })
}

// finishRewrite moves the head to start, and frees what was kept for the drops that had been logged by then.
func (v *volume) finishRewrite(began time.Time, start position, drops, withheld int) error {
	if err := v.moveHead(start); err != nil {
		return err
	}
	if drops > 0 { // were the new head damaged, the old would lead back to the dropped copies
		if err := v.copyHead(); isFull(err) {
			drops, withheld = 0, 0
		} else if err = errors.Join(err, v.sync()); err != nil {
			return err
		}
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	passed := slices.Index(v.chain, start.Chunk)
	v.pool.giveWarm(slices.Concat(v.chain[:passed], v.withheld[:withheld]))
	v.chain, v.drops, v.withheld = v.chain[passed:], v.drops-drops, v.withheld[withheld:]
	v.rewriteAt, v.restsUntil = 2*len(v.chain)+minRewriteChunks, time.Now().Add(rewriteRest*time.Since(began))
	return nil
}

// yieldWithheld gives up the withheld chunks early if a neighbour has taken the room that their rewrite needs.
func (v *volume) yieldWithheld() error {
	v.mu.Lock()
	withheld := len(v.withheld)
	v.mu.Unlock()
	if withheld == 0 {
		return nil
	}
	if err := errors.Join(v.syncLog(), v.measureFree()); err != nil {
		return err
	}
	v.mu.Lock()
	roomy := v.hasRoomToRewrite()
	v.mu.Unlock()
	if roomy {
		return nil
	}
	if err := v.setMilestone(); isFull(err) { // a filesystem that copies on write
		return nil
	} else if err != nil {
		return err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.pool.giveWarm(v.withheld[:withheld])
	v.withheld = v.withheld[withheld:]
	return nil
}

// setMilestone sees that no replay can end, unnoticed, short of what has been logged so far.
func (v *volume) setMilestone() error {
	m := milestone{v.head.Generation, randomID()}
	v.mu.Lock()
	v.log(markRecord(m.Mark))
	v.mu.Unlock()
	if err := v.syncLog(); err != nil {
		return err
	}
	if err := writeSector(v.disk, milestoneOffset, &m); err != nil {
		return err
	}
	return v.sync()
}

func (v *volume) moveHead(start position) error {
	v.head = head{v.head.Generation + 1, start}
	if err := writeSector(v.disk, v.head.offset(), &v.head); err != nil {
		return err
	}
	return v.sync()
}

func (v *volume) restateAll() error {
	v.mu.Lock()
	v.log(tallyRecord(v.tally))
	v.log(record{kind: recordPatrol, arena: v.patrolAt})
	v.mu.Unlock()
	for _, arena := range v.arenas() {
		v.mu.Lock()
		for _, r := range v.restate(arena) {
			v.open.records = r.appendTo(v.open.records)
		}
		full := len(v.open.records) >= rewriteStepBytes
		v.mu.Unlock()
		if full {
			if err := v.sync(); err != nil {
				return err
			}
		}
	}
	return v.sync()
}
