package client

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/fnv"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/client/diskcache"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// parallelWarms bounds the pieces that one call of Warm has in memory.
const parallelWarms = 4

// UseDisk has the bytes of inputs kept there too. It must be called before any file is opened.
func (c *Client) UseDisk(disk *diskcache.Cache) { c.inputs.disk = disk }

func (f *file) diskChunksOf(part *schema.Piece) (chunks []diskcache.Chunk) {
	for i := range part.Sums {
		id, key := f.chunkOf(part, i), fnv.New64a()
		_ = binary.Write(key, binary.LittleEndian, []uint64{uint64(id.inode), uint64(id.arena), id.offset, uint64(id.length), uint64(id.sum)}) // a hash never fails
		chunks = append(chunks, diskcache.Chunk{Key: key.Sum64(), Length: id.length, Sum: id.sum})
	}
	return chunks
}

// fetchPart returns a reply that should be freed. What comes from a block server is kept on the disk, unless it may be output that is only being checked.
func (f *file) fetchPart(ctx context.Context, part schema.Piece, keep bool) (*block.ReadReply, error) {
	c := f.client
	var chunks []diskcache.Chunk
	if c.inputs.disk != nil {
		chunks = f.diskChunksOf(&part)
		if data := c.inputs.disk.Get(ctx, chunks, keep); data != nil {
			return &block.ReadReply{Data: data}, nil
		}
	}
	reply, err := c.reader.Bytes(ctx, schema.Extent{Length: part.Length, Piece: part}, 0, int(part.Length))
	if err != nil || chunks == nil || !keep {
		return reply, err
	}
	f.mu.Lock()
	attr := f.attr
	f.mu.Unlock()
	if c.isSettled(&attr) {
		for i, data := range slices.Collect(slices.Chunk(reply.Data, schema.SumBytes)) {
			c.inputs.disk.Add(chunks[i], data)
		}
	}
	return reply, nil
}

// DiskRoom returns how many bytes can be warmed, which is 0 without a cache on disk.
func (c *Client) DiskRoom() uint64 {
	if c.inputs.disk == nil {
		return 0
	}
	return uint64(c.inputs.disk.Room())
}

// Warm returns once the published bytes of the range are in the cache on disk.
func (h *Handle) Warm(ctx context.Context, from, to uint64) error {
	f := h.file
	ctx, cancel := f.client.whileMoving(ctx)
	defer cancel()
	for tries := 1; from < to; tries++ {
		w, size, err := f.needWindow(ctx, from)
		if err != nil || from >= size {
			return err
		}
		var parts errgroup.Group
		parts.SetLimit(parallelWarms)
		for _, extent := range w.overlapping(from, to) {
			parts.Go(func() error { return f.warm(ctx, &extent, max(from, extent.Start), min(to, extent.End())) })
		}
		if err = parts.Wait(); err == nil {
			from, tries = w.through, 0
		} else if !f.awaitFreshMap(ctx, err, tries) {
			return err
		}
	}
	return nil
}

func (f *file) warm(ctx context.Context, extent *schema.Extent, from, to uint64) error {
	part, _, err := chunksFor(extent, from, to)
	if err != nil {
		return err
	}
	reply, err := f.fetchPart(ctx, part, false)
	if err != nil {
		return err
	}
	defer reply.Free()
	for i, chunk := range f.diskChunksOf(&part) {
		switch err := f.client.inputs.disk.Warm(ctx, chunk, reply.Data[i*schema.SumBytes:][:chunk.Length]); {
		case ctx.Err() != nil:
			return gaveUp(ctx)
		case errors.Is(err, syscall.ENOSPC):
			return syscall.ENOSPC
		case err != nil:
			return syscall.EIO // the cache has logged why
		}
	}
	progressOf(ctx).fetched()
	return nil
}
