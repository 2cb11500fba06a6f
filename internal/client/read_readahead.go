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
	// A read is sequential if it starts within slackBytes of where the furthest one ended.
	slackBytes    = 256 << 10
	maxAheadBytes = 8 << 20
	maxPrefetches = 64
	// maxUnread bounds the gaps that are remembered, for a reader that skips a little after each short read.
	maxUnread = 64
	// Sequential reads that began in the middle of a file may be of one tile, until they have gone this far.
	tileBytes = 512 << 10
	// A handle that is idle for aheadIdle gives back its memory.
	aheadIdle = 2 * time.Second
)

// readAhead fetches the chunks that a sequential reader is about to need.
//
// It keeps them by the piece that they come from, and a piece never changes. So
// nothing here can be stale: after the file has changed, it is merely not asked for.
type readAhead struct {
	mu         sync.Mutex
	began      uint64  // where the sequential reads did
	next       uint64  // where the furthest ended
	unread     []reach // the bytes before that which were passed over, or are being read
	depth      uint64  // how far ahead to fetch
	frontier   uint64  // how far that has been done
	prefetches []*prefetch
	shared     chunkID // the latest that startShared has asked for
	reading    int     // how many reads are under way
	idle       *time.Timer
}

// A reach is the bytes of a file from one offset up to another.
type reach struct{ from, to uint64 }

func (a reach) overlaps(b reach) bool { return a.from < b.to && b.from < a.to }

type prefetch struct {
	part  schema.Piece
	reach // in the file
	done  chan struct{}
	// These are guarded by readAhead.mu.
	bytes   *block.ReadReply // set once they have arrived, until they are dropped
	dropped bool
}

func (p *prefetch) cost() int64 { return int64(p.part.Length) }

// advance notes the start of a read, and fetches what is likely to follow it. The read's end is noted by finish.
func (r *readAhead) advance(f *file, read reach) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.reading++; !r.continues(read) {
		r.reset(f.client)
		r.began, r.next = read.from, read.to
		return
	}
	if read.to <= r.next {
		return
	}
	r.unread, r.next = append(r.unread, reach{r.next, read.to}), read.to
	r.unread = slices.DeleteFunc(r.unread[max(len(r.unread)-maxUnread, 0):], func(u reach) bool { return u.to+maxAheadBytes <= read.from })
	r.prefetches = slices.DeleteFunc(r.prefetches, func(p *prefetch) bool {
		if p.to+slackBytes <= read.from && !slices.ContainsFunc(r.unread, p.overlaps) {
			p.drop(f.client)
		}
		return p.dropped
	})
	streams := r.deepen()
	r.frontier = max(r.frontier, read.from)
	f.mu.Lock()
	w, _ := f.windowAt(r.frontier)
	size := f.attr.Size
	f.mu.Unlock()
	for _, extent := range w.overlapping(r.frontier, r.next+r.depth) {
		end := min(extent.End(), r.next+2*r.depth)
		if !streams {
			end = min(extent.End(), r.next) // the rest of the last chunk comes anyway, and serves the next short read
		}
		if r.frontier >= r.next+r.depth || !r.start(f, &extent, end, !streams || f.keepsStreams(size)) {
			return
		}
	}
}

// continues reports whether the read belongs with those before it. The kernel sends several at once, and they may arrive in any order.
// So one may pass over bytes, as long as those that are still unread are little beside what is fetched ahead, and a later one may come back for them.
func (r *readAhead) continues(read reach) bool {
	switch {
	case slices.ContainsFunc(r.unread, read.overlaps):
		return true
	case read.from == 0 && read.to <= slackBytes: // it may want only a header
		return false
	case r.next == 0:
		return read.from == 0
	case read.from <= r.next+slackBytes:
		return read.from+slackBytes >= r.next
	}
	passedOver := read.from - r.next
	for _, u := range r.unread {
		passedOver += u.to - u.from
	}
	return passedOver <= r.depth/2
}

// finish notes that the bytes have been read.
func (r *readAhead) finish(read reach) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.reading--; len(r.prefetches) > 0 {
		r.idle.Reset(aheadIdle)
	}
	for i, u := range slices.Backward(r.unread) {
		if u.overlaps(read) {
			r.unread = slices.Replace(r.unread, i, i+1, reach{u.from, read.from}, reach{read.to, u.to})
		}
	}
	r.unread = slices.DeleteFunc(r.unread, func(u reach) bool { return u.from >= u.to })
}

// followsSeek reports whether the latest reads began in the middle of the file.
func (r *readAhead) followsSeek() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.began > 0
}

// deepen reports whether the reads are a stream. The depth follows what they have used, so a reader that stops or seeks wastes little.
func (r *readAhead) deepen() (streams bool) {
	switch {
	case r.began == 0:
		r.depth = min(4*r.next, maxAheadBytes)
	case r.next > r.began+tileBytes:
		r.depth = min((r.next-r.began)/2, maxAheadBytes)
	}
	return r.depth > 0
}

// start moves the frontier over the extent's chunks as far as end, unless there is no room for them.
func (r *readAhead) start(f *file, extent *schema.Extent, end uint64, keep bool) bool {
	c, from := f.client, max(r.frontier, extent.Start)
	part, skip, err := chunksFor(extent, from, end)
	if err != nil {
		return false
	}
	end = min(from+uint64(part.Length)-uint64(skip), extent.End())
	if part, needed := f.unkept(r.startShared(f, extent, part)); needed {
		p := &prefetch{part: part, reach: reach{from, end}, done: make(chan struct{})}
		if len(r.prefetches) == maxPrefetches || !c.aheadRoom.TryAcquire(p.cost()) {
			return false
		}
		ended := c.aheadPace.begin(p.cost())
		if ended == nil {
			c.aheadRoom.Release(p.cost())
			return false
		}
		r.prefetches = append(r.prefetches, p)
		c.spawn(func() {
			defer ended()
			r.fetch(f, p, keep)
		})
		if r.idle == nil {
			r.idle = time.AfterFunc(aheadIdle, func() { r.stopIfIdle(c) })
		}
		r.idle.Reset(aheadIdle)
	}
	r.frontier = end
	return true
}

// startShared fetches the chunks at the part's ends that other extents may need too, and returns the rest of it.
func (r *readAhead) startShared(f *file, extent *schema.Extent, part schema.Piece) schema.Piece {
	first, end := 0, len(part.Sums)
	start := func(i int) bool {
		id := f.chunkOf(&part, i)
		if !isShared(extent, id) {
			return false
		}
		if c := f.client; id != r.shared && c.aheadRoom.TryAcquire(int64(id.length)) {
			r.shared = id
			fetched := f.startChunk(&part, i)
			c.spawn(func() {
				<-fetched
				c.aheadRoom.Release(int64(id.length))
			})
		}
		return true
	}
	if start(first) {
		first++
	}
	if first < end && start(end-1) {
		end--
	}
	if first == end {
		return schema.Piece{}
	}
	rest, _ := part.Covering(uint64(first*schema.SumBytes), min(uint64(end*schema.SumBytes), uint64(part.Length)))
	return rest
}

// fetch keeps quiet about a failure. The read that needs the bytes will meet it too.
func (r *readAhead) fetch(f *file, p *prefetch, keep bool) {
	defer close(p.done)
	ctx, cancel := context.WithTimeout(f.client.ctx, aheadIdle)
	defer cancel()
	bytes, err := f.fetchChunks(ctx, p.part, keep)
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil || p.dropped {
		f.client.aheadRoom.Release(p.cost())
		return
	}
	p.bytes = bytes
}

// use lends the chunk to take if it has been read ahead, and waits for one that is on its way.
func (r *readAhead) use(ctx context.Context, f *file, id chunkID, take func([]byte)) bool {
	p := r.find(f, id)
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
	take(p.bytes.Data[id.offset-p.part.Offset:][:id.length])
	return true
}

func (r *readAhead) find(f *file, id chunkID) *prefetch {
	r.mu.Lock()
	defer r.mu.Unlock()
	i := slices.IndexFunc(r.prefetches, func(p *prefetch) bool {
		return p.part.Offset <= id.offset && id.offset < p.part.End() && f.chunkOf(&p.part, int(id.offset-p.part.Offset)/schema.SumBytes) == id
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

// stopIfIdle leaves it to the end of a read that is under way to set the timer again.
func (r *readAhead) stopIfIdle(c *Client) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.reading == 0 {
		r.reset(c)
	}
}

func (r *readAhead) reset(c *Client) {
	for _, p := range r.prefetches {
		p.drop(c)
	}
	if r.idle != nil {
		r.idle.Stop()
	}
	r.prefetches, r.unread, r.depth, r.frontier = nil, r.unread[:0], 0, 0
}

func (p *prefetch) drop(c *Client) {
	if p.bytes != nil {
		p.bytes.Free()
		c.aheadRoom.Release(p.cost())
	}
	p.bytes, p.dropped = nil, true
}
