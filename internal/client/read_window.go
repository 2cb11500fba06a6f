package client

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sort"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// maxWindows lets that many readers go through different parts of one file.
const maxWindows = 8

// maxRounds are twice as many full replies as the longest read needs, with an extent for each byte.
const maxRounds = 64

// A window is a stretch of a file's extent map, which may be too long to hold whole.
type window struct {
	from, through uint64
	version       uint64          // of the file
	extents       []schema.Extent // never changed, so they may be read without a lock
}

// overlapping returns the extents that hold any bytes from start up to end.
func (w *window) overlapping(start, end uint64) []schema.Extent {
	rest := w.extents[sort.Search(len(w.extents), func(i int) bool { return w.extents[i].End() > start }):]
	return rest[:sort.Search(len(rest), func(i int) bool { return rest[i].Start >= end })]
}

// windowAt needs f.mu.
func (f *file) windowAt(offset uint64) (window, bool) {
	for _, w := range slices.Backward(f.windows) {
		if w.from <= offset && offset < w.through {
			return w, true
		}
	}
	return window{}, false
}

func (f *file) fetchWindow(ctx context.Context, from uint64) error {
	if f.reuseMap() {
		return nil
	}
	start := from
	if f.wantsWholeMap() {
		start = 0
	}
	for ; ; start = from {
		reply, err := f.askExtents(ctx, &api.ExtentsRequest{From: start})
		if err != nil {
			return err
		}
		f.addWindow(start, reply)
		if start == from || reply.Through > from {
			return nil
		}
	}
}

func (f *file) askExtents(ctx context.Context, request *api.ExtentsRequest) (*api.ExtentsReply, error) {
	request.Inode, request.TrustClocks = f.inode, !f.client.config.NoCache
	reply, err := ask(ctx, f.client, f.inode.Partition(), api.Extents, request)
	if err == nil {
		err = checkAdvance(reply, request.From)
	}
	return reply, err
}

// checkAdvance refuses a reply after which a reader would ask the same again.
func checkAdvance(reply *api.ExtentsReply, from uint64) error {
	if reply.Through <= from && from < reply.Attr.Size {
		return fmt.Errorf("the extent map of inode %d stops at %d: %w", reply.Attr.Inode, from, paddock.ErrCorrupt)
	}
	return nil
}

// askAllExtents returns the extents of a range as of one version, however many they are.
// Each round asks only for what the last lacked or what has changed since, so it outruns the file's writers.
// The reply may still stop short, as at a truncation that is under way, or if it is an older server's.
func (f *file) askAllExtents(ctx context.Context, from, to uint64) (*api.ExtentsReply, error) {
	request := &api.ExtentsRequest{From: from, To: to}
	var groups map[uint64][]schema.Extent
	for round := 1; ; round++ {
		reply, err := f.askExtents(ctx, request)
		if err != nil {
			return nil, err
		}
		full, known := len(reply.Extents) >= api.ExtentsPerWideReply, groups
		groups = map[uint64][]schema.Extent{}
		for _, i := range reply.Same {
			groups[uint64(i)] = known[uint64(i)]
		}
		for _, e := range reply.Extents {
			i := request.GroupOf(&e)
			groups[i] = append(groups[i], e)
		}
		reply.Extents, request.Digests = nil, nil
		for _, i := range slices.Sorted(maps.Keys(groups)) {
			reply.Extents = append(reply.Extents, groups[i]...)
			if i < api.MaxDigests {
				request.Digests = append(request.Digests, make([]uint64, int(i)-len(request.Digests))...)
				request.Digests = append(request.Digests, api.Digest(groups[i]))
			}
		}
		if !full || reply.Through >= min(to, reply.Attr.Size) || round == maxRounds {
			return reply, nil
		}
	}
}

func (f *file) addWindow(from uint64, reply *api.ExtentsReply) {
	f.client.reader.Learn(reply.Placements)
	if from == 0 {
		f.keepMap(reply)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.learn(&reply.Attr) {
		return
	}
	f.windows = slices.DeleteFunc(f.windows, func(w window) bool { return w.from == from })
	if len(f.windows) == maxWindows {
		f.windows = slices.Delete(f.windows, 0, 1)
	}
	f.windows = append(f.windows, window{from: from, through: reply.Through, version: reply.Attr.Version, extents: reply.Extents})
}

// forgetWindows is for a map that has proved stale. Compaction moves bytes without changing the file's version.
func (f *file) forgetWindows() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.windows = nil
	f.client.inputs.maps.Remove(f.inode)
}
