package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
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
	join := func(ctx context.Context, from, end uint64) (uint64, error) { return d.join(ctx, author, from, end) }
	for _, w := range writes {
		for from, end := w.Start, w.Start+uint64(w.Piece.Length); !w.Append && from < end; {
			if from, err = d.stepPatiently(from, end, join); err != nil {
				return err
			}
		}
	}
	return nil
}

// stepPatiently takes a step that rewrites the file from an offset on, and tries again while the file changes under it. Each
// try takes half as much, so that it gets past a spot that another mount keeps writing.
func (d *draft) stepPatiently(from, end uint64, step func(ctx context.Context, from, end uint64) (reached uint64, err error)) (uint64, error) {
	ctx, cancel := d.file.client.patiently(d.life.lease.Context())
	defer cancel()
	for {
		d.file.forgetWindows()
		reached, err := step(ctx, from, end)
		if !errors.Is(err, api.ErrChanged) && !errors.Is(err, paddock.ErrGone) {
			return reached, err
		}
		if errors.Is(err, api.ErrChanged) && reached > from {
			end = from + (reached-from+1)/2
		}
		if !wait.For(ctx, staleMapPause) {
			return 0, fmt.Errorf("rewriting part of a file that keeps changing: %w", gaveUp(ctx))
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
	copied, err := d.storeCopy(ctx, from, end, w.version, extents)
	if err != nil {
		return 0, err
	}
	return end, d.commitCopy(author, copied)
}

// planOf returns the plan that fills the span from the extents.
func planOf(s span, extents []schema.Extent) *plan {
	p := &plan{unclaimed: []span{s}}
	for _, extent := range extents {
		p.claimForExtent(extent)
	}
	return p
}

// storeCopy stores a stretch of the file again. It returns the request that publishes that, if the file is at the version or still has those extents there.
func (d *draft) storeCopy(ctx context.Context, from, end, version uint64, extents []schema.Extent) (*api.PublishRequest, error) {
	present := span{from, make([]byte, end-from)}
	if err := planOf(present, extents).carryOut(ctx, d.file, new(readAhead)); err != nil {
		return nil, err
	}
	write, err := d.life.writer.Store(ctx, present.into)
	if err != nil {
		return nil, err
	}
	write.Start = from
	return &api.PublishRequest{Inode: d.file.inode, Writes: []api.Write{write}, IfVersion: version, IfUnwritten: version == 0, OrIfExtents: extents}, nil
}

func (d *draft) commitCopy(author Caller, copied *api.PublishRequest) error {
	defer d.life.writer.Settle(copied.Writes...)
	copied.Unclosed = true // the writes that end the save have yet to follow
	return d.commit(author, copied)
}
