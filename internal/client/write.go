package client

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/access"
)

const (
	// A draft of crowdedPieces is published before it takes another call.
	crowdedPieces = 256
	// So is one that covers crowdedOverwriteBytes of the file. That may be thousands of
	// extents, and the servers can drop only so many at one stroke.
	crowdedOverwriteBytes = 32 << 20
	// No write(2) is long enough to bring a draft to overfullPieces. It gets there
	// only if the ends of its calls cannot be told, and is then published regardless.
	overfullPieces = api.MaxWrites - 2
	// A call that begins with longPartBytes shares no piece with earlier ones, so that they can be published without it.
	longPartBytes = 1000 << 10
)

// A Part is some or all of the bytes of one write(2). The kernel hands over a
// long call in several, in order, with no part of another call between them.
type Part struct {
	Data   []byte
	Offset uint64
	// Append puts the bytes at the end of the file, wherever that is when they are published.
	Append bool
	Author Caller
	// Call is nil if the part is certainly the last of its call.
	Call *Call
	// Mapped marks pages of a memory map. They belong to no call, and may come in the middle of one.
	Mapped bool
	// Exposed marks a part that the kernel has put in pages which a map may share. It cannot simply be refused, unless for want of room.
	// Spread marks one that cannot even then, since a write-back of those pages may have brought some of it already.
	Exposed, Spread bool
	// MayHaveStores looks for a map through which the file can be stored to. It is slow. If it is nil there may be one.
	MayHaveStores func() bool
	// Counted marks a part before which its call may end if there is no room, since the caller is then given a short count that is true.
	Counted bool
	// Synced marks a part whose call returns only once it is published.
	Synced bool

	through *Handle
	writer  writer
}

// A Call is a write(2) of which more may be coming.
type Call struct {
	// Parts that differ in Thread or Serial are of different calls.
	Thread uint32
	Serial uint64
	// Returned reports whether the call is known to be over. It may be slow, or leave it to a later Between to tell.
	Returned func() bool
	// CutShort, if not nil, reports whether a call that has returned may have lost its later parts.
	CutShort func() bool
	// Torn, if not nil, reports whether a call that has ended was killed before its last part. It is then dropped, and the file's writers fail once the calls before it are published.
	// It runs under the file's mutex, so it must wait for nothing that needs this mount.
	Torn func() bool
	// Begins, if not 0, is the offset at which it is seen to begin. The parts before that are of earlier calls with the same Thread and Serial.
	Begins uint64
	// Length, if not nil, returns the bytes of all its parts, or 0 if they cannot be seen. It is asked only while the first part is in hand.
	Length func() uint64
	// Stepwise marks a copy within the kernel, which lets other calls in between its steps.
	// One that does come ends it: its next part is refused if it can be taken back, and it returns a short count that is true.
	Stepwise bool
}

// A step is where a Stepwise call would go on.
type step struct{ serial, offset uint64 }

func (d *draft) write(ctx context.Context, part Part) error {
	err := d.writeInTurn(ctx, part)
	if errors.Is(err, errTorn) {
		_ = d.awaitTornEnd(ctx) // the write has failed either way
	}
	return err
}

func (d *draft) writeInTurn(ctx context.Context, part Part) error {
	select {
	case d.writing <- struct{}{}:
		defer func() { <-d.writing }()
	case <-ctx.Done():
		return gaveUp(ctx)
	}
	if d.isOfEndedCopy(&part) && !part.Exposed {
		return syscall.EINTR
	}
	if crowded, err := d.endCallBefore(&part); err != nil {
		return err
	} else if crowded {
		if err := d.awaitThinning(ctx, &part); err != nil {
			return err
		}
	}
	if err := d.dropPrivileges(ctx, &part); err != nil {
		return err
	}
	if !part.Mapped && !part.Synced {
		reach := lostSpan(part.Offset, uint64(len(part.Data)), part.Append).To
		d.outlastWiderIntent(ctx, reach)
		defer part.through.holdIntent()()
		err := d.ensureIntent(ctx, reach)
		if err != nil && ctx.Err() != nil && d.file.hasPiece(func(*piece) bool { return true }) {
			return d.abandon(err) // so that no earlier write of a killed process lands later
		} else if err != nil {
			return d.refuse(ctx, &part, err)
		}
	}
	return d.accept(ctx, part)
}

// endCall leaves a torn one open, so that no cut comes after it. It needs file.mu.
func (d *draft) endCall() {
	if d.torn == nil && d.call != nil && d.call.Torn != nil && d.call.Torn() {
		d.tear()
	}
	if d.torn != nil && d.err == nil {
		return
	}
	if d.call != nil && d.call.Stepwise {
		if d.endedCopies == nil {
			d.endedCopies = map[uint32]step{}
		}
		d.endedCopies[d.call.Thread] = step{d.call.Serial, d.callOffset}
	}
	d.call = nil
}

// isOfEndedCopy reports whether the part would continue a Stepwise call that has been ended.
func (d *draft) isOfEndedCopy(part *Part) bool {
	if part.Call == nil {
		return false
	}
	d.file.mu.Lock()
	defer d.file.mu.Unlock()
	next, ended := d.endedCopies[part.Call.Thread]
	delete(d.endedCopies, part.Call.Thread)
	return ended && part.Call.Stepwise && next == step{part.Call.Serial, part.Offset}
}

// endCallBefore ends the open call unless part may belong to it. It reports
// whether the draft is so long that it has been cut, and must be published first.
func (d *draft) endCallBefore(part *Part) (crowded bool, _ error) {
	d.file.mu.Lock()
	defer d.file.mu.Unlock()
	if d.call != nil && !part.Mapped && !d.mayContinue(part) {
		if d.call.isCutShort() {
			// The call failed while this part was in hand, which makes the part look like the next call's.
			d.cutShort = true
			return false, nil
		}
		d.endCall()
	}
	if d.torn != nil {
		return false, errTorn
	}
	long := len(d.pieces) >= crowdedPieces || d.overwritesMuch()
	if long && d.call != nil && !d.cutWanted {
		d.cutWanted = true
		d.publishLate() // this may be a run of calls that look alike, whose ends show only to one who asks
	}
	crowded = long && d.call == nil || len(d.pieces) >= overfullPieces
	if crowded || d.call == nil && d.cutWanted {
		d.send(d.cut())
	}
	return crowded, nil
}

func (d *draft) overwritesMuch() bool {
	if d.length < crowdedOverwriteBytes || d.file.attr.Allocated == 0 {
		return false
	}
	covered := 0
	for _, p := range d.pieces {
		if p.start < d.file.attr.Size {
			covered += p.length
		}
	}
	return covered >= crowdedOverwriteBytes
}

// Continues reports whether the part may belong to a call that has begun.
func (h *Handle) Continues(part *Part) bool {
	h.file.mu.Lock()
	defer h.file.mu.Unlock()
	return h.draft != nil && h.draft.call != nil && h.draft.mayContinue(part)
}

func (d *draft) mayContinue(part *Part) bool {
	sameCall := part.Call == nil && !d.call.Stepwise || part.Call != nil && part.Call.Thread == d.call.Thread && part.Call.Serial == d.call.Serial
	return sameCall && part.Offset == d.callOffset
}

// dropPrivileges clears the setuid and setgid bits that the part will cost the
// file, by publishing nothing in its author's name. They must not outlast the write(2).
func (d *draft) dropPrivileges(ctx context.Context, part *Part) error {
	f := d.file
	f.mu.Lock()
	attr := f.attr
	f.mu.Unlock()
	if part.Mapped || attr.Mode&(syscall.S_ISUID|syscall.S_ISGID) == 0 {
		return nil
	}
	var author api.Caller
	var mode uint32
	err := as(part.Author, &author, func() (err error) {
		mode, err = access.AfterWrite(&attr, &author)
		return err
	})
	if err == nil && mode != attr.Mode {
		_, err = f.client.seen(d.sendPublish(ctx, part.Author, api.PublishRequest{Inode: f.inode}))
	}
	return err
}

// takesNoParts returns why the draft takes no more parts, or nil. It needs file.mu.
func (d *draft) takesNoParts() error {
	switch err := d.failure(); {
	case err != nil:
		return err
	case d.torn != nil:
		return errTorn
	case d.cutShort:
		return errCutShort
	}
	return nil
}

func (d *draft) beginPart(part *Part) error {
	d.file.mu.Lock()
	defer d.file.mu.Unlock()
	if err := d.takesNoParts(); err != nil {
		return err
	}
	if d.call == nil {
		d.callBytes, d.callStores = 0, 0
		if part.Call != nil && len(part.Data) >= longPartBytes {
			d.send(d.closeTail())
		}
	}
	if part.Mapped {
		d.callStores += len(part.Data)
	} else {
		d.callBytes += len(part.Data)
	}
	d.parts++
	d.writers[part.writer] = d.writers[part.writer].with(d.parts, part.Author.Thread)
	d.copying = true
	d.hasStores = d.hasStores || part.Mapped
	// Another node may have just made the file setuid. Root's write must not carry anyone else's bytes into it.
	if !part.Mapped && (len(d.pieces) == 0 || d.author.keepsSetuid()) {
		d.author = part.Author
	}
	return nil
}

// endPart fails the draft if the part was not copied whole.
func (d *draft) endPart(part *Part, copyErr error) error {
	d.file.mu.Lock()
	defer d.file.mu.Unlock()
	d.copying = false
	d.trimRoom()
	if copyErr != nil {
		d.fail(copyErr)
	}
	if err := d.failure(); err != nil {
		return err
	}
	if part.Mapped {
		d.hasStores = true // again, since a publication may have emptied the draft meanwhile
	} else if d.torn == nil {
		d.call, d.callOffset = part.Call, part.Offset+uint64(len(part.Data))
	}
	if d.call == nil && d.cutWanted {
		d.send(d.cut())
	}
	if d.timer == nil {
		d.timer = time.AfterFunc(publishAfter, d.publishLate)
	}
	d.writtenAt = time.Now().UnixNano()
	return nil
}

// Between says that the thread is between its writes to the inode. If thread is 0, every thread is.
func (c *Client) Between(inode paddock.Inode, thread uint32) {
	f := c.files.find(inode)
	if f == nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if d := f.draft; d != nil && d.call != nil && (thread == 0 || d.call.Thread == thread) {
		d.endCall()
	}
}

// Abandon fails the file's writers, and drops what they have not published.
func (h *Handle) Abandon(cause error) error {
	defer h.draft.awaitWithdrawal()
	return h.draft.abandon(cause)
}
