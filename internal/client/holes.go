package client

import (
	"cmp"
	"context"
	"syscall"

	"github.com/paddockfs/paddock/internal/api"
)

// Allocate is fallocate(2).
func (h *Handle) Allocate(ctx context.Context, who Caller, mode uint32, offset, length uint64) error {
	if h.draft == nil {
		return syscall.EBADF
	}
	if err := h.Publish(ctx); err != nil {
		return err
	}
	c, request := h.file.client, api.AllocateRequest{Inode: h.Inode(), Mode: mode, Offset: offset, Length: length}
	_, err := c.seen(c.changeBytes(ctx, h.draft.life, h.Inode(), func() (*api.Attr, error) {
		return changeUnder(ctx, c, h.draft.life, who, h.Inode().Partition(), api.Allocate, new(request))
	}))
	return err
}

// NextData is lseek(2) with SEEK_DATA.
func (h *Handle) NextData(ctx context.Context, offset uint64) (uint64, error) {
	size, err := h.sizeBeyond(ctx, offset)
	for err == nil && offset < size {
		var w window
		if w, size, err = h.file.needWindow(ctx, offset); err != nil {
			break
		}
		if extents := w.overlapping(offset, w.through); len(extents) > 0 {
			return max(offset, extents[0].Start), nil
		}
		offset = w.through
	}
	return 0, cmp.Or(err, error(syscall.ENXIO))
}

// NextHole is lseek(2) with SEEK_HOLE. Every file ends in a hole.
func (h *Handle) NextHole(ctx context.Context, offset uint64) (uint64, error) {
	size, err := h.sizeBeyond(ctx, offset)
	for err == nil && offset < size {
		var w window
		w, size, err = h.file.needWindow(ctx, offset)
		for _, extent := range w.overlapping(offset, w.through) {
			if extent.Start > offset {
				break
			}
			offset = extent.End()
		}
		if offset < w.through {
			break
		}
	}
	return offset, err
}

// sizeBeyond publishes this mount's writes, so that the extent map is the whole
// truth, and returns the file's size. It fails with ENXIO unless offset is within it.
func (h *Handle) sizeBeyond(ctx context.Context, offset uint64) (uint64, error) {
	if err := h.Publish(ctx); err != nil {
		return 0, err
	}
	attr, err := h.Attr(ctx)
	if err == nil && offset >= attr.Size {
		err = syscall.ENXIO
	}
	return attr.Size, err
}

// needWindow returns the published size, and the window at offset. That is empty if the file has shrunk below it.
func (f *file) needWindow(ctx context.Context, offset uint64) (window, uint64, error) {
	for {
		f.mu.Lock()
		w, ok := f.windowAt(offset)
		size, version := f.attr.Size, f.attr.Version
		f.mu.Unlock()
		if ok {
			return w, size, nil
		}
		if offset >= size {
			return window{from: offset, through: offset, version: version}, size, nil
		}
		if err := f.fetchWindow(ctx, offset); err != nil {
			return window{}, 0, err
		}
	}
}
