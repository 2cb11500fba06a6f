package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client/data"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// An admission is the room that a part has on the block servers: either a reservation,
// which covers the draft's tail too, or the part's own pieces, stored already.
type admission struct {
	room   data.Reservation
	stored []*piece
}

// accept puts a part in the draft once it has room, since many programs heed write(2) and ignore close(2).
func (d *draft) accept(ctx context.Context, part Part) error {
	admitted, err := d.admit(ctx, &part)
	if err != nil {
		return d.refuse(ctx, &part, err)
	}
	if err := d.beginPart(&part); err != nil {
		d.life.writer.Release(admitted.room)
		d.settle(admitted.stored)
		return err
	}
	d.adopt(admitted)
	if admitted.stored == nil {
		err = d.copyIn(ctx, part)
	}
	return d.endPart(&part, err)
}

func (d *draft) admit(ctx context.Context, part *Part) (admission, error) {
	length := len(part.Data)
	if part.Mapped && !d.hasWrites() || length == 0 { // a store through a map has succeeded already
		return admission{}, nil
	}
	d.file.mu.Lock()
	if tail := d.tail(); tail != nil {
		length += int(schema.AlignToPage(uint64(tail.length)))
	}
	err := d.takesNoParts()
	d.file.mu.Unlock()
	if part.Mapped {
		return d.admitBesideWrites(ctx, part, length), nil
	}
	if err == nil {
		err = d.checkPartition(ctx)
	}
	if err == nil {
		err = d.checkQuota(ctx, part)
	}
	if err != nil {
		return admission{}, err
	}
	room, mayBuffer := d.life.writer.Reserve(length)
	if mayBuffer {
		return admission{room: room}, nil
	}
	if reserved, err := d.mayBufferReserved(ctx, part); reserved {
		return admission{room: data.KeptRoom()}, nil
	} else if err != nil {
		return admission{}, err
	}
	stored, err := d.writeThrough(ctx, part)
	if err != nil && ctx.Err() != nil {
		err = gaveUp(ctx)
	}
	return admission{stored: stored}, err
}

func (d *draft) hasWrites() bool {
	d.file.mu.Lock()
	defer d.file.mu.Unlock()
	return slices.ContainsFunc(d.pieces, func(p *piece) bool { return !p.mapped })
}

// admitBesideWrites publishes the draft's calls before it takes pages that may find no room, and would fail them too.
func (d *draft) admitBesideWrites(ctx context.Context, pages *Part, length int) admission {
	room, mayBuffer := d.life.writer.Reserve(length)
	d.file.mu.Lock()
	last, cutShort := d.call, d.cutShort
	d.file.mu.Unlock()
	if !mayBuffer && (last == nil || !cutShort && last.Returned()) && d.cutAfter(last) {
		_ = d.awaitThinning(ctx, pages) // the draft remembers a failure
	}
	return admission{room: room}
}

// checkPartition fails if the file's metadata servers have no room to publish anything.
// They are asked only while the lease says so, which may be out of date.
func (d *draft) checkPartition(ctx context.Context) error {
	p := d.file.inode.Partition()
	if !d.life.lease.IsCramped(p) {
		return nil
	}
	_, err := ask(ctx, d.file.client, p, api.HasRoom, &api.HasRoomRequest{Partition: p})
	return err
}

// refuse leaves the calls that came before the part in the draft, unless an outage is the cause or some of its own call has taken effect.
// Then the draft fails, but on full disks those calls are published first.
func (d *draft) refuse(ctx context.Context, part *Part, cause error) error {
	if cause = cmp.Or(d.life.ended(), cause); d.noteRefusal(ctx, part, cause) {
		return cause
	}
	d.file.mu.Lock()
	open, cutShort := d.call, d.cutShort // dropCall sees to one that is
	d.file.mu.Unlock()
	continues := open != nil && !cutShort && !((part.Counted || open.Stepwise) && errors.Is(cause, syscall.ENOSPC)) && !open.Returned()
	if !continues && !part.Exposed {
		return cause
	}
	lacksRoom := errors.Is(cause, syscall.ENOSPC) || errors.Is(cause, syscall.EDQUOT)
	if lacksRoom && (continues && d.cutBefore(open, true) || !continues && !cutShort && d.cutAfter(open)) {
		_ = d.await(ctx, d.publishCut) // if that fails, they are lost with the rest
	}
	if !continues && !part.Spread && lacksRoom {
		return cause // the draft fails only if one of the part's pages is written back
	}
	return d.abandon(cause)
}

// cutAfter makes a cut after the last call, which has returned, unless that may have lost parts.
func (d *draft) cutAfter(last *Call) bool {
	if last != nil && last.isCutShort() {
		return false
	}
	tail, _, done := d.tryCut(d.partsSoFar(), last)
	d.send(tail)
	return done
}

// adopt gives the draft what its part was admitted with.
func (d *draft) adopt(admitted admission) {
	d.file.mu.Lock()
	defer d.file.mu.Unlock()
	if admitted.room.IsKept() != d.room.IsKept() { // a piece takes one kind of room
		d.send(d.closeTail())
		d.releaseRoom()
	}
	switch {
	case admitted.room != data.Reservation{}:
		d.releaseRoom()
		d.room = admitted.room
	case d.err != nil:
		d.settle(admitted.stored)
	case admitted.stored != nil:
		d.send(d.closeTail())
		d.pieces = append(d.pieces, admitted.stored...)
		d.layOut()
		for _, p := range admitted.stored {
			p.write.Start, p.write.Append = p.start, p.appended
		}
	}
}

// releaseRoom needs file.mu.
func (d *draft) releaseRoom() {
	d.life.writer.Release(d.room)
	d.room = data.Reservation{}
}

// trimRoom gives back the reservation once no bytes wait for it. It needs file.mu.
func (d *draft) trimRoom() {
	if d.tail() == nil && !d.copying {
		d.releaseRoom()
	}
}

// settle says that those of the pieces which are stored will not be published.
func (d *draft) settle(pieces []*piece) {
	for _, p := range pieces {
		if p.write != nil {
			d.life.writer.Settle(*p.write)
		}
	}
}

// writeThrough stores all of a part, or none.
func (d *draft) writeThrough(ctx context.Context, part *Part) (pieces []*piece, _ error) {
	ctx, cancel := d.life.writer.Patiently(ctx, d.file.client.config.Patience)
	defer cancel()
	stores, ctx := errgroup.WithContext(ctx)
	stores.SetLimit(pipelineBytes / schema.MaxPieceBytes)
	start := part.Offset
	for bytes := range slices.Chunk(part.Data, schema.MaxPieceBytes) {
		p := &piece{start: start, length: len(bytes), appended: part.Append, stored: make(chan struct{})}
		pieces, start = append(pieces, p), p.end()
		stores.Go(func() error {
			defer close(p.stored)
			write, err := d.storeAt(ctx, p.start, bytes, &data.Reservation{})
			if err == nil {
				p.write = &write
			}
			return err
		})
	}
	if err := stores.Wait(); err != nil {
		d.settle(pieces)
		return nil, err
	}
	return pieces, nil
}
