package client

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/paddockfs/paddock/internal/client/data"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/wait"
)

// A draft is what this mount has written to a file, under one epoch, and not yet published.
//
// It is a list of pieces in the order of writing. Contiguous bytes gather in the
// last, the tail, until it is full. Every other piece is stored or on its way,
// and gives up its memory once it is, so a file of any size streams through (write_pieces.go).
//
// A publication takes the pieces before a cut (write_publish.go), and a cut is made only between
// calls. That is what makes each write(2) wholly visible or absent. The end of a
// call shows in one of four ways (write.go): its last part says so, a part of another call
// arrives, the mount says Between, or whoever wants a cut asks Call.Returned.
//
// A draft that fails stays failed, and so do the handles that share it. Opening
// the file again starts a new one.
type draft struct {
	file *file
	life *life
	// Each of these holds a value while someone is at that work.
	writing, publishing chan struct{}
	waiters             atomic.Int32 // for a publication
	programWriters      atomic.Int32 // handles that have written while the file was executable

	stalled   wait.Bell                   // see awaitThinning
	createdAs atomic.Pointer[schema.Link] // nil unless a create began it

	// The rest is guarded by file.mu.
	err       error
	loss      *loss            // nil unless its failure dropped something
	writers   map[writer]share // who has pieces, and has not been told that they may be lost
	pieces    []*piece
	end       uint64 // the greatest offset that the pieces reach
	length    uint64 // of all the pieces
	hasStores bool   // some of them may be of a map
	mapped    bool   // pages that a map could store to have been loaded while it was the file's
	persisted bool   // a step has been tried again for the sake of stores, since the last publication
	ordered   bool   // it has been written under its delegation; see mmap_announced.go
	heeded    uint64 // of the mount's losses; see heedDroppedLogs
	author    Caller
	writtenAt int64
	timer     *time.Timer // runs while there are pieces

	parts      uint64 // how many have begun to arrive
	copying    bool   // the latest of them is not all in pieces yet
	call       *Call  // that may not be over
	callOffset uint64 // where its next part would start
	callBytes  int    // that have arrived since it began
	callStores int    // bytes of maps that have come meanwhile
	cutShort   bool   // it takes no more parts; see dropCall
	cutPieces  int    // pieces[:cutPieces] are whole calls
	cutParts   uint64 // parts, as of that cut
	cutWanted  bool
	// torn is nil unless call is. It closes once the draft has failed; see tear.
	torn chan struct{}
	// foretold, unless it is 0, is the number under which tear has reported the loss that is to come.
	foretold uint64
	// returnedParts is parts as of the Return of a delegation, until its drain begins.
	returnedParts *uint64
	// endedCopies has, by thread, the Stepwise calls that have been ended and may not have returned.
	endedCopies map[uint32]step

	room     data.Reservation // for the tail, and for the part that is being copied; see write_room.go
	reserved reservedRun
	// admittedAt is when the file was last known to lie outside every full quota; see checkQuota.
	admittedAt time.Time

	intent  intent
	handles []*Handle // that have not been released

	sent  *publication // nil unless one is under way
	rider *rider       // see write_times.go

	// See write_commit.go for these.
	lastCommit     *commit
	withdrawn      <-chan struct{} // commit.returned, of the last that was withdrawn
	desertedPieces int             // nobody waits for pieces[:desertedPieces]
	pin            *uint64         // the only version of the file that those may be published over
}

// draftUnder returns the draft for a handle that was opened under that life. It needs f.mu.
func (f *file) draftUnder(under *life) *draft {
	d := f.draft
	if d == nil || d.life != under {
		d = &draft{file: f, life: under, writing: make(chan struct{}, 1), publishing: make(chan struct{}, 1), stalled: wait.NewBell(),
			writers: map[writer]share{}}
	}
	if under.ended() == nil {
		f.draft = d
		d.noteVersion(f.attr.Version)
	}
	return d
}

// failure returns why the draft is of no more use, or nil. It needs file.mu.
func (d *draft) failure() error {
	if d.err != nil {
		return d.err
	}
	return d.life.ended()
}

// fail drops every piece, for good. It needs file.mu.
func (d *draft) fail(cause error) {
	if d.err != nil {
		return
	}
	c := d.file.client
	// A fence ends the calls that are under way, and those know only that they got no answer.
	d.err = cmp.Or(d.life.ended(), cause)
	d.withdrawCommit()
	if d.file.draft == d {
		d.file.draft = nil
	}
	if d.hasStores {
		d.life.delegations.LoseStores(d.file.inode)
	}
	if len(d.pieces) > 0 {
		d.file.recallPages()
		d.file.drops.Add(1)
		d.noteLoss()
		c.metrics.lostDrafts.Inc()
		c.config.Log.Warn("writes could not be published", "inode", d.file.inode, "bytes", d.length, "error", d.err)
	}
	if tail := d.tail(); tail != nil {
		c.writeBuffers.giveBack(tail.bytes)
	}
	d.settle(d.pieces)
	d.forget(len(d.pieces))
	d.trimRoom()
	d.dropIntentIfDue()
}

// abandon is fail for a caller that does not hold file.mu.
func (d *draft) abandon(cause error) error {
	d.file.mu.Lock()
	defer d.file.mu.Unlock()
	d.fail(cause)
	return cause
}

// forget takes the first n pieces out of the draft. It needs file.mu.
func (d *draft) forget(n int) {
	d.hasStores, d.persisted = d.hasStores && n < len(d.pieces), false
	d.pieces, d.cutPieces = d.pieces[n:], max(d.cutPieces-n, 0)
	if len(d.pieces) == 0 {
		d.file.client.ordered.Delete(d)
		d.file.mayHaveEndedWrites()
	}
	d.forgetDeserted(n)
	d.layOut()
	if len(d.pieces) == 0 && d.timer != nil {
		d.timer.Stop()
		d.timer = nil
	}
}

// layOut puts the appended pieces where they would land if they were published now. It needs file.mu.
func (d *draft) layOut() {
	d.end, d.length = 0, 0
	for _, p := range d.pieces {
		if p.appended {
			p.start = max(d.file.attr.Size, d.end)
		}
		d.end, d.length = max(d.end, p.end()), d.length+uint64(p.length)
	}
}
