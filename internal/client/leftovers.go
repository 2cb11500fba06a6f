package client

import (
	"context"
	"slices"
	"syscall"
	"time"
)

// No close follows the stores to a map whose descriptor was closed first. They are published after the file's release,
// when their process may have been killed and run again elsewhere. They cannot simply be dropped if the file
// has changed, as a deserted draft is: other nodes may be storing to their own parts of it, with nothing amiss.
//
// So such leftovers give way only to a truncation that certainly came after them. Bytes that differ from
// what the map showed prove nothing, since they may have been written before the stores.
// Where the mount sees that their process was killed, nothing is owed to it, and they give way to any change.

// FlushStores is the close that a killed process did not make. If ctx ends first, the draft is deserted.
func (h *Handle) FlushStores(ctx context.Context) {
	if h.HasStores() {
		_ = h.FlushFor(ctx, func() bool { return false }) // the draft remembers a failure, for its handles
	}
}

// HasWriteOnlyNeighbour reports whether a handle that cannot be mapped shares the draft, and so would fail if that were deserted.
func (h *Handle) HasWriteOnlyNeighbour() bool {
	h.file.mu.Lock()
	defer h.file.mu.Unlock()
	return h.draft != nil && h.draft.handles > h.draft.storers()
}

// storers counts the draft's handles whose maps can be stored to. It needs file.mu.
func (d *draft) storers() (n int) {
	for _, h := range d.file.mappable {
		if h.draft == d && h.flags&syscall.O_ACCMODE == syscall.O_RDWR {
			n++
		}
	}
	return n
}

// DisownStores comes before the release of a handle, if all who may have stored were killed. Their stores are then dropped
// once another mount changes the file, and the rest of the draft goes on. Nobody is told, so it is left to the last such handle.
func (h *Handle) DisownStores() {
	h.file.mu.Lock()
	defer h.file.mu.Unlock()
	d := h.draft
	if d == nil || d.storers() > 1 {
		return
	}
	d.send(d.closeTail()) // or a new map could lengthen it
	for _, p := range d.pieces {
		if p.isMapped() && p.disownedAt == nil {
			p.disownedAt = new(h.file.attr.Version)
		}
	}
}

// AwaitStores publishes what has been written back from maps. That goes on if ctx ends.
// It does nothing while a call is open, since that may be waiting for the write-back that the caller has in hand.
func (h *Handle) AwaitStores(ctx context.Context) {
	if h.HasStores() {
		_ = h.draft.await(ctx, func() error { return h.draft.cutAndPublish(false) }) // likewise
	}
}

// HasStores reports whether anything that was written back from maps is unpublished.
func (h *Handle) HasStores() bool {
	h.file.mu.Lock()
	defer h.file.mu.Unlock()
	return h.draft != nil && slices.ContainsFunc(h.draft.pieces, (*piece).isMapped)
}

// releasePatience is how long a release waits to learn the file's version. Without it, the stores are kept.
const releasePatience = time.Second

// A leftover is the state of the file at some time after a piece's stores were made.
type leftover struct {
	version, size uint64
	length        int // of the piece, which a new map may lengthen with later stores
}

// markLeftovers must follow the release of a handle. Some of the stores may be of a map that lives on, but those too came before now.
func (d *draft) markLeftovers() {
	f, lengths := d.file, map[*piece]int{}
	f.mu.Lock()
	for _, p := range d.pieces {
		if p.isMapped() {
			lengths[p] = p.length
		}
	}
	f.mu.Unlock()
	if len(lengths) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(d.life.lease.Context(), releasePatience)
	defer cancel()
	if _, err := f.client.GetAttr(ctx, f.inode); err != nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for p, length := range lengths {
		if p.left == nil || p.left.length < length {
			p.left = &leftover{f.attr.Version, f.attr.Size, length}
		}
	}
}

// room returns where the piece's stores must end.
func (f *file) room(p *piece) uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.roomOf(p)
}

// roomOf is room, and needs f.mu.
func (f *file) roomOf(p *piece) uint64 {
	switch {
	case p.disownedAt != nil && *p.disownedAt < f.attr.Version:
		return 0
	case p.left == nil || p.left.length != p.length:
		return p.end()
	case p.left.version < f.attr.EmptiedAt:
		return 0
	case f.attr.Size < p.left.size:
		return f.attr.Size
	}
	return p.end()
}
