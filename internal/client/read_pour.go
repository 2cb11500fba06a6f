package client

import (
	"cmp"
	"context"
	"fmt"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
)

// A ReadState tells whether several reads of a file have seen the same bytes.
type ReadState struct {
	version, drops, parts uint64
	amidWrite             bool
}

// ReadState returns the file's present state, for a thread that is reading and so not in a write of its own.
func (h *Handle) ReadState(thread uint32) ReadState {
	f := h.file
	f.mu.Lock()
	defer f.mu.Unlock()
	s := ReadState{version: f.attr.Version, drops: f.drops.Load()}
	if d := f.draft; d != nil {
		s.parts, s.amidWrite = d.parts, d.copying || len(d.pieces) > 0 && d.call != nil && d.call.Thread != thread
	}
	return s
}

// LastedUntil reports whether all reads between the two states saw the same writes, and each of those whole.
func (s ReadState) LastedUntil(later ReadState) bool { return s == later && !s.amidWrite }

// IsOfSameWrites reports whether nothing has been written between the two states.
func (s ReadState) IsOfSameWrites(later ReadState) bool {
	s.amidWrite = later.amidWrite
	return s == later
}

// An ExtentMap is a stretch of one publication. Its bytes can be read for some time after the file has lost them. The zero ExtentMap covers nothing.
type ExtentMap struct {
	window
	size uint64
}

// ExtentMapAt returns the one that a read at the offset would use now, unless this mount has unpublished writes. It asks no server.
func (h *Handle) ExtentMapAt(offset uint64) ExtentMap {
	f := h.file
	f.mu.Lock()
	defer f.mu.Unlock()
	if w, ok := f.windowAt(offset); ok && w.version == f.attr.Version && (f.draft == nil || len(f.draft.pieces) == 0) {
		return ExtentMap{w, f.attr.Size}
	}
	return ExtentMap{}
}

// A Pouring is a read that may be too long to hold in memory.
type Pouring struct {
	From, To uint64
	// If the file ends before Least, Earlier is read instead. Nothing is stored unless that covers the range, and reaches Least.
	Least   uint64
	Earlier ExtentMap
	Buffer  []byte
	// Store is lent the bytes, a Buffer at most. It is given some places again if a writer overtakes the read.
	Store func(offset uint64, data []byte) error
}

// Pour reads one publication, which has all that was written here before. It returns where the bytes end.
// Store must ask MayRead before it shows them.
func (h *Handle) Pour(ctx context.Context, p Pouring) (end uint64, err error) {
	f := h.file
	ctx, cancel := f.client.whileMoving(ctx)
	defer cancel()
	// Writes that were refused are gone, and the error is for their writers.
	if err := f.flush(ctx); err != nil && f.hasPiece(func(*piece) bool { return true }) {
		return 0, err
	}
	stored := map[uint64]plan{}
	var version uint64
	for tries := 1; ; tries++ {
		reply, err := f.mapOneVersion(ctx, p.From, p.To)
		if err != nil {
			return 0, err
		}
		if reply.Attr.Version != version {
			tries, version = 1, reply.Attr.Version
		}
		switch end = min(p.To, reply.Attr.Size); {
		case end >= p.Least:
			err = h.pourSteps(ctx, p, reply, stored)
		case p.Earlier.size >= p.Least && p.Earlier.from <= p.From && p.Earlier.through >= min(p.To, p.Earlier.size):
			earlier := &api.ExtentsReply{Attr: api.Attr{Size: p.Earlier.size}, Extents: p.Earlier.extents}
			return min(p.To, p.Earlier.size), cmp.Or(h.pourSteps(ctx, p, earlier, stored), h.Err())
		case len(stored) > 0:
			return 0, fmt.Errorf("inode %d was truncated under a long read: %w", f.inode, paddock.ErrUnavailable)
		}
		if !f.awaitFreshMap(ctx, err, tries) {
			return end, cmp.Or(err, h.Err())
		}
	}
}

// mapOneVersion returns a reply that covers the range. It reasons as planOneState does.
func (f *file) mapOneVersion(ctx context.Context, from, to uint64) (*api.ExtentsReply, error) {
	for ctx.Err() == nil {
		whole, older, err := f.mapWhole(ctx, from, to)
		if err != nil || older.Through <= from {
			return &whole, err
		}
		again, _, err := f.mapWhole(ctx, from, older.Through)
		if err != nil || api.Digest(again.Extents) == api.Digest(older.Extents) {
			return &whole, err
		}
		progressOf(ctx).restart()
		reply, err := f.askAllExtents(ctx, from, to)
		if err != nil {
			return nil, err
		}
		f.addWindow(from, reply)
		if reply.Through >= min(to, reply.Attr.Size) {
			return reply, nil
		}
	}
	return nil, gaveUp(ctx)
}

// mapWhole joins as many replies as cover the range. It also returns the start that is from older versions than the rest.
func (f *file) mapWhole(ctx context.Context, from, to uint64) (whole, older api.ExtentsReply, err error) {
	for {
		reply, err := f.askExtents(ctx, &api.ExtentsRequest{From: from, To: to})
		if err != nil {
			return whole, older, err
		}
		f.addWindow(from, reply)
		progressOf(ctx).mapped()
		if reply.Attr.Version != whole.Attr.Version {
			older = whole
		}
		whole.Attr, whole.Through = reply.Attr, min(reply.Through, to)
		for _, e := range reply.Extents {
			if start, end := max(e.Start, from), min(e.End(), whole.Through); start < end {
				e.Start, e.Skip, e.Length = start, e.Skip+uint32(start-e.Start), uint32(end-start)
				whole.Extents = append(whole.Extents, e)
			}
		}
		if from = whole.Through; from >= min(to, reply.Attr.Size) {
			return whole, older, nil
		}
	}
}

// pourSteps goes through the reply a buffer at a time. Stored has, by offset, the plan of each step as it was last stored.
func (h *Handle) pourSteps(ctx context.Context, p Pouring, reply *api.ExtentsReply, stored map[uint64]plan) error {
	all, end := window{extents: reply.Extents}, min(p.To, reply.Attr.Size)
	for from := p.From; from < end; from += uint64(len(p.Buffer)) {
		s := span{from, p.Buffer}.within(from, end)
		step := planPublished(s, &api.ExtentsReply{Extents: all.overlapping(from, s.end())})
		step.inherit(stored[from])
		news := plan{unclaimed: []span{s}}
		for _, fetch := range step.fetches {
			if fetch.done {
				news.claim(fetch.from, fetch.end(), func(span) {})
			}
		}
		if err := step.carryOut(ctx, h.file, &h.ahead); err != nil {
			return err
		}
		for _, s := range news.unclaimed {
			if err := p.Store(s.from, s.into); err != nil {
				return err
			}
		}
		stored[from] = step
	}
	return nil
}
