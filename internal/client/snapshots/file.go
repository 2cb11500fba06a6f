package snapshots

import (
	"context"
	"errors"
	"sort"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// A read fails once so many maps in a row have led to bytes that no block server has.
	maxStaleMaps  = 4
	staleMapPause = 50 * time.Millisecond
	extentsAtOnce = 16
)

// A File is a node that has been opened. It needs no closing, and does not keep its snapshot from being deleted.
type File struct {
	Node
	Attr   api.Attr
	window atomic.Pointer[window]
}

// A window has the extents from one offset up to another.
type window struct {
	from, to uint64
	extents  []schema.Extent
}

// Open is open(2), for reading or else for execve(2).
func (n Node) Open(ctx context.Context, who client.Caller, toExecute bool) (*File, error) {
	reply, err := ask(ctx, n, who, api.PastOpen, api.PastRequest{ToExecute: toExecute})
	if err != nil {
		return nil, err
	}
	f := &File{Node: n, Attr: reply.Attr}
	f.learn(0, reply)
	return f, nil
}

func (f *File) learn(from uint64, reply *api.ExtentsReply) *window {
	w := &window{from, reply.Through, reply.Extents}
	f.Client.Reader().Learn(reply.Placements)
	f.window.Store(w)
	return w
}

func (f *File) windowAt(ctx context.Context, offset uint64) (*window, error) {
	if w := f.window.Load(); w != nil && w.from <= offset && offset < w.to {
		return w, nil
	}
	reply, err := ask(ctx, f.Node, client.Caller{}, api.PastExtents, api.PastRequest{From: offset})
	if err != nil {
		return nil, err
	}
	if reply.Through <= offset {
		return nil, paddock.ErrCorrupt
	}
	return f.learn(offset, reply), nil
}

// ReadAt is pread(2).
func (f *File) ReadAt(ctx context.Context, into []byte, offset uint64) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, f.Client.Patience())
	defer cancel()
	into = into[:min(uint64(len(into)), f.Attr.Size-min(offset, f.Attr.Size))]
	for done, tries := 0, 0; done < len(into); {
		w, err := f.windowAt(ctx, offset+uint64(done))
		if err != nil {
			return 0, err
		}
		end := int(min(uint64(len(into)), w.to-offset))
		if err = f.fill(ctx, w, into[done:end], offset+uint64(done)); err == nil {
			done, tries = end, 0
			continue
		}
		tries++
		isStale := errors.Is(err, paddock.ErrGone) || errors.Is(err, paddock.ErrCorrupt)
		isLost := tries >= maxStaleMaps && !errors.Is(err, paddock.ErrUnavailable)
		if !isStale || isLost || !wait.For(ctx, time.Duration(tries-1)*staleMapPause) {
			return 0, err
		}
		f.window.CompareAndSwap(w, nil)
	}
	return len(into), nil
}

// fill reads bytes that lie within the window.
func (f *File) fill(ctx context.Context, w *window, into []byte, offset uint64) error {
	clear(into)
	var reads errgroup.Group
	reads.SetLimit(extentsAtOnce)
	for _, e := range w.extentsFrom(offset) {
		from, to := max(e.Start, offset), min(e.End(), offset+uint64(len(into)))
		if from >= to {
			break
		}
		reads.Go(func() error { return f.Client.Reader().Read(ctx, e, from, into[from-offset:to-offset]) })
	}
	return reads.Wait()
}

// Find is lseek(2) with SEEK_DATA, or else SEEK_HOLE.
func (f *File) Find(ctx context.Context, offset uint64, toData bool) (uint64, error) {
	if offset >= f.Attr.Size {
		return 0, syscall.ENXIO
	}
	if toData {
		return f.layout(ctx).NextData(offset)
	}
	return f.layout(ctx).NextHole(offset, f.Attr.Size)
}

func (f *File) layout(ctx context.Context) client.Layout {
	return func(offset uint64) (start, end uint64, _ error) {
		for offset < f.Attr.Size {
			w, err := f.windowAt(ctx, offset)
			if err != nil {
				return 0, 0, err
			}
			if extents := w.extentsFrom(offset); len(extents) > 0 {
				return max(offset, extents[0].Start), extents[0].End(), nil
			}
			offset = w.to
		}
		return 0, 0, syscall.ENXIO
	}
}

// extentsFrom returns those that have bytes at or beyond an offset.
func (w *window) extentsFrom(offset uint64) []schema.Extent {
	return w.extents[sort.Search(len(w.extents), func(i int) bool { return w.extents[i].End() > offset }):]
}
