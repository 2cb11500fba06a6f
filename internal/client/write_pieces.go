package client

import (
	"context"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client/data"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// pipelineBytes bounds what one file has on its way to the block servers.
const pipelineBytes = 16 << 20

// A piece is a run of written bytes, in memory until it has been stored.
type piece struct {
	// start is only a guess if the piece is appended.
	start    uint64
	length   int
	appended bool
	mapped   bool
	bytes    []byte
	// stored is nil while the piece is the tail. It closes once write is set, or the draft has failed.
	stored chan struct{}
	write  *api.Write
	room   data.Reservation
}

func (p *piece) end() uint64 { return p.start + uint64(p.length) }

func (p *piece) overwrites() bool { return !p.appended }

// copyIn moves the part's bytes into pieces. It never waits for memory while it
// keeps a tail, so writers cannot starve one another.
func (d *draft) copyIn(ctx context.Context, part Part) error {
	var buffer []byte
	for {
		d.file.mu.Lock()
		if buffer != nil {
			d.startPiece(&part, buffer)
		}
		if !d.patchTail(&part) {
			d.fillTail(&part)
		}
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
	p := &piece{start: part.Offset, appended: part.Append, mapped: part.Mapped, bytes: buffer}
	if p.appended {
		p.start = max(d.file.attr.Size, d.end)
	}
	d.pieces = append(d.pieces, p)
}

// patchTail takes a whole call that only overwrites bytes of the tail, as one that fills in a length does.
// That cannot be taken back, so no other part of its call may come before or after it.
func (d *draft) patchTail(part *Part) (done bool) {
	tail := d.tail()
	if tail == nil || tail.appended || tail.mapped || part.Append || part.Mapped || part.Call != nil || d.call != nil || d.callBytes != len(part.Data) {
		return false
	}
	if done = tail.start <= part.Offset && part.Offset+uint64(len(part.Data)) <= tail.end(); done {
		copy(tail.bytes[part.Offset-tail.start:], part.Data)
		part.Data = nil
	}
	return done
}

// fillTail moves what it can from the part to the tail, and sends the tail off if it can take no more.
func (d *draft) fillTail(part *Part) {
	tail := d.tail()
	if tail == nil {
		return
	}
	if tail.appended == part.Append && tail.mapped == part.Mapped && (part.Append || tail.end() == part.Offset) {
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
		tail.stored, tail.room = make(chan struct{}), d.room.Split(tail.length)
		d.trimRoom()
	}
	return tail
}

// ShedTail is for a file whose next part is being kept waiting. Those ahead of it may be waiting for the memory of its tail, which no cut frees in the middle of a call.
func (c *Client) ShedTail(inode paddock.Inode) {
	if f := c.files.find(inode); f != nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		if d := f.draft; d != nil && d.err == nil {
			d.send(d.closeTail())
		}
	}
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
	d.file.mu.Lock()
	start := p.start
	d.file.mu.Unlock()
	try := func() (api.Write, error) {
		ctx, cancel := d.life.writer.Patiently(d.life.lease.Context(), c.config.Patience)
		defer cancel()
		return d.storeAt(ctx, start, p.bytes, &p.room)
	}
	write, err := try()
	for err != nil && d.persists(err) {
		write, err = try()
	}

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
