package client

import (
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

// BlockBytes is a file's st_blksize. It sizes the buffers of stdio and the like, since each write is a trip through the kernel.
//
// Only whole, aligned blocks are reported as holes. Programs count on that: tar and qemu-img round
// to sectors, and fallocate --dig-holes punches a whole block beyond a run of zeros that ends at a hole.
const BlockBytes = 128 << 10

func blockOf(offset uint64) uint64 { return offset - offset%BlockBytes }

// A Layout returns the bounds of what a file's first extent has from an offset on, or ENXIO if there is none.
type Layout func(offset uint64) (start, end uint64, _ error)

// NextData is lseek(2) with SEEK_DATA, from an offset within the file.
func (written Layout) NextData(offset uint64) (uint64, error) {
	start, _, err := written(blockOf(offset))
	return max(offset, blockOf(start)), err
}

// NextHole is lseek(2) with SEEK_HOLE, from an offset within the file. Every file ends in a hole.
func (written Layout) NextHole(offset, size uint64) (uint64, error) {
	for block := blockOf(offset); block < size; {
		start, end, err := written(block)
		if err == syscall.ENXIO || err == nil && blockOf(start) > block {
			return max(offset, block), nil
		} else if err != nil {
			return 0, err
		}
		block = blockOf(end + BlockBytes - 1)
	}
	return size, nil
}

// NextData is lseek(2) with SEEK_DATA.
func (h *Handle) NextData(ctx context.Context, offset uint64) (uint64, error) {
	size, err := h.sizeBeyond(ctx, offset)
	if err != nil {
		return 0, err
	}
	return h.file.layout(ctx, size).NextData(offset)
}

// NextHole is lseek(2) with SEEK_HOLE.
func (h *Handle) NextHole(ctx context.Context, offset uint64) (uint64, error) {
	size, err := h.sizeBeyond(ctx, offset)
	if err != nil {
		return 0, err
	}
	return h.file.layout(ctx, size).NextHole(offset, size)
}

func (f *file) layout(ctx context.Context, knownSize uint64) Layout {
	return func(offset uint64) (start, end uint64, err error) {
		for size := knownSize; offset < size; {
			var w window
			if w, size, err = f.needWindow(ctx, offset); err != nil {
				return 0, 0, err
			}
			if extents := w.overlapping(offset, w.through); len(extents) > 0 {
				return max(offset, extents[0].Start), extents[0].End(), nil
			}
			offset = w.through
		}
		return 0, 0, syscall.ENXIO
	}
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
