package client

import (
	"context"
	"sync/atomic"
	"syscall"

	"github.com/paddockfs/paddock/internal/api"
)

// A PastFile is a file as a snapshot has it. Its bytes never change, and only their places do, as compaction moves them.
// So it is read as a live file is, without a draft or versions. It needs no closing.
type PastFile struct {
	Attr api.Attr

	client     *Client
	askExtents func(ctx context.Context, from uint64) (*api.ExtentsReply, error)
	window     atomic.Pointer[window]
}

// OpenPast is given the reply to an open, and the means to ask for more of the map.
func (c *Client) OpenPast(opened *api.ExtentsReply, askExtents func(ctx context.Context, from uint64) (*api.ExtentsReply, error)) *PastFile {
	f := &PastFile{Attr: opened.Attr, client: c, askExtents: askExtents}
	f.learn(0, opened)
	return f
}

func (f *PastFile) learn(from uint64, reply *api.ExtentsReply) *window {
	f.client.reader.Learn(reply.Placements)
	w := &window{from: from, through: reply.Through, extents: reply.Extents}
	f.window.Store(w)
	return w
}

func (f *PastFile) windowAt(ctx context.Context, offset uint64) (*window, error) {
	if w := f.window.Load(); w != nil && w.from <= offset && offset < w.through {
		return w, nil
	}
	reply, err := f.askExtents(ctx, offset)
	if err == nil {
		err = checkAdvance(reply, offset)
	}
	if err != nil {
		return nil, err
	}
	progressOf(ctx).mapped()
	return f.learn(offset, reply), nil
}

// ReadAt is pread(2).
func (f *PastFile) ReadAt(ctx context.Context, into []byte, offset uint64) (int, error) {
	ctx, cancel := f.client.whileMoving(ctx)
	defer cancel()
	whole := span{offset, into}.within(0, f.Attr.Size)
	fill := func(want *fetch) error { return f.client.reader.Read(ctx, want.extent, want.from, want.into) }
	for rest, tries := whole, 1; len(rest.into) > 0; tries++ {
		w, err := f.windowAt(ctx, rest.from)
		if err != nil {
			return 0, err
		}
		part := rest.within(0, w.through)
		p := planExtents(part, w.overlapping(part.from, part.end()))
		switch err := p.carryOutBy(ctx, fill); {
		case err == nil:
			rest, tries = rest.within(part.end(), rest.end()), 0
		case mayBeStale(ctx, err, tries):
			f.window.CompareAndSwap(w, nil)
		default:
			return 0, err
		}
	}
	return len(whole.into), nil
}

// Find is lseek(2) with SEEK_DATA, or else SEEK_HOLE.
func (f *PastFile) Find(ctx context.Context, offset uint64, toData bool) (uint64, error) {
	if offset >= f.Attr.Size {
		return 0, syscall.ENXIO
	}
	if toData {
		return f.layout(ctx).NextData(offset)
	}
	return f.layout(ctx).NextHole(offset, f.Attr.Size)
}

func (f *PastFile) layout(ctx context.Context) Layout {
	return func(offset uint64) (start, end uint64, _ error) {
		for offset < f.Attr.Size {
			w, err := f.windowAt(ctx, offset)
			if err != nil {
				return 0, 0, err
			}
			if extents := w.overlapping(offset, f.Attr.Size); len(extents) > 0 {
				return max(offset, extents[0].Start), extents[0].End(), nil
			}
			offset = w.through
		}
		return 0, 0, syscall.ENXIO
	}
}
