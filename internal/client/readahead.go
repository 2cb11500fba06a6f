package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

const (
	// A read is sequential if it starts within slackBytes of where the last one
	// ended. The kernel sends several at once, and they may arrive in any order.
	slackBytes    = 256 << 10
	maxAheadBytes = 8 << 20
	maxPrefetches = 64
	// A handle that is idle for aheadIdle gives back its memory.
	aheadIdle = 2 * time.Second
)

// readAhead fetches the extents that a sequential reader is about to need.
//
// It keeps them by the piece that they come from, and a piece never changes. So
// nothing here can be stale: after the file has changed, it is merely not asked for.
type readAhead struct {
	mu         sync.Mutex
	next       uint64 // where a sequential read would start
	depth      uint64 // how far ahead to fetch; it grows fourfold with each sequential read
	prefetches []*prefetch
	idle       *time.Timer
}

type prefetch struct {
	extent schema.Extent
	done   chan struct{}
	// These are guarded by readAhead.mu.
	bytes   *block.ReadReply // set once they have arrived, until they are dropped
	dropped bool
}

// cost is the most memory that the extent's bytes can take.
func (p *prefetch) cost() int64 {
	return int64(min(p.extent.Length+2*schema.SumBytes, p.extent.Piece.Length))
}

// advance notes a read, and fetches what is likely to follow it.
func (r *readAhead) advance(f *file, offset uint64, length int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	// A short read at the start may want only a header. A long one is the start of a stream.
	sequential := (offset > 0 || length > slackBytes) && offset+slackBytes >= r.next && offset <= r.next+slackBytes
	r.next = offset + uint64(length)
	if !sequential {
		r.reset(f.client)
		return
	}
	for len(r.prefetches) > 0 && r.prefetches[0].extent.End()+slackBytes <= offset {
		r.prefetches[0].drop(f.client)
		r.prefetches = r.prefetches[1:]
	}
	r.depth = min(4*max(r.depth, uint64(length)), maxAheadBytes)
	frontier := offset
	if n := len(r.prefetches); n > 0 {
		frontier = max(frontier, r.prefetches[n-1].extent.End())
	}
	f.mu.Lock()
	w, _ := f.windowAt(frontier)
	f.mu.Unlock()
	if frontier < r.next+r.depth {
		r.start(f.client, w.overlapping(frontier, r.next+r.depth))
	}
}

func (r *readAhead) start(c *Client, extents []schema.Extent) {
	for _, extent := range extents[:min(len(extents), maxPrefetches-len(r.prefetches))] {
		p := &prefetch{extent: extent, done: make(chan struct{})}
		if !c.aheadRoom.TryAcquire(p.cost()) {
			return
		}
		r.prefetches = append(r.prefetches, p)
		c.spawn(func() { r.fetch(c, p) })
		if r.idle == nil {
			r.idle = time.AfterFunc(aheadIdle, func() { r.stop(c) })
		}
		r.idle.Reset(aheadIdle)
	}
}

// fetch keeps quiet about a failure. The read that needs the bytes will meet it too.
func (r *readAhead) fetch(c *Client, p *prefetch) {
	defer close(p.done)
	ctx, cancel := context.WithTimeout(c.ctx, aheadIdle)
	defer cancel()
	bytes, err := c.reader.Bytes(ctx, p.extent, p.extent.Start, int(p.extent.Length))
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil || p.dropped {
		c.aheadRoom.Release(p.cost())
		return
	}
	p.bytes = bytes
}

// fill serves the fetch from what was read ahead, and reports whether it could.
func (r *readAhead) fill(ctx context.Context, f fetch) bool {
	p := r.find(&f.extent)
	if p == nil {
		return false
	}
	select {
	case <-p.done:
	case <-ctx.Done():
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if p.bytes == nil {
		return false
	}
	copy(f.into, p.bytes.Data[f.from-f.extent.Start:])
	return true
}

func (r *readAhead) find(want *schema.Extent) *prefetch {
	r.mu.Lock()
	defer r.mu.Unlock()
	i := slices.IndexFunc(r.prefetches, func(p *prefetch) bool {
		e := &p.extent
		return e.Piece.Arena == want.Piece.Arena && e.Piece.Offset == want.Piece.Offset && e.Skip == want.Skip && e.Length == want.Length
	})
	if i < 0 {
		return nil
	}
	return r.prefetches[i]
}

// stop gives back all memory. Reading on starts afresh.
func (r *readAhead) stop(c *Client) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.reset(c)
}

func (r *readAhead) reset(c *Client) {
	for _, p := range r.prefetches {
		p.drop(c)
	}
	if r.idle != nil {
		r.idle.Stop()
	}
	r.prefetches, r.depth = nil, 0
}

func (p *prefetch) drop(c *Client) {
	if p.bytes != nil {
		p.bytes.Free()
		c.aheadRoom.Release(p.cost())
	}
	p.bytes, p.dropped = nil, true
}
