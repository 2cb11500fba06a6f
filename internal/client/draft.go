package client

import (
	"cmp"
	"context"
	"syscall"
	"time"

	"github.com/paddockfs/paddock/internal/access"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/schema"
)

const (
	// publishAfter is how long a write waits, if nobody closes or syncs its file.
	publishAfter = 2 * time.Second
	// A draft of crowdedPieces is published before it takes another call.
	crowdedPieces = 256
	// So is one that covers crowdedOverwriteBytes of the file. That may be thousands of
	// extents, and the servers can drop only so many at one stroke.
	crowdedOverwriteBytes = 32 << 20
	// No write(2) is long enough to bring a draft to overfullPieces. It gets there
	// only if the ends of its calls cannot be told, and is then published regardless.
	overfullPieces = api.MaxWrites - 2
	// pipelineBytes bounds what one file has on its way to the block servers.
	pipelineBytes = 16 << 20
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
}

// A Call is a write(2) of which more may be coming.
type Call struct {
	// Parts that differ in Thread or Serial are of different calls.
	Thread uint32
	Serial uint64
	// Returned reports whether the call is known to be over. It may be slow.
	// awaited says that a read of the file is waiting for the call, which may in turn be waiting for the read.
	Returned func(awaited bool) bool
	// CutShort, if not nil, reports whether a call that has returned may have lost its later parts.
	CutShort func() bool
}

// A draft is what this mount has written to a file, under one epoch, and not yet published.
//
// It is a list of pieces in the order of writing. Contiguous bytes gather in the
// last, the tail, until it is full. Every other piece is stored or on its way,
// and gives up its memory once it is, so a file of any size streams through.
//
// A publication takes the pieces before a cut, and a cut is made only between
// calls. That is what makes each write(2) wholly visible or absent. The end of a
// call shows in one of three ways: its last part says so, a part of another call
// arrives, or whoever wants a cut asks Call.Returned.
//
// A draft that fails stays failed, and so do the handles that share it. Opening
// the file again starts a new one.
type draft struct {
	file *file
	life *life
	// Each of these holds a value while someone is at that work.
	writing, publishing chan struct{}

	// The rest is guarded by file.mu.
	err       error
	pieces    []*piece
	end       uint64 // the greatest offset that the pieces reach
	length    uint64 // of all the pieces
	author    Caller
	writtenAt int64
	timer     *time.Timer // runs while there are pieces

	parts      uint64 // how many have begun to arrive
	copying    bool   // the latest of them is not all in pieces yet
	call       *Call  // that may not be over
	callOffset uint64 // where its next part would start
	cutPieces  int    // pieces[:cutPieces] are whole calls
	cutParts   uint64 // parts, as of that cut
	cutWanted  bool
}

// A piece is a run of written bytes, in memory until it has been stored.
type piece struct {
	// start is only a guess if the piece is appended.
	start    uint64
	length   int
	appended bool
	bytes    []byte
	// stored is nil while the piece is the tail. It closes once write is set, or the draft has failed.
	stored chan struct{}
	write  *api.Write
}

func (p *piece) end() uint64 { return p.start + uint64(p.length) }

// draftUnder returns the draft for a handle that was opened under that life. It needs f.mu.
func (f *file) draftUnder(under *life) *draft {
	if f.draft != nil && f.draft.life == under {
		return f.draft
	}
	d := &draft{file: f, life: under, writing: make(chan struct{}, 1), publishing: make(chan struct{}, 1)}
	if under.ended() == nil {
		f.draft = d
	}
	return d
}

func (d *draft) write(ctx context.Context, part Part) error {
	select {
	case d.writing <- struct{}{}:
		defer func() { <-d.writing }()
	case <-ctx.Done():
		return gaveUp(ctx)
	}
	if d.endCallBefore(&part) {
		if err := d.await(ctx, d.publishCut); err != nil {
			return err
		}
	}
	if err := d.dropPrivileges(ctx, &part); err != nil {
		return err
	}
	if err := d.beginPart(&part); err != nil {
		return err
	}
	return d.endPart(&part, d.copyIn(ctx, part))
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
		_, err = f.client.seen(changeUnder(ctx, f.client, d.life, part.Author, f.inode.Partition(), api.Publish, &api.PublishRequest{Inode: f.inode}))
	}
	return err
}

// endCallBefore ends the open call unless part may belong to it. It reports
// whether the draft is so long that it has been cut, and must be published first.
func (d *draft) endCallBefore(part *Part) (crowded bool) {
	d.file.mu.Lock()
	defer d.file.mu.Unlock()
	if d.call != nil && !part.Mapped && !d.mayContinue(part) {
		d.call = nil
	}
	crowded = d.call == nil && (len(d.pieces) >= crowdedPieces || d.overwritesMuch()) || len(d.pieces) >= overfullPieces
	if crowded || d.call == nil && d.cutWanted {
		d.send(d.cut())
	}
	return crowded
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

func (d *draft) mayContinue(part *Part) bool {
	sameCall := part.Call == nil || part.Call.Thread == d.call.Thread && part.Call.Serial == d.call.Serial
	return sameCall && part.Offset == d.callOffset
}

func (d *draft) beginPart(part *Part) error {
	d.file.mu.Lock()
	defer d.file.mu.Unlock()
	if err := d.failure(); err != nil {
		return err
	}
	d.parts++
	d.copying = true
	if !part.Mapped {
		d.author = part.Author
	}
	return nil
}

// endPart fails the draft if the part was not copied whole.
func (d *draft) endPart(part *Part, copyErr error) error {
	d.file.mu.Lock()
	defer d.file.mu.Unlock()
	d.copying = false
	if copyErr != nil {
		d.fail(copyErr)
	}
	if err := d.failure(); err != nil {
		return err
	}
	if !part.Mapped {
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

// copyIn moves the part's bytes into pieces. It never waits for memory while it
// keeps a tail, so writers cannot starve one another.
func (d *draft) copyIn(ctx context.Context, part Part) error {
	var buffer []byte
	for {
		d.file.mu.Lock()
		if buffer != nil {
			d.startPiece(&part, buffer)
		}
		d.fillTail(&part)
		wantBytes, oldest := d.nextBuffer(&part)
		err := d.failure()
		d.file.mu.Unlock()
		if err != nil || len(part.Data) == 0 {
			return err
		}
		if buffer, err = d.takeBuffer(ctx, wantBytes, oldest); err != nil {
			return err
		}
	}
}

func (d *draft) startPiece(part *Part, buffer []byte) {
	if d.err != nil {
		d.file.client.writeBuffers.giveBack(buffer)
		return
	}
	p := &piece{start: part.Offset, appended: part.Append, bytes: buffer}
	if p.appended {
		p.start = max(d.file.attr.Size, d.end)
	}
	d.pieces = append(d.pieces, p)
}

// fillTail moves what it can from the part to the tail, and sends the tail off if it can take no more.
func (d *draft) fillTail(part *Part) {
	tail := d.tail()
	if tail == nil {
		return
	}
	if tail.appended == part.Append && (part.Append || tail.end() == part.Offset) {
		d.grow(tail, len(part.Data))
		n := min(len(part.Data), cap(tail.bytes)-tail.length)
		tail.bytes = append(tail.bytes, part.Data[:n]...)
		tail.length += n
		part.Data, part.Offset = part.Data[n:], part.Offset+uint64(n)
		d.end, d.length = max(d.end, tail.end()), d.length+uint64(n)
	}
	if len(part.Data) > 0 || tail.length == schema.MaxPieceBytes {
		d.send(d.closeTail())
	}
}

// grow makes room in the tail for more bytes, if memory is to be had at once.
func (d *draft) grow(tail *piece, more int) {
	if tail.length+more <= cap(tail.bytes) || cap(tail.bytes) == schema.MaxPieceBytes {
		return
	}
	buffers := d.file.client.writeBuffers
	if larger := buffers.tryTake(tail.length + more); larger != nil {
		larger = append(larger, tail.bytes...)
		buffers.giveBack(tail.bytes)
		tail.bytes = larger
	}
}

// nextBuffer says how large the next piece is likely to be, and which piece, if any, must be stored before it starts.
func (d *draft) nextBuffer(part *Part) (wantBytes int, oldest <-chan struct{}) {
	wantBytes = len(part.Data)
	if wantBytes == 0 || len(d.pieces) == 0 {
		return wantBytes, nil
	}
	if last := d.pieces[len(d.pieces)-1]; last.length == schema.MaxPieceBytes && last.end() == part.Offset {
		wantBytes = schema.MaxPieceBytes
	}
	for i, behind := len(d.pieces)-1, 0; i >= 0; i-- {
		if behind += d.pieces[i].length; behind >= pipelineBytes {
			return wantBytes, d.pieces[i].stored
		}
	}
	return wantBytes, nil
}

func (d *draft) takeBuffer(ctx context.Context, size int, oldest <-chan struct{}) ([]byte, error) {
	if oldest != nil {
		select {
		case <-oldest:
		case <-ctx.Done():
			return nil, gaveUp(ctx)
		}
	}
	return d.file.client.writeBuffers.take(ctx, size)
}

// tail returns the piece that is still being filled, or nil.
func (d *draft) tail() *piece {
	if n := len(d.pieces); n > 0 && d.pieces[n-1].stored == nil {
		return d.pieces[n-1]
	}
	return nil
}

// closeTail ends the tail, if there is one. The caller must store or send it.
func (d *draft) closeTail() *piece {
	tail := d.tail()
	if tail != nil {
		tail.stored = make(chan struct{})
	}
	return tail
}

// send stores a closed piece, if there is one, in the background.
func (d *draft) send(p *piece) {
	if p != nil {
		d.file.client.spawn(func() { d.store(p) })
	}
}

// store puts a closed piece on the block servers, and gives back its memory.
func (d *draft) store(p *piece) {
	c := d.file.client
	ctx, cancel := c.patiently(d.life.lease.Context())
	defer cancel()
	write, err := d.life.writer.Store(ctx, p.bytes)

	d.file.mu.Lock()
	defer d.file.mu.Unlock()
	defer close(p.stored)
	c.writeBuffers.giveBack(p.bytes)
	p.bytes = nil
	switch {
	case err != nil:
		d.fail(err)
	case d.err != nil:
		d.life.writer.Settle(write)
	default:
		write.Start, write.Append = p.start, p.appended
		p.write = &write
	}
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
	if d.file.draft == d {
		d.file.draft = nil
	}
	if len(d.pieces) > 0 {
		c.metrics.lostDrafts.Inc()
		c.config.Log.Warn("writes could not be published", "inode", d.file.inode, "bytes", d.length, "error", d.err)
	}
	if tail := d.tail(); tail != nil {
		c.writeBuffers.giveBack(tail.bytes)
	}
	for _, p := range d.pieces {
		if p.write != nil {
			d.life.writer.Settle(*p.write)
		}
	}
	d.forget(len(d.pieces))
}

// forget takes the first n pieces out of the draft. It needs file.mu.
func (d *draft) forget(n int) {
	d.pieces, d.cutPieces = d.pieces[n:], max(d.cutPieces-n, 0)
	d.end, d.length = 0, 0
	for _, p := range d.pieces {
		d.end, d.length = max(d.end, p.end()), d.length+uint64(p.length)
	}
	if len(d.pieces) == 0 && d.timer != nil {
		d.timer.Stop()
		d.timer = nil
	}
}

func (d *draft) dirty() bool {
	d.file.mu.Lock()
	defer d.file.mu.Unlock()
	return len(d.pieces) > 0
}
