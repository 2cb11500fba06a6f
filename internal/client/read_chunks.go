package client

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/singleflight"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// A chunkID names the bytes of a piece that one checksum covers. A piece never changes, so a kept chunk is never stale: it is merely not asked for.
// Only a disk that went back in time can put other bytes in a place. They would have to be the same file's and have the same checksum, which would fool a fetch too.
type chunkID struct {
	inode       paddock.Inode
	arena       paddock.ArenaID
	offset      uint64
	length, sum uint32
}

func (f *file) chunkOf(part *schema.Piece, i int) chunkID {
	skipped := uint32(i * schema.SumBytes)
	return chunkID{f.inode, part.Arena, part.Offset + uint64(skipped), min(part.Length-skipped, schema.SumBytes), part.Sums[i]}
}

// chunksFor returns the part of the extent's piece that has the file's bytes from start to end, and how much of it comes before them.
func chunksFor(e *schema.Extent, start, end uint64) (part schema.Piece, skip int, err error) {
	first := uint64(e.Skip) + start - e.Start
	part, ok := e.Piece.Covering(first, first+end-start)
	if !ok {
		return part, 0, fmt.Errorf("extent at %d passes its piece: %w", e.Start, paddock.ErrCorrupt)
	}
	return part, int(first % schema.SumBytes), nil
}

// fill takes the chunks at either end of the fetch from memory while they are there, and the rest in one call.
func (f *file) fill(ctx context.Context, want *fetch, ahead *readAhead) error {
	part, skip, err := chunksFor(&want.extent, want.from, want.end())
	if err != nil {
		return err
	}
	inPart := span{uint64(skip), want.into}
	fromMemory := func(i int) bool {
		id, at := f.chunkOf(&part, i), uint64(i*schema.SumBytes)
		chunk, kept := f.client.inputs.chunks.Get(id)
		if !kept && isShared(&want.extent, id) {
			chunk, kept = f.awaitChunk(ctx, &part, i)
		}
		inPart.take(at, chunk)
		return kept || ahead.use(ctx, f, id, func(chunk []byte) { inPart.take(at, chunk) })
	}
	first, end := 0, len(part.Sums)
	for first < end && fromMemory(first) {
		first++
	}
	for first+1 < end && fromMemory(end-1) {
		end--
	}
	if first == end {
		return nil
	}
	at := uint64(first * schema.SumBytes)
	missing, _ := part.Covering(at, min(uint64(end*schema.SumBytes), uint64(part.Length)))
	reply, err := f.fetchChunks(ctx, missing, ahead.followsSeek() || f.isGranted())
	if err == nil {
		inPart.take(at, reply.Data)
		reply.Free()
	}
	return err
}

// isShared reports whether an overwrite has left the extent only a part of the chunk. Other extents may have the rest.
func isShared(e *schema.Extent, id chunkID) bool {
	from := e.Piece.Offset + uint64(e.Skip)
	return id.offset < from || id.offset+uint64(id.length) > from+uint64(e.Length)
}

// startChunk fetches and keeps one chunk of the part, unless that is under way. The result is nil if it fails.
func (f *file) startChunk(part *schema.Piece, i int) <-chan singleflight.Result {
	c, id := f.client, f.chunkOf(part, i)
	one, _ := part.Covering(uint64(i*schema.SumBytes), uint64(i*schema.SumBytes)+uint64(id.length))
	return c.inputs.fetching.DoChan(fmt.Sprint(id), func() (any, error) {
		if chunk, kept := c.inputs.chunks.Get(id); kept {
			return chunk, nil
		}
		ctx, cancel := context.WithTimeout(c.ctx, aheadIdle)
		defer cancel()
		reply, err := f.fetchChunks(ctx, one, true)
		if err != nil {
			return nil, nil
		}
		defer reply.Free()
		return bytes.Clone(reply.Data), nil
	})
}

// awaitChunk keeps quiet about a failure, which the caller's own fetch will meet too.
func (f *file) awaitChunk(ctx context.Context, part *schema.Piece, i int) (chunk []byte, ok bool) {
	select {
	case result := <-f.startChunk(part, i):
		chunk, ok = result.Val.([]byte)
	case <-ctx.Done():
	}
	return chunk, ok
}

// take copies what the span wants of bytes that lie at that offset.
func (s span) take(offset uint64, data []byte) {
	if s = s.within(offset, offset+uint64(len(data))); len(s.into) > 0 {
		copy(s.into, data[s.from-offset:])
	}
}

// fetchChunks returns a reply that should be freed.
func (f *file) fetchChunks(ctx context.Context, part schema.Piece, keep bool) (*block.ReadReply, error) {
	reply, err := f.fetchPart(ctx, part, true)
	if err == nil && keep {
		for i, chunk := range slices.Collect(slices.Chunk(reply.Data, schema.SumBytes)) {
			chunk = bytes.Clone(chunk)
			f.client.inputs.chunks.Add(f.chunkOf(&part, i), chunk, cap(chunk))
		}
	}
	return reply, err
}

// unkept returns the part from its first chunk that is not kept, and false if all are.
func (f *file) unkept(part schema.Piece) (schema.Piece, bool) {
	for i := range part.Sums {
		if _, kept := f.client.inputs.chunks.Get(f.chunkOf(&part, i)); !kept {
			return part.Covering(uint64(i*schema.SumBytes), uint64(part.Length))
		}
	}
	return part, false
}

// keepsStreams reports whether what is read ahead is worth a copy. A large file must have been opened before, and fit with room to spare.
func (f *file) keepsStreams(size uint64) bool {
	return (size <= schema.MaxPieceBytes || f.reopened.Load() && size <= uint64(f.client.inputs.chunks.Limit()/4*3)) && f.isGranted()
}
