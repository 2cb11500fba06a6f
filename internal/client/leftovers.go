package client

import (
	"context"
	"time"
)

// No close follows the stores to a map whose descriptor was closed first. They are published after the file's release,
// when their process may have been killed and run again elsewhere. They cannot simply be dropped if the file
// has changed, as a deserted draft is: other nodes may be storing to their own parts of it, with nothing amiss.
//
// So such leftovers give way only to a truncation that certainly came after them. Bytes that differ from
// what the map showed prove nothing, since they may have been written before the stores.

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
	case p.left == nil || p.left.length != p.length:
		return p.end()
	case p.left.version < f.attr.EmptiedAt:
		return 0
	case f.attr.Size < p.left.size:
		return f.attr.Size
	}
	return p.end()
}
