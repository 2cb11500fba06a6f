package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/wait"
)

// maxJoinPasses is more than a file needs, unless others shred it as fast as it is joined.
// A pass turns each window of a thousand extents into one, and a piece covers a million at most.
const maxJoinPasses = 4

// joinExtentsUnder makes way for writes that cover more extents than one transaction can drop.
//
// It publishes the file's present bytes again, in fewer extents. That can take any number of
// steps, and stop after any, because none of them changes what a reader gets.
func (d *draft) joinExtentsUnder(author Caller, writes []api.Write) (err error) {
	for _, w := range writes {
		for from, end := w.Start, w.Start+uint64(w.Piece.Length); !w.Append && from < end; {
			if from, err = d.joinPatiently(author, from, end); err != nil {
				return err
			}
		}
	}
	return nil
}

// joinPatiently is join, tried again while the file changes under it. Each
// try takes half as much, so that it gets past a spot that another mount keeps writing.
func (d *draft) joinPatiently(author Caller, from, end uint64) (uint64, error) {
	ctx, cancel := d.file.client.patiently(d.life.lease.Context())
	defer cancel()
	for {
		d.file.forgetWindows()
		reached, err := d.join(ctx, author, from, end)
		if !errors.Is(err, api.ErrChanged) && !errors.Is(err, paddock.ErrGone) {
			return reached, err
		}
		if errors.Is(err, api.ErrChanged) && reached > from {
			end = from + (reached-from+1)/2
		}
		if !wait.For(ctx, staleMapPause) {
			return 0, fmt.Errorf("joining the extents of a file that keeps changing: %w", gaveUp(ctx))
		}
	}
}

// join makes one extent of the bytes from an offset on, as far towards end as one window reaches.
func (d *draft) join(ctx context.Context, author Caller, from, end uint64) (reached uint64, err error) {
	f := d.file
	w, size, err := f.needWindow(ctx, from)
	if err != nil || from >= size {
		return end, err
	}
	end = min(end, w.through)
	extents := w.overlapping(from, end)
	if len(extents) < 2 {
		return end, nil
	}
	present := span{from, make([]byte, end-from)}
	p := plan{unclaimed: []span{present}}
	for _, extent := range extents {
		p.claimForExtent(extent)
	}
	if err := p.carryOut(ctx, f.client, new(readAhead)); err != nil {
		return 0, err
	}
	write, err := d.life.writer.Store(ctx, present.into)
	if err != nil {
		return 0, err
	}
	defer d.life.writer.Settle(write)
	write.Start = from
	request := &api.PublishRequest{Inode: f.inode, Writes: []api.Write{write}, IfVersion: w.version, OrIfExtents: extents}
	_, err = f.client.seen(d.commit(author, request))
	return end, err
}
