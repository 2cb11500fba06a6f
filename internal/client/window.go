package client

import (
	"context"
	"fmt"
	"slices"
	"sort"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/schema"
)

// maxWindows lets that many readers go through different parts of one file.
const maxWindows = 8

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
	return f.fetchWindowTo(ctx, from, 0)
}

// fetchWindowTo asks for a window that reaches to an offset, or for one of the usual length if that is 0.
func (f *file) fetchWindowTo(ctx context.Context, from, to uint64) error {
	reply, err := ask(ctx, f.client, f.inode.Partition(), api.Extents, &api.ExtentsRequest{Inode: f.inode, From: from, To: to, TrustClocks: !f.client.config.NoCache})
	if err != nil {
		return err
	}
	if reply.Through <= from && from < reply.Attr.Size {
		return fmt.Errorf("the extent map of inode %d stops at %d: %w", f.inode, from, paddock.ErrCorrupt)
	}
	f.addWindow(from, reply)
	return nil
}

func (f *file) addWindow(from uint64, reply *api.ExtentsReply) {
	f.client.reader.Learn(reply.Placements)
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
}
